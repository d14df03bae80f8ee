package io.epochstore.core.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.epochstore.core.bucket.StoreOwnership.Status;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.IncompatibleStoreException;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.OwnerRecord.Lineage;
import io.epochstore.core.format.layout.OwnerRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Changes a cluster's buckets, each time by creating the next {@link BucketRecord}. Every change may be repeated, and may
 * run while nodes serve or another editor works. Methods block, and refuse a change with {@link IllegalArgumentException}.
 */
public final class BucketEditor {
    /** The possible numbers of active log buckets. */
    public static final Set<Integer> LOG_BUCKET_COUNTS = Set.of(0, 1, 3);

    /** The URI of a retired bucket whose record was lost, or whose index a restore has skipped. */
    static final String UNKNOWN_URI = "unknown";

    private final ClusterRecord cluster;
    private final ObjectStore formatStore;
    private final BucketRecords records;
    private final EnsembleRecords ensembles;
    private final List<String> formatUris;
    private final OriginCheck originCheck;
    private final StoreOwnership storeOwnership;
    private final AddedBucketOwnership addedOwnership;
    private final BucketConnector connector;
    private final Environment environment;
    private boolean unsafeAccepted;
    private boolean chunksAccepted;

    /** Each of {@code formatBuckets} retries its requests. */
    public BucketEditor(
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

    /** Sets whether nodes skip the safety checks of the buckets that this editor adds or relocates. Call it before a change. */
    public void setUnsafeAccepted(boolean accepted) {
        unsafeAccepted = accepted;
    }

    /** Sets whether an added bucket may already hold chunks of containers, as one of a promoted backup does. */
    public void setChunksAccepted(boolean accepted) {
        chunksAccepted = accepted;
    }

    public BucketRecord readRecord() {
        return Rereader.withBackoff(environment).rereadOnFailure(records::readLatest);
    }

    /** Adds the empty buckets at {@code uris}, and begins the retirement of the log buckets {@code retiringIndexes}. */
    public BucketRecord changeBuckets(Role role, List<String> uris, List<Integer> retiringIndexes) {
        return updateRecord((base, buckets) -> {
            for (int index : retiringIndexes) {
                AddedBucket bucket = requireAddedBucket(base, index);
                checkArgument(
                        bucket.role() == Role.LOG || (bucket.state() == State.RETIRED && uris.isEmpty()),
                        "bucket %s holds chunks, and leaves only through 'epochstore bucket retire --lost'",
                        index);
                if (bucket.state() == State.ACTIVE) {
                    buckets.set(index - base.formatBucketCount(), bucket.withState(State.RETIRING));
                }
            }
            List<String> newUris =
                    uris.stream().filter(uri -> isNew(uri, role, buckets)).toList();
            int logCount = createSuccessor(base, buckets).listActive(Role.LOG).size()
                    + (role == Role.LOG ? newUris.size() : 0);
            checkArgument(
                    LOG_BUCKET_COUNTS.contains(logCount),
                    "a cluster has 0, 1 or 3 active log buckets, but this change would leave %s",
                    logCount);
            checkArgument(
                    base.getBucketCount() + newUris.size() <= BucketLayout.MAX_BUCKETS,
                    "a cluster has at most %s buckets",
                    BucketLayout.MAX_BUCKETS);
            UUID storeId = establishStoreId(
                    base,
                    /* mayTakeOver= */ false,
                    status -> {
                        status.verifyKnown();
                        // A refused command must not change the store id.
                        if (buckets.stream().anyMatch(bucket -> bucket.state() == State.ACTIVE)) {
                            status.verifyAddedBuckets(base);
                        }
                    });
            var _ = addedOwnership.verifyRecord(createSuccessor(base, buckets));
            for (int index : base.listActive(role)) {
                checkArgument(
                        base.findAddedBucket(index)
                                        .filter(entry -> uris.contains(entry.uri()))
                                        .isEmpty()
                                || isUsable(base, index),
                        "bucket %s has that URI, but is unreachable or lacks its identity; restore it, or retire it as lost",
                        index);
            }
            for (String uri : newUris) {
                UUID id = establishIdentity(uri);
                checkArgument(
                        buckets.stream().noneMatch(other -> other.id().equals(id)),
                        "%s is a bucket of this cluster under another URI, or a copy of one",
                        uri);
                claimBucket(
                        uri,
                        storeId,
                        owner -> checkArgument(
                                owner.latest().isEmpty(),
                                "%s was added to another store of this cluster: its original, or a copy. Use another bucket",
                                uri));
                buckets.add(new AddedBucket(
                        id, role, State.ACTIVE, uri, originCheck.readOrigin(), storeId, unsafeAccepted));
            }
        });
    }

    /** Throws if the store lacks a bucket record, so that a new bucket could get the index of an earlier one. */
    public void verifyNoRecordLost() {
        CitedPlacements cited = CitedPlacements.readFrom(formatStore, cluster, environment);
        int requiredNumber = Math.max(cited.getMaxRecordNumber(), records.findHighestListedNumber());
        BucketRecord latest = readRecord();
        checkArgument(
                cited.getMaxBucketIndex() < latest.getBucketCount(),
                "an epoch uses bucket %s, but %s",
                cited.getMaxBucketIndex(),
                AddedBucketOwnership.describeUnlisted(cited.getMaxBucketIndex()));
        checkArgument(
                requiredNumber <= latest.number(),
                "the store lacks %s%s; restore that object, or run 'epochstore bucket relocate' in a restored store",
                BucketRecords.KEY_PREFIX,
                latest.number() + 1);
    }

    /**
     * Retires those of {@code indexes} that are chunk buckets, or whose record a restored store lacks.
     * No container can leave such a bucket without a repair, so there is nothing to wait for.
     */
    public void retireLostChunkBuckets(List<Integer> indexes) {
        var _ = updateRecord((base, buckets) -> {
            for (int index : indexes.stream().distinct().sorted().toList()) {
                if (index == base.formatBucketCount() + buckets.size() && isCopy()) {
                    buckets.add(createRetiredEntry(base, index));
                    continue;
                }
                AddedBucket entry = requireAddedBucket(base, index);
                if (entry.role() == Role.CHUNK && entry.state() != State.RETIRED) {
                    checkArgument(
                            !isUsable(base, index), "bucket %s holds chunks and answers, so it is not lost", index);
                    buckets.set(index - base.formatBucketCount(), entry.withState(State.RETIRED));
                }
            }
            if (!buckets.equals(base.addedBuckets())) {
                var _ = establishStoreId(base, /* mayTakeOver= */ false, Status::verifyKnown);
            }
        });
        if (isCopy()) {
            var _ = createCitedRecords();
        }
    }

    /** Records the unused indexes below {@code endIndex} as retired, so that the next added bucket of a restored store gets that index. */
    public void skipIndexesBelow(int endIndex) {
        var _ = updateRecord((base, buckets) -> {
            for (int index = base.getBucketCount(); index < endIndex; index++) {
                buckets.add(createRetiredEntry(base, index));
            }
        });
    }

    private AddedBucket createRetiredEntry(BucketRecord base, int index) {
        return new AddedBucket(
                new UUID(0, index),
                Role.CHUNK,
                State.RETIRED,
                UNKNOWN_URI,
                originCheck.readOrigin(),
                establishStoreId(base, /* mayTakeOver= */ false, Status::verifyKnown),
                /* unsafeAccepted= */ false);
    }

    /**
     * Throws if the retirement of the buckets {@code indexes} would stop containers, or discard a log that can be read.
     *
     * @param lost whether the retirement gives up the logs that only these buckets have
     */
    public void verifyRetirement(List<Integer> indexes, boolean lost) {
        BucketRecord latest = readRecord();
        List<Integer> active = latest.listActive(Role.LOG);
        List<Integer> leaving = active.stream().filter(indexes::contains).toList();
        if (lost && !leaving.isEmpty()) {
            checkArgument(
                    EpochPlacement.isMajorityLost(active, leaving::contains),
                    "bucket %s is one of three log buckets; replace it without --lost. If two are lost, pass both to"
                            + " 'epochstore bucket retire --lost'",
                    leaving.getFirst());
        }
        indexes.forEach(index -> verifyRetirement(latest, index, lost));
    }

    private void verifyRetirement(BucketRecord latest, int index, boolean lost) {
        if (latest.getRole(index) != Role.LOG || latest.isRetired(index)) {
            return;
        }
        if (lost) {
            checkArgument(!isUsable(latest, index), "bucket %s answers; retire or replace it without --lost", index);
        } else if (latest.listActive(Role.LOG).equals(List.of(index))) {
            checkArgument(
                    isUsable(latest, index),
                    "bucket %s is the only log bucket, and is unreachable. Restore it, or pass --lost to give up the appends that only it has",
                    index);
        }
    }

    private boolean isUsable(BucketRecord buckets, int index) {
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

    /** Creates the copy of the latest record, if its change was interrupted before that. */
    public void completeLastChange() {
        var _ = updateRecord((_, _) -> {});
    }

    /** Ends the retirement of bucket {@code index}. The caller has verified that no container needs it, or can still choose it. */
    public BucketRecord completeRetirement(int index) {
        return updateRecord((base, buckets) -> {
            AddedBucket bucket = requireAddedBucket(base, index);
            checkArgument(bucket.state() != State.ACTIVE, "bucket %s is active", index);
            buckets.set(index - base.formatBucketCount(), bucket.withState(State.RETIRED));
        });
    }

    /**
     * Records, in a copy of the store, that its bucket {@code index} is at {@code uri}. That is possible until nodes serve
     * from the copy, so none can still use the previous URI. {@code index} may be the next unused one, if the copy lacks that
     * bucket's record. With {@code takeOver}, any store may also record another endpoint of the same bucket.
     *
     * @param takeOver the operator's statement that no other store will use that bucket again, and that no node runs
     * @param safetyCheck may write probe objects in the bucket, and throws to refuse it
     */
    public BucketRecord relocateBucket(int index, String uri, boolean takeOver, Runnable safetyCheck) {
        records.fillGaps();
        BucketRecord relocated = recordLocation(index, uri, takeOver, safetyCheck);
        return takeOver || isCopy() ? createCitedRecords() : relocated;
    }

    private BucketRecord recordLocation(int index, String uri, boolean takeOver, Runnable safetyCheck) {
        return updateRecord((base, buckets) -> {
            ObjectStore target = openBucket(uri);
            if (takeOver && index >= 0 && index < base.formatBucketCount()) {
                checkArgument(
                        target.getUri().equals(formatUris.get(index)),
                        "the store lists bucket %s at %s",
                        index,
                        formatUris.get(index));
                var _ = establishStoreId(base, /* mayTakeOver= */ true, _ -> {});
                return;
            }
            boolean isUnlisted = index == base.getBucketCount() && (takeOver || isCopy());
            if (isUnlisted) {
                buckets.add(inferEntry(base, uri));
            }
            AddedBucket entry = requireAddedBucket(createSuccessor(base, buckets), index);
            checkArgument(entry.state() != State.RETIRED, "bucket %s is retired, and needs no relocation", index);
            checkArgument(
                    records.readIdentity(target).equals(Optional.of(entry.id())),
                    "%s is neither bucket %s nor a copy of it; for a lost log bucket, run 'epochstore bucket replace'",
                    uri,
                    index);
            if (takeOver) {
                safetyCheck.run();
            }
            boolean hasMovedWithStore =
                    !isUnlisted && originCheck.sharesServer(target) && originCheck.hasOrigin(entry.origin());
            UUID storeId = establishStoreId(
                    base,
                    /* mayTakeOver= */ false,
                    status -> {
                        if (!takeOver && !hasMovedWithStore) {
                            status.verifyKnown();
                        }
                        // A refused command must not change the id of a store that may be the original.
                        if (!takeOver && status.relation() == Relation.UNKNOWN) {
                            verifyUnowned(addedOwnership.readOwner(target), entry, hasMovedWithStore);
                        }
                    });
            boolean isRelocated =
                    !isUnlisted && !addedOwnership.listUnrelocated(base).contains(index);
            if (isRelocated && !entry.uri().equals(uri) && !isUnaccepted()) {
                checkArgument(
                        takeOver
                                && !isUsable(base, index)
                                && addedOwnership.readOwner(target).hasRecordedOrigin()
                                && tryAcquireStore(),
                        "nodes may be using bucket %s at %s. A copy of it needs a copy of the whole store. If only its endpoint has"
                                + " changed, and the previous one is gone, stop all nodes and pass --take-over",
                        index,
                        entry.uri());
                markAsRestored(entry, target, storeId);
            }
            boolean isRecorded = isRelocated && entry.uri().equals(uri);
            // Without an owner record, a bucket belongs to the store that added it.
            boolean hasAddedBucket = isRecorded
                    || Optional.ofNullable(entry.storeId())
                            .or(() -> storeOwnership.inferStoreId(base, entry.origin()))
                            .equals(Optional.of(storeId));
            claimBucket(uri, storeId, owner -> {
                if (!takeOver && (owner.latest().isPresent() || isUnlisted || !hasAddedBucket)) {
                    verifyUnowned(owner, entry, hasMovedWithStore);
                }
            });
            if (!takeOver) {
                // Only now is the bucket known to be no other store's.
                safetyCheck.run();
            }
            if (!isRecorded || (unsafeAccepted && !entry.unsafeAccepted())) {
                buckets.set(
                        index - base.formatBucketCount(),
                        new AddedBucket(
                                entry.id(),
                                entry.role(),
                                entry.state(),
                                uri,
                                originCheck.readOrigin(),
                                storeId,
                                unsafeAccepted));
            }
        });
    }

    /** An outdated disk snapshot looks like the original at a new endpoint, so nodes must treat {@code bucket} like a restored one. */
    private void markAsRestored(AddedBucket entry, ObjectStore bucket, UUID storeId) {
        BucketOwner owner;
        do {
            owner = addedOwnership.readOwner(bucket);
            if (!owner.belongsTo(storeId)) {
                throw AddedBucketOwnership.newForeignBucketError(bucket.getUri());
            }
        } while (!owner.tryRecordAsRestored(storeId));
        checkArgument(
                addedOwnership.isRestored(entry, bucket),
                "%s sends no Last-Modified times, so nodes could not tell that it has moved",
                bucket.getUri());
    }

    /**
     * Returns the entry of the bucket at {@code uri}, which a lost successor of {@code base} has added. A log bucket is retiring,
     * since nothing shows which others it has replaced or joined.
     */
    private AddedBucket inferEntry(BucketRecord base, String uri) {
        int index = base.getBucketCount();
        ObjectStore bucket = openBucket(uri);
        UUID id = records.readIdentity(bucket)
                .filter(found -> base.addedBuckets().stream()
                        .noneMatch(other -> other.id().equals(found)))
                .filter(_ -> findKey(bucket, _ -> true).map(ChunkKey::bucket).orElse(index) == index)
                .orElseThrow(
                        () -> new IllegalArgumentException(uri + " is neither bucket " + index + " nor a copy of it"));
        boolean holdsChunks = findKey(bucket, key -> !(key instanceof LogKey || key instanceof FenceKey))
                        .isPresent()
                || CitedPlacements.readFrom(formatStore, cluster, environment).hasJournalIn(index);
        return new AddedBucket(
                id,
                holdsChunks ? Role.CHUNK : Role.LOG,
                holdsChunks ? State.ACTIVE : State.RETIRING,
                uri,
                originCheck.readOrigin(),
                /* storeId= */ null,
                unsafeAccepted);
    }

    private static Optional<ChunkKey> findKey(ObjectStore bucket, Predicate<ChunkKey> filter) {
        return KeyListing.streamKeys(bucket, "")
                .flatMap(key -> ChunkKey.parse(key).stream())
                .filter(filter)
                .findFirst();
    }

    /** Repeats the latest record up to the highest number that an epoch cites, which its takeover requires. */
    private BucketRecord createCitedRecords() {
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
    private boolean isCopy() {
        return addedOwnership
                .readOwner(originCheck.bucket())
                .latest()
                .filter(store -> store.lineage() != Lineage.ORIGINAL || !originCheck.hasOrigin(store.origin()))
                .isPresent();
    }

    /**
     * Throws unless the bucket of {@code owner} is a copy that no store has claimed.
     *
     * @param hasMovedWithStore whether one server has it and the first format bucket, with their original names and creation
     *     times. That server is then a snapshot of both, or has the originals of both
     */
    private void verifyUnowned(BucketOwner owner, AddedBucket entry, boolean hasMovedWithStore) {
        ObjectStore target = owner.check().bucket();
        Relation relation = owner.latest()
                .map(recorded -> owner.check().findRelation(recorded.origin(), recorded.uris()))
                .orElseGet(() -> {
                    ObjectStore original = connector.openBucket(entry.uri());
                    return original.getName().equals(target.getName())
                            ? owner.check().findRelation(List.of(original.getUri()))
                            : Relation.COPY;
                });
        if (!relation.mayBeSeparate()) {
            throw AddedBucketOwnership.newForeignBucketError(target.getUri());
        }
        checkArgument(
                relation == Relation.COPY || hasMovedWithStore,
                "%s may be the bucket of another store, whose recorded endpoint does not answer. If it is a copy, or that"
                        + " store will never run again, pass --take-over",
                target.getUri());
    }

    /** Makes the format buckets record their store id, unless {@code verifier} throws or running nodes would lose it. */
    private UUID establishStoreId(BucketRecord base, boolean mayTakeOver, Consumer<Status> verifier) {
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
    private boolean tryAcquireStore() {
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

    private boolean isUnaccepted() {
        return addedOwnership
                .readOwner(originCheck.bucket())
                .latest()
                .filter(store -> store.lineage() == Lineage.UNACCEPTED_COPY)
                .isPresent();
    }

    /** Records {@code storeId} in the bucket at {@code uri}. If it is not yet the owner, {@code verifier} may refuse. */
    private void claimBucket(String uri, UUID storeId, Consumer<BucketOwner> verifier) {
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

    /** {@code change} modifies a list of the added buckets of the latest record, again if another editor was first. */
    private BucketRecord updateRecord(BiConsumer<BucketRecord, List<AddedBucket>> change) {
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

    private static BucketRecord createSuccessor(BucketRecord base, List<AddedBucket> buckets) {
        return new BucketRecord(base.number() + 1, base.formatBucketCount(), buckets);
    }

    private static AddedBucket requireAddedBucket(BucketRecord base, int index) {
        checkArgument(
                index >= 0 && index < base.getBucketCount(),
                "there is no bucket %s; the indexes are 0 to %s",
                index,
                base.getBucketCount() - 1);
        return base.findAddedBucket(index)
                .orElseThrow(() -> new IllegalArgumentException(
                        "bucket " + index + " is a format bucket, which only the setting 'store' names"));
    }

    /** A paused owner could commit to a retired bucket that was emptied, so its location is never accepted again. */
    private boolean isNew(String uri, Role role, List<AddedBucket> buckets) {
        ObjectStore candidate = connector.openBucket(uri);
        for (AddedBucket other : buckets) {
            if (other.uri().equals(UNKNOWN_URI)) {
                continue;
            }
            ObjectStore known = connector.openBucket(other.uri());
            if (known.getName().equals(candidate.getName())
                    && known.getEndpoint().equals(candidate.getEndpoint())) {
                checkArgument(other.state() == State.ACTIVE, "%s has been retired, and cannot be used again", uri);
                checkArgument(
                        other.role() == role,
                        "%s is already a %s bucket",
                        uri,
                        Ascii.toLowerCase(other.role().name()));
                return false;
            }
        }
        return true;
    }

    /** Returns the id of the bucket, which an interrupted change may already have created. */
    private UUID establishIdentity(String uri) {
        ObjectStore bucket = openBucket(uri);
        var _ = records.readIdentity(bucket);
        checkArgument(
                chunksAccepted
                        || KeyListing.streamKeys(bucket, "")
                                .allMatch(key -> key.equals(ClusterRecord.KEY)
                                        || key.startsWith(OwnerRecords.KEY_PREFIX)
                                        || ProbeObjects.isProbeKey(key)),
                "%s is not empty",
                uri);
        records.createIdentity(
                bucket,
                new UUID(environment.random().nextLong(), environment.random().nextLong()));
        return records.readIdentity(bucket)
                .orElseThrow(() ->
                        CorruptObjectException.forMissingObject(ClusterRecord.KEY, "it was just created in " + uri));
    }

    private ObjectStore openBucket(String uri) {
        return connector.openRetryingBucket(uri, environment);
    }
}
