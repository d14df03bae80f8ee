package io.epochstore.core.format.table;

import com.google.common.collect.AbstractIterator;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.CorruptObjectException;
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
        int restartsBelow =
                BinarySearch.findPartitionPoint(restartCount, restart -> start.isAfter(readRestartKey(restart)));
        return new RowDecoder(Math.max(0, restartsBelow - 1), start);
    }

    /** Returns the row or tombstone with {@code key}. Compares keys in place, so it decodes no other row. */
    Optional<Row> findRow(byte[] key) {
        int restartsNotAbove =
                BinarySearch.findPartitionPoint(restartCount, restart -> compareRestartKey(restart, key) <= 0);
        BinaryReader reader = openReader(Math.max(0, restartsNotAbove - 1));
        // The length of the common prefix of key and the previous row's key, which is smaller.
        int matchLength = 0;
        while (reader.hasRemaining()) {
            int sharedLength = reader.readVarInt();
            int suffixOffset = skipSuffix(reader);
            // A row that shares more with its predecessor differs from key at the same byte, so it is smaller too.
            if (sharedLength <= matchLength) {
                int order = Arrays.compareUnsigned(
                        bytes, suffixOffset, reader.getPosition(), key, sharedLength, key.length);
                if (order >= 0) {
                    return order == 0 ? Optional.of(readRow(key, reader)) : Optional.empty();
                }
                matchLength = sharedLength
                        + Arrays.mismatch(bytes, suffixOffset, reader.getPosition(), key, sharedLength, key.length);
            }
            skipValue(reader);
        }
        return Optional.empty();
    }

    private byte[] readRestartKey(int restart) {
        return openRestartKey(restart).readBytes();
    }

    private int compareRestartKey(int restart, byte[] key) {
        BinaryReader reader = openRestartKey(restart);
        int keyOffset = skipSuffix(reader);
        return Arrays.compareUnsigned(bytes, keyOffset, reader.getPosition(), key, 0, key.length);
    }

    private BinaryReader openRestartKey(int restart) {
        BinaryReader reader = openReader(restart);
        if (reader.readVarInt() != 0) {
            throw reader.newCorruption("restart point " + restart + " has a shared prefix");
        }
        return reader;
    }

    private BinaryReader openReader(int restart) {
        var reader = new BinaryReader(objectKey, bytes, 0, rowsSizeBytes);
        reader.skipBytes(ByteBuffer.wrap(bytes).getInt(rowsSizeBytes + restart * Integer.BYTES));
        if (!reader.hasRemaining()) {
            throw reader.newCorruption("restart point " + restart + " is at the end of the rows");
        }
        return reader;
    }

    /** Advances past the unshared part of a key, and returns its offset. */
    private static int skipSuffix(BinaryReader reader) {
        int suffixLength = reader.readVarInt();
        reader.skipBytes(suffixLength);
        return reader.getPosition() - suffixLength;
    }

    private static void skipValue(BinaryReader reader) {
        reader.skipBytes(Math.max(0, reader.readVarInt() - 1));
    }

    private static Row readRow(byte[] key, BinaryReader reader) {
        int valueTag = reader.readVarInt();
        return new Row(key, valueTag == 0 ? null : reader.readRawBytes(valueTag - 1));
    }

    private final class RowDecoder extends AbstractIterator<Row> {
        private final BinaryReader reader;
        private byte[] key = new byte[0];

        /** Null once a row has reached it. */
        private @Nullable KeyBound start;

        RowDecoder(int restart, KeyBound start) {
            this.reader = openReader(restart);
            this.start = start;
        }

        @Override
        protected @Nullable Row computeNext() {
            while (reader.hasRemaining()) {
                readKey();
                if (start == null || !start.isAfter(key)) {
                    start = null;
                    return readRow(key, reader);
                }
                skipValue(reader);
            }
            return endOfData();
        }

        private void readKey() {
            int sharedLength = reader.readVarInt();
            if (sharedLength > key.length) {
                throw reader.newCorruption(
                        "row shares %d bytes with a key of %d bytes".formatted(sharedLength, key.length));
            }
            int suffixOffset = skipSuffix(reader);
            int suffixLength = reader.getPosition() - suffixOffset;
            key = Arrays.copyOf(key, sharedLength + suffixLength);
            System.arraycopy(bytes, suffixOffset, key, sharedLength, suffixLength);
        }
    }
}
