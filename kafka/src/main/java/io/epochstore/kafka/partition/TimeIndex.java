package io.epochstore.kafka.partition;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.kafka.batch.BatchView;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The open buckets of a partition's index of timestamps. A <i>bucket</i> has the batches that start in one aligned range of positions, and
 * each level's ranges are 256 times as large as those of the level below. The entry of a closed bucket is its highest timestamp. It
 * depends on no other bucket, so a lookup stays logarithmic for any order of timestamps, and whatever retention removes.
 *
 * @param startPosition where the index starts. The batches before it were stored by format 6
 * @param openPosition the position of the first batch of the open bucket of level 0
 * @param maxTimestamps of the open bucket of each level
 */
public record TimeIndex(long startPosition, long openPosition, ImmutableLongArray maxTimestamps) {
    static final int LEVEL_COUNT = 3;

    private static final long FIRST_NAMESPACE = 5;
    private static final int FIRST_LEVEL_SHIFT = 18;
    private static final int FANOUT_SHIFT = 8;

    /**
     * The entry of a bucket.
     *
     * @param firstPosition the position of its first batch; only in level 0
     */
    record Bucket(long number, long maxTimestamp, long firstPosition) {
        static Bucket decode(Attribute entry) {
            return new Bucket(
                    -entry.key().index(),
                    entry.value().getLong(0),
                    entry.value().getLong(1));
        }
    }

    static TimeIndex createEmpty(long startPosition) {
        return new TimeIndex(
                startPosition,
                startPosition,
                ImmutableLongArray.copyOf(
                        LongStream.generate(() -> BatchView.NO_TIMESTAMP).limit(LEVEL_COUNT)));
    }

    static long getBucketNumber(int level, long position) {
        return position >> getShift(level);
    }

    static long getBucketEnd(int level, long number) {
        return (number + 1) << getShift(level);
    }

    /** Indexes are negated, so that a scan returns the first bucket first. */
    static AttributeRange getEntryRange(int level, long firstNumber, long lastNumber) {
        return new AttributeRange(FIRST_NAMESPACE + level, -lastNumber, -firstNumber);
    }

    Bucket getOpenBucket(int level) {
        return new Bucket(getBucketNumber(level, openPosition), maxTimestamps.get(level), openPosition);
    }

    /** Returns the index after a batch at {@code position}, and adds the entries of the buckets that it closes to {@code puts}. */
    TimeIndex appendBatch(long position, long maxTimestamp, List<AttributeUpdate.Put> puts) {
        ImmutableLongArray.Builder nextTimestamps = ImmutableLongArray.builder(LEVEL_COUNT);
        for (int level = 0; level < LEVEL_COUNT; level++) {
            Bucket open = getOpenBucket(level);
            boolean closes = getBucketNumber(level, position) != open.number();
            if (closes) {
                puts.add(new AttributeUpdate.Put(
                        new AttributeKey(FIRST_NAMESPACE + level, -open.number()),
                        AttributeValue.ofLongs(open.maxTimestamp(), open.firstPosition()),
                        /* expiresWithAppend= */ true));
            }
            nextTimestamps.add(closes ? maxTimestamp : Math.max(maxTimestamp, open.maxTimestamp()));
        }
        return new TimeIndex(
                startPosition,
                getBucketNumber(0, position) == getOpenBucket(0).number() ? openPosition : position,
                nextTimestamps.build());
    }

    private static int getShift(int level) {
        return FIRST_LEVEL_SHIFT + level * FANOUT_SHIFT;
    }
}
