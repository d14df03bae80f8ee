package io.epochstore.server.memory;

import io.epochstore.core.api.MemoryBudget;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The budgets to which a transport charges its connections and calls.
 *
 * @param anonymous everything that needs no credentials: a connection until its first authorized call, calls that are not
 *     authorized, and the transport's own replies
 * @param calls the state of authorized calls, with one account for each connection
 * @param requests bytes that have arrived, and that no handler has consumed
 * @param responses bytes that await a client, except for segment data, which the read methods charge
 */
public record ListenerBudgets(
        EvictingBudget anonymous, EvictingBudget calls, EvictingBudget requests, EvictingBudget responses) {
    /** A receiver's progress is visible only in steps of a socket buffer or a flow-control window. */
    public static final Duration RESPONSE_STALL_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than one TCP retransmission. */
    private static final Duration REQUEST_STALL_TIMEOUT = Duration.ofMillis(500);

    public static ListenerBudgets create(LongSupplier nanoClock) {
        return new ListenerBudgets(
                new EvictingBudget("anonymous", MemoryBudget.createStandalone(64 << 20), Duration.ZERO, nanoClock),
                new EvictingBudget("calls", MemoryBudget.createStandalone(96 << 20), Duration.ZERO, nanoClock),
                new EvictingBudget(
                        "requests", MemoryBudget.createStandalone(192 << 20), REQUEST_STALL_TIMEOUT, nanoClock),
                new EvictingBudget(
                        "responses", MemoryBudget.createStandalone(64 << 20), RESPONSE_STALL_TIMEOUT, nanoClock));
    }

    public void registerMetrics(MeterRegistry registry) {
        List.of(anonymous, calls, requests, responses).forEach(budget -> budget.registerMetrics(registry));
    }
}
