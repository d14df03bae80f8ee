package io.epochstore.backup;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.objectstore.ObjectStore;
import java.time.Duration;

/** The cluster that a backup copies. Thread-safe; methods block, retry through takeovers, and throw once their timeout has elapsed. */
public interface SourceCluster {
    /** See {@link io.epochstore.core.api.PinStore#createPin}. */
    byte[] createPin(int containerId, long pinId, Duration timeout, String reason);

    /** Returns false if the pin has been released, which is final. */
    boolean renewPin(int containerId, long pinId);

    void releasePin(int containerId, long pinId);

    /**
     * Returns whether the container has Kafka's catalog, and must therefore be pinned after all others: a topic that it lists then has lost no partition
     * to a deletion that began during the backup.
     */
    default boolean isPinnedLast(int containerId) {
        return false;
    }

    /** Returns the store that consists of all its buckets, and retries its requests. */
    ObjectStore getObjects();

    /** Returns the comma-separated URIs of its format buckets, from which a prune reads the holds. */
    String getStoreUris();

    /** Returns its holds as of this call or later. */
    HoldSource readHolds();

    /** Reads the latest list of its buckets. */
    BucketRecord readBuckets();
}
