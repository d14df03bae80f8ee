package io.epochstore.core.write.command;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.EventTimeState;
import io.epochstore.core.state.segment.SegmentState;
import org.jspecify.annotations.Nullable;

/**
 * The cached states of event time indexes, by segment id. Every append with an event time needs one, so a row takes a fifth of one
 * in {@link AttributeCache}.
 *
 * <p>The column is the maximum time. A segment with late times has its {@link EventTimeState#endTimes} attached, and one whose
 * state expires all of that state.
 */
final class EventTimeRows extends RowTable<Long, EventTimeState> {
    private static final int MAX_TIME = 0;
    private static final int ARRAY_OVERHEAD_BYTES = 16;
    private static final int EXPIRING_STATE_BYTES = 64;

    EventTimeRows(int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 1, /* valueWords= */ 1, maxRowCount, hashSeed);
    }

    /** Returns the state of a pinned segment. */
    EventTimeState getState(SegmentState segment) {
        EventTimeState state = readState(findOrInsertRow(segment.getId(), 0, 0));
        return state.expiryOffset() <= segment.getStartOffset() ? EventTimeState.INITIAL : state;
    }

    /** Applies an operation of an update or an append. An append with an event time has pinned the row. */
    void applyOperation(LogOperation.AttributeOperation operation, long commandSerial) {
        if (operation instanceof LogOperation.PutAttribute(long segmentId, Attribute attribute)
                && attribute.key().equals(EventTimeIndex.STATE_KEY)) {
            put(segmentId, readState(findOrInsertRow(segmentId, 0, 0)).advance(attribute), commandSerial);
        }
    }

    /** Applies an operation of an import, which can change any attribute of the index, and has not pinned the row. */
    void importOperation(LogOperation.AttributeOperation operation, long commandSerial) {
        long segmentId = operation.segmentId();
        if (operation instanceof LogOperation.PutAttribute put
                && put.attribute().key().equals(EventTimeIndex.STATE_KEY)) {
            put(segmentId, EventTimeState.decode(put.attribute()), commandSerial);
        } else if (operation instanceof LogOperation.DeleteAttributes deletion
                && deletion.range().contains(EventTimeIndex.STATE_KEY)) {
            put(segmentId, null, commandSerial);
        } else {
            int row = findOrInsertRow(segmentId, 0, 0);
            if (isLoaded(row) && exists(row)) {
                put(segmentId, readState(row).withoutEarlierEntries(), commandSerial);
            }
        }
    }

    private EventTimeState readState(int row) {
        if (!exists(row)) {
            return EventTimeState.INITIAL;
        }
        long maxTimeMillis = getValue(row, MAX_TIME);
        return getAttachment(row) instanceof EventTimeState expiring
                ? expiring
                : new EventTimeState(
                        maxTimeMillis,
                        getAttachment(row) instanceof long[] endTimes ? endTimes : new long[] {maxTimeMillis},
                        Attribute.NEVER_EXPIRES);
    }

    @Override
    Key encodeKey(Long segmentId) {
        return new Key(segmentId, 0, 0);
    }

    @Override
    @Nullable
    Object encodeValue(int row, EventTimeState state) {
        if (state.expiryOffset() != Attribute.NEVER_EXPIRES) {
            return state;
        }
        setValue(row, MAX_TIME, state.maxTimeMillis());
        return state.endTimes().length == 1 && state.getLatestTimeMillis() == state.maxTimeMillis()
                ? null
                : state.endTimes();
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        if (attachment instanceof long[] endTimes) {
            return ARRAY_OVERHEAD_BYTES + Long.BYTES * endTimes.length;
        }
        return attachment == null ? 0 : EXPIRING_STATE_BYTES;
    }
}
