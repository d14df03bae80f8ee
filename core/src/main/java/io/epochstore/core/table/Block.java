package io.epochstore.core.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import io.epochstore.core.layout.BinaryReader;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.runtime.BinarySearch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Optional;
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
        restartCount = countOffset < 0 ? 0 : ByteBuffer.wrap(bytes).getInt(countOffset);
        if (restartCount <= 0 || restartCount > countOffset / Integer.BYTES) {
            throw new CorruptObjectException(
                    objectKey, "block of %d bytes has restart count %d".formatted(bytes.length, restartCount));
        }
        rowsSizeBytes = countOffset - restartCount * Integer.BYTES;
    }

    int getSizeBytes() {
        return bytes.length;
    }

    /** Returns the rows from {@code start} to the end of the block, tombstones included. */
    Iterator<Row> seek(KeyBound start) {
        int restartsBelow = BinarySearch.findPartitionPoint(
                restartCount, restart -> start.isAfter(new RowDecoder(restart).peekKey()));
        var rows = new RowDecoder(Math.max(0, restartsBelow - 1));
        while (rows.hasNext() && start.isAfter(rows.peekKey())) {
            rows.next();
        }
        return rows;
    }

    /** Returns the row or tombstone with {@code key}. */
    Optional<Row> findRow(byte[] key) {
        Iterator<Row> rows = seek(KeyBound.before(key));
        return rows.hasNext()
                ? Optional.of(rows.next()).filter(row -> Arrays.equals(row.getKey(), key))
                : Optional.empty();
    }

    private final class RowDecoder extends AbstractIterator<Row> {
        private final BinaryReader reader = new BinaryReader(objectKey, bytes, 0, rowsSizeBytes);
        private byte[] key = new byte[0];

        RowDecoder(int restart) {
            reader.skipBytes(ByteBuffer.wrap(bytes).getInt(rowsSizeBytes + restart * Integer.BYTES));
            reader.check(reader.hasRemaining(), "restart point %s is at the end of the rows", restart);
        }

        byte[] peekKey() {
            return requireNonNull(peek()).getKey();
        }

        @Override
        protected @Nullable Row computeNext() {
            if (!reader.hasRemaining()) {
                return endOfData();
            }
            int sharedLength = reader.readVarInt();
            if (sharedLength > key.length) {
                throw reader.newCorruption(
                        "row shares %d bytes with a key of %d bytes".formatted(sharedLength, key.length));
            }
            int suffixLength = reader.readVarInt();
            int suffixOffset = reader.getPosition();
            reader.skipBytes(suffixLength);
            key = Arrays.copyOf(key, sharedLength + suffixLength);
            System.arraycopy(bytes, suffixOffset, key, sharedLength, suffixLength);
            int valueTag = reader.readVarInt();
            return new Row(key, valueTag == 0 ? null : reader.readRawBytes(valueTag - 1));
        }
    }
}
