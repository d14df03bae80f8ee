package io.epochstore.core.tools.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.SegmentRow;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the evidence so far proves about one segment. State, start offset, length and retention version only ever rise, so
 * rows can be merged in any order, and an operation can be applied twice. Not thread-safe.
 */
final class SegmentDraft {
    /** What a lost object may have changed. */
    enum Uncertainty {
        /** The length, or whether the segment is sealed or deleted. */
        TAIL,
        /** The sequence of a writer, so that a resent append could apply twice. */
        WRITERS,
        RETENTION,
        /** A truncation, whose chunks are still stored. */
        START,
        /** A truncation whose chunks may have been collected, which explains absent leading bytes. */
        COLLECTED_START
    }

    private final long segmentId;
    private final Set<Uncertainty> uncertainties = EnumSet.noneOf(Uncertainty.class);
    private @Nullable ChunkKey lossCause;
    private @Nullable String name;
    private boolean nameLost;
    private boolean obsolete;
    private boolean nameUnbound;
    private long assumedTruncatedBytes;
    private long creationToken;
    private SegmentRow.State state = SegmentRow.State.OPEN;
    private long startOffset;
    private long length;
    private RetentionPolicy retention = RetentionPolicy.KEEP_ALL;
    private long retentionVersion;
    private long lastCommitTimeMillis;

    /** The end of the append that committed at {@code lastCommitTimeMillis}. */
    private long timedLength;

    /** The time of the last repaired extent, which may be an estimate. */
    private long lastExtentTimeMillis;

    SegmentDraft(long segmentId) {
        this.segmentId = segmentId;
    }

    long getId() {
        return segmentId;
    }

    Optional<String> findName() {
        return Optional.ofNullable(name);
    }

    long getStartOffset() {
        return startOffset;
    }

    long getLength() {
        return length;
    }

    boolean isDeleted() {
        return state == SegmentRow.State.DELETED || nameUnbound;
    }

    /** Returns whether only obsolete table chunks describe the segment. They can outlive the tombstone of its deletion. */
    boolean isObsolete() {
        return obsolete;
    }

    void setObsolete(boolean onlyInObsoleteChunks) {
        obsolete = onlyInObsoleteChunks;
    }

    boolean hasAgeLimit() {
        return retention.maxAgeMillis() > 0;
    }

    boolean isUncertain(Uncertainty uncertainty) {
        return uncertainties.contains(uncertainty);
    }

    Optional<ChunkKey> findLossCause() {
        return Optional.ofNullable(lossCause);
    }

    /** Returns an upper bound on the commit time of the byte before {@code endOffset}, given the current time. */
    long getMaxCommitTimeMillis(long endOffset, long timeMillis) {
        return endOffset <= timedLength ? lastCommitTimeMillis : Math.max(lastCommitTimeMillis, timeMillis);
    }

    void addUncertainties(ChunkKey cause, Uncertainty... added) {
        for (Uncertainty uncertainty : added) {
            // Nothing follows a seal except a truncation or a deletion, which START reports.
            if (state == SegmentRow.State.OPEN || uncertainty != Uncertainty.TAIL) {
                uncertainties.add(uncertainty);
            }
        }
        lossCause = cause;
    }

    void setName(String provenName) {
        name = provenName;
    }

    void setSubstituteName(String substitute) {
        name = substitute;
        nameLost = true;
    }

    void markDeleted() {
        state = SegmentRow.State.DELETED;
    }

    /** Records that the tables bind no name to the segment. It is deleted, unless the live log shows that it is newer than they are. */
    void markNameUnbound() {
        nameUnbound = true;
    }

    void raiseStartOffset(long offset) {
        startOffset = Math.max(startOffset, offset);
        raiseLength(offset);
    }

    /** Raises the start offset to {@code offset}, below which no chunk remains, although no row proves that truncation. */
    void assumeTruncation(long offset) {
        assumedTruncatedBytes += Math.max(0, offset - startOffset);
        raiseStartOffset(offset);
    }

    /** Records that the segment has reached {@code minLength}, by appends whose writers are unknown. */
    void raiseLength(long minLength) {
        if (minLength > length) {
            length = minLength;
            uncertainties.add(Uncertainty.WRITERS);
        }
    }

    void raiseLastCommitTime(long extentTimeMillis) {
        lastExtentTimeMillis = Math.max(lastExtentTimeMillis, extentTimeMillis);
    }

    void mergeRow(SegmentRow row) {
        name = row.name();
        creationToken = row.creationToken();
        state = Comparators.max(state, row.state());
        startOffset = Math.max(startOffset, row.startOffset());
        recordAppend(row.length(), row.lastCommitTimeMillis());
        if (row.retentionVersion() > retentionVersion) {
            retention = row.retention();
            retentionVersion = row.retentionVersion();
        }
    }

    /** Applies {@code section}. Every later section of the live log must follow. */
    void replaySection(SegmentOperations section) {
        obsolete = false;
        nameUnbound = false;
        if (section.payloadLength() > 0) {
            raiseLength(section.startOffset());
            recordAppend(section.getEndOffset(), section.header().commitTimeMillis());
            uncertainties.remove(Uncertainty.TAIL);
        }
        section.getControlOperations().forEach(this::applyControlOperation);
    }

    /** Returns the repaired row. The segment must have a name. */
    SegmentRow toRow() {
        boolean clearsRetention = isUncertain(Uncertainty.RETENTION);
        return new SegmentRow(
                segmentId,
                requireNonNull(name),
                creationToken,
                needsSeal() ? SegmentRow.State.SEALED : state,
                startOffset,
                length,
                clearsRetention ? RetentionPolicy.KEEP_ALL : retention,
                Math.max(lastCommitTimeMillis, lastExtentTimeMillis),
                Math.max(SegmentRow.FIRST_RETENTION_VERSION, retentionVersion + (clearsRetention ? 1 : 0)));
    }

    /** Returns what an operator must know about this segment, if anything. The segment must have a name. */
    Optional<RepairReport.UncertainSegment> describeUncertainty() {
        if (uncertainties.isEmpty() && !nameLost) {
            return Optional.empty();
        }
        return Optional.of(new RepairReport.UncertainSegment(
                segmentId,
                requireNonNull(name),
                startOffset,
                length,
                nameLost,
                isUncertain(Uncertainty.TAIL),
                isUncertain(Uncertainty.START),
                assumedTruncatedBytes,
                isUncertain(Uncertainty.WRITERS),
                needsSeal(),
                isUncertain(Uncertainty.RETENTION) ? retention : null));
    }

    private boolean needsSeal() {
        return state == SegmentRow.State.OPEN && (isUncertain(Uncertainty.TAIL) || isUncertain(Uncertainty.WRITERS));
    }

    private void recordAppend(long endOffset, long commitTimeMillis) {
        length = Math.max(length, endOffset);
        timedLength = Math.max(timedLength, endOffset);
        lastCommitTimeMillis = Math.max(lastCommitTimeMillis, commitTimeMillis);
    }

    private void applyControlOperation(LogOperation operation) {
        switch (operation) {
            case LogOperation.CreateSegment create -> {
                // The log holds the segment's whole history, so no lost row matters.
                uncertainties.clear();
                mergeRow(new SegmentRow(
                        segmentId,
                        create.name(),
                        create.creationToken(),
                        SegmentRow.State.OPEN,
                        0,
                        0,
                        create.retention(),
                        0));
            }
            case LogOperation.SealSegment _ -> state = Comparators.max(state, SegmentRow.State.SEALED);
            case LogOperation.DeleteSegment delete -> {
                name = delete.name();
                markDeleted();
            }
            case LogOperation.TruncateSegment truncate -> {
                raiseStartOffset(truncate.startOffset());
                uncertainties.removeAll(EnumSet.of(Uncertainty.START, Uncertainty.COLLECTED_START));
            }
            case LogOperation.SetRetention change -> {
                retention = change.retention();
                retentionVersion++;
                uncertainties.remove(Uncertainty.RETENTION);
            }
            case LogOperation.WriterOperation _, LogOperation.AttributeOperation _ -> {}
        }
    }
}
