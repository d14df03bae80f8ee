package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a cluster that runs on a copy of the format buckets from the added buckets of the original, whose URIs the copied
 * records contain. It would seal the original's log and collect its chunks. All methods block.
 */
record OriginCheck(ObjectStore firstBucket, Scheduler scheduler) {
    private static final List<String> MARKER_KEYS = List.of(ClusterRecord.KEY, ClusterRecord.INTENT_KEY);

    Origin readOrigin() {
        List<Long> creationTimes = new ArrayList<>();
        for (String key : MARKER_KEYS) {
            firstBucket.read(key, ByteRange.of(0, 1)).ifPresent(content -> {
                creationTimes.add(content.creationTimeMillis());
                content.close();
            });
        }
        return new Origin(firstBucket.getName(), creationTimes);
    }

    /** Throws {@link IncompatibleStoreException} if a bucket in use was added to another copy of the store. */
    void verifyRecord(BucketRecord buckets) {
        Set<Origin> verified = new HashSet<>();
        for (int index : buckets.listInUse()) {
            AddedBucket bucket = buckets.findAddedBucket(index).orElse(null);
            if (bucket != null && verified.add(bucket.origin()) && !isOriginal(bucket.origin())) {
                throw new IncompatibleStoreException(
                        ("the store is a copy, but its bucket %d is still that of the original, %s."
                                        + " Copy that bucket too, and run 'epochstore bucket relocate'")
                                .formatted(index, bucket.uri()));
            }
        }
    }

    boolean isOriginal(Origin recorded) {
        Origin current = readOrigin();
        if (!current.name().equals(recorded.name())) {
            return false;
        }
        if (!Collections.disjoint(current.creationTimesMillis(), recorded.creationTimesMillis())) {
            return true;
        }
        // A store that sends no creation times reports its clock instead. Only the name then identifies it.
        scheduler.sleep(Duration.ofMillis(ObjectStore.TIME_RESOLUTION_MILLIS));
        return !readOrigin().equals(current);
    }
}
