package io.epochstore.cli.store;

import io.epochstore.cli.config.StoreOption;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.tools.inspect.StoredSegment;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.protocol.Routing;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.util.Optional;

/**
 * The open buckets of a formatted cluster.
 *
 * @param objects the striped store, with bounded retries
 */
record ClusterStore(S3Stores stores, ObjectStore objects, ClusterRecord cluster, Environment environment)
        implements AutoCloseable {
    /** Connects to the store and reads its cluster record. */
    static ClusterStore open(StoreOption option, String clientName) {
        Environment environment = SystemEnvironment.create();
        S3Stores stores = S3Stores.open(option.parseUris(), environment, ByteBufAllocator.DEFAULT, clientName);
        try {
            ClusterRecord cluster = ClusterRecord.load(stores.getRetryingBuckets(), Rereader.withBackoff(environment));
            return new ClusterStore(stores, stores.getRetryingStore(), cluster, environment);
        } catch (RuntimeException failure) {
            stores.close();
            throw failure;
        }
    }

    Optional<ClusterRecord> readIntent() {
        return ClusterRecord.readIntent(stores.getRetryingBuckets().getFirst());
    }

    StoredSegment openSegment(String name) {
        int containerId = Routing.getContainerOfName(name, cluster.containerCount());
        return new StoredSegment(
                new ContainerStore(objects, cluster.clusterId(), containerId, Rereader.withBackoff(environment)),
                environment,
                name);
    }

    @Override
    public void close() {
        stores.close();
    }
}
