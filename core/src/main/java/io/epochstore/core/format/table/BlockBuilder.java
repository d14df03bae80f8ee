package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.BinaryWriter;
import java.util.Arrays;

/** Encodes rows, added in key order, as one {@link Block}. Not thread-safe. */
final class BlockBuilder {
    /** The distance in rows between restart points, which store their whole key. */
    private static final int RESTART_INTERVAL = 16;

    private final BinaryWriter rows;
    private final BinaryWriter restartOffsets = new BinaryWriter();
    private byte[] lastKey = new byte[0];
    private int rowCount;

    BlockBuilder(int expectedSizeBytes) {
        rows = new BinaryWriter(expectedSizeBytes + expectedSizeBytes / 16);
    }

    void addRow(Row row) {
        byte[] key = row.getKey();
        int sharedLength = 0;
        if (rowCount % RESTART_INTERVAL == 0) {
            restartOffsets.writeInt(rows.getSize());
        } else {
            sharedLength = Arrays.mismatch(lastKey, key);
        }
        int suffixLength = key.length - sharedLength;
        rows.writeVarInt(sharedLength).writeVarInt(suffixLength).writeRawBytes(key, sharedLength, suffixLength);
        if (row.isTombstone()) {
            rows.writeVarInt(0);
        } else {
            rows.writeVarInt(row.getValue().length + 1).writeRawBytes(row.getValue());
        }
        lastKey = key;
        rowCount++;
    }

    int getSizeBytes() {
        return rows.getSize() + restartOffsets.getSize();
    }

    /** Returns the encoded block. The builder is unusable afterwards. */
    byte[] build() {
        return rows.writeRawBytes(restartOffsets.toByteArray())
                .writeInt(restartOffsets.getSize() / Integer.BYTES)
                .toByteArray();
    }
}
