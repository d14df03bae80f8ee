package io.epochstore.core.tools.repair;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Applies a {@link Decision} to the drafts of a rebuild. Not thread-safe. */
final class DecisionApplier {
    private final SegmentDrafts segments;
    private final LostAndFound lostAndFound;
    private final List<SegmentRow> resolvedRows = new ArrayList<>();
    private final Set<Long> renewedIds = new HashSet<>();
    private boolean released;

    DecisionApplier(SegmentDrafts segments, LostAndFound lostAndFound) {
        this.segments = segments;
        this.lostAndFound = lostAndFound;
    }

    /**
     * Returns whether {@code decision} would change {@code rows}. Blocks.
     *
     * @throws IllegalStateException if it is a release that must be refused
     */
    static boolean hasEffect(Decision decision, int containerId, MetadataView rows) {
        return switch (decision) {
            case Decision.Resolve resolve ->
                rows.scanSegments(0)
                        .anyMatch(
                                row -> row.isSuspended() && resolve.isSelected().test(row.name()));
            case Decision.Adopt adopt -> rows.scanLostAndFound().anyMatch(row -> isAdopted(adopt, row));
            case Decision.Release release -> {
                long suspendedCount =
                        rows.scanSegments(0).filter(SegmentRow::isSuspended).count();
                long entryCount = rows.scanLostAndFound().count();
                checkState(
                        suspendedCount == 0,
                        "container %s was not released: %s segments are suspended. Run 'epochstore repair resolve' first",
                        containerId,
                        suspendedCount);
                checkState(
                        entryCount == 0 || release.discardsLostAndFound(),
                        "container %s was not released: lost+found has %s entries. Adopt or export them, or add --discard-lost-and-found",
                        containerId,
                        entryCount);
                yield entryCount > 0 || RepairPins.hasReleasablePin(rows);
            }
        };
    }

    /** Must precede the rebuild of the extents. The gaps of an adopted segment are attributed to {@code lossCause}. */
    void adoptSegments(Decision.Adopt adopt, ChunkKey lossCause) {
        segments.adoptSegments(
                lostAndFound.getStoredRows().stream()
                        .filter(row -> isAdopted(adopt, row))
                        .map(LostAndFoundRow::segmentId)
                        .collect(Collectors.toCollection(TreeSet::new)),
                lostAndFound::findName,
                lossCause);
    }

    /** Must follow the rebuild of the extents, which can still lengthen a suspended segment. */
    void resolveSegments(Decision.Resolve resolve) {
        segments.listLiveSegments().stream()
                .filter(segment -> segment.getStoredSuspension() != Suspension.NONE
                        && segment.findName().filter(resolve.isSelected()).isPresent())
                .forEach(segment -> resolveSegment(segment, resolve));
    }

    /** Must follow the rebuild of the extents. Has no effect if another repair or this rebuild has added a reason to refuse it. */
    void release(Decision.Release release) {
        released = segments.listLiveSegments().stream().allMatch(segment -> segment.getSuspension() == Suspension.NONE)
                && (release.discardsLostAndFound() || lostAndFound.listRows().isEmpty());
        if (released) {
            lostAndFound.listRows().stream()
                    .filter(row -> row.reason() == LostAndFoundRow.Reason.NO_SEGMENT)
                    .map(row -> segments.requireSegment(row.segmentId()))
                    .filter(segment -> !segment.isLive())
                    .forEach(SegmentDraft::markDeleted);
            lostAndFound.clear();
        }
    }

    /** Returns the rows of the resolved segments as they were before. */
    List<SegmentRow> getResolvedRows() {
        return resolvedRows;
    }

    Set<Long> getRenewedIds() {
        return renewedIds;
    }

    boolean isReleased() {
        return released;
    }

    private static boolean isAdopted(Decision.Adopt adopt, LostAndFoundRow row) {
        return row.reason() == LostAndFoundRow.Reason.NO_SEGMENT
                && adopt.isSelected().test(row.segmentId());
    }

    private void resolveSegment(SegmentDraft segment, Decision.Resolve resolve) {
        resolvedRows.add(segment.toRow());
        if (resolve.action() == Decision.Action.REOPEN
                && segment.getSuspension() == Suspension.APPENDS
                && !segment.isSealed()) {
            renewedIds.add(segment.getId());
        }
        segment.resolve(resolve);
    }
}
