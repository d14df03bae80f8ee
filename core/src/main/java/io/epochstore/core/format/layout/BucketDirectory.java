package io.epochstore.core.format.layout;

import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ObjectStore;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What one process knows of its cluster's buckets: which exist, how well each responds, and where to place an object.
 * Health decides only placement and waiting, never safety. Thread-safe; only the methods that read a record block.
 */
public interface BucketDirectory extends BucketLayout {
    /** Returns the directory of a cluster whose only bucket is {@code bucket}, which it takes to be always healthy. */
    static BucketDirectory ofSingleBucket(ObjectStore bucket) {
        return new SingleBucketDirectory(bucket);
    }

    /** Returns the latest record that this process has read. */
    BucketRecord getRecord();

    /** Reads the latest record, for a process that does not follow the records otherwise. */
    void loadRecord();

    /**
     * Returns a record whose number is at least {@code number}.
     *
     * @param objects reads the record if it is not yet known
     * @throws CorruptObjectException if that record is absent or invalid
     */
    BucketRecord requireRecord(int number, ObjectStore objects);

    /**
     * Returns the bucket at {@code index}, which makes a single attempt for each call. The index may be that of a bucket
     * record which this process has yet to read.
     */
    ObjectStore getBucket(int index);

    /**
     * Returns what remains of the retired bucket {@code index}, with bounded retries, only for the GETs and listings of a repair.
     * Returns empty if it does not answer, or may belong to another store. Blocks.
     */
    default Optional<ObjectStore> openRetiredBucket(int index) {
        return Optional.empty();
    }

    /** Makes the next request to the added bucket {@code index} fail unless that bucket still has its identity. */
    default void expireVerification(int index) {}

    /** Returns an active chunk bucket, chosen by health and load, or {@link #HASHED} for the only format bucket. */
    int chooseChunkBucket();

    /** Returns whether {@code bucket}, an index or a result of {@link #chooseChunkBucket}, answers requests. */
    boolean isReachable(int bucket);

    /** Returns whether {@code bucket} is reachable, and not much slower than the other buckets of its role. */
    boolean isHealthy(int bucket);

    /** Returns the median latency of the recent reads of {@code bucket}, if it is measured. For a log bucket, at most its long-term median. */
    default Optional<Duration> findMedianReadLatency(int bucket) {
        return Optional.empty();
    }

    /** Returns whether the chunk bucket {@code bucket} is unhealthy while {@link #chooseChunkBucket} has a healthy one. */
    default boolean hasBetterAlternative(int bucket) {
        return !isHealthy(bucket)
                && getRecord().listActive(BucketRecord.Role.CHUNK).stream().anyMatch(this::isHealthy);
    }

    /** Returns whether {@code bucket} is unreachable and answers neither reads nor creates. Any response ends this at once. */
    default boolean isUnresponsive(int bucket) {
        return !isReachable(bucket);
    }

    /**
     * Summarizes the times of the buckets in use that have responded. An unresponsive bucket counts only if no other has a time,
     * since nothing can correct an error in its last reading.
     */
    default LongSummaryStatistics estimateTimesMillis() {
        var responsive = new LongSummaryStatistics();
        var unresponsive = new LongSummaryStatistics();
        BucketRecord record = getRecord();
        for (int index = 0; index < record.getBucketCount(); index++) {
            OptionalLong timeMillis = record.isRetired(index)
                    ? OptionalLong.empty()
                    : getBucket(index).estimateTimeMillis();
            if (timeMillis.isPresent()) {
                (isUnresponsive(index) ? unresponsive : responsive).accept(timeMillis.getAsLong());
            }
        }
        return responsive.getCount() > 0 ? responsive : unresponsive;
    }

    @Override
    default int getFormatBucketCount() {
        return getRecord().formatBucketCount();
    }
}
