package io.epochstore.core.format.metadata;

import io.epochstore.core.api.Damage.DamagedRange;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.Row;
import java.util.List;

/**
 * An object that an owner found unreadable, which the next owner reads again. It is not a reference, and proves no damage.
 *
 * @param ranges the bytes that were unreadable, if the object holds those of segments
 */
public record KnownDamageRow(ChunkKey key, List<DamagedRange> ranges) {
    public KnownDamageRow {
        ranges = List.copyOf(ranges);
    }

    static byte[] encodeKey(ChunkKey key) {
        return Table.KNOWN_DAMAGE.encodeKey(key.format());
    }

    Row encode() {
        var value = new BinaryWriter();
        key.writeTo(value);
        value.writeList(
                ranges,
                (range, writer) -> writer.writeVarLong(range.segmentId())
                        .writeVarLong(range.startOffset())
                        .writeVarLong(range.endOffset()));
        return new Row(encodeKey(key), value.toByteArray());
    }

    static KnownDamageRow decode(RowCodec codec, Row row) {
        return codec.decodeValue(row, value -> {
            ChunkKey key = ChunkKey.readFrom(value, codec.getContainerId());
            List<DamagedRange> ranges = value.readList(reader ->
                    new DamagedRange(reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), key.format()));
            var _ = TaggedFields.readFrom(value);
            return new KnownDamageRow(key, ranges);
        });
    }
}
