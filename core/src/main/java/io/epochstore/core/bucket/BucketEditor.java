package io.epochstore.core.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import io.epochstore.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;

/**
 * Changes a cluster's buckets, each time by creating the next {@link BucketRecord}. Every change may be repeated, and may
 * run while nodes serve or another editor works. Methods block, and refuse a change with {@link IllegalArgumentException}.
 */
public final class BucketEditor {
    /** The possible numbers of active log buckets. */
    public static final Set<Integer> LOG_BUCKET_COUNTS = Set.of(0, 1, 3);

    private final BucketRecords records;
    private final OriginCheck originCheck;
    private final BucketConnector connector;
    private final Environment environment;

    /** Each of {@code formatBuckets} retries its requests. */
    public BucketEditor(
            ClusterRecord cluster,
            List<? extends ObjectStore> formatBuckets,
            BucketConnector connector,
            Environment environment) {
        this.records = new BucketRecords(BucketRouter.of(formatBuckets, environment.scheduler()), cluster);
        this.originCheck = new OriginCheck(formatBuckets.getFirst(), environment.scheduler());
        this.connector = connector;
        this.environment = environment;
    }

    public BucketRecord readRecord() {
        return records.readLatest();
    }

    /** Adds the empty buckets at {@code uris}, and begins the retirement of the log buckets {@code retiringIndexes}. */
    public BucketRecord changeBuckets(Role role, List<String> uris, List<Integer> retiringIndexes) {
        return updateRecord((base, buckets) -> {
            originCheck.verifyRecord(base);
            for (int index : retiringIndexes) {
                AddedBucket bucket = requireAddedBucket(base, index);
                checkArgument(
                        bucket.role() == Role.LOG,
                        "bucket %s holds chunks, and only a log bucket can be retired",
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
            for (String uri : newUris) {
                UUID id = establishIdentity(uri);
                checkArgument(
                        buckets.stream().noneMatch(other -> other.id().equals(id)),
                        "%s is a bucket of this cluster under another URI, or a copy of one",
                        uri);
                buckets.add(new AddedBucket(id, role, State.ACTIVE, uri, originCheck.readOrigin()));
            }
        });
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
     * Records, in a copy of the store, that its added bucket {@code index} is at {@code uri}. No node starts on that copy before
     * this change, so none can still use the previous URI.
     */
    public BucketRecord relocateBucket(int index, String uri) {
        return updateRecord((base, buckets) -> {
            AddedBucket bucket = requireAddedBucket(base, index);
            if (originCheck.isOriginal(bucket.origin())) {
                checkArgument(
                        bucket.uri().equals(uri),
                        "nodes may be using bucket %s at %s; it can move only with a copy of the whole store",
                        index,
                        bucket.uri());
                return;
            }
            checkArgument(
                    records.readIdentity(openBucket(uri)).equals(Optional.of(bucket.id())),
                    "%s is neither bucket %s nor a copy of it",
                    uri,
                    index);
            buckets.set(
                    index - base.formatBucketCount(),
                    new AddedBucket(bucket.id(), bucket.role(), bucket.state(), uri, originCheck.readOrigin()));
        });
    }

    /** {@code change} modifies a list of the added buckets of the latest record, again if another editor was first. */
    private BucketRecord updateRecord(BiConsumer<BucketRecord, List<AddedBucket>> change) {
        while (true) {
            BucketRecord base = records.readLatest();
            List<AddedBucket> buckets = new ArrayList<>(base.addedBuckets());
            change.accept(base, buckets);
            if (buckets.equals(base.addedBuckets())) {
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
        for (ListPage.Entry object : bucket.list("", null).objects()) {
            checkArgument(
                    object.key().equals(ClusterRecord.KEY) || ProbeObjects.isProbeKey(object.key()),
                    "%s is not empty",
                    uri);
        }
        records.createIdentity(
                bucket,
                new UUID(environment.random().nextLong(), environment.random().nextLong()));
        return records.readIdentity(bucket)
                .orElseThrow(() ->
                        CorruptObjectException.forMissingObject(ClusterRecord.KEY, "it was just created in " + uri));
    }

    private ObjectStore openBucket(String uri) {
        return StoreSession.openStandalone(connector.openBucket(uri), environment, RetryPolicy.BOUNDED);
    }
}
