package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.RetentionPolicy;
import java.util.Optional;

/**
 * A segment as of a checkpoint. Extents cover every offset from {@link #getStoredStartOffset} to {@code length}, unless it {@link #isPurged}.
 *
 * @param creationToken identifies the request that created the segment, so that a retry is recognized
 * @param startOffset the first retained offset
 * @param length the offset of the next append
 * @param lastCommitTimeMillis the commit time of the last append, or 0; no later append may have a lower one
 * @param retentionVersion increases by one whenever {@code retention} is set
 * @param suspension only a repair changes it
 * @param importState a deletion does not change it
 * @param initialStartOffset the start offset at the creation; 0 in a row of format 8 or earlier
 */
public record SegmentRow(
        long segmentId,
        String name,
        long creationToken,
        State state,
        long startOffset,
        long length,
        RetentionPolicy retention,
        long lastCommitTimeMillis,
        long retentionVersion,
        Suspension suspension,
        GracePeriods grace,
        ImportState importState,
        long initialStartOffset) {
    public static final long FIRST_RETENTION_VERSION = 1;

    /** The life cycle of a segment. */
    public enum State {
        OPEN,
        SEALED,
        /** The name is free again. The row remains until the segment's extents and writers are removed. */
        DELETED
    }

    public SegmentRow {
        checkArgument(
                startOffset >= 0 && startOffset <= length, "startOffset %s is outside 0..%s", startOffset, length);
    }

    /** Creates the row of a segment that is not suspended. */
    public SegmentRow(
            long segmentId,
            String name,
            long creationToken,
            State state,
            long startOffset,
            long length,
            RetentionPolicy retention,
            long lastCommitTimeMillis,
            long retentionVersion) {
        this(
                segmentId,
                name,
                creationToken,
                state,
                startOffset,
                length,
                retention,
                lastCommitTimeMillis,
                retentionVersion,
                Suspension.NONE,
                GracePeriods.NONE,
                ImportState.NONE,
                /* initialStartOffset= */ 0);
    }

    /** Creates the row of a segment that still has the retention policy of its creation. */
    public SegmentRow(
            long segmentId,
            String name,
            long creationToken,
            State state,
            long startOffset,
            long length,
            RetentionPolicy retention,
            long lastCommitTimeMillis) {
        this(
                segmentId,
                name,
                creationToken,
                state,
                startOffset,
                length,
                retention,
                lastCommitTimeMillis,
                FIRST_RETENTION_VERSION);
    }

    public boolean isDeleted() {
        return state == State.DELETED;
    }

    /** Returns whether the segment is deleted and no longer recoverable, so that its extents and rows can go. */
    public boolean isPurged() {
        return isDeleted() && grace.isEmpty();
    }

    /** Returns the first offset that is retained or recoverable. */
    public long getStoredStartOffset() {
        return grace.isEmpty() ? startOffset : grace.removals().getFirst().startOffset();
    }

    public long getRetainedBytes() {
        return isDeleted() ? 0 : length - startOffset;
    }

    public long getRecoverableBytes() {
        return isPurged() ? 0 : length - getStoredStartOffset() - getRetainedBytes();
    }

    public boolean isSuspended() {
        return suspension != Suspension.NONE;
    }

    public boolean isImportOpen() {
        return importState != ImportState.NONE;
    }

    /** Returns whether the row can be that of an unfinished import, which format 8 and earlier stored like any other segment. */
    public boolean canOpenImport() {
        return retentionVersion == FIRST_RETENTION_VERSION && retention.equals(RetentionPolicy.KEEP_ALL);
    }

    /** Returns whether the segment retains no byte. */
    public boolean isEmpty() {
        return isDeleted() || startOffset == length;
    }

    public boolean exceedsSizeLimit() {
        return retention.maxSizeBytes() > 0 && length - startOffset > retention.maxSizeBytes();
    }

    /** Returns whether the changes since {@code earlierRow} invalidate a retention due time that was computed from it. */
    public boolean affectsRetention(Optional<SegmentRow> earlierRow) {
        boolean limited = !retention.equals(RetentionPolicy.KEEP_ALL);
        if (earlierRow.isEmpty()) {
            return limited && !isEmpty();
        }
        SegmentRow earlier = earlierRow.get();
        boolean appended = length != earlier.length;
        return !retention.equals(earlier.retention)
                || (limited && isDeleted() != earlier.isDeleted())
                || (limited && appended && (earlier.isEmpty() || exceedsSizeLimit()));
    }

    /** Returns a builder that starts with the values of this row. */
    public Builder toBuilder() {
        return new Builder(this);
    }

    /** Copies a row with some fields changed, so that callers are independent of the other fields. */
    public static final class Builder {
        private final SegmentRow base;
        private String name;
        private State state;
        private long startOffset;
        private long length;
        private RetentionPolicy retention;
        private long lastCommitTimeMillis;
        private long retentionVersion;
        private Suspension suspension;
        private GracePeriods grace;
        private ImportState importState;
        private long initialStartOffset;

        private Builder(SegmentRow base) {
            this.base = base;
            name = base.name;
            state = base.state;
            startOffset = base.startOffset;
            length = base.length;
            retention = base.retention;
            lastCommitTimeMillis = base.lastCommitTimeMillis;
            retentionVersion = base.retentionVersion;
            suspension = base.suspension;
            grace = base.grace;
            importState = base.importState;
            initialStartOffset = base.initialStartOffset;
        }

        public Builder setName(String newName) {
            name = newName;
            return this;
        }

        public Builder setState(State newState) {
            state = newState;
            return this;
        }

        public Builder setStartOffset(long newStartOffset) {
            startOffset = newStartOffset;
            return this;
        }

        public Builder setLength(long newLength) {
            length = newLength;
            return this;
        }

        /** Sets the policy and increments its version, which ends an import. */
        public Builder replaceRetention(RetentionPolicy newRetention) {
            retention = newRetention;
            retentionVersion++;
            importState = ImportState.NONE;
            return this;
        }

        public Builder setLastCommitTimeMillis(long timeMillis) {
            lastCommitTimeMillis = timeMillis;
            return this;
        }

        public Builder setSuspension(Suspension newSuspension) {
            suspension = newSuspension;
            return this;
        }

        public Builder setGrace(GracePeriods newGrace) {
            grace = newGrace;
            return this;
        }

        public Builder setImportState(ImportState newState) {
            importState = newState;
            return this;
        }

        public Builder setInitialStartOffset(long offset) {
            initialStartOffset = offset;
            return this;
        }

        public SegmentRow build() {
            return new SegmentRow(
                    base.segmentId,
                    name,
                    base.creationToken,
                    state,
                    startOffset,
                    length,
                    retention,
                    lastCommitTimeMillis,
                    retentionVersion,
                    suspension,
                    grace,
                    importState,
                    initialStartOffset);
        }
    }
}
