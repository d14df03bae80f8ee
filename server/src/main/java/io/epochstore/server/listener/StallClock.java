package io.epochstore.server.listener;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.StreamSupport;

/**
 * The time in which a client could have made progress, in nanoseconds. It advances by one tick once every event loop has run a timer,
 * and so has polled its sockets. A pause of the node or a late loop thus counts as one tick, instead of as a stall of all clients. Thread-safe.
 */
final class StallClock implements LongSupplier, AutoCloseable {
    static final Duration TICK = Duration.ofMillis(100);

    private final List<EventExecutor> loops;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private volatile long nowNanos;
    private volatile boolean closed;

    StallClock(Iterable<EventExecutor> eventLoops) {
        loops = StreamSupport.stream(eventLoops.spliterator(), false).toList();
    }

    void start() {
        pendingCount.set(loops.size());
        try {
            for (EventExecutor loop : loops) {
                var _ = loop.schedule(this::recordTimer, TICK.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (RejectedExecutionException _) {
            // The loops have stopped, and so have all clients' transfers.
        }
    }

    @Override
    public long getAsLong() {
        return nowNanos;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void recordTimer() {
        if (pendingCount.decrementAndGet() == 0 && !closed) {
            nowNanos = getAsLong() + TICK.toNanos();
            start();
        }
    }
}
