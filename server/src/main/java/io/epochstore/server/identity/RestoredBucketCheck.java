package io.epochstore.server.identity;

import io.epochstore.core.bucket.RestorePolicy;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.server.assignment.ClusterOperations;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.CoordinationException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;

/**
 * Keeps a member from an added bucket whose restore nobody has accepted. The {@link CopyCheck} of a bootstrap node misses a bucket
 * that is unreachable then, or is restored later. Thread-safe.
 */
final class RestoredBucketCheck implements RestorePolicy {
    private final IdentityContext context;
    private final Set<Integer> refusedBuckets = new ConcurrentSkipListSet<>();

    RestoredBucketCheck(IdentityContext context) {
        this.context = context;
    }

    Optional<String> findConflict() {
        return refusedBuckets.stream()
                .filter(index -> !context.directory().getRecord().isRetired(index))
                .findFirst()
                .map(RestoredBucketCheck::describeConflict);
    }

    @Override
    public long getVersion() {
        return context.coordinator().getView().assignment().getRestoreCount();
    }

    @Override
    public void verifyBucket(int index, BooleanSupplier isRestored) {
        if (isAcceptancePending(context.coordinator().getView(), index)) {
            completeAcceptance(index);
        }
        if (isRestored.getAsBoolean()) {
            refusedBuckets.add(index);
            throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, describeConflict(index));
        }
        refusedBuckets.remove(index);
    }

    static boolean isAcceptancePending(ClusterView view, int index) {
        return view.assignment().getAcceptedUnreachableBucketsList().contains(index);
    }

    /** The acceptance ends before the first use of the bucket, so it never covers the loss of a later append. */
    private void completeAcceptance(int index) {
        try {
            ClusterView view = context.readFreshView();
            if (isAcceptancePending(view, index)) {
                context.directory().acceptRestoredBucket(index);
                new ClusterOperations(context.coordinator())
                        .completeAcceptance(index, view.assignment().getRestoreCount());
            }
        } catch (CoordinationException failure) {
            throw new ObjectStoreException(
                    ObjectStoreException.Kind.TRANSIENT,
                    "cannot record the accepted restore of bucket " + index + ": " + failure.getMessage(),
                    failure);
        }
    }

    private static String describeConflict(int index) {
        return "bucket " + index + " was restored, and may lack acknowledged appends. When its restore is complete, run"
                + " 'epochstore cluster accept-restore'. For one of three log buckets, run 'epochstore bucket replace' instead";
    }
}
