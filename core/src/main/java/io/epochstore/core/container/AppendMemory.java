package io.epochstore.core.container;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.state.segment.MemoryAccount;
import io.epochstore.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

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

    /** With more containers than this, twice that fraction may be, since each one's part of it is small. */
    private static final int MANY_CONTAINERS = 512;

    /** One visit of all containers selects one in this many, so that its cost for each checkpoint is constant. */
    private static final int CONTAINERS_PER_CANDIDATE = 128;

    /** A served container. Thread-safe. */
    interface LogHolder {
        /** Returns the memory charged for the live log for which no checkpoint is requested yet. */
        long getBufferedBytes();

        /** Makes the container call {@link #selectForCheckpoint} soon, even if it is idle. */
        void schedulePressureCheck();
    }

    private final MemoryBudget budget;
    private final AtomicBoolean isExcessHeld = new AtomicBoolean();
    private final List<LogHolder> holders = new CopyOnWriteArrayList<>();

    /** The containers that the latest visit has selected and that have yet to checkpoint, largest first. */
    @GuardedBy("this")
    private final Deque<LogHolder> candidates = new ArrayDeque<>();

    /** The buffered log of each container when it was last sampled. Each increase is followed by a sample. */
    @GuardedBy("this")
    private final Map<LogHolder, Long> sampledBytes = new HashMap<>();

    /** The sum of the samples, and so an upper bound on the buffered log, which saves most visits. */
    @GuardedBy("this")
    private long maxBufferedBytes;

    private record Sample(LogHolder holder, long bufferedBytes) {}

    AppendMemory(MemoryBudget budget) {
        this.budget = budget;
    }

    MemoryBudget getBudget() {
        return budget;
    }

    MemoryAccount createAccount(BooleanSupplier sharesNode, BooleanSupplier isLogEvicted, Clock clock) {
        return new MemoryAccount(budget, isExcessHeld, sharesNode, isLogEvicted, clock);
    }

    void addHolder(LogHolder holder) {
        holders.add(holder);
    }

    synchronized void removeHolder(LogHolder holder) {
        recordSample(holder, 0);
        candidates.remove(holder);
        holders.remove(holder);
    }

    int getServedContainerCount() {
        return holders.size();
    }

    /** Returns the container that should checkpoint now, or empty if there is no pressure. Must follow each commit of {@code caller}. */
    synchronized Optional<LogHolder> selectForCheckpoint(LogHolder caller) {
        // One of several containers is refused at three quarters of the budget, before it causes pressure by itself.
        long callerBytes = caller.getBufferedBytes();
        recordSample(caller, callerBytes);
        if (holders.size() > 1 && callerBytes > 0 && 2 * callerBytes >= budget.getEffectiveCapacityBytes()) {
            return Optional.of(caller);
        }
        if (candidates.size() <= 1 && hasPressure(maxBufferedBytes)) {
            selectCandidates();
        }
        if (!hasPressure(maxBufferedBytes)) {
            return Optional.empty();
        }
        Optional<LogHolder> selected = Optional.ofNullable(candidates.peekFirst());
        if (caller.equals(candidates.peekFirst())) {
            candidates.removeFirst();
            recordSample(caller, 0);
        }
        return selected;
    }

    @GuardedBy("this")
    private void selectCandidates() {
        List<Sample> samples = new ArrayList<>();
        for (LogHolder holder : holders) {
            long bufferedBytes = holder.getBufferedBytes();
            recordSample(holder, bufferedBytes);
            if (bufferedBytes > 0) {
                samples.add(new Sample(holder, bufferedBytes));
            }
        }
        candidates.clear();
        if (hasPressure(maxBufferedBytes)) {
            samples.sort(Comparator.comparingLong(Sample::bufferedBytes).reversed());
            for (Sample sample : Iterables.limit(samples, Math.ceilDiv(holders.size(), CONTAINERS_PER_CANDIDATE))) {
                candidates.add(sample.holder());
            }
        }
    }

    @GuardedBy("this")
    private void recordSample(LogHolder holder, long bufferedBytes) {
        Long previousBytes = bufferedBytes == 0 ? sampledBytes.remove(holder) : sampledBytes.put(holder, bufferedBytes);
        maxBufferedBytes += bufferedBytes - requireNonNullElse(previousBytes, 0L);
    }

    private boolean hasPressure(long bufferedBytes) {
        int divisor = holders.size() > MANY_CONTAINERS ? MIN_BUFFERED_DIVISOR / 2 : MIN_BUFFERED_DIVISOR;
        return bufferedBytes >= BUFFERED_TO_FREE_RATIO * budget.getFreeBytes()
                && bufferedBytes >= budget.getEffectiveCapacityBytes() / divisor;
    }
}
