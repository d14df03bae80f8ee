package io.epochstore.kafka.api;

import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Notices when this process has not run. A Kafka request has no send time, and may have waited in its socket for that long. Thread-safe. */
public final class PauseDetector implements AutoCloseable {
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    /** A resumed node reads its sockets within this time, and a longer gap between two ticks is a pause. */
    private static final long RESUMPTION_NANOS = Duration.ofSeconds(2).toNanos();

    private final Environment environment;
    private final CompletableFuture<Void> closure = new CompletableFuture<>();

    // Guarded by this.
    private long tickNanos;
    private long pauseStartNanos;
    private long pauseEndNanos;

    public PauseDetector(Environment environment) {
        this.environment = environment;
        tickNanos = environment.clock().nanoTime();
        pauseStartNanos = tickNanos;
        pauseEndNanos = tickNanos;
    }

    public void start() {
        environment.scheduler().start("kafka-pause-detector", () -> {
            while (!environment.scheduler().awaitCompletion(closure, TICK_INTERVAL)) {
                recordTick();
            }
        });
    }

    @Override
    public void close() {
        closure.complete(null);
    }

    /** Returns the duration of a pause that has just ended, or zero. */
    synchronized Duration getRecentPause() {
        recordTick();
        return Duration.ofNanos(tickNanos - pauseEndNanos < RESUMPTION_NANOS ? pauseEndNanos - pauseStartNanos : 0);
    }

    /** Returns the earliest time at which something that this process noticed at {@code noticeNanos} may have reached its kernel. */
    synchronized long getEarliestArrivalNanos(long noticeNanos) {
        recordTick();
        return noticeNanos - pauseStartNanos > 0 && noticeNanos - pauseEndNanos < RESUMPTION_NANOS
                ? pauseStartNanos
                : noticeNanos;
    }

    private synchronized void recordTick() {
        long nowNanos = environment.clock().nanoTime();
        if (nowNanos - tickNanos > RESUMPTION_NANOS) {
            if (tickNanos - pauseEndNanos >= RESUMPTION_NANOS) {
                pauseStartNanos = tickNanos;
            }
            pauseEndNanos = nowNanos;
        }
        tickNanos = nowNanos;
    }
}
