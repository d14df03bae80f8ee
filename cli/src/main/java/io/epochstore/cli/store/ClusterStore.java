package io.epochstore.cli.store;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstore.cli.config.StoreOption;
import io.epochstore.core.bucket.CitedPlacements;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.bucket.StoreOwnership;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.tools.inspect.StoredContainer;
import io.epochstore.core.tools.inspect.StoredSegment;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.protocol.Routing;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The open buckets of a formatted cluster.
 *
 * @param objects consists of all buckets, with bounded retries
 * @param unusableBuckets the added buckets that gave no answer, or not the right identity
 */
public record ClusterStore(
        S3Stores stores,
        ObjectStore objects,
        BucketDirectory buckets,
        List<Integer> unusableBuckets,
        ClusterRecord cluster,
        Environment environment)
        implements AutoCloseable {
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(10);

    public static ClusterStore open(StoreOption option, String clientName) {
        return open(option, clientName, StoreSession.DEFAULT_STANDALONE_CONNECTIONS);
    }

    /** Connects to the store, reads its cluster record and verifies its added buckets. */
    static ClusterStore open(StoreOption option, String clientName, int maxConnectionsPerBucket) {
        Environment environment = SystemEnvironment.create();
        S3Stores stores = S3Stores.open(option.parseUris(), environment, ByteBufAllocator.DEFAULT, clientName);
        try {
            ClusterRecord cluster = ClusterRecord.load(stores.getRetryingBuckets(), Rereader.withBackoff(environment));
            var buckets = new MonitoredBuckets(cluster, stores.getBuckets(), stores::openBucket, environment);
            buckets.loadRecord();
            List<Integer> unusable = buckets.findUnusableBuckets(VERIFICATION_TIMEOUT);
            unusable.forEach(index -> LoggerFactory.getLogger(ClusterStore.class)
                    .warn("Continuing without bucket {}, whose objects are neither read nor listed", index));
            return new ClusterStore(
                    stores,
                    buckets.openRetryingStore(maxConnectionsPerBucket),
                    buckets,
                    unusable,
                    cluster,
                    environment);
        } catch (RuntimeException failure) {
            stores.close();
            throw failure;
        }
    }

    /** Throws if an active bucket is unusable, for a command that would take its objects for lost. */
    void requireActiveBuckets() {
        for (int index : unusableBuckets) {
            checkState(
                    buckets.getRecord().getState(index) != State.ACTIVE,
                    "bucket %s is unreachable; restore it. If it is lost, run 'epochstore bucket replace' for a log bucket, or 'epochstore bucket retire --lost' for a chunk bucket",
                    index);
        }
    }

    /** Throws if the store may be a copy that names a bucket of its original, for a command that writes. */
    void requireOwnBuckets() {
        createOwnership().verifyWritable(buckets.getRecord());
    }

    private StoreOwnership createOwnership() {
        return new StoreOwnership(cluster, stores.getRetryingBuckets(), stores::openBucket, environment);
    }

    /** Returns the locations of the buckets, which tell a store from its copies. */
    List<String> listUris() {
        return Stream.concat(
                        stores.getBuckets().stream().map(ObjectStore::getUri),
                        buckets.getRecord().addedBuckets().stream().map(BucketRecord.AddedBucket::uri))
                .toList();
    }

    Optional<ClusterRecord> readIntent() {
        return ClusterRecord.readIntent(stores.getRetryingBuckets().getFirst());
    }

    /** Returns the distinct {@code containerIds}, or all containers if that is absent. */
    List<Integer> selectContainers(Optional<List<Integer>> containerIds) {
        int count = cluster.containerCount();
        List<Integer> selected =
                containerIds.orElseGet(() -> IntStream.range(0, count).boxed().toList());
        selected.forEach(id -> checkArgument(id >= 0 && id < count, "container %s is outside 0 to %s", id, count - 1));
        return selected.stream().distinct().toList();
    }

    public ContainerStore openContainer(int containerId) {
        return new ContainerStore(
                objects, buckets, cluster.clusterId(), containerId, Rereader.withBackoff(environment));
    }

    /** Like {@link #openContainer}, for a command that reads the live log. Throws at once where each of its reads would time out. Blocks. */
    public ContainerStore openWithLiveLog(int containerId) {
        ContainerStore container = openContainer(containerId);
        if (unusableBuckets.stream().anyMatch(index -> buckets.getRecord().getRole(index) == BucketRecord.Role.LOG)) {
            List<Integer> logBuckets = CitedPlacements.readPlacement(container.withObjects(stores.getRetryingStore()))
                    .logBuckets();
            List<Integer> unusable =
                    logBuckets.stream().filter(unusableBuckets::contains).toList();
            if (2 * unusable.size() > logBuckets.size()) {
                throw new ObjectStoreException(
                        ObjectStoreException.Kind.TRANSIENT,
                        "the log of container %s needs a majority of the buckets %s, but %s are unreachable or lack their identity; restore them, or run 'epochstore bucket retire --lost'"
                                .formatted(containerId, logBuckets, unusable));
            }
        }
        return container;
    }

    StoredSegment openSegment(String name) {
        return new StoredContainer(openWithLiveLog(getContainerOfName(name)), environment).openSegment(name);
    }

    int getContainerOfName(String name) {
        return Routing.getContainerOfName(name, cluster.containerCount());
    }

    @Override
    public void close() {
        stores.close();
    }
}
