package io.epochstore.repair;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.SegmentRule;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.Snapshot;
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
    private final RuleSet rules;
    private final List<SegmentRow> resolvedRows = new ArrayList<>();
    private final Set<Long> renewedIds = new HashSet<>();
    private boolean released;

    DecisionApplier(SegmentDrafts segments, LostAndFound lostAndFound, RuleSet rules) {
        this.rules = rules;
        this.segments = segments;
        this.lostAndFound = lostAndFound;
    }

    /**
     * Returns whether {@code decision} would change {@code rows}. Blocks.
     *
     * @throws IllegalStateException if it must be refused
     */
    static boolean hasEffect(Decision decision, int containerId, Snapshot snapshot) {
        MetadataView rows = snapshot.tables();
        RuleSet rules = snapshot.loadRules();
        return switch (decision) {
            case Decision.Resolve resolve -> {
                List<String> names = rows.scanSegments(0)
                        .filter(SegmentRow::isSuspended)
                        .map(SegmentRow::name)
                        .filter(resolve.isSelected())
                        .toList();
                if (resolve.action() == Decision.Action.DELETE) {
                    names.forEach(name -> Rejections.checkNotHeld(name, rules));
                }
                yield !names.isEmpty();
            }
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
                checkState(
                        rows.scanLostAndFound().noneMatch(row -> mayBeHeld(row, rules)),
                        "container %s was not released: lost+found may have bytes that are under a hold. Adopt them, or release the hold",
                        containerId);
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
    void resolveSegments(Decision.Resolve resolve, AttributeTables.Batch attributes) {
        segments.getSegments().stream()
                .filter(SegmentDraft::keepsBytes)
                .filter(segment -> segment.getStoredSuspension() != Suspension.NONE
                        && segment.findName().filter(resolve.isSelected()).isPresent())
                .filter(segment -> resolve.action() != Decision.Action.DELETE
                        || segment.findName().filter(rules::isHeld).isEmpty())
                .forEach(segment -> resolveSegment(segment, resolve, attributes));
    }

    /** Must follow the rebuild of the extents. Has no effect if another repair or this rebuild has added a reason to refuse it. */
    void release(Decision.Release release) {
        released = segments.getSegments().stream()
                        .filter(SegmentDraft::keepsBytes)
                        .noneMatch(segment -> segment.toRow().isSuspended())
                && lostAndFound.listRows().stream().noneMatch(row -> mayBeHeld(row, rules))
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

    /** An entry without a name may belong to any segment. */
    private static boolean mayBeHeld(LostAndFoundRow row, RuleSet rules) {
        return row.name().isEmpty()
                ? rules.getRulesById().values().stream().anyMatch(SegmentRule.Hold.class::isInstance)
                : rules.isHeld(row.name());
    }

    private static boolean isAdopted(Decision.Adopt adopt, LostAndFoundRow row) {
        return row.reason() == LostAndFoundRow.Reason.NO_SEGMENT
                && adopt.isSelected().test(row.segmentId());
    }

    private void resolveSegment(SegmentDraft segment, Decision.Resolve resolve, AttributeTables.Batch attributes) {
        resolvedRows.add(segment.toRow());
        if (resolve.action() == Decision.Action.REOPEN
                && segment.getSuspension() == Suspension.APPENDS
                && segment.isLive()
                && !segment.isSealed()) {
            renewedIds.add(segment.getId());
        }
        segment.findName()
                .map(resolve.attributeRevisions()::get)
                .ifPresent(revision -> attributes
                        .scanSegment(segment.getId())
                        .map(revision)
                        .toList()
                        .forEach(attribute -> attributes.putAttribute(segment.getId(), attribute)));
        segment.resolve(resolve);
    }
}
