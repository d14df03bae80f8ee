package io.epochstore.core.format.metadata;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TaggedFields;
import io.epochstore.core.format.table.Row;

/**
 * One history of a container's {@link Lineage}.
 *
 * @param firstEpoch identifies the history
 * @param parentEpoch the last epoch of the previous history whose state this one continues, or 0
 * @param firstSerial the first serial that this history allocates
 * @param serialShift what a public segment id of this history adds to the serial of the stored id
 * @param renewsAllIds whether each inherited segment has a new public id; otherwise only those with a fork length have
 */
public record HistoryRow(
        long firstEpoch,
        long parentEpoch,
        long firstSerial,
        long serialShift,
        boolean renewsAllIds,
        long startTimeMillis) {
    /** The history with which every container begins. It has no stored row. */
    static final HistoryRow ROOT = new HistoryRow(Format.FIRST_EPOCH, 0, 0, 0, /* renewsAllIds= */ true, 0);

    public long getIdShift() {
        return serialShift * Format.MAX_CONTAINERS;
    }

    /** Returns whether an ancestor allocated {@code storedId}. A discarded history may have used any other id for another segment. */
    public boolean followsCreationOf(long storedId) {
        return storedId / Format.MAX_CONTAINERS < firstSerial;
    }

    Row encode() {
        var value = new BinaryWriter();
        writeTo(value);
        return new Row(Table.HISTORIES.encodeKey(firstEpoch), value.toByteArray());
    }

    static HistoryRow decode(RowCodec codec, Row row) {
        return codec.decodeValue(row, value -> {
            HistoryRow history = readFrom(value, Table.decodeField(row.getKey(), 0));
            var _ = TaggedFields.readFrom(value);
            return history;
        });
    }

    /** Writes all fields but {@code firstEpoch}. */
    public void writeTo(BinaryWriter writer) {
        writer.writeVarLong(parentEpoch)
                .writeVarLong(firstSerial)
                .writeVarLong(serialShift)
                .writeBoolean(renewsAllIds)
                .writeLong(startTimeMillis);
    }

    public static HistoryRow readFrom(BinaryReader reader, long firstEpoch) {
        return new HistoryRow(
                firstEpoch,
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readLong());
    }
}
