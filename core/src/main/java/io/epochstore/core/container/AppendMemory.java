package io.epochstore.core.container;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The node's append budget, and the early checkpoints that keep it from running out. Thread-safe.
 *
 * <p>Once half of the budget is used, a container checkpoints when it holds its equal share of what is still free.
 */
final class AppendMemory {
    private static final long NOTIFICATION_INTERVAL_NANOS =
            Duration.ofMillis(200).toNanos();

    /** Keeps checkpoints from becoming tiny when the budget is exhausted. */
    private static final int MIN_FREE_DIVISOR = 8;

    private final MemoryBudget budget;
    private final Clock clock;
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private long nextNotificationNanos;

    AppendMemory(long capacityBytes, Clock clock) {
        this.budget = new MemoryBudget(capacityBytes);
        this.clock = clock;
        this.nextNotificationNanos = clock.nanoTime();
    }

    MemoryBudget getBudget() {
        return budget;
    }

    /** Registers a served container. Under pressure, {@code listener} runs even if that container is idle. */
    synchronized void addPressureListener(Runnable listener) {
        listeners.add(listener);
    }

    synchronized void removePressureListener(Runnable listener) {
        listeners.remove(listener);
    }

    /** Returns whether a container that holds {@code logBytes} should checkpoint, and notifies the others if needed. */
    boolean checkPressure(long logBytes) {
        long capacityBytes = budget.getCapacityBytes();
        long freeBytes = capacityBytes - budget.getUsedBytes();
        if (freeBytes > capacityBytes / 2) {
            return false;
        }
        takeDueListeners().forEach(Runnable::run);
        return logBytes * getServedContainerCount() >= Math.max(freeBytes, capacityBytes / MIN_FREE_DIVISOR);
    }

    synchronized int getServedContainerCount() {
        return listeners.size();
    }

    private synchronized List<Runnable> takeDueListeners() {
        long nowNanos = clock.nanoTime();
        if (nowNanos - nextNotificationNanos < 0) {
            return List.of();
        }
        nextNotificationNanos = nowNanos + NOTIFICATION_INTERVAL_NANOS;
        return List.copyOf(listeners);
    }
}
