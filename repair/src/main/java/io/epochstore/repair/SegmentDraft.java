package io.epochstore.repair;

import com.google.common.collect.Comparators;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.GracePeriods;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import io.epochstore.core.state.segment.SegmentTransition;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the surviving objects prove about one segment. State, start offset, length and retention version only ever rise, so rows
 * can be merged in any order, and an operation can be applied twice. Not thread-safe.
 */
final class SegmentDraft {
    private static final Comparator<GracePeriods> GRACE_ORDER =
            Comparator.comparingLong(GracePeriods::getEndOffset).thenComparingLong(GracePeriods::renewalCount);

    /** What a lost object may have changed. */
    private enum Unproved {
        /** The length, or whether the segment is sealed. */
        TAIL,
        /** The sequence of a writer or an attribute, so that a resent append could apply twice. */
        WRITERS,
        /** The name, start offset or retention policy, or whether the segment is deleted. */
        METADATA
    }

    private final Set<Unproved> unproved = EnumSet.noneOf(Unproved.class);

    /** Its name is empty while none is known. */
    private SegmentRow row;

    private Suspension storedSuspension = Suspension.NONE;
    private @Nullable ChunkKey lossCause;

    /** Whether a log operation, or a row of a chunk that may be live, shows the segment. Other objects outlive a deletion. */
    private boolean recorded;

    /** The end of the append that committed at the row's last commit time. */
    private long timedLength;

    /** The time of the last repaired extent, which may be an estimate. */
    private long lastExtentTimeMillis;

    /** The surviving rows of the writers cover all appends below this offset. */
    private long attributedLength;

    /** The end of the last readable bytes that are not in the live log, whose header would name their writer. */
    private long checkpointedEndOffset;

    private long liveLogStartOffset = Long.MAX_VALUE;

    SegmentDraft(long segmentId) {
        row = new SegmentRow(segmentId, "", 0, SegmentRow.State.OPEN, 0, 0, RetentionPolicy.KEEP_ALL, 0, 0);
    }

    long getId() {
        return row.segmentId();
    }

    Optional<String> findName() {
        return Optional.of(row.name()).filter(name -> !name.isEmpty());
    }

    /** Returns the first offset that is retained or recoverable. */
    long getStoredStartOffset() {
        return row.getStoredStartOffset();
    }

    long getLength() {
        return row.length();
    }

    RetentionPolicy getRetention() {
        return row.retention();
    }

    boolean isDeleted() {
        return row.isDeleted();
    }

    /** Returns whether the segment is deleted, and the repaired container keeps none of its bytes. */
    boolean isPurged() {
        return row.isPurged() || (isDeleted() && !recorded);
    }

    /** Returns whether the repaired container keeps this segment's bytes, as retained or as recoverable. */
    boolean keepsBytes() {
        return recorded && !isPurged();
    }

    /** Returns whether the segment is deleted, and its recovery could lack attributes or the last appends. */
    boolean isRecoveryUnproved() {
        return isDeleted() && keepsBytes() && getSuspension() == Suspension.APPENDS;
    }

    boolean isSealed() {
        return row.state() == SegmentRow.State.SEALED;
    }

    /** Returns whether the repaired container has this segment. */
    boolean isLive() {
        return recorded && !isDeleted();
    }

    void setRecorded(boolean newRecorded) {
        recorded = newRecorded;
    }

    boolean isTailProved() {
        return !unproved.contains(Unproved.TAIL);
    }

    Suspension getSuspension() {
        if (unproved.contains(Unproved.TAIL) || unproved.contains(Unproved.WRITERS)) {
            return Suspension.APPENDS;
        }
        return unproved.isEmpty() ? Suspension.NONE : Suspension.METADATA;
    }

    /** Returns the suspension that an earlier repair has recorded. */
    Suspension getStoredSuspension() {
        return storedSuspension;
    }

    Optional<ChunkKey> findLossCause() {
        return Optional.ofNullable(lossCause);
    }

    /** Returns an upper bound on the commit time of the byte before {@code endOffset}, given the current time. */
    long getMaxCommitTimeMillis(long endOffset, long timeMillis) {
        return endOffset <= timedLength ? row.lastCommitTimeMillis() : Math.max(row.lastCommitTimeMillis(), timeMillis);
    }

    /** Records that {@code cause} may have held any operation on the segment, or its latest row. */
    void addLostOperations(ChunkKey cause) {
        lossCause = cause;
        unproved.add(Unproved.METADATA);
        if (!isSealed()) {
            unproved.add(Unproved.TAIL);
        }
    }

    void addLostWriters() {
        unproved.add(Unproved.WRITERS);
    }

    void addLostMetadata() {
        unproved.add(Unproved.METADATA);
    }

    void setName(String name) {
        row = row.toBuilder().setName(name).build();
    }

    void setSubstituteName(String substitute) {
        setName(substitute);
        addLostMetadata();
    }

    void markDeleted() {
        row = row.toBuilder()
                .setState(SegmentRow.State.DELETED)
                .setGrace(GracePeriods.NONE)
                .build();
    }

    /** Records that the bytes below {@code offset} are neither retained nor recoverable. */
    void raiseStoredStartOffset(long offset) {
        raiseStartOffset(offset);
        endGracePeriods(offset);
    }

    private void endGracePeriods(long offset) {
        row = row.toBuilder().setGrace(row.grace().withoutBytesBelow(offset)).build();
    }

    /** Returns the offset below which {@code version} proves that no byte is recoverable. It only ever rises. */
    private static long getDiscardedOffset(SegmentRow version) {
        return version.isPurged() ? Long.MAX_VALUE : version.getStoredStartOffset();
    }

    private void raiseStartOffset(long offset) {
        raiseLength(offset);
        row = row.toBuilder()
                .setStartOffset(Math.max(row.startOffset(), offset))
                .build();
    }

    /** Records that the segment has reached {@code minLength}, by appends whose writers are unknown. */
    void raiseLength(long minLength) {
        if (minLength > row.length()) {
            row = row.toBuilder().setLength(minLength).build();
            addLostWriters();
        }
    }

    void setAttributedLength(long length) {
        attributedLength = length;
    }

    void lowerLiveLogStartOffset(long offset) {
        liveLogStartOffset = Math.min(liveLogStartOffset, offset);
    }

    void raiseCheckpointedEndOffset(long endOffset) {
        checkpointedEndOffset = Math.max(checkpointedEndOffset, endOffset);
    }

    /** Returns the end of the last bytes outside the live log that the surviving rows of the writers may not cover, or 0. */
    long getUnattributedEndOffset() {
        // Lost and collected bytes have no source, but the length proves that they were appended.
        long endOffset = Math.max(checkpointedEndOffset, Math.min(liveLogStartOffset, row.length()));
        return endOffset > attributedLength ? endOffset : 0;
    }

    void raiseLastCommitTime(long extentTimeMillis) {
        lastExtentTimeMillis = Math.max(lastExtentTimeMillis, extentTimeMillis);
    }

    /** Merges one version of the segment's row. The name of the first one stays. */
    void mergeRow(SegmentRow other) {
        SegmentRow laterPolicy = other.retentionVersion() > row.retentionVersion() ? other : row;
        GracePeriods laterGrace = GRACE_ORDER.compare(other.grace(), row.grace()) > 0 ? other.grace() : row.grace();
        long discardedOffset = Math.max(getDiscardedOffset(row), getDiscardedOffset(other));
        row = laterPolicy.toBuilder()
                .setGrace(new GracePeriods(
                        laterGrace.withoutBytesBelow(discardedOffset).removals(),
                        laterPolicy.grace().retentionShortened(),
                        laterGrace.renewalCount()))
                .setName(findName().orElse(other.name()))
                .setImportState(
                        laterPolicy.canOpenImport()
                                ? Comparators.max(row.importState(), other.importState())
                                : ImportState.NONE)
                .setInitialStartOffset(Math.max(row.initialStartOffset(), other.initialStartOffset()))
                .setState(Comparators.max(row.state(), other.state()))
                .setStartOffset(Math.max(row.startOffset(), other.startOffset()))
                .setLength(Math.max(row.length(), other.length()))
                .setLastCommitTimeMillis(Math.max(row.lastCommitTimeMillis(), other.lastCommitTimeMillis()))
                .build();
        timedLength = Math.max(timedLength, other.length());
        storedSuspension = Comparators.max(storedSuspension, other.suspension());
        if (other.isSuspended()) {
            addLostMetadata();
        }
        if (other.suspension() == Suspension.APPENDS) {
            unproved.add(Unproved.TAIL);
        }
    }

    /** Applies {@code section}. The caller reports each later loss. */
    void replaySection(SegmentOperations section) {
        recorded = true;
        List<LogOperation> operations = section.getControlOperations();
        if (!operations.isEmpty() && operations.getFirst() instanceof LogOperation.CreateSegment create) {
            // The log holds the segment's whole history, so no lost row matters.
            unproved.clear();
            mergeRow(SegmentTransition.createRow(create));
        }
        if (section.payloadLength() > 0) {
            raiseLength(section.startOffset());
            mergeRow(row.toBuilder()
                    .setLength(Math.max(row.startOffset(), section.getEndOffset()))
                    .setLastCommitTimeMillis(section.header().commitTimeMillis())
                    .setSuspension(Suspension.NONE)
                    .build());
            unproved.remove(Unproved.TAIL);
        }
        for (LogOperation operation : operations) {
            if (operation instanceof LogOperation.DeleteSegment delete
                    && findName().isEmpty()) {
                setName(delete.name());
            }
            if (operation instanceof LogOperation.StartGrace start) {
                raiseStartOffset(start.startOffset());
            }
            if (operation instanceof LogOperation.TruncateSegment truncate) {
                raiseStartOffset(truncate.startOffset());
            } else if (!(operation instanceof LogOperation.CreateSegment)
                    && (!isDeleted() || operation.canFollowDeletion())) {
                long discardedOffset = getDiscardedOffset(row);
                row = SegmentTransition.apply(row, operation, section.header().commitTimeMillis());
                // The row may be newer than the operation.
                endGracePeriods(discardedOffset);
            }
        }
    }

    /** Ends the suspension. A deleted segment stays deleted and recoverable. */
    void resolve(Decision.Resolve decision) {
        unproved.clear();
        if (isDeleted()) {
            return;
        }
        if (!decision.keepsRetention() && !row.retention().equals(RetentionPolicy.KEEP_ALL)) {
            row = row.toBuilder().replaceRetention(RetentionPolicy.KEEP_ALL).build();
        }
        switch (decision.action()) {
            case SEAL -> row = row.toBuilder().setState(SegmentRow.State.SEALED).build();
            case DELETE -> markDeleted();
            case REOPEN -> {}
        }
    }

    /** Returns the repaired row. */
    SegmentRow toRow() {
        SegmentRow.Builder repaired = row.toBuilder()
                .setSuspension(!isDeleted() || isRecoveryUnproved() ? getSuspension() : Suspension.NONE)
                .setLastCommitTimeMillis(Math.max(row.lastCommitTimeMillis(), lastExtentTimeMillis));
        if (isPurged()) {
            repaired.setGrace(GracePeriods.NONE);
        }
        if (row.retentionVersion() < SegmentRow.FIRST_RETENTION_VERSION) {
            repaired.replaceRetention(RetentionPolicy.KEEP_ALL);
        }
        return repaired.build();
    }
}
