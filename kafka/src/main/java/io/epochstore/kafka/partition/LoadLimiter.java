package io.epochstore.kafka.partition;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.KafkaStorageException;

/**
 * Charges the queries that partitions send to one container. A query continues after its request has ended, so it is charged until its
 * own end. Thread-safe.
 *
 * <p>Each kind of query of each container is a tenant of {@code budget}, so that a stalled container or a large fetch delays no other.
 */
record LoadLimiter(MemoryBudget budget, int containerId, Scheduler scheduler) {
    /** The task of a query, and its result. */
    static final int LOAD_BYTES = 6 << 10;

    enum Kind {
        STATE,
        WRITER,
        RECORDS,
        PREFETCH
    }

    /** A query that is queued until {@code grant} completes. */
    record Load<T>(CompletableFuture<Void> grant, CompletableFuture<T> result) {
        /** Fails the load with a retriable error, unless its query has started. */
        void withdrawIfQueued() {
            if (!grant.isDone()) {
                grant.completeExceptionally(new KafkaStorageException("too many partitions are loading on this node"));
            }
        }
    }

    /** Starts {@code query}, whose result takes {@code resultBytes}, unless the budget has no spare room. Returns whether it has. */
    boolean tryStartPrefetch(int resultBytes, Supplier<CompletableFuture<?>> query) {
        String tenant = Kind.PREFETCH.name();
        int chargeBytes = LOAD_BYTES + resultBytes;
        if (budget.hasWaiters() || !budget.tryAcquire(tenant, chargeBytes, MemoryBudget.Urgency.SPECULATIVE)) {
            return false;
        }
        Futures.addListener(query.get(), () -> budget.release(tenant, chargeBytes));
        return true;
    }

    /** Starts {@code query} when the budget has room. It must not wait for another load. */
    <T> Load<T> submitQuery(Kind kind, Supplier<CompletableFuture<T>> query) {
        String tenant = kind.name() + containerId;
        var load = new Load<T>(budget.acquire(tenant, LOAD_BYTES), new CompletableFuture<>());
        Runnable start = () -> {
            CompletableFuture<T> result =
                    CompletableFuture.completedFuture(query).thenCompose(Supplier::get);
            Futures.addListener(result, () -> budget.release(tenant, LOAD_BYTES));
            Futures.addCallback(result, load.result()::complete, load.result()::completeExceptionally);
        };
        if (load.grant().isDone()) {
            start.run();
        } else {
            // On the releasing thread, queries that fail at once would recurse through the whole queue.
            Futures.addCallback(
                    load.grant(), _ -> scheduler.start("kafka-load", start), load.result()::completeExceptionally);
        }
        return load;
    }
}
