package io.epochstore.harness.admin;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import java.util.List;
import java.util.UUID;

/** A listing alone cannot tell an epoch that was handed off from one whose seals were deleted. */
public final class PermanentSeals {
    private PermanentSeals() {}

    /** Returns the seals that the epoch records among {@code keys} name. Blocks. */
    public static List<String> readSealKeys(S3Stores stores, List<String> keys) {
        ObjectStore store = stores.getRetryingStore();
        UUID clusterId = ClusterRecord.load(stores.getRetryingBuckets()).clusterId();
        return keys.stream()
                .flatMap(key -> ChunkKey.parse(key).stream())
                .filter(EpochKey.class::isInstance)
                .map(key -> EpochRecord.read(new ContainerStore(store, clusterId, key.containerId()), key.epoch()))
                .flatMap(found -> found.orElseThrow().getPermanentSeals().stream())
                .map(ChunkKey::format)
                .toList();
    }
}
