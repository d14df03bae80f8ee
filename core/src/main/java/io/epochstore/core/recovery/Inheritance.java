package io.epochstore.core.recovery;

import com.google.common.collect.ImmutableSortedMap;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.metadata.HistoryRow;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a history takes over from its ancestors. Its first epoch record has this, so that it outlasts the loss of the tables.
 *
 * @param isImport whether the state is that of a copy which another tool has made
 * @param offsetLimits for each stored id, the offset below which the ancestors' chunks have that segment's bytes. It is {@link
 *     Long#MAX_VALUE} while the segment's length is unproved, since no offset is assigned meanwhile
 */
public record Inheritance(HistoryRow history, boolean isImport, ImmutableSortedMap<Long, Long> offsetLimits) {
    /** Returns 0 for a segment that was not inherited. */
    public long getOffsetLimit(long storedId) {
        return Objects.requireNonNullElse(offsetLimits.get(storedId), 0L);
    }

    void writeTo(BinaryWriter writer) {
        history.writeTo(writer.writeVarLong(history.firstEpoch()));
        writer.writeBoolean(isImport)
                .writeList(
                        offsetLimits.entrySet().asList(),
                        (limit, element) -> element.writeVarLong(limit.getKey()).writeVarLong(limit.getValue()));
    }

    static Inheritance readFrom(BinaryReader reader) {
        HistoryRow history = HistoryRow.readFrom(reader, reader.readVarLong());
        boolean isImport = reader.readBoolean();
        SortedMap<Long, Long> limits = new TreeMap<>();
        for (int count = reader.readVarInt(); count > 0; count--) {
            limits.put(reader.readVarLong(), reader.readVarLong());
        }
        return new Inheritance(history, isImport, ImmutableSortedMap.copyOfSorted(limits));
    }
}
