package io.epochstore.core.format.layout;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The immutable identity of a cluster. Each bucket holds a copy with its own index, so that a missing, foreign or
 * reordered bucket is an error and is never read as an absence of data.
 *
 * <p>The static methods block, and take one retrying store per bucket, in striping order.
 *
 * @param bucketNames the names at format time; used in messages only, so that a bucket may move to another endpoint
 */
public record ClusterRecord(UUID clusterId, int containerCount, List<String> bucketNames) {
    /** The key of the record in each bucket. */
    public static final String KEY = "cluster";

    /** The key, in the first bucket, that fixes the cluster id before any copy of the record is written. */
    public static final String INTENT_KEY = "cluster-intent";

    public ClusterRecord {
        checkArgument(
                containerCount >= 1 && containerCount <= Format.MAX_CONTAINERS,
                "container count %s is not between 1 and %s",
                containerCount,
                Format.MAX_CONTAINERS);
        checkArgument(!bucketNames.isEmpty(), "bucketNames is empty");
        bucketNames = List.copyOf(bucketNames);
    }

    /**
     * Formats {@code buckets}. Idempotent: a repeated call completes an interrupted format, or returns the existing record.
     *
     * @throws IncompatibleStoreException if a bucket is formatted with other parameters or lacks create-if-absent
     */
    public static ClusterRecord format(
            List<? extends ObjectStore> buckets, List<String> bucketNames, int containerCount, RandomGenerator random) {
        checkArgument(
                buckets.size() == bucketNames.size(), "%s buckets have %s names", buckets.size(), bucketNames.size());
        var proposal = new ClusterRecord(new UUID(random.nextLong(), random.nextLong()), containerCount, bucketNames);
        new RestoreMarkers(buckets.getFirst()).verifyFinished();
        return proposal.formatBuckets(buckets);
    }

    /** Like {@link #format}, but proposes this record, and accepts an unfinished restore. Returns the stored one, which differs if the buckets were formatted. */
    public ClusterRecord formatBuckets(List<? extends ObjectStore> buckets) {
        return new ClusterBuckets(buckets, Rereader.NONE).format(this);
    }

    /**
     * Reads the record from every bucket. Writes nothing.
     *
     * @throws IncompatibleStoreException unless {@code buckets} are exactly the buckets of one cluster, in order
     */
    public static ClusterRecord load(List<? extends ObjectStore> buckets, Rereader rereader) {
        return verifyRestoreFinished(new ClusterBuckets(buckets, rereader).load(), buckets, rereader);
    }

    /** Like {@link #load(List, Rereader)}, without rereads. */
    public static ClusterRecord load(List<? extends ObjectStore> buckets) {
        return load(buckets, Rereader.NONE);
    }

    /** Reads the record at {@link #INTENT_KEY}, or returns empty if it is absent. */
    public static Optional<ClusterRecord> readIntent(ObjectStore firstBucket) {
        return new ClusterBuckets(List.of(firstBucket), Rereader.NONE).readIntent();
    }

    /**
     * Like {@link #load}, and also checks that each bucket refuses to overwrite an object. A node calls this before it
     * serves, so the buckets are checked in parallel.
     */
    public static ClusterRecord loadAndVerify(List<? extends ObjectStore> buckets, Environment environment) {
        Rereader rereader = Rereader.withBackoff(environment);
        return verifyRestoreFinished(
                new ClusterBuckets(buckets, rereader).loadAndVerify(environment.scheduler()), buckets, rereader);
    }

    /** The marker precedes the record, so it must be read after it. */
    private static ClusterRecord verifyRestoreFinished(
            ClusterRecord loaded, List<? extends ObjectStore> buckets, Rereader rereader) {
        return rereader.rereadOnFailure(() -> {
            new RestoreMarkers(buckets.getFirst()).verifyFinished();
            return loaded;
        });
    }
}
