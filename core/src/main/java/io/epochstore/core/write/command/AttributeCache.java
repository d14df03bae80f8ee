package io.epochstore.core.write.command;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.SegmentState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cached attributes. A load reads committed state, so a key that an uncommitted range deletion contains is never loaded: any
 * later put of that key is still cached, and otherwise it is absent.
 */
final class AttributeCache extends RowTable<AttributeTables.Key, Attribute> {
    /** The heap size of an {@link Attribute}, besides the bytes of its value. */
    private static final int ATTRIBUTE_BYTES = 96;

    private record Deletion(long segmentId, AttributeRange range, long commandSerial) {
        boolean contains(long otherSegmentId, AttributeKey key) {
            return segmentId == otherSegmentId && range.contains(key);
        }
    }

    /** Oldest first. */
    private final Deque<Deletion> uncommittedDeletions = new ArrayDeque<>();

    AttributeCache(int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 3, /* valueWords= */ 0, maxRowCount, hashSeed);
    }

    void pinAttribute(long segmentId, AttributeKey key, long commandSerial) {
        var rowKey = new AttributeTables.Key(segmentId, key);
        if (!isLoaded(findOrInsertRow(rowKey))
                && uncommittedDeletions.stream().anyMatch(deletion -> deletion.contains(segmentId, key))) {
            put(rowKey, null, commandSerial);
        } else {
            pin(rowKey, commandSerial);
        }
    }

    /** Returns the value of a pinned attribute, unless it is absent or expired. */
    Optional<AttributeValue> findValue(SegmentState segment, AttributeKey key) {
        int row = findOrInsertRow(new AttributeTables.Key(segment.getId(), key));
        return Optional.ofNullable(exists(row) ? (Attribute) getAttachment(row) : null)
                .filter(attribute -> !attribute.isExpired(segment.getStartOffset()))
                .map(Attribute::value);
    }

    void applyOperation(LogOperation.AttributeOperation operation, long commandSerial) {
        switch (operation) {
            case LogOperation.PutAttribute(long segmentId, Attribute attribute) -> {
                if (isCacheable(attribute.key().namespace())) {
                    put(new AttributeTables.Key(segmentId, attribute.key()), attribute, commandSerial);
                }
            }
            case LogOperation.DeleteAttributes(long segmentId, AttributeRange range) -> {
                if (isCacheable(range.namespace())) {
                    deleteRange(new Deletion(segmentId, range, commandSerial));
                }
            }
        }
    }

    void removeCommittedDeletions(long committedCommandSerial) {
        while (!uncommittedDeletions.isEmpty()
                && uncommittedDeletions.getFirst().commandSerial() <= committedCommandSerial) {
            uncommittedDeletions.removeFirst();
        }
    }

    private void deleteRange(Deletion deletion) {
        AttributeRange range = deletion.range();
        if (range.firstIndex() == range.lastIndex()) {
            var key = new AttributeKey(range.namespace(), range.firstIndex());
            put(new AttributeTables.Key(deletion.segmentId(), key), null, deletion.commandSerial());
        } else {
            clearRows(key -> deletion.contains(key.first(), new AttributeKey(key.second(), key.third())));
            uncommittedDeletions.addLast(deletion);
        }
    }

    /** No command reads the entries of the event time index. */
    private static boolean isCacheable(long namespace) {
        return namespace >= EventTimeIndex.STATE_KEY.namespace();
    }

    @Override
    Key encodeKey(AttributeTables.Key key) {
        return new Key(
                key.segmentId(),
                key.attributeKey().namespace(),
                key.attributeKey().index());
    }

    @Override
    Object encodeValue(int row, Attribute attribute) {
        return attribute;
    }

    @Override
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return attachment instanceof Attribute attribute
                ? ATTRIBUTE_BYTES + attribute.value().getSizeBytes()
                : 0;
    }
}
