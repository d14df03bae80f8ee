package io.epochstore.core.bucket;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstore.core.bucket.BucketEditSession.createSuccessor;
import static io.epochstore.core.bucket.BucketEditSession.requireAddedBucket;

import com.google.common.base.Ascii;
import io.epochstore.core.bucket.StoreOwnership.Status;
import io.epochstore.core.format.journal.EpochPlacement;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.core.format.layout.OwnerRecords;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Environment;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Changes a cluster's buckets, each time by creating the next {@link BucketRecord}. Every change may be repeated, and may
 * run while nodes serve or another editor works. Methods block, and refuse a change with {@link IllegalArgumentException}.
 */
public final class BucketEditor {
    /** The possible numbers of active log buckets. */
    public static final Set<Integer> LOG_BUCKET_COUNTS = Set.of(0, 1, 3);

    /** The URI of a retired bucket whose record was lost, or whose index a restore has skipped. */
    static final String UNKNOWN_URI = "unknown";

    private final BucketEditSession session;
    private boolean unsafeAccepted;
    private boolean chunksAccepted;

    /** Each of {@code formatBuckets} retries its requests. */
    public BucketEditor(
            ClusterRecord cluster,
            List<? extends ObjectStore> formatBuckets,
            BucketConnector connector,
            Environment environment) {
        session = new BucketEditSession(cluster, formatBuckets, connector, environment);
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
        return session.readRecord();
    }

    /** Adds the empty buckets at {@code uris}, and begins the retirement of the log buckets {@code retiringIndexes}. */
    public BucketRecord changeBuckets(Role role, List<String> uris, List<Integer> retiringIndexes) {
        return session.updateRecord((base, buckets) -> {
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
            UUID storeId = session.establishStoreId(
                    base,
                    /* mayTakeOver= */ false,
                    status -> {
                        status.verifyKnown();
                        // A refused command must not change the store id.
                        if (buckets.stream().anyMatch(bucket -> bucket.state() == State.ACTIVE)) {
                            status.verifyAddedBuckets(base);
                        }
                    });
            var _ = session.addedOwnership.verifyRecord(createSuccessor(base, buckets));
            for (int index : base.listActive(role)) {
                checkArgument(
                        base.findAddedBucket(index)
                                        .filter(entry -> uris.contains(entry.uri()))
                                        .isEmpty()
                                || session.isUsable(base, index),
                        "bucket %s has that URI, but is unreachable or lacks its identity; restore it, or retire it as lost",
                        index);
            }
            for (String uri : newUris) {
                UUID id = establishIdentity(uri);
                checkArgument(
                        buckets.stream().noneMatch(other -> other.id().equals(id)),
                        "%s is a bucket of this cluster under another URI, or a copy of one",
                        uri);
                session.claimBucket(
                        uri,
                        storeId,
                        owner -> checkArgument(
                                owner.latest().isEmpty(),
                                "%s was added to another store of this cluster: its original, or a copy. Use another bucket",
                                uri));
                buckets.add(new AddedBucket(
                        id, role, State.ACTIVE, uri, session.originCheck.readOrigin(), storeId, unsafeAccepted));
            }
        });
    }

    /** Throws if the store lacks a bucket record, so that a new bucket could get the index of an earlier one. */
    public void verifyNoRecordLost() {
        CitedPlacements cited = CitedPlacements.readFrom(session.formatStore, session.cluster, session.environment);
        int requiredNumber = Math.max(cited.getMaxRecordNumber(), session.records.findHighestListedNumber());
        BucketRecord latest = session.readRecord();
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
        var _ = session.updateRecord((base, buckets) -> {
            for (int index : indexes.stream().distinct().sorted().toList()) {
                if (index == base.formatBucketCount() + buckets.size() && session.isCopy()) {
                    buckets.add(createRetiredEntry(base, index));
                    continue;
                }
                AddedBucket entry = requireAddedBucket(base, index);
                if (entry.role() == Role.CHUNK && entry.state() != State.RETIRED) {
                    checkArgument(
                            !session.isUsable(base, index),
                            "bucket %s holds chunks and answers, so it is not lost",
                            index);
                    buckets.set(index - base.formatBucketCount(), entry.withState(State.RETIRED));
                }
            }
            if (!buckets.equals(base.addedBuckets())) {
                var _ = session.establishStoreId(base, /* mayTakeOver= */ false, Status::verifyKnown);
            }
        });
        if (session.isCopy()) {
            var _ = session.createCitedRecords();
        }
    }

    /** Records the unused indexes below {@code endIndex} as retired, so that the next added bucket of a restored store gets that index. */
    public void skipIndexesBelow(int endIndex) {
        var _ = session.updateRecord((base, buckets) -> {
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
                session.originCheck.readOrigin(),
                session.establishStoreId(base, /* mayTakeOver= */ false, Status::verifyKnown),
                /* unsafeAccepted= */ false);
    }

    /**
     * Throws if the retirement of the buckets {@code indexes} would stop containers, or discard a log that can be read.
     *
     * @param lost whether the retirement gives up the logs that only these buckets have
     */
    public void verifyRetirement(List<Integer> indexes, boolean lost) {
        BucketRecord latest = session.readRecord();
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
            checkArgument(
                    !session.isUsable(latest, index), "bucket %s answers; retire or replace it without --lost", index);
        } else if (latest.listActive(Role.LOG).equals(List.of(index))) {
            checkArgument(
                    session.isUsable(latest, index),
                    "bucket %s is the only log bucket, and is unreachable. Restore it, or pass --lost to give up the appends that only it has",
                    index);
        }
    }

    /** Creates the copy of the latest record, if its change was interrupted before that. */
    public void completeLastChange() {
        var _ = session.updateRecord((_, _) -> {});
    }

    /** Ends the retirement of bucket {@code index}. The caller has verified that no container needs it, or can still choose it. */
    public BucketRecord completeRetirement(int index) {
        return session.updateRecord((base, buckets) -> {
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
        return new BucketRelocator(session, unsafeAccepted).relocateBucket(index, uri, takeOver, safetyCheck);
    }

    /** A paused owner could commit to a retired bucket that was emptied, so its location is never accepted again. */
    private boolean isNew(String uri, Role role, List<AddedBucket> buckets) {
        ObjectStore candidate = session.connector.openBucket(uri);
        for (AddedBucket other : buckets) {
            if (other.uri().equals(UNKNOWN_URI)) {
                continue;
            }
            ObjectStore known = session.connector.openBucket(other.uri());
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
        ObjectStore bucket = session.openBucket(uri);
        var _ = session.records.readIdentity(bucket);
        checkArgument(
                chunksAccepted
                        || KeyListing.streamKeys(bucket, "")
                                .allMatch(key -> key.equals(ClusterRecord.KEY)
                                        || key.startsWith(OwnerRecords.KEY_PREFIX)
                                        || ProbeObjects.isProbeKey(key)),
                "%s is not empty",
                uri);
        session.records.createIdentity(
                bucket,
                new UUID(
                        session.environment.random().nextLong(),
                        session.environment.random().nextLong()));
        return session.records
                .readIdentity(bucket)
                .orElseThrow(() ->
                        CorruptObjectException.forMissingObject(ClusterRecord.KEY, "it was just created in " + uri));
    }
}
