package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.StripedObjectStore;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;

/** The connections to a cluster's buckets. The stores make a single attempt for each call. Thread-safe. */
public final class S3Stores implements AutoCloseable {
    private final List<S3ObjectStore> buckets;
    private final ObjectStore store;

    private S3Stores(List<S3ObjectStore> buckets, Environment environment) {
        this.buckets = buckets;
        this.store =
                buckets.size() == 1 ? buckets.getFirst() : new StripedObjectStore(buckets, environment.scheduler());
    }

    /**
     * Prepares a client for each of {@code uris}, without making a request.
     *
     * @param allocator allocates the results of reads
     * @param clientName sent as {@code app/<clientName>} in the User-Agent header
     */
    public static S3Stores open(
            List<StoreUri> uris, Environment environment, ByteBufAllocator allocator, String clientName) {
        return new S3Stores(
                uris.stream()
                        .map(uri -> new S3ObjectStore(uri, environment.clock(), allocator, clientName))
                        .toList(),
                environment);
    }

    /** Returns the store that spreads keys over all buckets. */
    public ObjectStore getStore() {
        return store;
    }

    /** Returns each bucket by itself, in the order of the URIs. */
    public List<ObjectStore> getBuckets() {
        return List.copyOf(buckets);
    }

    @Override
    public void close() {
        buckets.forEach(S3ObjectStore::close);
    }
}
