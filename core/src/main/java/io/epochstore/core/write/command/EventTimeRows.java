package io.epochstore.core.write.command;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.SegmentState;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cached {@linkplain EventTimeIndex#STATE_KEY state attributes} of event time indexes, by segment id. Every append with an
 * event time needs one, so a row takes a fifth of one in {@link AttributeCache}.
 *
 * <p>The column is the maximum time. The attachment is the latest time if that differs, or the whole attribute if an import has
 * given it an expiry or another size.
 */
final class EventTimeRows extends RowTable<Long, Attribute> {
    private static final int MAX_TIME = 0;
    private static final int BOXED_TIME_BYTES = 2 * Long.BYTES;
    private static final int ATTRIBUTE_BYTES = 128;

    EventTimeRows(int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 1, /* valueWords= */ 1, maxRowCount, hashSeed);
    }

    /** Returns the state of a pinned segment, unless it is absent or expired. */
    Optional<AttributeValue> findState(SegmentState segment) {
        int row = findOrInsertRow(segment.getId(), 0, 0);
        if (!exists(row)) {
            return Optional.empty();
        }
        long maxTimeMillis = getValue(row, MAX_TIME);
        return getAttachment(row) instanceof Attribute imported
                ? Optional.of(imported.value()).filter(_ -> !imported.isExpired(segment.getStartOffset()))
                : Optional.of(AttributeValue.ofLongs(
                        maxTimeMillis, getAttachment(row) instanceof Long latest ? latest : maxTimeMillis));
    }

    void applyOperation(LogOperation.AttributeOperation operation, long commandSerial) {
        switch (operation) {
            case LogOperation.PutAttribute(long segmentId, Attribute attribute) -> {
                if (attribute.key().equals(EventTimeIndex.STATE_KEY)) {
                    put(segmentId, attribute.withFingerprint(), commandSerial);
                }
            }
            case LogOperation.DeleteAttributes deletion -> {
                if (deletion.range().contains(EventTimeIndex.STATE_KEY)) {
                    put(deletion.segmentId(), null, commandSerial);
                }
            }
        }
    }

    @Override
    Key encodeKey(Long segmentId) {
        return new Key(segmentId, 0, 0);
    }

    @Override
    @Nullable
    Object encodeValue(int row, Attribute state) {
        if (state.expiryOffset() != Attribute.NEVER_EXPIRES || state.value().getSizeBytes() != 2 * Long.BYTES) {
            return state;
        }
        long maxTimeMillis = state.value().getLong(0);
        long latestTimeMillis = state.value().getLong(1);
        setValue(row, MAX_TIME, maxTimeMillis);
        return latestTimeMillis == maxTimeMillis ? null : latestTimeMillis;
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return attachment == null ? 0 : attachment instanceof Long ? BOXED_TIME_BYTES : ATTRIBUTE_BYTES;
    }
}
