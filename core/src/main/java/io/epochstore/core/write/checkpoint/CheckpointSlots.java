package io.epochstore.core.write.checkpoint;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Spreads the checkpoint timers of a node's containers over their period, so that their uploads do not reach the link in one
 * burst. A timer takes the latest time slot before its deadline that has room, and then keeps that phase. Thread-safe.
 */
public final class CheckpointSlots {
    /** A slot must outlast the wait for a container's next commit, or its timer would drift into that of another. */
    private static final int MAX_SLOTS = 32;

    /** The spare room lets a container whose phase has changed find a slot near its deadline. */
    private static final double CAPACITY_PER_CONTAINER = 1.25;

    /** So few containers cause no burst that a longer period would not absorb. */
    private static final int MAX_UNSPREAD_CONTAINERS = 3;

    /** Beyond this many containers the period grows, since each checkpoint takes about a dozen store requests. */
    private static final int MAX_CONTAINERS_PER_PERIOD = 512;

    private final Clock clock;
    private final Duration period;
    private final IntSupplier containerCount;

    @GuardedBy("this")
    private final Map<Object, Long> expiryNanosByTimer = new HashMap<>();

    public CheckpointSlots(Clock clock, Duration period, IntSupplier containerCount) {
        this.clock = clock;
        this.period = period;
        this.containerCount = containerCount;
    }

    /** Returns the factor by which the delays of all timers are extended, so that the node's checkpoint rate is bounded. */
    int getDelayFactor() {
        return Math.max(1, Math.ceilDiv(containerCount.getAsInt(), MAX_CONTAINERS_PER_PERIOD));
    }

    /** Replaces the reservation of {@code timer}, and returns its delay, which is at most {@code maxDelay}. */
    synchronized Duration reserveSlot(Object timer, Duration maxDelay) {
        expiryNanosByTimer.remove(timer);
        int count = containerCount.getAsInt();
        // The random first delays of very many containers spread their timers evenly.
        if (count <= MAX_UNSPREAD_CONTAINERS || count > MAX_CONTAINERS_PER_PERIOD) {
            return maxDelay;
        }
        int totalCapacity = (int) Math.ceil(count * CAPACITY_PER_CONTAINER);
        int slotCapacity = Math.ceilDiv(totalCapacity, MAX_SLOTS);
        long slotNanos = Math.max(1, period.toNanos() / Math.ceilDiv(totalCapacity, slotCapacity));
        Map<Long, Integer> timerCounts = new HashMap<>();
        expiryNanosByTimer
                .values()
                .forEach(nanos -> timerCounts.merge(Math.floorDiv(nanos, slotNanos), 1, Integer::sum));
        long nowNanos = clock.nanoTime();
        for (long slot = Math.floorDiv(nowNanos + maxDelay.toNanos(), slotNanos);
                slot * slotNanos - nowNanos > 0;
                slot--) {
            if (timerCounts.getOrDefault(slot, 0) < slotCapacity) {
                expiryNanosByTimer.put(timer, slot * slotNanos);
                return Duration.ofNanos(slot * slotNanos - nowNanos);
            }
        }
        return maxDelay;
    }

    synchronized void releaseSlot(Object timer) {
        expiryNanosByTimer.remove(timer);
    }
}
