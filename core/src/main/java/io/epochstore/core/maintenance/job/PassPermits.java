package io.epochstore.core.maintenance.job;

import io.epochstore.core.api.MemoryBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits how many of a node's containers run a pass of the same job at once. A pass holds tasks and store requests, which would
 * otherwise grow with the number of containers whenever the store is slow. Thread-safe.
 */
public final class PassPermits {
    /** A node with at most this many containers never waits. */
    public static final int MAX_PASSES_PER_JOB = 128;

    private final Map<String, MemoryBudget> permitsByJob = new ConcurrentHashMap<>();

    MemoryBudget getPermits(String jobName) {
        return permitsByJob.computeIfAbsent(jobName, _ -> MemoryBudget.createStandalone(MAX_PASSES_PER_JOB));
    }
}
