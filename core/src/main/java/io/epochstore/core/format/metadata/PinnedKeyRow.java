package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.table.Row;

/**
 * One key that is listed under a pin.
 *
 * @param marked whether the row replaces a mark, which returns to the garbage queue after the pin's release
 * @param sizeBytes the size that the mark stated, or 0
 * @param reason for operators; contains no user text
 */
public record PinnedKeyRow(long pinId, ChunkKey key, boolean marked, long sizeBytes, String reason) {
    static byte[] encodeKey(long pinId, ChunkKey key) {
        var rowKey = new BinaryWriter().writeRawBytes(Table.PINNED_KEYS.encodeKey(pinId));
        key.writeTo(rowKey);
        return rowKey.toByteArray();
    }

    static PinnedKeyRow of(QuarantineRow row) {
        return new PinnedKeyRow(PinRow.QUARANTINE_ID, row.key(), /* marked= */ false, 0, row.reason());
    }

    Row encode() {
        var value = new BinaryWriter();
        key.writeTo(value);
        value.writeBoolean(marked).writeVarLong(sizeBytes).writeString(reason);
        return new Row(encodeKey(pinId, key), value.toByteArray());
    }

    static PinnedKeyRow readFrom(byte[] rowKey, BinaryReader value, int containerId) {
        return new PinnedKeyRow(
                Table.decodeField(rowKey, 0),
                ChunkKey.readFrom(value, containerId),
                value.readBoolean(),
                value.readVarLong(),
                value.readString());
    }
}
