package io.epochstore.core.read.range;

import io.epochstore.core.api.MemoryBudget;

/**
 * What the readers of one node share. Thread-safe.
 *
 * @param budget is charged for each buffer until a reader returns it
 * @param catchUpPermits counts catch-ups, not bytes
 */
public record ReadResources(
        MemoryBudget budget, ReadAheadThrottle throttle, ReadSettings settings, MemoryBudget catchUpPermits) {
    private static final int MAX_CONCURRENT_CATCH_UPS = 2048;

    public ReadResources(MemoryBudget budget, ReadAheadThrottle throttle, ReadSettings settings) {
        this(budget, throttle, settings, MemoryBudget.createStandalone(MAX_CONCURRENT_CATCH_UPS));
    }
}
