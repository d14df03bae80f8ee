package io.epochstore.core.write.command;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeRangeMap;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.AttributeTables;
import io.epochstore.core.state.segment.EventTimeIndex;
import io.epochstore.core.state.segment.SegmentState;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The cached attributes, {@linkplain Attribute#withFingerprint with fingerprints} as their values, so that a row has a small size
 * whatever is stored. A load reads committed state, so a key that an uncommitted range deletion contains is never loaded: any
 * later put of that key is still cached, and otherwise it is absent.
 */
final class AttributeCache extends RowTable<AttributeTables.Key, Attribute> {
    /** The heap size of an {@link Attribute} and its entry in {@link #deletableKeys}, besides the bytes of its value. */
    private static final int ATTRIBUTE_BYTES = 144;

    /** The keys of all rows that exist or are not loaded, and of some absent ones. */
    private final NavigableSet<AttributeTables.Key> deletableKeys = new TreeSet<>();
    /** The serial of the last command whose range deletion contains a key. */
    private final RangeMap<AttributeTables.Key, Long> uncommittedDeletions = TreeRangeMap.create();

    private long committedSerial;

    AttributeCache(int maxRowCount, long hashSeed) {
        super(/* keyWords= */ 3, /* valueWords= */ 0, maxRowCount, hashSeed);
    }

    void pinAttribute(long segmentId, AttributeKey key, long commandSerial) {
        var rowKey = new AttributeTables.Key(segmentId, key);
        if (isLoaded(findOrInsertRow(rowKey))) {
            pin(rowKey, commandSerial);
        } else if (uncommittedDeletions.get(rowKey) != null) {
            put(rowKey, null, commandSerial);
        } else {
            deletableKeys.add(rowKey);
            pin(rowKey, commandSerial);
        }
    }

    /** Returns the fingerprint of the value of a pinned attribute, unless it is absent or expired. */
    Optional<AttributeValue> findFingerprint(SegmentState segment, AttributeKey key) {
        int row = findOrInsertRow(new AttributeTables.Key(segment.getId(), key));
        return Optional.ofNullable(exists(row) ? (Attribute) getAttachment(row) : null)
                .filter(attribute -> !attribute.isExpired(segment.getStartOffset()))
                .map(Attribute::value);
    }

    void applyOperation(LogOperation.AttributeOperation operation, long commandSerial) {
        switch (operation) {
            case LogOperation.PutAttribute(long segmentId, Attribute attribute) -> {
                if (isCacheable(attribute.key().namespace())) {
                    var rowKey = new AttributeTables.Key(segmentId, attribute.key());
                    deletableKeys.add(rowKey);
                    put(rowKey, attribute.withFingerprint(), commandSerial);
                }
            }
            case LogOperation.DeleteAttributes(long segmentId, AttributeRange range) -> {
                if (isCacheable(range.namespace())) {
                    deleteRange(AttributeTables.Key.toRange(segmentId, range), commandSerial);
                }
            }
        }
    }

    void removeCommittedDeletions(long committedCommandSerial) {
        if (committedCommandSerial != committedSerial) {
            committedSerial = committedCommandSerial;
            uncommittedDeletions.asMapOfRanges().values().removeIf(serial -> serial <= committedCommandSerial);
        }
    }

    private void deleteRange(Range<AttributeTables.Key> range, long commandSerial) {
        if (range.lowerEndpoint().equals(range.upperEndpoint())) {
            put(range.lowerEndpoint(), null, commandSerial);
        } else {
            NavigableSet<AttributeTables.Key> deletedKeys = Sets.subSet(deletableKeys, range);
            deletedKeys.forEach(this::clearRow);
            deletedKeys.clear();
            uncommittedDeletions.put(range, commandSerial);
        }
    }

    @Override
    void onEviction(int row) {
        deletableKeys.remove(
                new AttributeTables.Key(getKeyWord(row, 0), new AttributeKey(getKeyWord(row, 1), getKeyWord(row, 2))));
    }

    /** The namespaces of the event time index have no conditions. {@link EventTimeRows} has its state. */
    private static boolean isCacheable(long namespace) {
        return namespace > EventTimeIndex.STATE_KEY.namespace();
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
