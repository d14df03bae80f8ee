package io.epochstore.objectstore;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/** How often and how fast {@link RetryingObjectStore} repeats a request. */
public record RetryPolicy(long maxAttempts, Duration initialDelay, Duration maxDelay) {
    /** For containers, which must learn the outcome of every create. Only cancellation ends the retries. */
    public static final RetryPolicy UNLIMITED =
            new RetryPolicy(Long.MAX_VALUE, Duration.ofMillis(10), Duration.ofSeconds(2));

    /** For commands, which should report an unreachable store after a few seconds. */
    public static final RetryPolicy BOUNDED = new RetryPolicy(8, Duration.ofMillis(25), Duration.ofSeconds(2));

    public RetryPolicy {
        checkArgument(maxAttempts >= 1, "maxAttempts must be positive: %s", maxAttempts);
    }
}
