package io.epochstore.backup;

import com.google.common.base.Suppliers;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.function.Supplier;

/** Ends the scans of one attempt. It starts with the first query, so that every attempt makes progress. Thread-safe. */
final class ScanDeadline {
    private final Clock clock;
    private final Supplier<Long> endNanos;

    ScanDeadline(Clock clock, Duration duration) {
        this.clock = clock;
        endNanos = Suppliers.memoize(() -> clock.nanoTime() + duration.toNanos());
    }

    boolean hasPassed() {
        return endNanos.get() - clock.nanoTime() < 0;
    }
}
