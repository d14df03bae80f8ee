package io.epochstore.core.format.table;

import java.util.Arrays;

/**
 * The row keys that contain user text, and so must not appear in a chunk's descriptor: epoch records embed descriptors
 * and are never deleted.
 *
 * <p>A descriptor bound inside the range is widened to the range's end. The bounds of consecutive chunks
 * therefore overlap if they were split inside the range, and only their indexes show which of them holds a key.
 */
public final class UserTextRange {
    /** The first byte of each key in the range. The remainder is UTF-8, which never contains the byte 0xFF. */
    public static final byte PREFIX = 3;

    private static final byte[] FIRST_KEY = {PREFIX};
    private static final byte[] LAST_KEY = {PREFIX, (byte) 0xFF};

    private UserTextRange() {}

    /** Returns whether consecutive chunks with these bounds were split inside the range. */
    static boolean isSplitInside(byte[] upperBound, byte[] nextLowerBound) {
        return Arrays.equals(upperBound, LAST_KEY) && Arrays.equals(nextLowerBound, FIRST_KEY);
    }

    private static boolean contains(byte[] key) {
        return Row.KEY_ORDER.compare(key, LAST_KEY) <= 0 && Row.KEY_ORDER.compare(key, FIRST_KEY) >= 0;
    }

    static byte[] widenLowerBound(byte[] key) {
        return contains(key) ? FIRST_KEY : key;
    }

    static byte[] widenUpperBound(byte[] key) {
        return contains(key) ? LAST_KEY : key;
    }
}
