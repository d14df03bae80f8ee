package io.epochstore.core.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Origin;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.OwnerRecord;
import io.epochstore.core.format.layout.OwnerRecord.Lineage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the format buckets from the added buckets of the original, whose URIs the copied bucket record
 * contains. It would seal the original's log and collect its chunks. A store uses an added bucket only if both the bucket
 * record and the bucket's own owner record name that store. Thread-safe; methods block.
 */
final class AddedBucketOwnership {
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(4);

    private final ClusterRecord cluster;
    private final OriginCheck firstBucket;

    /** The store id for the entries of format 3, which have none. It is constant while such an entry is valid. */
    private volatile @Nullable UUID originalStoreId;

    /** By URI, the timeout of each unanswered request of {@link #startRestoreTimeouts}. */
    private final Map<String, CompletableFuture<?>> earlyTimeouts = new ConcurrentHashMap<>();

    /** {@code firstBucket} is the first format bucket, and retries its requests. */
    AddedBucketOwnership(
            ClusterRecord cluster, ObjectStore firstBucket, BucketConnector connector, Environment environment) {
        this.cluster = cluster;
        this.firstBucket = new OriginCheck(firstBucket, connector, environment);
    }

    /**
     * Returns the retiring buckets that were added to another store, which this one must not use. Writes nothing, and so
     * takes a snapshot without a store id of its own for the original; {@link StoreOwnership} keeps that from writing.
     *
     * @throws IncompatibleStoreException if an active bucket was added to another store
     */
    List<Integer> verifyRecord(BucketRecord buckets) {
        List<Integer> unrelocated = listUnrelocated(buckets);
        for (int index : unrelocated) {
            if (buckets.getState(index) == State.ACTIVE) {
                throw new IncompatibleStoreException(describeUnrelocated(buckets, index));
            }
        }
        return unrelocated;
    }

    /** Returns the indexes of the buckets in use whose entries another store has written. */
    List<Integer> listUnrelocated(BucketRecord buckets) {
        List<Integer> indexes = buckets.listInUse().stream()
                .filter(index -> index >= buckets.formatBucketCount())
                .toList();
        Optional<OwnerRecord> store = indexes.isEmpty() ? Optional.empty() : readStoreOwner();
        Map<Origin, Boolean> hasOrigin = new HashMap<>();
        return indexes.stream()
                .filter(index -> isUnrelocated(
                        buckets.findAddedBucket(index).orElseThrow(),
                        store,
                        origin -> hasOrigin.computeIfAbsent(origin, firstBucket::hasOrigin)))
                .toList();
    }

    private static boolean isUnrelocated(AddedBucket entry, Optional<OwnerRecord> store, Predicate<Origin> hasOrigin) {
        return (store.isPresent() && !store.get().matchesStoreId(entry.storeId())) || !hasOrigin.test(entry.origin());
    }

    /**
     * Returns the bucket of {@code entry}, which needs no identity, if it answers a listing and GETs. Returns empty for the bucket
     * of another store, whose history may have other bytes under the same keys. Writes nothing.
     */
    Optional<ObjectStore> openRetiredBucket(AddedBucket entry) {
        if (entry.uri().equals(BucketEditor.UNKNOWN_URI)) {
            return Optional.empty();
        }
        boolean isUnrelocated = isUnrelocated(entry, readStoreOwner(), firstBucket::hasOrigin);
        try {
            checkArgument(!isUnrelocated, "this store is a copy or was restored, and has not relocated that bucket");
            ObjectStore bucket = openBucket(entry);
            var _ = bucket.list("", null);
            checkArgument(!hasAnotherIdentity(entry, bucket), "it has the identity of another bucket");
            verifyOwner(entry, bucket);
            return Optional.of(bucket);
        } catch (ObjectStoreException | IncompatibleStoreException | IllegalArgumentException failure) {
            LoggerFactory.getLogger(AddedBucketOwnership.class)
                    .warn("All chunks in the retired bucket {} count as lost: {}", entry.uri(), failure.getMessage());
            return Optional.empty();
        }
    }

    private boolean hasAnotherIdentity(AddedBucket entry, ObjectStore bucket) {
        try {
            return !new BucketRecords(bucket, cluster)
                    .readIdentity(bucket)
                    .orElse(entry.id())
                    .equals(entry.id());
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    /** Throws {@link BucketOwnershipException} if {@code bucket}, which {@code entry} names, records another owner. */
    void verifyOwner(AddedBucket entry, ObjectStore bucket) {
        verifyOwner(entry, readOwner(bucket));
    }

    /**
     * Makes the bucket of {@code entry} record this store as its owner, if it has its identity and no owner record, and is
     * not restored. Returns whether it has a record now.
     *
     * @throws BucketOwnershipException if it records another owner
     */
    boolean tryProtectBucket(AddedBucket entry) {
        ObjectStore bucket = openBucket(entry);
        BucketOwner owner = readOwner(bucket);
        verifyOwner(entry, owner);
        if (owner.latest().isPresent()) {
            return true;
        }
        Optional<UUID> storeId = findStoreId(entry);
        return !isRestored(entry, bucket)
                && storeId.isPresent()
                && hasIdentity(entry, bucket)
                && owner.tryRecord(storeId.get(), Lineage.ORIGINAL, List.of());
    }

    /**
     * Applies {@link #isRestored} to each added bucket. Throws if the only log bucket is unreachable, without which nothing
     * serves anyway.
     */
    RestoreFindings findRestores(BucketRecord buckets) {
        Scheduler scheduler = firstBucket.environment().scheduler();
        Map<Integer, CompletableFuture<Boolean>> answers = new TreeMap<>();
        List<CompletableFuture<?>> awaited = new ArrayList<>();
        for (int index : buckets.listInUse()) {
            buckets.findAddedBucket(index).ifPresent(entry -> {
                CompletableFuture<Boolean> answer = startRestoreCheck(entry);
                answers.put(index, answer);
                awaited.add(CompletableFuture.anyOf(answer, earlyTimeouts.getOrDefault(entry.uri(), answer)));
            });
        }
        scheduler.awaitCompletion(
                CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new)), ANSWER_TIMEOUT);
        List<Integer> restored = new ArrayList<>();
        List<Integer> unreachable = new ArrayList<>();
        answers.forEach((index, answer) -> {
            if (answer.state() != Future.State.SUCCESS
                    && !buckets.listActive(Role.LOG).equals(List.of(index))) {
                unreachable.add(index);
            } else if (scheduler.await(answer)) {
                restored.add(index);
            }
        });
        return new RestoreFindings(restored, unreachable);
    }

    /** Reads from each added bucket. While that gets no answer, the timeout of {@link #findRestores} counts from now. */
    void startRestoreTimeouts(BucketRecord buckets) {
        Scheduler scheduler = firstBucket.environment().scheduler();
        for (int index : buckets.listInUse()) {
            buckets.findAddedBucket(index).ifPresent(entry -> {
                var timeout = new CompletableFuture<Boolean>();
                earlyTimeouts.put(entry.uri(), timeout);
                CompletableFuture<Boolean> answer =
                        scheduler.fork("probe-bucket", () -> openBucket(entry).exists(ClusterRecord.KEY));
                Futures.addListener(answer, () -> earlyTimeouts.remove(entry.uri(), timeout));
                scheduler.start("await-bucket", () -> {
                    if (!scheduler.awaitCompletion(answer, ANSWER_TIMEOUT)) {
                        timeout.complete(true);
                    }
                });
            });
        }
    }

    private CompletableFuture<Boolean> startRestoreCheck(AddedBucket entry) {
        return firstBucket.environment().scheduler().fork("read-origin", () -> isRestored(entry, openBucket(entry)));
    }

    /** Records the new creation times of the bucket of {@code entry}, if it {@linkplain #isRestored is restored}. */
    void recordRestore(AddedBucket entry) {
        ObjectStore bucket = openBucket(entry);
        while (isRestored(entry, bucket)) {
            BucketOwner owner = readOwner(bucket);
            verifyOwner(entry, owner);
            List<String> uris = owner.latest().map(OwnerRecord::uris).orElse(List.of());
            if (owner.tryRecord(findStoreId(entry).orElseThrow(), Lineage.ORIGINAL, uris)) {
                return;
            }
        }
    }

    /**
     * Returns whether {@code bucket} belongs to this store, and its objects were all created again since its owner record. A
     * restore in progress may not yet have copied that record, which exists if {@code entry} has a store id.
     */
    boolean isRestored(AddedBucket entry, ObjectStore bucket) {
        BucketOwner owner = readOwner(bucket);
        return owner.latest()
                .map(recorded -> findStoreId(entry).filter(owner::belongsTo).isPresent()
                        && !owner.check().hasOrigin(recorded.origin()))
                .orElseGet(() -> entry.storeId() != null && owner.latestNumber() == 0 && hasIdentity(entry, bucket));
    }

    private boolean hasIdentity(AddedBucket entry, ObjectStore bucket) {
        return new BucketRecords(bucket, cluster).readIdentity(bucket).equals(Optional.of(entry.id()));
    }

    private ObjectStore openBucket(AddedBucket entry) {
        return firstBucket.connector().openRetryingBucket(entry.uri(), firstBucket.environment());
    }

    BucketOwner readOwner(ObjectStore bucket) {
        return BucketOwner.readOwner(
                new OriginCheck(bucket, firstBucket.connector(), firstBucket.environment()), cluster.clusterId());
    }

    static String describeUnrelocated(BucketRecord buckets, int index) {
        return ("the store is a copy, but its bucket %d is still that of the original, %s."
                        + " Copy that bucket too, and run 'epochstore bucket relocate' with the URI of the copy")
                .formatted(index, buckets.findAddedBucket(index).orElseThrow().uri());
    }

    static String describeUnlisted(int index) {
        return ("no bucket record lists it, so the store lacks the last objects under buckets/. Run 'epochstore bucket relocate %1$d URI'"
                        + " with the copy of that bucket, or 'epochstore bucket retire %1$d --lost' if there is none")
                .formatted(index);
    }

    static BucketOwnershipException newForeignBucketError(String uri) {
        return new BucketOwnershipException(
                uri
                        + " belongs to another store of this cluster: its original, or a copy. Give each store its own copy of"
                        + " that bucket. If the other store will never run again, run 'epochstore bucket relocate' with --take-over");
    }

    private void verifyOwner(AddedBucket entry, BucketOwner owner) {
        if (owner.latest().isPresent()
                && findStoreId(entry).filter(owner::belongsTo).isEmpty()) {
            throw newForeignBucketError(entry.uri());
        }
    }

    private Optional<UUID> findStoreId(AddedBucket entry) {
        if (entry.storeId() == null && originalStoreId == null) {
            var _ = readStoreOwner();
        }
        return Optional.ofNullable(entry.storeId() != null ? entry.storeId() : originalStoreId);
    }

    private Optional<OwnerRecord> readStoreOwner() {
        Optional<OwnerRecord> owner = readOwner(firstBucket.bucket()).latest();
        owner.filter(store -> store.matchesStoreId(null)).ifPresent(store -> originalStoreId = store.storeId());
        return owner;
    }
}
