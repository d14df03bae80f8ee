package io.epochstore.core.api;

/**
 * The durable progress of a container's audit.
 *
 * @param estimatedKeyCount the keys that a whole rotation is expected to list
 * @param rotationKeyCount the keys that the current rotation has listed
 * @param rotationEndTimeMillis when the previous rotation ended, or 0
 * @param requestCount the requested audits that run or wait
 * @param requestKeyCount the keys that the running one has listed
 */
public record AuditStatus(
        long estimatedKeyCount,
        long rotationKeyCount,
        long rotationEndTimeMillis,
        int requestCount,
        long requestKeyCount) {
    public static final AuditStatus NONE = new AuditStatus(0, 0, 0, 0, 0);
}
