package io.epochstore.core.bucket;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstore.core.bucket.BucketEditSession.createSuccessor;
import static io.epochstore.core.bucket.BucketEditSession.requireAddedBucket;

import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecord.Role;
import io.epochstore.core.format.layout.BucketRecord.State;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.objectstore.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/** Records a new URI for a bucket of a copied or restored store. Methods block. */
final class BucketRelocator {
    private final BucketEditSession session;
    private final boolean unsafeAccepted;

    BucketRelocator(BucketEditSession session, boolean unsafeAccepted) {
        this.session = session;
        this.unsafeAccepted = unsafeAccepted;
    }

    /** Implements {@link BucketEditor#relocateBucket}. */
    BucketRecord relocateBucket(int index, String uri, boolean takeOver, Runnable safetyCheck) {
        session.records.fillGaps();
        BucketRecord relocated = recordLocation(index, uri, takeOver, safetyCheck);
        return takeOver || session.isCopy() ? session.createCitedRecords() : relocated;
    }

    private BucketRecord recordLocation(int index, String uri, boolean takeOver, Runnable safetyCheck) {
        return session.updateRecord((base, buckets) -> {
            ObjectStore target = session.openBucket(uri);
            if (takeOver && index >= 0 && index < base.formatBucketCount()) {
                checkArgument(
                        target.getUri().equals(session.formatUris.get(index)),
                        "the store lists bucket %s at %s",
                        index,
                        session.formatUris.get(index));
                var _ = session.establishStoreId(base, /* mayTakeOver= */ true, _ -> {});
                return;
            }
            boolean isUnlisted = index == base.getBucketCount() && (takeOver || session.isCopy());
            if (isUnlisted) {
                buckets.add(inferEntry(base, uri));
            }
            AddedBucket entry = requireAddedBucket(createSuccessor(base, buckets), index);
            checkArgument(entry.state() != State.RETIRED, "bucket %s is retired, and needs no relocation", index);
            checkArgument(
                    session.records.readIdentity(target).equals(Optional.of(entry.id())),
                    "%s is neither bucket %s nor a copy of it; for a lost log bucket, run 'epochstore bucket replace'",
                    uri,
                    index);
            if (takeOver) {
                safetyCheck.run();
            }
            boolean hasMovedWithStore = !isUnlisted
                    && session.originCheck.sharesServer(target)
                    && session.originCheck.hasOrigin(entry.origin());
            UUID storeId = session.establishStoreId(
                    base,
                    /* mayTakeOver= */ false,
                    status -> {
                        if (!takeOver && !hasMovedWithStore) {
                            status.verifyKnown();
                        }
                        // A refused command must not change the id of a store that may be the original.
                        if (!takeOver && status.relation() == Relation.UNKNOWN) {
                            verifyUnowned(session.addedOwnership.readOwner(target), entry, hasMovedWithStore);
                        }
                    });
            boolean isRelocated =
                    !isUnlisted && !session.addedOwnership.listUnrelocated(base).contains(index);
            if (isRelocated && !entry.uri().equals(uri) && !session.isUnaccepted()) {
                checkArgument(
                        takeOver
                                && !session.isUsable(base, index)
                                && session.addedOwnership.readOwner(target).hasRecordedOrigin()
                                && session.tryAcquireStore(),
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
                            .or(() -> session.storeOwnership.inferStoreId(base, entry.origin()))
                            .equals(Optional.of(storeId));
            session.claimBucket(uri, storeId, owner -> {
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
                                session.originCheck.readOrigin(),
                                storeId,
                                unsafeAccepted));
            }
        });
    }

    /** An outdated disk snapshot looks like the original at a new endpoint, so nodes must treat {@code bucket} like a restored one. */
    private void markAsRestored(AddedBucket entry, ObjectStore bucket, UUID storeId) {
        BucketOwner owner;
        do {
            owner = session.addedOwnership.readOwner(bucket);
            if (!owner.belongsTo(storeId)) {
                throw AddedBucketOwnership.newForeignBucketError(bucket.getUri());
            }
        } while (!owner.tryRecordAsRestored(storeId));
        checkArgument(
                session.addedOwnership.isRestored(entry, bucket),
                "%s sends no Last-Modified times, so nodes could not tell that it has moved",
                bucket.getUri());
    }

    /**
     * Returns the entry of the bucket at {@code uri}, which a lost successor of {@code base} has added. A log bucket is retiring,
     * since nothing shows which others it has replaced or joined.
     */
    private AddedBucket inferEntry(BucketRecord base, String uri) {
        int index = base.getBucketCount();
        ObjectStore bucket = session.openBucket(uri);
        UUID id = session.records
                .readIdentity(bucket)
                .filter(found -> base.addedBuckets().stream()
                        .noneMatch(other -> other.id().equals(found)))
                .filter(_ -> findKey(bucket, _ -> true).map(ChunkKey::bucket).orElse(index) == index)
                .orElseThrow(
                        () -> new IllegalArgumentException(uri + " is neither bucket " + index + " nor a copy of it"));
        boolean holdsChunks = findKey(bucket, key -> !(key instanceof LogKey || key instanceof FenceKey))
                        .isPresent()
                || CitedPlacements.readFrom(session.formatStore, session.cluster, session.environment)
                        .hasJournalIn(index);
        return new AddedBucket(
                id,
                holdsChunks ? Role.CHUNK : Role.LOG,
                holdsChunks ? State.ACTIVE : State.RETIRING,
                uri,
                session.originCheck.readOrigin(),
                /* storeId= */ null,
                unsafeAccepted);
    }

    private static Optional<ChunkKey> findKey(ObjectStore bucket, Predicate<ChunkKey> filter) {
        return KeyListing.streamKeys(bucket, "")
                .flatMap(key -> ChunkKey.parse(key).stream())
                .filter(filter)
                .findFirst();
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
                    ObjectStore original = session.connector.openBucket(entry.uri());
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
}
