package io.epochstore.core.state.epoch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Parallel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Probes for the next epoch on behalf of any number of requests. Thread-safe.
 *
 * <p>A request never joins a probe that has started, because the store may have answered it before the request arrived.
 */
final class OwnershipProber {
    /** Probes overlap, so that one slow GET does not delay every later request. */
    private static final int MAX_CONCURRENT_PROBES = 2;

    private final EpochContext context;
    private final Supplier<CompletableFuture<?>> witnessClaim;

    @GuardedBy("this")
    private @Nullable CompletableFuture<Void> nextProbe;

    @GuardedBy("this")
    private int taskCount;

    OwnershipProber(EpochContext context, Supplier<CompletableFuture<?>> witnessClaim) {
        this.witnessClaim = witnessClaim;
        this.context = context;
    }

    /** Returns a future that completes when a later probe has found no later epoch. If it finds one, the epoch stops instead. */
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

    private void runProbes() {
        for (var probe = takeNext(); probe != null; probe = takeNext()) {
            CompletableFuture<?> witnessed = witnessClaim.get();
            List<ChunkKey> keys = context.store().listSuccessorProbes(context.epoch());
            Parallel.forEach(context.getScheduler(), "probe-ownership", keys.size(), keys, this::throwIfPresent);
            context.getScheduler().await(witnessed);
            probe.complete(null);
        }
    }

    private void throwIfPresent(ChunkKey key) {
        if (context.probeKey(key)) {
            throw new FencedException(key, "a later epoch exists");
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
