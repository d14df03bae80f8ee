package io.epochstore.core.checkpoint;

import io.epochstore.core.layout.ContainerStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The dependencies of one epoch's background work. Thread-safe.
 *
 * @param environment its scheduler is cancelled when the epoch ends
 */
public record MaintenanceContext(MaintenanceHost host, ContainerStore store, Environment environment) {
    public Scheduler getScheduler() {
        return environment.scheduler();
    }

    /** Returns the store's time, or the node's before the first response. For scheduling and metrics, never for expiry. */
    public long getTimeMillis() {
        return store.objects().estimateTimeMillis().orElseGet(environment.clock()::currentTimeMillis);
    }

    /** Like {@link MaintenanceHost#submit}, for a {@code body} without a result. */
    public CompletableFuture<?> submitTransaction(Urgency urgency, Consumer<Transaction> body) {
        return host.submit(urgency, transaction -> {
            body.accept(transaction);
            return true;
        });
    }
}
