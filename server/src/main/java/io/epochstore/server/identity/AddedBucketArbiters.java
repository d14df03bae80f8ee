package io.epochstore.server.identity;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.StoreSession;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Repeats the request for the store in each added bucket. A snapshot at the URI of its original cannot be told from it, and
 * an added bucket is the only one in which the nodes of the original see such a request. One task at a time calls the methods.
 */
final class AddedBucketArbiters {
    /** A bucket that stops answering must not keep a cluster from starting. */
    private static final Duration ACQUISITION_TIMEOUT = EnsembleRecords.REQUEST_TIMEOUT.multipliedBy(3);

    private static final Duration ACQUISITION_POLL_INTERVAL = Duration.ofMillis(250);

    private final IdentityContext context;
    private final Map<Integer, EnsembleArbiter> arbiters = new HashMap<>();

    /** By bucket index, the latest task that uses its arbiter. */
    private final Map<Integer, CompletableFuture<Void>> steps = new HashMap<>();

    AddedBucketArbiters(IdentityContext context) {
        this.context = context;
    }

    /** Throws {@link IdentityConflictException} if a node of another ensemble refuses a request in any bucket. Blocks. */
    void acquireBuckets() {
        Map<Integer, CompletableFuture<Void>> acquisitions = startSteps(arbiter -> {
            while (!arbiter.tryAcquireBucket()) {
                context.getScheduler().sleep(ACQUISITION_POLL_INTERVAL);
            }
        });
        // A bucket that is down adds nothing to the time for which the request for the store must wait anyway.
        var _ = awaitAll(acquisitions.values(), EnsembleRecords.REQUEST_TIMEOUT);
        var _ = awaitAll(
                Maps.filterKeys(
                                acquisitions,
                                index -> requireNonNull(arbiters.get(index)).hasRequested())
                        .values(),
                ACQUISITION_TIMEOUT.minus(EnsembleRecords.REQUEST_TIMEOUT));
        for (CompletableFuture<Void> acquisition : acquisitions.values()) {
            if (acquisition.state() == Future.State.FAILED
                    && acquisition.exceptionNow() instanceof IdentityConflictException conflict) {
                throw conflict;
            }
        }
    }

    private boolean awaitAll(Collection<CompletableFuture<Void>> futures, Duration timeout) {
        return context.getScheduler()
                .awaitCompletion(CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)), timeout);
    }

    static boolean hasAddedBuckets(BucketRecord buckets) {
        return !listAddedBuckets(buckets).isEmpty();
    }

    static List<Integer> listAddedBuckets(BucketRecord buckets) {
        return buckets.listInUse().stream()
                .filter(index ->
                        index >= buckets.formatBucketCount() && buckets.getState(index) == BucketRecord.State.ACTIVE)
                .toList();
    }

    /** Starts to refuse the requests of other ensembles. Does not block; the next call repeats a step that has failed. */
    void startRefusals() {
        var _ = startSteps(arbiter -> {
            var _ = arbiter.refuseRequest();
        });
    }

    /** Returns a step for each active bucket's index, which is the previous one if that still runs. */
    private Map<Integer, CompletableFuture<Void>> startSteps(Consumer<EnsembleArbiter> step) {
        return Maps.toMap(listAddedBuckets(context.directory().getRecord()), index -> {
            EnsembleArbiter arbiter = arbiters.computeIfAbsent(index, this::createArbiter);
            return steps.compute(
                    index,
                    (_, previous) -> previous == null || previous.isDone()
                            ? context.getScheduler().forkAction("identity-added-bucket", () -> step.accept(arbiter))
                            : previous);
        });
    }

    private EnsembleArbiter createArbiter(int index) {
        return new EnsembleArbiter(
                context,
                StoreSession.openStandalone(
                        context.directory().getBucket(index), context.environment(), RetryPolicy.BOUNDED));
    }
}
