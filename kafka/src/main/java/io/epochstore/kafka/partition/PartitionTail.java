package io.epochstore.kafka.partition;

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
 * @param indexedPosition the position of the latest batch that has index entries
 */
public record PartitionTail(long endOffset, long endPosition, long maxTimestamp, long indexedPosition) {
    /** A batch has index entries if it starts at least this far after the previous such batch. */
    static final int INDEX_INTERVAL_BYTES = 128 << 10;

    static final AttributeKey KEY = new AttributeKey(1, 0);

    /** Maps the base offset of a batch to its position. */
    static final long OFFSET_NAMESPACE = 2;

    /** Maps a timestamp to a position before which no record has a higher one. */
    static final long TIME_NAMESPACE = 3;

    /** Maps a producer id to its {@link ProducerState}. */
    static final long PRODUCER_NAMESPACE = 4;

    static final PartitionTail EMPTY = new PartitionTail(0, 0, BatchView.NO_TIMESTAMP, 0);

    /** Returns the tail among the values of {@link Partition#STATE_RANGE}, by their indexes. */
    static PartitionTail findIn(Map<Long, AttributeValue> values) {
        AttributeValue value = values.get(KEY.index());
        return value == null
                ? EMPTY
                : new PartitionTail(value.getLong(0), value.getLong(1), value.getLong(2), value.getLong(3));
    }

    /** Returns the tail after {@code batch}, and adds the attributes that record it to {@code puts}. */
    PartitionTail appendBatch(BatchView batch, List<AttributeUpdate.Put> puts) {
        boolean isIndexed = endPosition - indexedPosition >= INDEX_INTERVAL_BYTES;
        if (isIndexed) {
            AttributeValue position = AttributeValue.ofLongs(endPosition);
            puts.add(new AttributeUpdate.Put(
                    new AttributeKey(OFFSET_NAMESPACE, endOffset), position, /* expiresWithAppend= */ true));
            puts.add(new AttributeUpdate.Put(
                    new AttributeKey(TIME_NAMESPACE, maxTimestamp), position, /* expiresWithAppend= */ true));
        }
        var next = new PartitionTail(
                endOffset + batch.getRecordCount(),
                endPosition + batch.getSizeBytes(),
                Math.max(maxTimestamp, batch.getMaxTimestamp()),
                isIndexed ? endPosition : indexedPosition);
        puts.add(new AttributeUpdate.Put(
                KEY,
                AttributeValue.ofLongs(next.endOffset, next.endPosition, next.maxTimestamp, next.indexedPosition)));
        return next;
    }
}
