package io.epochstore.server.memory;

import io.epochstore.core.api.HeapShare;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.core.container.MemorySettings;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The budgets to which a transport charges its connections and calls.
 *
 * @param anonymous everything that needs no credentials: a connection until its first authorized call, calls that are not
 *     authorized, and the transport's own replies
 * @param calls the state of authorized calls, with one account for each connection, and the work that they have started
 * @param requests bytes that have arrived, and that no handler has consumed
 * @param responses bytes that await a client, other than segment data
 * @param deliveries the unsent data of range reads and subscriptions
 */
public record ListenerBudgets(
        EvictingBudget anonymous,
        EvictingBudget calls,
        EvictingBudget requests,
        EvictingBudget responses,
        EvictingBudget deliveries) {
    /** A receiver's progress is visible only in steps of a socket buffer or a flow-control window. */
    private static final Duration RESPONSE_STALL_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than one TCP retransmission. */
    private static final Duration REQUEST_STALL_TIMEOUT = Duration.ofMillis(500);

    /** Returns the budgets of a default node, which no other use of direct memory reduces. */
    public static ListenerBudgets create(LongSupplier nanoClock) {
        return create(
                new MemoryPool(MemorySettings.DEFAULT_POOL_BYTES, () -> 0),
                MemorySettings.DEFAULT_HEAP_BYTES,
                nanoClock);
    }

    public static ListenerBudgets create(MemoryPool pool, long heapBytes, LongSupplier nanoClock) {
        MemoryBudget anonymous = MemoryBudget.createStandalone(HeapShare.ANONYMOUS.computeBytes(heapBytes));
        MemoryBudget calls = MemoryBudget.createStandalone(HeapShare.CALLS.computeBytes(heapBytes));
        MemoryBudget requests = pool.createBudget(pool.getCapacityBytes() / 6, MemoryPool.Priority.HIGH);
        MemoryBudget responses = pool.createBudget(pool.getCapacityBytes() / 18, MemoryPool.Priority.HIGH);
        MemoryBudget deliveries = pool.createBudget(pool.getCapacityBytes() / 6, MemoryPool.Priority.HIGH);
        return new ListenerBudgets(
                new EvictingBudget("anonymous", anonymous, Duration.ZERO, nanoClock),
                new EvictingBudget("calls", calls, Duration.ZERO, nanoClock),
                new EvictingBudget(
                        "requests", requests, REQUEST_STALL_TIMEOUT, nanoClock, /* countsEvictedBytes= */ true),
                new EvictingBudget("responses", responses, RESPONSE_STALL_TIMEOUT, nanoClock),
                new EvictingBudget("deliveries", deliveries, RESPONSE_STALL_TIMEOUT, nanoClock));
    }

    public void registerMetrics(MeterRegistry registry) {
        List.of(anonymous, calls, requests, responses, deliveries).forEach(budget -> budget.registerMetrics(registry));
    }
}
