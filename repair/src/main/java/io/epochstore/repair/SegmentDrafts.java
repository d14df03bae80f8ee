package io.epochstore.repair;

import io.epochstore.core.api.NameScope;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Table;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The segments of which any row or log operation survives, deleted ones included. Not thread-safe. */
final class SegmentDrafts {
    private final SurvivingTables tables;
    private final LongPredicate hasLostAndFoundEntry;
    private final NavigableMap<Long, SegmentDraft> segments = new TreeMap<>();
    private final Set<Long> adoptedIds = new HashSet<>();

    /** The latest lost object that may have held operations. */
    private @Nullable ChunkKey operationLossCause;

    SegmentDrafts(SurvivingTables tables, LongPredicate hasLostAndFoundEntry) {
        this.tables = tables;
        this.hasLostAndFoundEntry = hasLostAndFoundEntry;
    }

    Optional<SegmentDraft> findSegment(long segmentId) {
        return Optional.ofNullable(segments.get(segmentId));
    }

    NavigableSet<Long> getIds() {
        return segments.navigableKeySet();
    }

    /** Returns all segments, by id. */
    Collection<SegmentDraft> getSegments() {
        return segments.values();
    }

    List<SegmentDraft> listLiveSegments() {
        return segments.values().stream().filter(SegmentDraft::isLive).toList();
    }

    /** Returns whether {@code segmentId} is deleted unless a listed chunk has its row. */
    boolean isCoveredByListedChunks(long segmentId) {
        return tables.coversSegment(Table.SEGMENTS, segmentId);
    }

    /** A segment id is never reused, so either a stored deletion proves this, or complete tables without a row. */
    boolean isProvedDeleted(long segmentId) {
        return findSegment(segmentId)
                .map(SegmentDraft::isPurged)
                .orElseGet(() -> isCoveredByListedChunks(segmentId)
                        && !hasLostAndFoundEntry.test(segmentId)
                        && tables.coversLostAndFound(segmentId));
    }

    /** Adds the segment of the table entry {@code rows}. */
    SegmentDraft addSegment(long segmentId, List<SegmentRow> rows, Optional<ChunkKey> rowLossCause) {
        var segment = new SegmentDraft(segmentId);
        rows.forEach(segment::mergeRow);
        if (Stream.of(Table.WRITERS, Table.ATTRIBUTES, Table.PENDING_DELETIONS)
                .anyMatch(table ->
                        tables.findLossCause(table.encodeKey(segmentId)).isPresent())) {
            segment.addLostWriters();
        }
        // The lost row may have been a deletion, after which marking has removed the writers of the sealed segment.
        if (rowLossCause.isPresent() && segment.isSealed()) {
            segment.addLostWriters();
        }
        rowLossCause.or(() -> Optional.ofNullable(operationLossCause)).ifPresent(segment::addLostOperations);
        segments.put(segmentId, segment);
        return segment;
    }

    /** Returns the segment, which is added if no row of it survives. */
    SegmentDraft requireSegment(long segmentId) {
        return findSegment(segmentId).orElseGet(() -> addSegment(segmentId, List.of(), findRowLossCause(segmentId)));
    }

    /** Records that {@code cause} may have held any operation on any segment. */
    void addLostOperations(ChunkKey cause) {
        operationLossCause = cause;
        segments.values().forEach(segment -> segment.addLostOperations(cause));
    }

    boolean hasLostOperations() {
        return operationLossCause != null;
    }

    /** A name is reused only after a deletion, so of the segments with one name, only the newest can exist. */
    void dropSupersededSegments() {
        Set<String> names = new HashSet<>();
        for (SegmentDraft segment : listLiveSegments().reversed()) {
            segment.setRecorded(segment.findName().map(names::add).orElse(true));
        }
    }

    /** Makes a suspended segment of each of {@code segmentIds}. It gets its last known name, unless a newer segment has that. */
    void adoptSegments(NavigableSet<Long> segmentIds, LongFunction<Optional<String>> findName, ChunkKey lossCause) {
        Set<String> names = listLiveNames();
        for (long segmentId : segmentIds.reversed()) {
            SegmentDraft segment = requireSegment(segmentId);
            if (!segment.isLive() && !segment.isDeleted()) {
                segment.setName(findName.apply(segmentId).filter(names::add).orElse(""));
                segment.addLostOperations(lossCause);
                segment.setRecorded(true);
                adoptedIds.add(segmentId);
            }
        }
    }

    boolean isAdopted(long segmentId) {
        return adoptedIds.contains(segmentId);
    }

    /** Gives each live or recoverable segment without a name an unused one for which {@code routesToContainer} holds. */
    void assignSubstituteNames(Predicate<String> routesToContainer) {
        Set<String> names = listLiveNames();
        for (SegmentDraft segment : segments.values()) {
            if (segment.keepsBytes() && segment.findName().isEmpty()) {
                segment.setSubstituteName(LongStream.iterate(0, suffix -> suffix + 1)
                        .mapToObj(suffix -> NameScope.SUBSTITUTE_PREFIX + segment.getId() + "-" + suffix)
                        .filter(name -> routesToContainer.test(name) && !names.contains(name))
                        .findFirst()
                        .orElseThrow());
            }
        }
    }

    private Set<String> listLiveNames() {
        return listLiveSegments().stream()
                .flatMap(segment -> segment.findName().stream())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private Optional<ChunkKey> findRowLossCause(long segmentId) {
        return tables.findLossCause(Table.SEGMENTS.encodeKey(segmentId));
    }
}
