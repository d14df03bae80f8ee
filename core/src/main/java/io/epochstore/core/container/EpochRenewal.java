package io.epochstore.core.container;

import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.runtime.Cancellable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a served epoch hands the container to its own instance, and prepares that: when its journal is full, or its
 * placement is outdated. Confined to the container's executor.
 */
final class EpochRenewal {
    private static final Logger LOG = LoggerFactory.getLogger(EpochRenewal.class);
    private static final Duration PLACEMENT_CHECK_INTERVAL = Duration.ofMillis(200);
    private static final String FULL_JOURNAL = "its journal is full";

    /** The container's part of a renewal. */
    interface Listener {
        /** Ends the epoch of {@code current} with a grant for {@code offer}, unless it already ends. */
        void onRenewalPrepared(EpochOwner current, HandoffOffer offer);

        /** Resumes the epoch of {@code current} if it ends for a renewal, which needs the journal's bucket. */
        void onJournalUnreachable(EpochOwner current);
    }

    private final int containerId;
    private final NodeResources node;
    private final EpochOwner owner;
    private final TakeoverLoop takeovers;
    private final StepRunner steps;
    private final Listener listener;
    private Cancellable placementCheck = () -> {};
    private boolean started;
    private boolean closed;

    EpochRenewal(
            int containerId,
            NodeResources node,
            EpochOwner owner,
            TakeoverLoop takeovers,
            StepRunner steps,
            Listener listener) {
        this.containerId = containerId;
        this.node = node;
        this.owner = owner;
        this.takeovers = takeovers;
        this.steps = steps;
        this.listener = listener;
    }

    void startMonitoring() {
        steps.continueAfter(owner.whenJournalFull(), _ -> prepareRenewal(FULL_JOURNAL));
        schedulePlacementCheck();
    }

    boolean isStarted() {
        return started;
    }

    /** Allows another attempt, after the epoch has resumed. */
    void resetRenewal() {
        started = false;
    }

    void close() {
        closed = true;
        placementCheck.cancel();
    }

    private void schedulePlacementCheck() {
        // With one bucket, only a new bucket record can outdate the placement, and no append waits for that move.
        Duration interval = node.buckets().getRecord().getBucketCount() > 1
                ? PLACEMENT_CHECK_INTERVAL
                : node.config().gc().interval();
        placementCheck = steps.scheduleStep(interval, () -> {
            schedulePlacementCheck();
            owner.checkpointIfLogUnreachable();
            if (node.buckets().isReachable(owner.getPlacement().journalBucket())) {
                renewIfDue();
            } else if (node.buckets().getRecord().getBucketCount() > 1) {
                listener.onJournalUnreachable(owner);
            }
        });
    }

    private void renewIfDue() {
        if (owner.whenJournalFull().isDone()) {
            prepareRenewal(FULL_JOURNAL);
        } else if (owner.getPlacement().isOutdated(node.buckets(), /* mayLeaveSlowBucket= */ false)) {
            prepareRenewal("the list of buckets has changed");
        } else if (!owner.hasInheritedLog()
                && owner.getPlacement().isOutdated(node.buckets(), /* mayLeaveSlowBucket= */ true)) {
            // A renewal abandons the running checkpoints, so epochs that each left a slow bucket would never publish
            // one.
            prepareRenewal("the bucket of its journal is slow");
        }
    }

    /** Without a prefetch, the log headers come from memory, up to a grant's size. */
    private void prepareRenewal(String reason) {
        if (started || closed) {
            return;
        }
        started = true;
        EpochTransition transition = takeovers.getTransition();
        TakeoverHint position = owner.getPosition();
        LOG.info("Container {} renews epoch {}, because {}", containerId, position.epoch(), reason);
        if (owner.getPlacement().logBuckets().stream().anyMatch(node.buckets()::isHealthy)) {
            var _ = transition.prefetchState(position);
        }
        CompletableFuture<Void> checkpointed = owner.prepareEnd();
        // The epoch cannot end before its journal record in flight has committed, so it serves until then.
        CompletableFuture<HandoffOffer> prepared = transition
                .createOffer(position.epoch())
                .thenCombine(checkpointed, (offer, _) -> offer)
                .thenCompose(offer -> owner.whenIssuedRecordCommitted().handle((_, _) -> offer));
        steps.continueAfter(prepared, offer -> listener.onRenewalPrepared(owner, offer));
    }
}
