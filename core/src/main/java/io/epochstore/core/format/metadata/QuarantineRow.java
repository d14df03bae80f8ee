package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.table.Row;

/**
 * An object that a repair or the collector keeps from the audit, and whose damage {@code fsck} no longer reports.
 *
 * @param permanent whether the object fences an owner or numbers an epoch, so that it can never be released
 * @param reason for operators; contains no user text
 */
public record QuarantineRow(ChunkKey key, boolean permanent, String reason) {
    public static final String RESTORE_REASON = "a restore left it unreferenced";

    static byte[] encodeKey(ChunkKey key) {
        return Table.QUARANTINE.encodeKey(key.format());
    }

    Row encode() {
        var value = new BinaryWriter();
        key.writeTo(value);
        return new Row(
                encodeKey(key),
                value.writeBoolean(permanent).writeString(reason).toByteArray());
    }

    static QuarantineRow readFrom(BinaryReader value, int containerId) {
        return new QuarantineRow(ChunkKey.readFrom(value, containerId), value.readBoolean(), value.readString());
    }
}
