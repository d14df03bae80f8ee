package io.epochstore.core.read.prefix;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.format.metadata.PrefixWatches;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares a consumer's position with one snapshot, whose rows a {@link PrefixScan} supplies. Blocks; single use. */
final class PrefixLoader {
    private static final int MAX_CONCURRENT_ROWS = 64;

    private final Snapshot snapshot;
    private final PrefixStart start;
    private final NameScope scope;
    private final Lineage lineage;
    private final PrefixState state;
    private final SegmentCursors cursors;

    /** By stored id, the initial start offsets above 0 of the segments that a resumed position lacks. Only a copy has one. */
    private final Map<Long, Long> initialOffsets = new HashMap<>();

    private @Nullable ContainerException rejection;
    private boolean isWatched;

    PrefixLoader(Snapshot snapshot, PrefixStart start, NameScope scope, Lineage lineage, PrefixListener listener) {
        this.snapshot = snapshot;
        this.start = start;
        this.scope = scope;
        this.lineage = lineage;
        state = new PrefixState(start.prefix(), scope, lineage, listener);
        cursors = state.cursors;
    }

    /** Throws {@code INVALID_ARGUMENT} or {@code ACCESS_DENIED} unless a subscription may have {@code start}. */
    private void checkStart(int containerId) {
        Rejections.checkNamePart("prefix", start.prefix());
        Rejections.checkAccess(start.prefix(), scope);
        Rejections.checkAtLeast("discoveryMark", start.discoveryMark(), 0);
        long previousId = 0;
        for (int index = 0; index < start.segmentIds().length(); index++) {
            long segmentId = start.segmentIds().get(index);
            if (segmentId <= previousId || segmentId % Format.MAX_CONTAINERS != containerId) {
                throw Rejections.newInvalidArgument("segment id %d is not above %d, or not of container %d"
                        .formatted(segmentId, previousId, containerId));
            }
            Rejections.checkAtLeast("offset", start.offsets().get(index), 0);
            previousId = segmentId;
        }
    }

    void beginLoad(int containerId) {
        runStep(() -> {
            checkStart(containerId);
            state.updateCharge();
        });
    }

    void offerRow(SegmentRow row) {
        if (state.matchesName(row.name())) {
            runStep(() -> addRow(row));
        }
    }

    /** Follows the last row. The arguments are those of the snapshot. */
    void finishLoad(List<Commit> log, long nextSerial, Map<String, PrefixWatches.Watch> watches) {
        PrefixWatches.Watch watch = requireNonNull(watches.get(start.prefix()));
        isWatched = watch.exists();
        runStep(() -> applyLogAndPosition(log, nextSerial, watch));
    }

    /** Returns the error that has ended this load, but not the others of its scan. */
    @Nullable
    ContainerException getRejection() {
        return rejection;
    }

    /** Returns the prefix if the tables do not yet record the collection of its segments. */
    Optional<String> findUnwatchedPrefix() {
        return isWatched ? Optional.empty() : Optional.of(start.prefix());
    }

    PrefixState getState() {
        return state;
    }

    private void runStep(Runnable step) {
        try {
            if (rejection == null) {
                step.run();
            }
        } catch (ContainerException failure) {
            rejection = failure;
        }
    }

    private void applyLogAndPosition(List<Commit> log, long nextSerial, PrefixWatches.Watch watch) {
        for (Commit commit : log) {
            if (state.isAffectedBy(commit)) {
                replayHeader(commit.chunk().getHeader());
            }
        }
        state.discoveryMark = lineage.toPublicId(nextSerial * Format.MAX_CONTAINERS);
        reportCollectedSegment(watch.ids(), nextSerial);
        for (List<Integer> positionIndexes : Lists.partition(applyKnownOffsets(), MAX_CONCURRENT_ROWS)) {
            checkAbsent(positionIndexes);
            positionIndexes.forEach(index ->
                    addAbsence(start.segmentIds().get(index), start.offsets().get(index), nextSerial));
            state.updateCharge();
        }
        for (int index = 0; index < cursors.getCount(); index++) {
            if (!cursors.hasFlag(index, SegmentCursors.KNOWN)) {
                startUnknown(index, nextSerial);
            }
        }
        state.updateCharge();
    }

    /** Reports the last matching segment that was both created and collected since the consumer's previous session. */
    private void reportCollectedSegment(PrefixWatches.CollectedIds collectedIds, long nextSerial) {
        long storedId = collectedIds.getMaxId(scope);
        if (storedId == Lineage.NO_SEGMENT_ID
                || start.discoveryMark() == 0
                || lineage.isEndedBelow(storedId, start.discoveryMark(), nextSerial, snapshot.tables())) {
            return;
        }
        long publicId = lineage.toPublicId(storedId);
        if (!isInPosition(publicId)) {
            state.queueCollectedSegment(
                    publicId,
                    new ContainerException(
                            ErrorCode.SEGMENT_NOT_FOUND,
                            "segment %d, and possibly earlier ones, were created, deleted and collected while the consumer of prefix '%s' was disconnected; their names and lengths are no longer recorded"
                                    .formatted(publicId, start.prefix())));
        }
    }

    private boolean isInPosition(long publicId) {
        return Collections.binarySearch(start.segmentIds().asList(), publicId) >= 0;
    }

    /** Until the position is applied, the next offset of a cursor is its segment's start offset. */
    private void addRow(SegmentRow row) {
        int index = cursors.insert(row.segmentId(), row.name(), row.startOffset(), row.length());
        addInitialOffset(row.segmentId(), row.initialStartOffset());
        var segment = new SegmentState(row);
        cursors.setFlag(index, segment.isSealed() ? SegmentCursors.SEALED : 0);
        cursors.setFlag(index, segment.isDeleted() ? SegmentCursors.DELETED : 0);
        state.updateCharge();
    }

    private void addInitialOffset(long storedId, long offset) {
        if (offset > 0 && start.discoveryMark() != 0 && !isInPosition(lineage.toPublicId(storedId))) {
            initialOffsets.put(storedId, offset);
        }
    }

    private void replayHeader(LogHeader header) {
        state.applyCreations(header);
        for (SegmentOperations section : header.segments()) {
            int index = cursors.findIndex(section.segmentId());
            if (index >= 0) {
                state.applySection(index, section);
                for (LogOperation operation : section.getControlOperations()) {
                    if (operation instanceof LogOperation.TruncateSegment truncate) {
                        cursors.setNextOffset(index, truncate.startOffset());
                    } else if (operation instanceof LogOperation.CreateSegment create) {
                        addInitialOffset(create.segmentId(), create.startOffset());
                    }
                }
            }
        }
        state.updateCharge();
    }

    /** Returns the indexes in the position of the ids that have no cursor. */
    private List<Integer> applyKnownOffsets() {
        List<Integer> absentIndexes = new ArrayList<>();
        for (int positionIndex = 0; positionIndex < start.segmentIds().length(); positionIndex++) {
            int index = cursors.findIndex(lineage.toStoredId(start.segmentIds().get(positionIndex)));
            if (index < 0) {
                absentIndexes.add(positionIndex);
                continue;
            }
            resumeCursor(index, start.offsets().get(positionIndex));
            if (start.omitKnown()) {
                cursors.dropName(index);
            }
        }
        return absentIndexes;
    }

    private void resumeCursor(int index, long offset) {
        long length = cursors.getLength(index);
        if (offset > length) {
            throw new ContainerException(
                    ErrorCode.OFFSET_OUT_OF_RANGE,
                    "the position has offset %d of segment %d, whose length is %d"
                            .formatted(offset, state.getPublicId(index), length),
                    length);
        }
        cursors.setNextOffset(index, offset);
        cursors.setFlag(index, SegmentCursors.KNOWN);
    }

    /** A segment that exists outside the prefix or the scope must not be reported as deleted, unless a repair has renamed it. */
    private void checkAbsent(List<Integer> positionIndexes) {
        List<Long> storedIds = positionIndexes.stream()
                .map(index -> lineage.toStoredId(start.segmentIds().get(index)))
                .filter(storedId -> storedId != Lineage.NO_SEGMENT_ID)
                .toList();
        for (SegmentState segment : snapshot.loadSegments(storedIds).values()) {
            if (!segment.isDeleted() && !segment.getName().startsWith(NameScope.SUBSTITUTE_PREFIX)) {
                segment.checkAccess(scope);
                throw Rejections.newInvalidArgument("the position has segment %d, whose name lacks the prefix '%s'"
                        .formatted(lineage.toPublicId(segment.getId()), start.prefix()));
            }
        }
    }

    private void addAbsence(long publicId, long offset, long nextSerial) {
        boolean isCurrentId = lineage.toStoredId(publicId) != Lineage.NO_SEGMENT_ID
                && lineage.isIssued(publicId, nextSerial, snapshot.tables());
        ContainerException error = isCurrentId
                ? new ContainerException(
                        ErrorCode.SEGMENT_NOT_FOUND,
                        "segment %d was deleted or has lost its name in a repair, and whether it had bytes from offset %d on is no longer recorded"
                                .formatted(publicId, offset))
                : continueFork(publicId, offset);
        state.queueAbsence(new PrefixBatch.Event(PrefixBatch.Kind.REMOVED, publicId, offset, Optional.of(error)));
    }

    /** Lets the successor of the outdated {@code publicId} continue after the bytes that both share, and returns the error. */
    private ContainerException continueFork(long publicId, long offset) {
        String subject = "segment " + publicId + " is from a history that a restore or repair has ended: ";
        Optional<Lineage.Fork> fork = lineage.findFork(publicId, snapshot.tables());
        int index = fork.map(found -> cursors.findIndex(found.storedId())).orElse(-1);
        if (index < 0) {
            return new ContainerException(ErrorCode.HISTORY_DIVERGED, subject + "it has no successor");
        }
        long forkLength = fork.orElseThrow().length();
        if (!cursors.hasFlag(index, SegmentCursors.KNOWN)) {
            resumeCursor(index, Math.min(offset, forkLength));
        }
        return new ContainerException(
                ErrorCode.HISTORY_DIVERGED,
                subject
                        + "its bytes below offset %d continue as segment %d, and any later ones are lost"
                                .formatted(forkLength, state.getPublicId(index)),
                forkLength,
                state.getPublicId(index));
    }

    /** A segment that was created after the consumer's first session starts at its first byte, so that its truncation is reported. */
    private void startUnknown(int index, long nextSerial) {
        boolean isResumed = start.discoveryMark() != 0;
        if (cursors.hasFlag(index, SegmentCursors.DELETED) && (!isResumed || isFinished(index, nextSerial))) {
            cursors.remove(index);
        } else if (isResumed) {
            cursors.setNextOffset(index, initialOffsets.getOrDefault(cursors.getId(index), 0L));
        } else if (start.atEnd()) {
            cursors.setNextOffset(index, cursors.getLength(index));
        }
    }

    /** Returns whether the consumer has already received the removal of the deleted segment, possibly under an earlier id. */
    private boolean isFinished(int index, long nextSerial) {
        return lineage.isEndedBelow(cursors.getId(index), start.discoveryMark(), nextSerial, snapshot.tables());
    }
}
