package io.epochstore.core.write.command;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The cached segments. What an append needs is in the columns, and the rest in an attached {@link SegmentState}. */
final class SegmentRows extends RowTable<Long, SegmentState> {
    private static final int LENGTH = 0;
    private static final int IS_OPEN = 1;

    /** The heap size of a {@link SegmentState}, besides the characters of its name. */
    private static final int STATE_BYTES = 128;

    SegmentRows(int maxRowCount, long hashSeed) {
        super(maxRowCount, hashSeed);
    }

    void pinSegments(AppendColumns appends, long commandSerial) {
        for (int index = 0; index < appends.getCount(); index++) {
            if (pinRow(findSegment(appends.getSegmentId(index)), commandSerial)) {
                requestLoad(appends.getSegmentId(index));
            }
        }
    }

    /** Returns the row of a pinned segment, or throws if it does not exist, is outside {@code scope} or is suspended. */
    @SuppressWarnings("ReferenceEquality") // Identity is only a shortcut for the comparison of names.
    int requireRow(long segmentId, NameScope scope) {
        int row = findSegment(segmentId);
        if (!exists(row) || !isOpen(row) || scope != NameScope.ALL) {
            SegmentState segment = requireSegment(segmentId);
            segment.checkAccess(scope);
            Rejections.checkNotSuspended(segment);
        }
        return row;
    }

    /** Returns the state of a pinned segment, or throws if it does not exist. After a change, {@link #put} it back. */
    SegmentState requireSegment(long segmentId) {
        int row = findSegment(segmentId);
        SegmentState segment =
                Rejections.requireSegment(segmentId, exists(row) ? (SegmentState) getAttachment(row) : null);
        if (segment.getLength() != getLength(row)) {
            segment.appendBytes(segment.getLength(), getLength(row) - segment.getLength());
        }
        return segment;
    }

    /** Like {@link #requireSegment}, but also returns a deleted segment that still has a row. */
    Optional<SegmentState> findState(long segmentId) {
        int row = findSegment(segmentId);
        return Optional.ofNullable(exists(row) ? (SegmentState) getAttachment(row) : null)
                .map(segment -> segment.isDeleted() ? segment : requireSegment(segmentId));
    }

    boolean isOpen(int row) {
        return getValue(row, IS_OPEN) != 0;
    }

    long getLength(int row) {
        return getValue(row, LENGTH);
    }

    void setLength(int row, long length) {
        setValue(row, LENGTH, length);
    }

    private int findSegment(long segmentId) {
        return findOrInsertRow(segmentId, 0, 0);
    }

    @Override
    Key encodeKey(Long segmentId) {
        return new Key(segmentId, 0, 0);
    }

    @Override
    Object encodeValue(int row, SegmentState segment) {
        setLength(row, segment.getLength());
        setValue(row, IS_OPEN, segment.isSealed() || segment.isDeleted() || segment.isSuspended() ? 0 : 1);
        return segment;
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return attachment instanceof SegmentState segment
                ? STATE_BYTES + segment.getName().length() * Character.BYTES
                : 0;
    }
}
