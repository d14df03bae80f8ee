package io.epochstore.client.call;

import com.google.common.primitives.Longs;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.loop.ScheduledTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the retries of all operations that have failed for one cause, such as an overloaded node. Their own backoffs bound only
 * the rate of each, and there can be many thousands. Confined to the event loop.
 *
 * <p>A gate passes a few retries in each period while most of them fail, and otherwise four times as many as in the previous one.
 */
public final class RetryGates {
    private static final int MIN_RETRIES_PER_PERIOD = 8;
    private static final int GROWTH_FACTOR = 4;

    /** A period is this fraction of the gate's age, so that it soon exceeds the time in which an overloaded node refuses. */
    private static final int AGE_DIVISOR = 8;

    private static final long MIN_PERIOD_NANOS = Duration.ofMillis(20).toNanos();
    private static final long MAX_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    /** Exceeds the longest backoff. */
    private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

    private final EventLoop loop;
    private final Map<Object, Gate> gatesByCause = new HashMap<>();

    public RetryGates(EventLoop loop) {
        this.loop = loop;
    }

    /** Records a failure, and runs {@code retry} after {@code backoff}, as soon as the gate of {@code cause} passes it. */
    public ScheduledTask scheduleRetry(Object cause, Duration backoff, Runnable retry) {
        Gate gate = gatesByCause.computeIfAbsent(cause, Gate::new);
        gate.failureCount++;
        gate.failureNanos = loop.nanoTime();
        ScheduledTask timer = loop.schedule(backoff, () -> gate.addRetry(retry));
        return () -> {
            timer.cancel();
            gate.waiting.remove(retry);
        };
    }

    private final class Gate {
        private final Object cause;
        private final long startNanos = loop.nanoTime();
        private final Set<Runnable> waiting = new LinkedHashSet<>();
        private long failureNanos;
        private long allowedCount = MIN_RETRIES_PER_PERIOD;
        private long passedCount;
        private long failureCount;
        private boolean closed;

        Gate(Object cause) {
            this.cause = cause;
            schedulePeriodEnd();
        }

        void addRetry(Runnable retry) {
            waiting.add(retry);
            passRetries();
        }

        private void passRetries() {
            while (!waiting.isEmpty() && (closed || passedCount < allowedCount)) {
                Iterator<Runnable> oldest = waiting.iterator();
                Runnable retry = oldest.next();
                oldest.remove();
                passedCount++;
                retry.run();
            }
        }

        private void schedulePeriodEnd() {
            long periodNanos = (loop.nanoTime() - startNanos) / AGE_DIVISOR;
            loop.schedule(
                    Duration.ofNanos(Longs.constrainToRange(periodNanos, MIN_PERIOD_NANOS, MAX_PERIOD_NANOS)),
                    this::endPeriod);
        }

        private void endPeriod() {
            if (waiting.isEmpty() && loop.nanoTime() - failureNanos > IDLE_NANOS) {
                closed = true;
                gatesByCause.remove(cause);
                return;
            }
            long earnedCount =
                    2 * failureCount > passedCount ? passedCount - failureCount : GROWTH_FACTOR * passedCount;
            allowedCount = Math.max(MIN_RETRIES_PER_PERIOD, earnedCount);
            passedCount = 0;
            failureCount = 0;
            schedulePeriodEnd();
            passRetries();
        }
    }
}
