package io.epochstore.core.bucket;

import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.OwnerRecord;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The store from which the {@code formatBuckets} of a cluster were copied. Methods block. */
record MoveSource(List<OriginCheck> formatBuckets, UUID clusterId, UUID sourceId) {
    /** Implements {@link StoreOwnership#tryMarkSource}. */
    boolean tryMarkAsMoved() {
        List<ObjectStore> sourceBuckets = new ArrayList<>();
        for (OriginCheck copy : formatBuckets) {
            Optional<ObjectStore> source = findSourceBucket(copy);
            if (source.isEmpty()) {
                return false;
            }
            sourceBuckets.add(source.get());
        }
        Environment environment = formatBuckets.getFirst().environment();
        var ensembles = new EnsembleRecords(BucketRouter.of(sourceBuckets, environment.scheduler()), clusterId);
        if (!ensembles.isMoved()) {
            ensembles.createIfAbsent(
                    ensembles.findLatestNumber() + 1,
                    new EnsembleRecord(
                            environment.random().nextLong(), /* granted= */ false, EnsembleRecord.MOVE_NODE_ID));
        }
        return true;
    }

    /** The copy has the owner records of its source, with their URIs. */
    private Optional<ObjectStore> findSourceBucket(OriginCheck copy) {
        return BucketOwner.readOwner(copy, clusterId)
                .findRecord(owner -> owner.storeId().equals(sourceId))
                .map(OwnerRecord::uris)
                .orElse(List.of())
                .reversed()
                .stream()
                .flatMap(uri -> tryOpenSourceBucket(copy, uri).stream())
                .findFirst();
    }

    /** The URI may reach the copy by now, which has another store id. */
    private Optional<ObjectStore> tryOpenSourceBucket(OriginCheck copy, String uri) {
        try {
            ObjectStore bucket = copy.connector().openRetryingBucket(uri, copy.environment());
            return BucketOwner.readOwner(new OriginCheck(bucket, copy.connector(), copy.environment()), clusterId)
                            .belongsTo(sourceId)
                    ? Optional.of(bucket)
                    : Optional.empty();
        } catch (ObjectStoreException
                | CorruptObjectException
                | IncompatibleStoreException
                | IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
