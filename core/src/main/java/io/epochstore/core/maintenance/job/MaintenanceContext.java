package io.epochstore.core.maintenance.job;

import com.google.common.collect.Lists;
import io.epochstore.core.format.chunk.SegmentChunkEncoder;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.state.epoch.DamageRegistry;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.write.checkpoint.Transaction;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The dependencies of one epoch's background work. Thread-safe.
 *
 * @param environment its scheduler is cancelled when the epoch ends
 */
public record MaintenanceContext(
        MaintenanceHost host,
        ContainerStore store,
        DamageRegistry damage,
        Environment environment,
        SegmentChunkEncoder chunkEncoder,
        PassPermits passPermits) {
    private static final int MAX_CONCURRENT_LOOKUPS = 16;

    public MaintenanceContext(MaintenanceHost host, EpochContext epoch, PassPermits passPermits) {
        this(host, epoch.store(), epoch.damage(), epoch.environment(), epoch.chunkEncoder(), passPermits);
    }

    public Scheduler getScheduler() {
        return environment.scheduler();
    }

    /** See {@link ContainerStore#getTimeMillis}. */
    public long getTimeMillis() {
        return store.getTimeMillis(environment.clock());
    }

    /** Applies the blocking {@code lookup} to a few of {@code keys} at a time, and returns the results in their order. */
    public <K, V> List<V> lookUpInParallel(String taskName, List<K> keys, Function<K, V> lookup) {
        // Adjacent keys often share a table block, so tasks that took turns would all wait for the same GET.
        List<List<K>> slices = Lists.partition(keys, Math.max(1, Math.ceilDiv(keys.size(), MAX_CONCURRENT_LOOKUPS)));
        List<List<V>> results = Parallel.map(
                getScheduler(),
                taskName,
                MAX_CONCURRENT_LOOKUPS,
                slices,
                slice -> slice.stream().map(lookup).toList());
        return results.stream().flatMap(List::stream).toList();
    }

    /** Like {@link MaintenanceHost#submit}, for a {@code body} without a result. */
    public CompletableFuture<?> submitTransaction(Urgency urgency, Consumer<Transaction> body) {
        return host.submit(urgency, transaction -> {
            body.accept(transaction);
            return true;
        });
    }
}
