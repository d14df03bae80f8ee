package io.epochstore.core.state.epoch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.objectstore.scheduler.RequestClass;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Probes for the next epoch's record on behalf of any number of requests. Thread-safe.
 *
 * <p>A request never joins a probe that has started, because the store may have answered it before the request arrived.
 */
final class OwnershipProber {
    /** Probes overlap, so that one slow GET does not delay every later request. */
    private static final int MAX_CONCURRENT_PROBES = 2;

    private final EpochContext context;

    @GuardedBy("this")
    private @Nullable CompletableFuture<Void> nextProbe;

    @GuardedBy("this")
    private int taskCount;

    OwnershipProber(EpochContext context) {
        this.context = context;
    }

    /** Returns a future that completes when a later probe has found no record. If it finds one, the epoch stops instead. */
    CompletableFuture<Void> requestProbe() {
        var probe = new CompletableFuture<Void>();
        synchronized (this) {
            if (nextProbe != null) {
                return nextProbe;
            }
            nextProbe = probe;
            if (taskCount == MAX_CONCURRENT_PROBES) {
                return probe;
            }
            taskCount++;
        }
        // The probe is shared, also by appends, so it must not inherit the class and tenant of this caller.
        context.startTask("probe-ownership", () -> RequestClass.APPEND.run(this::runProbes));
        return probe;
    }

    /** Absence cannot be verified, so two GETs must agree. One wrong 404 then permits no stale read. */
    private void runProbes() {
        for (var probe = takeNext(); probe != null; probe = takeNext()) {
            CompletableFuture<Void> second =
                    context.getScheduler().forkAction("probe-ownership", context::throwIfSuperseded);
            context.throwIfSuperseded();
            context.getScheduler().await(second);
            probe.complete(null);
        }
    }

    private synchronized @Nullable CompletableFuture<Void> takeNext() {
        CompletableFuture<Void> probe = nextProbe;
        nextProbe = null;
        if (probe == null) {
            taskCount--;
        }
        return probe;
    }
}
