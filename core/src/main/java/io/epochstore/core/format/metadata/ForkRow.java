package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.Row;

/**
 * A segment's length when the history of {@code firstEpoch} renewed its id.
 *
 * @param lastCommitTimeMillis the commit time of the last append below {@code length}, or 0 if there is none or it is unknown
 */
public record ForkRow(long firstEpoch, long segmentId, long length, long lastCommitTimeMillis) {
    private static final int COMMIT_TIME_TAG = 3;

    Row encode() {
        BinaryWriter value = new BinaryWriter().writeVarLong(length);
        if (lastCommitTimeMillis != 0) {
            TaggedFields.writeField(value, COMMIT_TIME_TAG, field -> field.writeLong(lastCommitTimeMillis));
        }
        return new Row(Table.FORK_LENGTHS.encodeKey(firstEpoch, segmentId), value.toByteArray());
    }

    static ForkRow decode(RowCodec codec, Row row) {
        return codec.decodeValue(
                row,
                value -> new ForkRow(
                        Table.decodeField(row.getKey(), 0),
                        Table.decodeField(row.getKey(), 1),
                        value.readVarLong(),
                        TaggedFields.readFrom(value, COMMIT_TIME_TAG)
                                .readField(COMMIT_TIME_TAG, BinaryReader::readLong)
                                .orElse(0L)));
    }
}
