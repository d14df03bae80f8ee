package io.epochstore.core.write.commit;

import io.epochstore.runtime.Clock;
import java.time.Duration;

/** Estimates how many of a node's containers commit continuously. One that pauses counts in part. Thread-safe. */
public final class CommitActivity {
    private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;

    // Guarded by this.
    private long windowStartNanos;
    private long windowActiveNanos;
    private double activeContainerCount;

    public CommitActivity(Clock clock) {
        this.clock = clock;
        this.windowStartNanos = clock.nanoTime();
    }

    /** Records that one container was active for {@code activeNanos}, and returns the count of the previous window. */
    synchronized double recordActivity(long activeNanos) {
        long elapsedNanos = clock.nanoTime() - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            activeContainerCount = (double) windowActiveNanos / elapsedNanos;
            windowStartNanos += elapsedNanos;
            windowActiveNanos = 0;
        }
        windowActiveNanos += activeNanos;
        return activeContainerCount;
    }
}
