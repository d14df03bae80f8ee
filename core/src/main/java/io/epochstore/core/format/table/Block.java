package io.epochstore.core.format.table;

import com.google.common.collect.AbstractIterator;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.CorruptObjectException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Prefix-compressed sorted rows whose checksum has been verified. Immutable. */
final class Block {
    private final String objectKey;
    private final byte[] bytes;
    private final int rowsSizeBytes;
    private final int restartCount;

    Block(String objectKey, byte[] bytes) {
        this.objectKey = objectKey;
        this.bytes = bytes;
        int countOffset = bytes.length - Integer.BYTES;
        restartCount = countOffset < 0 ? 0 : BinaryReader.getInt(bytes, countOffset);
        if (restartCount <= 0 || restartCount > countOffset / Integer.BYTES) {
            throw new CorruptObjectException(
                    objectKey, "block of %d bytes has restart count %d".formatted(bytes.length, restartCount));
        }
        rowsSizeBytes = countOffset - restartCount * Integer.BYTES;
    }

    int getSizeBytes() {
        return bytes.length;
    }

    /** Returns all rows, tombstones included. */
    Iterator<Row> iterateRows() {
        var cursor = new BlockCursor(this);
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Row computeNext() {
                cursor.advance();
                return cursor.hasRow() ? cursor.copyRow() : endOfData();
            }
        };
    }

    /** Returns the encoded block, which the caller must not change. */
    byte[] getBytes() {
        return bytes;
    }

    BinaryReader openRows() {
        return new BinaryReader(objectKey, bytes, 0, rowsSizeBytes);
    }

    int getRestartCount() {
        return restartCount;
    }

    int getRestartOffset(int restart) {
        int offset = BinaryReader.getInt(bytes, rowsSizeBytes + restart * Integer.BYTES);
        if (offset < 0 || offset >= rowsSizeBytes) {
            throw new CorruptObjectException(
                    objectKey, "restart point %d at offset %d is outside the rows".formatted(restart, offset));
        }
        return offset;
    }
}
