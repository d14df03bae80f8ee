package io.epochstore.core.maintenance.compaction;

import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spaces the scans of the packs, whose cost is proportional to their extents. Thread-safe.
 *
 * <p>A segment becomes due through its bytes or its age. A large scan is therefore repeated only when enough bytes have arrived to
 * pay for it, or when enough time has passed.
 */
final class ScanSchedule {
    private static final int BYTES_PER_EXTENT = 1024;
    private static final int EXTENTS_PER_INTERVAL = 100_000;
    private static final int MAX_SKIPPED_INTERVALS = 5;

    private final Clock clock;
    private final Duration interval;
    private final AtomicLong unpaidBytes = new AtomicLong();
    private volatile long dueNanos;

    ScanSchedule(Clock clock, Duration interval) {
        this.clock = clock;
        this.interval = interval;
        dueNanos = clock.nanoTime();
    }

    void recordScan(long extentCount) {
        unpaidBytes.set(extentCount * BYTES_PER_EXTENT);
        dueNanos = clock.nanoTime()
                + Math.min(MAX_SKIPPED_INTERVALS, extentCount / EXTENTS_PER_INTERVAL) * interval.toNanos();
    }

    void recordCommittedBytes(long sizeBytes) {
        unpaidBytes.addAndGet(-sizeBytes);
    }

    boolean isDue() {
        return unpaidBytes.get() <= 0 || clock.nanoTime() - dueNanos >= 0;
    }
}
