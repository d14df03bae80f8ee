package io.epochstore.core.format.table;

import java.util.Arrays;

/**
 * The ranges of row keys that contain user data, and so must not appear in a chunk's descriptor: epoch records embed descriptors
 * and are never deleted. All names are one range. The keys of one segment in one attribute table are another.
 *
 * <p>A descriptor bound inside a range is widened to the range's end. The bounds of consecutive chunks
 * therefore overlap if they were split inside a range, and only their indexes show which of them holds a key.
 */
public final class UserTextRange {
    /** The first byte of each name key. The remainder is UTF-8, which never contains the byte 0xFF. */
    public static final byte PREFIX = 3;

    // The first bytes of attribute keys. A segment id follows, and then at most three 64-bit fields.
    public static final byte ATTRIBUTE_PREFIX = 16;
    public static final byte ATTRIBUTE_EXPIRY_PREFIX = 17;
    public static final byte PENDING_DELETION_PREFIX = 50;

    private static final int SEGMENT_PREFIX_BYTES = 1 + Long.BYTES;
    private static final int MAX_ATTRIBUTE_KEY_BYTES = SEGMENT_PREFIX_BYTES + 3 * Long.BYTES;

    private static final byte[] FIRST_NAME_KEY = {PREFIX};
    private static final byte[] LAST_NAME_KEY = {PREFIX, (byte) 0xFF};

    private UserTextRange() {}

    /** Returns whether consecutive chunks with these bounds were split inside a range, and have widened bounds. */
    static boolean isSplitInside(byte[] upperBound, byte[] nextLowerBound) {
        return isSameRange(upperBound, nextLowerBound)
                && Arrays.equals(upperBound, widenUpperBound(upperBound))
                && Arrays.equals(nextLowerBound, widenLowerBound(nextLowerBound));
    }

    static boolean isSameRange(byte[] key, byte[] otherKey) {
        return (isNameKey(key) && isNameKey(otherKey)) || isSameAttributeRange(key, otherKey);
    }

    static boolean isSameAttributeRange(byte[] key, byte[] otherKey) {
        return isAttributeKey(key)
                && isAttributeKey(otherKey)
                && Arrays.equals(key, 0, SEGMENT_PREFIX_BYTES, otherKey, 0, SEGMENT_PREFIX_BYTES);
    }

    private static boolean isNameKey(byte[] key) {
        return Row.KEY_ORDER.compare(key, LAST_NAME_KEY) <= 0 && Row.KEY_ORDER.compare(key, FIRST_NAME_KEY) >= 0;
    }

    static boolean isAttributeKey(byte[] key) {
        return key.length >= SEGMENT_PREFIX_BYTES
                && (key[0] == ATTRIBUTE_PREFIX
                        || key[0] == ATTRIBUTE_EXPIRY_PREFIX
                        || key[0] == PENDING_DELETION_PREFIX);
    }

    static byte[] widenLowerBound(byte[] key) {
        if (isAttributeKey(key)) {
            return Arrays.copyOf(key, SEGMENT_PREFIX_BYTES);
        }
        return isNameKey(key) ? FIRST_NAME_KEY : key;
    }

    static byte[] widenUpperBound(byte[] key) {
        if (isAttributeKey(key)) {
            byte[] bound = Arrays.copyOf(key, MAX_ATTRIBUTE_KEY_BYTES);
            Arrays.fill(bound, SEGMENT_PREFIX_BYTES, bound.length, (byte) 0xFF);
            return bound;
        }
        return isNameKey(key) ? LAST_NAME_KEY : key;
    }
}
