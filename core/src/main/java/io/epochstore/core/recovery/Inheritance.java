package io.epochstore.core.recovery;

import com.google.common.collect.ImmutableSortedMap;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.metadata.HistoryRow;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a history takes over from its ancestors. Its first epoch record has this, so that it outlasts the loss of the tables.
 *
 * @param isImport whether the state is that of a copy which another tool has made
 * @param offsetLimits for each stored id, the offset below which the ancestors' chunks have that segment's bytes. It is {@link
 *     Long#MAX_VALUE} while the segment's length is unproved, since no offset is assigned meanwhile
 * @param ancestorLinks newest first; empty unless the history starts in a store without the records of its ancestors
 */
public record Inheritance(
        HistoryRow history,
        boolean isImport,
        ImmutableSortedMap<Long, Long> offsetLimits,
        List<AncestorLink> ancestorLinks) {
    /** Returns 0 for a segment that was not inherited. */
    public long getOffsetLimit(long storedId) {
        return Objects.requireNonNullElse(offsetLimits.get(storedId), 0L);
    }

    void writeTo(BinaryWriter writer) {
        history.writeTo(writer.writeVarLong(history.firstEpoch()));
        writeOffsets(writer.writeBoolean(isImport), offsetLimits);
        if (!ancestorLinks.isEmpty()) {
            writer.writeList(ancestorLinks, AncestorLink::writeTo);
        }
    }

    /** Consumes the rest of {@code reader}. */
    static Inheritance readFrom(BinaryReader reader) {
        return new Inheritance(
                HistoryRow.readFrom(reader, reader.readVarLong()),
                reader.readBoolean(),
                readOffsets(reader),
                reader.hasRemaining() ? reader.readList(AncestorLink::readFrom) : List.of());
    }

    static void writeOffsets(BinaryWriter writer, ImmutableSortedMap<Long, Long> offsetsById) {
        writer.writeList(
                offsetsById.entrySet().asList(),
                (entry, element) -> element.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
    }

    static ImmutableSortedMap<Long, Long> readOffsets(BinaryReader reader) {
        SortedMap<Long, Long> offsetsById = new TreeMap<>();
        for (int count = reader.readVarInt(); count > 0; count--) {
            offsetsById.put(reader.readVarLong(), reader.readVarLong());
        }
        return ImmutableSortedMap.copyOfSorted(offsetsById);
    }
}
