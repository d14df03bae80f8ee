package io.epochstore.kafka.partition;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.kafka.batch.BatchView;
import java.util.List;
import java.util.Map;

/**
 * The end of a partition. It is an attribute of the segment, which every append replaces. An <i>offset</i> counts records, and a
 * <i>position</i> counts the bytes of the segment.
 *
 * @param maxTimestamp the highest timestamp of all records
 * @param indexedPosition the position of the latest batch that has an entry in the index of offsets
 */
public record PartitionTail(
        long endOffset, long endPosition, long maxTimestamp, long indexedPosition, TimeIndex timeIndex) {
    /** A batch has an entry in the index of offsets if it starts at least this far after the previous such batch. */
    static final int INDEX_INTERVAL_BYTES = 128 << 10;

    static final AttributeKey KEY = new AttributeKey(1, 0);

    /** Maps the base offset of a batch to its position. */
    static final long OFFSET_NAMESPACE = 2;

    /** Maps a timestamp to a position before which no record has a higher one. It covers the batches before the {@link TimeIndex}. */
    static final long FORMAT_6_TIME_NAMESPACE = 3;

    private static final int FORMAT_6_FIELD_COUNT = 4;

    /** Maps a producer id to its {@link ProducerState}. */
    static final long PRODUCER_NAMESPACE = 4;

    static final PartitionTail EMPTY = new PartitionTail(0, 0, BatchView.NO_TIMESTAMP, 0, TimeIndex.createEmpty(0));

    /** Returns the tail among the values of {@link Partition#STATE_RANGE}, by their indexes. */
    static PartitionTail findIn(Map<Long, AttributeValue> values) {
        AttributeValue value = values.get(KEY.index());
        if (value == null) {
            return EMPTY;
        }
        TimeIndex timeIndex = value.getSizeBytes() == FORMAT_6_FIELD_COUNT * Long.BYTES
                ? TimeIndex.createEmpty(value.getLong(1))
                : new TimeIndex(
                        value.getLong(4),
                        value.getLong(5),
                        ImmutableLongArray.of(value.getLong(6), value.getLong(7), value.getLong(8)));
        return new PartitionTail(value.getLong(0), value.getLong(1), value.getLong(2), value.getLong(3), timeIndex);
    }

    /** Returns the tail after {@code batch}, and adds the attributes that record it to {@code puts}. */
    PartitionTail appendBatch(BatchView batch, List<AttributeUpdate.Put> puts) {
        boolean isIndexed = endPosition - indexedPosition >= INDEX_INTERVAL_BYTES;
        if (isIndexed) {
            puts.add(new AttributeUpdate.Put(
                    new AttributeKey(OFFSET_NAMESPACE, endOffset),
                    AttributeValue.ofLongs(endPosition),
                    /* expiresWithAppend= */ true));
        }
        var next = new PartitionTail(
                endOffset + batch.getRecordCount(),
                endPosition + batch.getSizeBytes(),
                Math.max(maxTimestamp, batch.getMaxTimestamp()),
                isIndexed ? endPosition : indexedPosition,
                timeIndex.appendBatch(endPosition, batch.getMaxTimestamp(), puts));
        puts.add(new AttributeUpdate.Put(KEY, next.encode()));
        return next;
    }

    private AttributeValue encode() {
        ImmutableLongArray openTimestamps = timeIndex.maxTimestamps();
        return AttributeValue.ofLongs(
                endOffset,
                endPosition,
                maxTimestamp,
                indexedPosition,
                timeIndex.startPosition(),
                timeIndex.openPosition(),
                openTimestamps.get(0),
                openTimestamps.get(1),
                openTimestamps.get(2));
    }
}
