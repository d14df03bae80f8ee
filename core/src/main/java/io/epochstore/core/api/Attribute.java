package io.epochstore.core.api;

/**
 * One entry of a segment's attributes.
 *
 * @param expiryOffset the attribute is absent once the segment's start offset has reached this offset
 */
public record Attribute(AttributeKey key, AttributeValue value, long expiryOffset) {
    public static final long NEVER_EXPIRES = Long.MAX_VALUE;

    public boolean isExpired(long startOffset) {
        return expiryOffset <= startOffset;
    }

    /** Returns this attribute with the {@linkplain AttributeValue#computeFingerprint fingerprint} of its value. */
    public Attribute withFingerprint() {
        return new Attribute(key, value.computeFingerprint(), expiryOffset);
    }
}
