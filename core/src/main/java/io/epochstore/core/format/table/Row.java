package io.epochstore.core.format.table;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A key with a value, or a tombstone. Immutable: nobody modifies the arrays after construction. */
public final class Row {
    static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

    private final byte[] key;
    private final byte @Nullable [] value;

    /** Creates a row; a null {@code value} makes it a tombstone. */
    public Row(byte[] key, byte @Nullable [] value) {
        this.key = key;
        this.value = value;
    }

    public byte[] getKey() {
        return key;
    }

    public byte[] getValue() {
        return requireNonNull(value, "a tombstone has no value");
    }

    int getSizeBytes() {
        return key.length + (value == null ? 0 : value.length);
    }

    public boolean isTombstone() {
        return value == null;
    }
}
