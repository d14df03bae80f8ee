package io.epochstore.core.format.metadata;

/**
 * An entry of the retention queue. Each segment that its policy will truncate has an entry that is due no later than that.
 *
 * @param dueTimeMillis the time from which retention examines the segment
 */
public record RetentionRow(long dueTimeMillis, long segmentId) {
    /** The due time of a segment that every pass examines. */
    public static final long IMMEDIATELY = 0;

    /** The due time of a segment without an entry. */
    public static final long NEVER = Long.MAX_VALUE;

    byte[] encodeKey() {
        return Table.RETENTION_QUEUE.encodeKey(dueTimeMillis, segmentId);
    }
}
