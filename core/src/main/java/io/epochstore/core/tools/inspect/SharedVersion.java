package io.epochstore.core.tools.inspect;

import io.epochstore.core.tools.inspect.ContainerInspector.Version;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The latest version that the inspectors of one container have recovered. They run one recovery at a time. Thread-safe. */
final class SharedVersion {
    private volatile Version latest;
    private CompletableFuture<Version> running;

    /** The recovery that starts after {@link #running}, and serves all calls until then. */
    private @Nullable CompletableFuture<Version> next;

    SharedVersion(Version first) {
        latest = first;
        running = CompletableFuture.completedFuture(first);
    }

    Version getLatest() {
        return latest;
    }

    /** Returns the result of a recovery that started during this call, with {@code recover} or that of another caller. Blocks. */
    Version refreshVersion(Supplier<Version> recover, Scheduler scheduler) {
        CompletableFuture<Version> result;
        CompletableFuture<Version> previous;
        boolean isFirstCaller;
        synchronized (this) {
            isFirstCaller = next == null;
            result = next == null ? new CompletableFuture<>() : next;
            next = result;
            previous = running;
        }
        if (!isFirstCaller) {
            return scheduler.await(result);
        }
        if (!previous.isDone()) {
            scheduler.awaitCompletion(previous);
        }
        synchronized (this) {
            running = result;
            next = null;
        }
        var _ = result.completeAsync(
                () -> {
                    latest = recover.get();
                    return latest;
                },
                Runnable::run);
        return Futures.getCompleted(result);
    }
}
