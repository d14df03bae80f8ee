package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.Row;
import java.util.List;

/**
 * Stored bytes that a repair could neither give to a segment, nor prove to be truncated or deleted. The repair's pin keeps {@code key}.
 *
 * @param segmentId the stored id that the object states
 * @param key a pack, segment or log chunk
 * @param name the segment's last known name, or empty
 * @param segmentStartOffset the offset below which the segment is proved to be truncated
 */
public record LostAndFoundRow(
        long segmentId,
        long startOffset,
        long endOffset,
        ChunkKey key,
        Reason reason,
        String name,
        long segmentStartOffset) {
    /** Why no segment has the bytes. The ordinal is the stored code. */
    public enum Reason {
        /** The offsets are proved, but no row shows whether the segment still exists. */
        NO_SEGMENT,
        /** The bytes may be from a discarded history, or may never have been committed. */
        UNPROVED_POSITION
    }

    private static final List<Reason> REASONS = List.of(Reason.values());

    public LostAndFoundRow withKey(ChunkKey newKey) {
        return new LostAndFoundRow(segmentId, startOffset, endOffset, newKey, reason, name, segmentStartOffset);
    }

    Row encode() {
        var rowKey = new BinaryWriter().writeRawBytes(Table.LOST_AND_FOUND.encodeKey(segmentId, startOffset));
        key.writeTo(rowKey);
        var value = new BinaryWriter().writeVarLong(endOffset);
        key.writeTo(value);
        return new Row(
                rowKey.toByteArray(),
                value.writeByte(REASONS.indexOf(reason))
                        .writeString(name)
                        .writeVarLong(segmentStartOffset)
                        .toByteArray());
    }

    static LostAndFoundRow readFrom(byte[] rowKey, BinaryReader value, int containerId) {
        var row = new LostAndFoundRow(
                Table.decodeField(rowKey, 0),
                Table.decodeField(rowKey, 1),
                value.readVarLong(),
                ChunkKey.readFrom(value, containerId),
                REASONS.get(value.readByte()),
                value.readString(),
                value.readVarLong());
        var _ = TaggedFields.readFrom(value);
        return row;
    }
}
