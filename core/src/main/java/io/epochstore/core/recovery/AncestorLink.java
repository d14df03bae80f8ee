package io.epochstore.core.recovery;

import com.google.common.collect.ImmutableSortedMap;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.ForkRow;
import io.epochstore.core.format.metadata.HistoryRow;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.MetadataView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * What the tables state about the start of an ancestor history. It replaces that history's first record, which no backup has.
 *
 * @param forkLengths by stored id, the lengths at which {@code history} renewed ids
 * @param unprovedOffsets by stored id, the lowest offset at which lost+found has a pack or segment chunk of the parent of {@code
 *     history} without a proved position
 */
public record AncestorLink(
        HistoryRow history,
        ImmutableSortedMap<Long, Long> forkLengths,
        ImmutableSortedMap<Long, Long> unprovedOffsets) {
    /** Returns the links from the history of {@code epoch} backwards, up to the first whose row {@code tables} lack. Blocks. */
    public static List<AncestorLink> listLinks(MetadataView tables, long epoch) {
        List<LostAndFoundRow> unproved = tables.scanLostAndFound()
                .filter(row ->
                        row.reason() == LostAndFoundRow.Reason.UNPROVED_POSITION && !(row.key() instanceof LogKey))
                .toList();
        List<AncestorLink> links = new ArrayList<>();
        for (HistoryRow history : tables.scanHistories().toList().reversed()) {
            if (!Format.isSameHistory(
                    history.firstEpoch(),
                    links.isEmpty() ? epoch : links.getLast().history.parentEpoch())) {
                break;
            }
            links.add(new AncestorLink(
                    history,
                    tables.scanForks(history.firstEpoch())
                            .collect(ImmutableSortedMap.toImmutableSortedMap(
                                    Comparator.naturalOrder(), ForkRow::segmentId, ForkRow::length)),
                    unproved.stream()
                            .filter(row -> Format.isSameHistory(
                                    history.parentEpoch(), row.key().epoch()))
                            .collect(ImmutableSortedMap.toImmutableSortedMap(
                                    Comparator.naturalOrder(),
                                    LostAndFoundRow::segmentId,
                                    LostAndFoundRow::startOffset,
                                    Math::min))));
        }
        return links;
    }

    /**
     * Returns the offset below which the packs and segment chunks of earlier histories have the bytes of {@code storedId}. A segment
     * that has kept its id has assigned no offset twice.
     */
    public long getOffsetLimit(long storedId) {
        boolean keepsId = !history.renewsAllIds() && history.followsCreationOf(storedId);
        return Math.min(
                Objects.requireNonNullElse(forkLengths.get(storedId), keepsId ? Long.MAX_VALUE : 0),
                Objects.requireNonNullElse(unprovedOffsets.get(storedId), Long.MAX_VALUE));
    }

    void writeTo(BinaryWriter writer) {
        history.writeTo(writer.writeVarLong(history.firstEpoch()));
        Inheritance.writeOffsets(writer, forkLengths);
        Inheritance.writeOffsets(writer, unprovedOffsets);
    }

    static AncestorLink readFrom(BinaryReader reader) {
        return new AncestorLink(
                HistoryRow.readFrom(reader, reader.readVarLong()),
                Inheritance.readOffsets(reader),
                Inheritance.readOffsets(reader));
    }
}
