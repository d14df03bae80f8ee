package io.epochstore.core.state.segment;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.GracePeriods;
import io.epochstore.core.format.metadata.ImportState;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.Suspension;
import java.util.Optional;

/** A segment row with later log operations applied by {@link SegmentTransition}. Not thread-safe. */
public final class SegmentState {
    private SegmentRow row;

    // These fields supersede those of the row, so that an append allocates nothing.
    private long length;
    private long lastCommitTimeMillis;

    public SegmentState(SegmentRow row) {
        this.row = row;
        length = row.length();
        lastCommitTimeMillis = row.lastCommitTimeMillis();
    }

    public SegmentState(LogOperation.CreateSegment create) {
        this(SegmentTransition.createRow(create));
    }

    /** Applies an operation that has no commit time yet. The times of the resulting grace periods are therefore meaningless. */
    public void apply(LogOperation operation) {
        apply(operation, /* commitTimeMillis= */ 0);
    }

    private void apply(LogOperation operation, long commitTimeMillis) {
        checkState(!isDeleted() || operation.canFollowDeletion(), "%s follows the deletion of its segment", operation);
        if (operation instanceof LogOperation.AppendData append) {
            appendBytes(append.offset(), append.length());
        } else {
            row = SegmentTransition.apply(toRow(), operation, commitTimeMillis);
        }
    }

    public void appendBytes(long offset, long byteCount) {
        checkState(row.state() == SegmentRow.State.OPEN, "segment %s is appended to in state %s", getId(), row.state());
        checkState(offset == length, "offset %s does not continue a segment of length %s", offset, length);
        length += byteCount;
    }

    /** Applies this segment's part of a committed log chunk. */
    void replay(SegmentOperations section) {
        if (isDeleted() || !section.getControlOperations().isEmpty()) {
            section.decodeOperations()
                    .forEach(operation -> apply(operation, section.header().commitTimeMillis()));
        } else if (section.payloadLength() > 0) {
            appendBytes(section.startOffset(), section.payloadLength());
        }
        if (section.payloadLength() > 0) {
            lastCommitTimeMillis = section.header().commitTimeMillis();
        }
    }

    public long getId() {
        return row.segmentId();
    }

    public String getName() {
        return row.name();
    }

    public long getCreationToken() {
        return row.creationToken();
    }

    public long getStartOffset() {
        return row.startOffset();
    }

    public long getLength() {
        return length;
    }

    public RetentionPolicy getRetention() {
        return row.retention();
    }

    public long getRetentionVersion() {
        return row.retentionVersion();
    }

    /** Throws {@code ACCESS_DENIED}, which does not reveal the name, unless {@code scope} contains this segment. */
    public void checkAccess(NameScope scope) {
        if (!scope.contains(getName())) {
            throw Rejections.newAccessDenied("segment " + getId());
        }
    }

    /** Returns false while the length at which the segment was sealed is unproved. */
    public boolean isSealed() {
        return row.state() == SegmentRow.State.SEALED && row.suspension() != Suspension.APPENDS;
    }

    public GracePeriods getGrace() {
        return row.grace();
    }

    public Suspension getSuspension() {
        return row.suspension();
    }

    public boolean isSuspended() {
        return row.isSuspended();
    }

    public ImportState getImportState() {
        return row.importState();
    }

    public boolean isDeleted() {
        return row.isDeleted();
    }

    public SegmentRow toRow() {
        if (row.length() != length || row.lastCommitTimeMillis() != lastCommitTimeMillis) {
            row = row.toBuilder()
                    .setLength(length)
                    .setLastCommitTimeMillis(lastCommitTimeMillis)
                    .build();
        }
        return row;
    }

    public SegmentInfo toInfo() {
        return new SegmentInfo(
                getId(),
                getName(),
                getStartOffset(),
                length,
                isSealed(),
                getRetention(),
                getRetentionVersion(),
                isSuspended(),
                row.isImportOpen(),
                Optional.empty());
    }
}
