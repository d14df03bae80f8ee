package io.epochstore.core.container;

import io.epochstore.core.api.MemoryBudget;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The node's append budget, and the early checkpoints that keep it from running out. Thread-safe.
 *
 * <p>Under pressure, only the container with the most buffered log checkpoints. That staggers the containers, so each
 * checkpoint covers about twice an equal share of the memory.
 */
final class AppendMemory {
    /**
     * There is pressure when the buffered log exceeds this multiple of the free memory. The threshold needs no rate
     * estimate: at a higher rate, running checkpoints hold more memory, which leaves less free.
     */
    private static final int BUFFERED_TO_FREE_RATIO = 3;

    /** This fraction of the budget may always be buffered, so that overload does not make checkpoints tiny. */
    private static final int MIN_BUFFERED_DIVISOR = 4;

    /** A served container. Thread-safe. */
    interface LogHolder {
        /** Returns the memory charged for the live log for which no checkpoint is requested yet. */
        long getBufferedBytes();

        /** Makes the container call {@link #selectForCheckpoint} soon, even if it is idle. */
        void schedulePressureCheck();
    }

    private final MemoryBudget budget;
    private final List<LogHolder> holders = new CopyOnWriteArrayList<>();

    AppendMemory(MemoryBudget budget) {
        this.budget = budget;
    }

    MemoryBudget getBudget() {
        return budget;
    }

    void addHolder(LogHolder holder) {
        holders.add(holder);
    }

    void removeHolder(LogHolder holder) {
        holders.remove(holder);
    }

    int getServedContainerCount() {
        return holders.size();
    }

    /** Returns the container that should checkpoint now, or empty if there is no pressure. */
    Optional<LogHolder> selectForCheckpoint(LogHolder caller) {
        // One of several containers is refused at three quarters of the budget, before it causes pressure by itself.
        long callerBytes = caller.getBufferedBytes();
        if (holders.size() > 1 && callerBytes > 0 && 2 * callerBytes >= budget.getEffectiveCapacityBytes()) {
            return Optional.of(caller);
        }
        LogHolder largest = null;
        long largestBytes = 0;
        long totalBytes = 0;
        for (LogHolder holder : holders) {
            long bufferedBytes = holder.getBufferedBytes();
            totalBytes += bufferedBytes;
            if (bufferedBytes > largestBytes) {
                largest = holder;
                largestBytes = bufferedBytes;
            }
        }
        boolean hasPressure = totalBytes >= BUFFERED_TO_FREE_RATIO * budget.getFreeBytes()
                && totalBytes >= budget.getEffectiveCapacityBytes() / MIN_BUFFERED_DIVISOR;
        return hasPressure ? Optional.ofNullable(largest) : Optional.empty();
    }
}
