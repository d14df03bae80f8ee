package io.epochstore.core.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.bucket.StoreOwnership.Status;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.OwnerRecord.Lineage;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The records of one store, and the steps that all changes of its buckets share. Methods block. */
final class BucketEditSession {
    final ClusterRecord cluster;
    final ObjectStore formatStore;
    final BucketRecords records;
    final List<String> formatUris;
    final OriginCheck originCheck;
    final StoreOwnership storeOwnership;
    final AddedBucketOwnership addedOwnership;
    final BucketConnector connector;
    final Environment environment;
    private final EnsembleRecords ensembles;

    BucketEditSession(
            ClusterRecord cluster,
            List<? extends ObjectStore> formatBuckets,
            BucketConnector connector,
            Environment environment) {
        this.cluster = cluster;
        this.formatStore = BucketRouter.of(formatBuckets, environment.scheduler());
        this.records = new BucketRecords(formatStore, cluster);
        this.ensembles = new EnsembleRecords(formatStore, cluster.clusterId());
        this.formatUris = formatBuckets.stream().map(ObjectStore::getUri).toList();
        this.originCheck = new OriginCheck(formatBuckets.getFirst(), connector, environment);
        this.storeOwnership = new StoreOwnership(cluster, formatBuckets, connector, environment);
        this.addedOwnership = new AddedBucketOwnership(cluster, formatBuckets.getFirst(), connector, environment);
        this.connector = connector;
        this.environment = environment;
    }

    BucketRecord readRecord() {
        return Rereader.withBackoff(environment).rereadOnFailure(records::readLatest);
    }

    /** {@code change} modifies a list of the added buckets of the latest record, again if another editor was first. */
    BucketRecord updateRecord(BiConsumer<BucketRecord, List<AddedBucket>> change) {
        while (true) {
            BucketRecord base = readRecord();
            List<AddedBucket> buckets = new ArrayList<>(base.addedBuckets());
            change.accept(base, buckets);
            if (buckets.equals(base.addedBuckets())) {
                // An interrupted change may have stored the record without its copy.
                if (base.number() > 0) {
                    var _ = records.tryCreate(base);
                }
                return base;
            }
            BucketRecord next = createSuccessor(base, buckets);
            if (records.tryCreate(next)) {
                return next;
            }
        }
    }

    static BucketRecord createSuccessor(BucketRecord base, List<AddedBucket> buckets) {
        return new BucketRecord(base.number() + 1, base.formatBucketCount(), buckets);
    }

    static AddedBucket requireAddedBucket(BucketRecord base, int index) {
        checkArgument(
                index >= 0 && index < base.getBucketCount(),
                "there is no bucket %s; the indexes are 0 to %s",
                index,
                base.getBucketCount() - 1);
        return base.findAddedBucket(index)
                .orElseThrow(() -> new IllegalArgumentException(
                        "bucket " + index + " is a format bucket, which only the setting 'store' names"));
    }

    boolean isUsable(BucketRecord buckets, int index) {
        AddedBucket entry = requireAddedBucket(buckets, index);
        if (addedOwnership.listUnrelocated(buckets).contains(index)) {
            return false;
        }
        ObjectStore bucket = openBucket(entry.uri());
        try {
            return Rereader.withBackoff(environment)
                    .rereadOnFailure(() -> records.readIdentity(bucket)
                            .orElseThrow(() ->
                                    CorruptObjectException.forMissingObject(ClusterRecord.KEY, "every bucket has it")))
                    .equals(entry.id());
        } catch (ObjectStoreException | CorruptObjectException | IncompatibleStoreException _) {
            return false;
        }
    }

    /** Repeats the latest record up to the highest number that an epoch cites, which its takeover requires. */
    BucketRecord createCitedRecords() {
        int citedNumber =
                CitedPlacements.readFrom(formatStore, cluster, environment).getMaxRecordNumber();
        BucketRecord latest = readRecord();
        while (latest.number() < citedNumber) {
            var _ = records.tryCreate(createSuccessor(latest, latest.addedBuckets()));
            latest = readRecord();
        }
        return latest;
    }

    /** Returns whether the first format bucket is a copy or was restored, be that accepted or not. */
    boolean isCopy() {
        return addedOwnership
                .readOwner(originCheck.bucket())
                .latest()
                .filter(store -> store.lineage() != Lineage.ORIGINAL || !originCheck.hasOrigin(store.origin()))
                .isPresent();
    }

    boolean isUnaccepted() {
        return addedOwnership
                .readOwner(originCheck.bucket())
                .latest()
                .filter(store -> store.lineage() == Lineage.UNACCEPTED_COPY)
                .isPresent();
    }

    /** Makes the format buckets record their store id, unless {@code verifier} throws or running nodes would lose it. */
    UUID establishStoreId(BucketRecord base, boolean mayTakeOver, Consumer<Status> verifier) {
        return storeOwnership.establishStoreId(base, _ -> false, _ -> mayTakeOver, status -> {
            verifier.accept(status);
            // A port forward to the original looks like a snapshot if the recorded endpoints do not reach the original.
            if (status.relation().mayBeSeparate()
                    && originCheck.hasOrigin(status.owner().origin())) {
                checkArgument(
                        tryAcquireStore(),
                        "nodes are using the store %s through another endpoint, so it is no copy. Use the URIs of those nodes",
                        formatUris);
            }
        });
    }

    /** Requests the store as another ZooKeeper ensemble would. Returns false if a running node refuses. */
    boolean tryAcquireStore() {
        long ensembleId = environment.random().nextLong();
        int number = ensembles.findLatestNumber() + 1;
        ensembles.createIfAbsent(
                number, new EnsembleRecord(ensembleId, /* granted= */ false, EnsembleRecord.COMMAND_NODE_ID));
        environment.scheduler().sleep(EnsembleRecords.REQUEST_TIMEOUT);
        var grant = new EnsembleRecord(ensembleId, /* granted= */ true, EnsembleRecord.COMMAND_NODE_ID);
        ensembles.createIfAbsent(number + 1, grant);
        return Rereader.withBackoff(environment)
                .rereadOnFailure(() -> ensembles.requireRecord(number + 1))
                .equals(grant);
    }

    /** Records {@code storeId} in the bucket at {@code uri}. If it is not yet the owner, {@code verifier} may refuse. */
    void claimBucket(String uri, UUID storeId, Consumer<BucketOwner> verifier) {
        ObjectStore bucket = openBucket(uri);
        while (true) {
            BucketOwner owner = addedOwnership.readOwner(bucket);
            if (!owner.belongsTo(storeId)) {
                verifier.accept(owner);
            } else if (owner.latest().orElseThrow().uris().contains(bucket.getUri())) {
                return;
            }
            if (owner.tryRecord(storeId, Lineage.ORIGINAL, List.of())) {
                return;
            }
        }
    }

    ObjectStore openBucket(String uri) {
        return connector.openRetryingBucket(uri, environment);
    }
}
