package io.epochstore.repair;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The index of stored bytes that no segment serves, and that are not proved to be truncated or deleted. Not thread-safe. */
final class LostAndFound {
    /** The rows of earlier repairs, by segment id. Their objects need not be listed, so they stay until they are served. */
    private final ListMultimap<Long, LostAndFoundRow> storedRows =
            MultimapBuilder.treeKeys().arrayListValues().build();

    private final Map<List<?>, LostAndFoundRow> addedRows = new LinkedHashMap<>();

    void addStoredRow(LostAndFoundRow row) {
        storedRows.put(row.segmentId(), row);
    }

    boolean hasStoredRow(long segmentId) {
        return storedRows.containsKey(segmentId);
    }

    /** Returns whether a row of an earlier repair proves that {@code segmentId} had the bytes of {@code source}, up to its end. */
    boolean hasProvedOffsets(long segmentId, ByteSource source) {
        return storedRows.get(segmentId).stream()
                .anyMatch(row -> row.reason() == LostAndFoundRow.Reason.NO_SEGMENT
                        && identifyChunk(row.key()).equals(identifyChunk(source.getKey()))
                        && row.endOffset() >= source.endOffset());
    }

    Collection<LostAndFoundRow> getStoredRows() {
        return storedRows.values();
    }

    /** Returns the last known name of {@code segmentId}. */
    Optional<String> findName(long segmentId) {
        return storedRows.get(segmentId).stream()
                .map(LostAndFoundRow::name)
                .filter(name -> !name.isEmpty())
                .findFirst();
    }

    void clear() {
        storedRows.clear();
        addedRows.clear();
    }

    /** Removes the rows of earlier repairs that lie within {@code source}, which a segment now has. */
    void removeServedRows(long segmentId, ByteSource source) {
        storedRows
                .get(segmentId)
                .removeIf(row -> identifyChunk(row.key()).equals(identifyChunk(source.getKey()))
                        && row.startOffset() >= source.startOffset()
                        && row.endOffset() <= source.endOffset());
    }

    void addSource(
            long segmentId, Optional<String> name, long startOffset, ByteSource source, LostAndFoundRow.Reason reason) {
        var row = new LostAndFoundRow(
                segmentId,
                source.startOffset(),
                source.endOffset(),
                source.getKey(),
                reason,
                name.orElse(""),
                startOffset);
        addedRows.putIfAbsent(identifyRow(row), row);
    }

    /** Returns all rows. An added one replaces the stored one of the same bytes. */
    List<LostAndFoundRow> listRows() {
        return Stream.concat(
                        storedRows.values().stream().filter(row -> !addedRows.containsKey(identifyRow(row))),
                        addedRows.values().stream())
                .toList();
    }

    /** Returns the rows that no earlier repair has. */
    List<LostAndFoundRow> listNewRows() {
        Function<LostAndFoundRow, List<?>> describeRow =
                row -> List.of(identifyRow(row), row.endOffset(), row.reason());
        Set<List<?>> stored = storedRows.values().stream().map(describeRow).collect(toImmutableSet());
        return addedRows.values().stream()
                .filter(row -> !stored.contains(describeRow.apply(row)))
                .toList();
    }

    private static List<?> identifyRow(LostAndFoundRow row) {
        return List.of(row.segmentId(), row.startOffset(), identifyChunk(row.key()));
    }

    /** Each repair names whichever copy of a log chunk has answered first. */
    private static ChunkKey identifyChunk(ChunkKey key) {
        return key instanceof LogKey copy ? copy.inBucket(ChunkKey.HASHED) : key;
    }
}
