package io.epochstore.core.tools.repair;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.tools.repair.SegmentDraft.Uncertainty;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The segments of which any evidence survives, deleted ones included. Not thread-safe. */
final class SegmentDrafts {
    private static final String SUBSTITUTE_NAME_PREFIX = "lost+found/";

    private final TableSalvage tables;
    private final NavigableMap<Long, SegmentDraft> segments = new TreeMap<>();
    private @Nullable ChunkKey lostLogChunk;
    private long recordedSerialLimit;
    private boolean serialLimitExact;

    SegmentDrafts(TableSalvage tables) {
        this.tables = tables;
    }

    Optional<SegmentDraft> findSegment(long segmentId) {
        return Optional.ofNullable(segments.get(segmentId));
    }

    NavigableSet<Long> getIds() {
        return segments.navigableKeySet();
    }

    /** Returns the segments that are not deleted, by id. */
    List<SegmentDraft> listLiveSegments() {
        return segments.values().stream()
                .filter(segment -> !segment.isDeleted())
                .toList();
    }

    /** Adds a segment whose latest row may have been in the damaged chunk {@code rowLossCause}. */
    SegmentDraft addSegment(long segmentId, Optional<ChunkKey> rowLossCause) {
        var segment = new SegmentDraft(segmentId);
        tables.findLossCause(Table.WRITERS.encodeKey(segmentId))
                .ifPresent(cause -> segment.addUncertainties(cause, Uncertainty.WRITERS));
        rowLossCause.ifPresent(cause -> segment.addUncertainties(
                cause, Uncertainty.TAIL, Uncertainty.RETENTION, Uncertainty.START, Uncertainty.COLLECTED_START));
        if (lostLogChunk != null) {
            addLogLoss(segment, lostLogChunk);
        }
        segments.put(segmentId, segment);
        return segment;
    }

    /** Returns the segment, which is added if no row of it survives. */
    SegmentDraft requireSegment(long segmentId) {
        return findSegment(segmentId).orElseGet(() -> addSegment(segmentId, findRowLossCause(segmentId)));
    }

    /** Like {@link #requireSegment}, but returns empty if the tables prove that the segment has no row. */
    Optional<SegmentDraft> findOrRecoverSegment(long segmentId) {
        return findSegment(segmentId).or(() -> findRowLossCause(segmentId).map(_ -> requireSegment(segmentId)));
    }

    /** Returns false if every checkpointed live segment has a surviving name row. */
    boolean mayLackNames() {
        return tables.findLossCause(Table.SEGMENT_NAMES.encodeKey()).isPresent();
    }

    /** Declares that the surviving tables account for every segment whose serial is below {@code nextSerial}. If {@code exact}, no checkpoint has any other. */
    void setRecordedSerialLimit(long nextSerial, boolean exact) {
        serialLimitExact = exact;
        recordedSerialLimit = nextSerial;
    }

    /** Returns false if surviving rows or operations state the length of the segment, or that it does not exist. */
    boolean mayLackLength(long segmentId) {
        return findSegment(segmentId)
                .map(segment -> segment.isUncertain(Uncertainty.TAIL) || segment.isObsolete())
                .orElseGet(() -> segmentId / Format.MAX_CONTAINERS < recordedSerialLimit || !serialLimitExact);
    }

    /** Adds the unknown segment {@code segmentId} if it was created after everything that intact tables record. */
    Optional<SegmentDraft> recoverUnrecordedSegment(long segmentId, ChunkKey cause) {
        if (segmentId / Format.MAX_CONTAINERS < recordedSerialLimit
                || tables.findLossCause(Table.COUNTERS.encodeKey()).isPresent()) {
            return Optional.empty();
        }
        SegmentDraft segment = requireSegment(segmentId);
        addLogLoss(segment, cause);
        return Optional.of(segment);
    }

    /** Returns whether a segment that is not live was deleted. The absence of a row proves that only in ordered tables. */
    boolean isProvenDeleted(long segmentId) {
        return segments.containsKey(segmentId) || tables.isOrdered();
    }

    /** Records that any operation on any segment may have been in the log chunk {@code key}. */
    void addLostLogChunk(ChunkKey key) {
        lostLogChunk = key;
        segments.values().forEach(segment -> addLogLoss(segment, key));
    }

    boolean hasLostLogChunk() {
        return lostLogChunk != null;
    }

    /** Without the suspect intervals of commit times, an age limit could remove bytes early. */
    void distrustAgeLimits() {
        tables.findLossCause(Table.COUNTERS.encodeKey(Counter.SUSPECT_INTERVAL_CODE))
                .ifPresent(cause -> segments.values().stream()
                        .filter(SegmentDraft::hasAgeLimit)
                        .forEach(segment -> segment.addUncertainties(cause, Uncertainty.RETENTION)));
    }

    /** A name is reused only after a deletion, so of the segments with one name, all but the newest are deleted. */
    void deleteSupersededSegments() {
        Set<String> names = new HashSet<>();
        for (SegmentDraft segment : segments.reversed().values()) {
            if (!segment.findName().map(names::add).orElse(true)) {
                segment.markDeleted();
            }
        }
    }

    /** Gives each segment without a name an unused one for which {@code routesToContainer} holds. */
    void assignSubstituteNames(Predicate<String> routesToContainer) {
        List<SegmentDraft> live = listLiveSegments();
        Set<String> names =
                live.stream().flatMap(segment -> segment.findName().stream()).collect(Collectors.toSet());
        for (SegmentDraft segment : live) {
            if (segment.findName().isEmpty()) {
                segment.setSubstituteName(LongStream.iterate(0, suffix -> suffix + 1)
                        .mapToObj(suffix -> SUBSTITUTE_NAME_PREFIX + segment.getId() + "-" + suffix)
                        .filter(name -> routesToContainer.test(name) && !names.contains(name))
                        .findFirst()
                        .orElseThrow());
            }
        }
    }

    private Optional<ChunkKey> findRowLossCause(long segmentId) {
        return tables.findLossCause(Table.SEGMENTS.encodeKey(segmentId));
    }

    private static void addLogLoss(SegmentDraft segment, ChunkKey key) {
        segment.addUncertainties(key, Uncertainty.TAIL, Uncertainty.RETENTION, Uncertainty.START);
    }
}
