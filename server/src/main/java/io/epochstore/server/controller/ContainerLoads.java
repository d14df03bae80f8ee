package io.epochstore.server.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates the load that clients offer to each container. Not thread-safe.
 *
 * <p>A container that leaves a congested owner receives its clients' backlog as fast as the new owner can store it.
 * Balancing on that rate would move further containers and create further backlogs, so its earlier load is kept.
 */
final class ContainerLoads {
    private final ContainerTimers catchUpPeriods = new ContainerTimers(Duration.ofSeconds(45));
    private final Map<Integer, Sample> samples = new HashMap<>();

    /** The state of one container in one round of placement. */
    record Sample(long owner, boolean ownerCongested, long loadBytesPerSecond) {}

    /** Records {@code measured}, and returns the load to place. */
    long estimateLoad(int containerId, Sample measured, long nowNanos) {
        Sample previous = samples.getOrDefault(containerId, measured);
        boolean mayHaveBacklog = previous.ownerCongested() && previous.loadBytesPerSecond() > 0;
        if (mayHaveBacklog && previous.owner() != measured.owner()) {
            catchUpPeriods.restart(containerId, nowNanos);
        }
        long load = (isCatchingUp(containerId, nowNanos) ? previous : measured).loadBytesPerSecond();
        samples.put(containerId, new Sample(measured.owner(), measured.ownerCongested(), load));
        return load;
    }

    boolean isCatchingUp(int containerId, long nowNanos) {
        return catchUpPeriods.isRunning(containerId, nowNanos);
    }
}
