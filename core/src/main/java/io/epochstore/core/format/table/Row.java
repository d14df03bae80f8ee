package io.epochstore.core.format.table;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.format.layout.BinaryReader;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A key with a value, or a tombstone. Immutable: nobody modifies the arrays after construction. */
public final class Row {
    static final Comparator<byte[]> KEY_ORDER = Row::compareKeys;

    private final byte[] key;
    private final byte @Nullable [] value;

    /** Creates a row; a null {@code value} makes it a tombstone. */
    public Row(byte[] key, byte @Nullable [] value) {
        this.key = key;
        this.value = value;
    }

    /** Compares as unsigned bytes. Keys are short, for which {@code Arrays.compareUnsigned} takes longer to start than this takes. */
    static int compareKeys(byte[] left, byte[] right) {
        int order = comparePrefixes(left, right);
        return order != 0 ? order : left.length - right.length;
    }

    /** Like {@link #compareKeys}, but only up to the end of the shorter key. */
    static int comparePrefixes(byte[] left, byte[] right) {
        int length = Math.min(left.length, right.length);
        int index = 0;
        for (; index + Long.BYTES <= length; index += Long.BYTES) {
            long leftWord = BinaryReader.getLong(left, index);
            long rightWord = BinaryReader.getLong(right, index);
            if (leftWord != rightWord) {
                return Long.compareUnsigned(leftWord, rightWord);
            }
        }
        for (; index < length; index++) {
            if (left[index] != right[index]) {
                return Byte.compareUnsigned(left[index], right[index]);
            }
        }
        return 0;
    }

    public byte[] getKey() {
        return key;
    }

    public byte[] getValue() {
        return requireNonNull(value, "a tombstone has no value");
    }

    public int getSizeBytes() {
        return key.length + (value == null ? 0 : value.length);
    }

    public boolean isTombstone() {
        return value == null;
    }
}
