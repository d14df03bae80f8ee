package io.epochstore.core.state.segment;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.SegmentRow;

/** A segment row with later log operations applied. Serving and replay share {@link #apply}. Not thread-safe. */
public final class SegmentState {
    private final long id;
    private final String name;
    private final long creationToken;
    private SegmentRow.State state;
    private long startOffset;
    private long length;
    private RetentionPolicy retention;
    private long lastCommitTimeMillis;
    private long retentionVersion;

    /** The latest scope that contained the name, so that a caller's further appends compare no names. */
    private NameScope verifiedScope = NameScope.ALL;

    public SegmentState(SegmentRow row) {
        id = row.segmentId();
        name = row.name();
        creationToken = row.creationToken();
        state = row.state();
        startOffset = row.startOffset();
        length = row.length();
        retention = row.retention();
        lastCommitTimeMillis = row.lastCommitTimeMillis();
        retentionVersion = row.retentionVersion();
    }

    public SegmentState(LogOperation.CreateSegment create) {
        this(new SegmentRow(
                create.segmentId(),
                create.name(),
                create.creationToken(),
                SegmentRow.State.OPEN,
                0,
                0,
                create.retention(),
                0));
    }

    public void apply(LogOperation operation) {
        checkState(!isDeleted(), "%s follows the deletion of its segment", operation);
        switch (operation) {
            case LogOperation.AppendData append -> appendBytes(append.offset(), append.length());
            case LogOperation.SealSegment _ -> state = SegmentRow.State.SEALED;
            case LogOperation.DeleteSegment _ -> state = SegmentRow.State.DELETED;
            case LogOperation.TruncateSegment truncate -> startOffset = truncate.startOffset();
            case LogOperation.SetRetention change -> {
                retention = change.retention();
                retentionVersion++;
            }
            case LogOperation.CreateSegment _, LogOperation.OpenWriter _, LogOperation.RemoveWriter _ -> {}
        }
    }

    public void appendBytes(long offset, long byteCount) {
        checkState(state == SegmentRow.State.OPEN, "segment %s is appended to in state %s", id, state);
        checkState(offset == length, "offset %s does not continue a segment of length %s", offset, length);
        length += byteCount;
    }

    /** Applies this segment's part of a committed log chunk. */
    void replay(SegmentOperations section) {
        if (section.getControlOperations().isEmpty()) {
            appendBytes(section.startOffset(), section.payloadLength());
        } else {
            section.decodeOperations().forEach(this::apply);
        }
        if (section.payloadLength() > 0) {
            lastCommitTimeMillis = section.header().commitTimeMillis();
        }
    }

    public long getId() {
        return id;
    }

    public String getName() {
        return name;
    }

    public long getCreationToken() {
        return creationToken;
    }

    public long getStartOffset() {
        return startOffset;
    }

    public long getLength() {
        return length;
    }

    public RetentionPolicy getRetention() {
        return retention;
    }

    public long getRetentionVersion() {
        return retentionVersion;
    }

    /** Throws {@code ACCESS_DENIED}, which does not reveal the name, unless {@code scope} contains this segment. */
    @SuppressWarnings("ReferenceEquality") // Identity is only a shortcut for the comparison of names.
    public void checkAccess(NameScope scope) {
        if (scope != verifiedScope) {
            if (!scope.contains(name)) {
                throw Rejections.newAccessDenied("segment " + id);
            }
            verifiedScope = scope;
        }
    }

    public boolean isSealed() {
        return state == SegmentRow.State.SEALED;
    }

    public boolean isDeleted() {
        return state == SegmentRow.State.DELETED;
    }

    SegmentRow toRow() {
        return new SegmentRow(
                id, name, creationToken, state, startOffset, length, retention, lastCommitTimeMillis, retentionVersion);
    }

    public SegmentInfo toInfo() {
        return new SegmentInfo(id, name, startOffset, length, isSealed(), retention);
    }
}
