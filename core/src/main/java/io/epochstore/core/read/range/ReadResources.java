package io.epochstore.core.read.range;

import io.epochstore.core.api.MemoryBudget;

/**
 * What the readers of one node share. Thread-safe.
 *
 * @param budget is charged for each buffer until a reader returns it
 */
public record ReadResources(MemoryBudget budget, ReadAheadThrottle throttle, ReadSettings settings) {}
