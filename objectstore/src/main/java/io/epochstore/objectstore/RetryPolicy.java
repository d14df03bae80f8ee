package io.epochstore.objectstore;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How often and how fast a failed request is repeated. */
public record RetryPolicy(long maxAttempts, Duration initialDelay, Duration maxDelay) {
    /** For containers, which must learn the outcome of every create. Only cancellation ends the retries. */
    public static final RetryPolicy UNLIMITED =
            new RetryPolicy(Long.MAX_VALUE, Duration.ofMillis(10), Duration.ofSeconds(2));

    /** For commands, which should report an unreachable store after a few seconds. */
    public static final RetryPolicy BOUNDED = new RetryPolicy(8, Duration.ofMillis(25), Duration.ofSeconds(2));

    /** For callers that repeat a request themselves. */
    public static final RetryPolicy NONE = new RetryPolicy(1, Duration.ZERO, Duration.ZERO);

    private static final Logger LOGGER = LoggerFactory.getLogger(RetryPolicy.class);
    private static final int ATTEMPTS_BEFORE_WARNING = 10;
    private static final int MAX_DOUBLINGS = 20;

    public RetryPolicy {
        checkArgument(maxAttempts >= 1, "maxAttempts must be positive: %s", maxAttempts);
    }

    public boolean isUnlimited() {
        return maxAttempts == Long.MAX_VALUE;
    }

    /** Returns the backoff after {@code failureCount} failures, which doubles with each and has a jitter of one half. */
    public long computeDelayNanos(long failureCount, RandomGenerator random) {
        long ceilingNanos =
                Math.min(maxDelay.toNanos(), initialDelay.toNanos() << Math.min(failureCount - 1, MAX_DOUBLINGS));
        return random.nextLong(ceilingNanos / 2, ceilingNanos + 1);
    }

    /** Calls {@code request} with attempt numbers from 1, until it succeeds or may not be retried. Blocks. */
    public <T> T callWithRetries(Environment environment, LongFunction<T> request) {
        for (long attempt = 1; ; attempt++) {
            try {
                return request.apply(attempt);
            } catch (ObjectStoreException failure) {
                if (!failure.isRetryable() || attempt == maxAttempts) {
                    throw failure;
                }
                if (attempt == ATTEMPTS_BEFORE_WARNING) {
                    LOGGER.warn("Still retrying after {} attempts: {}", attempt, failure.getMessage());
                }
                environment.scheduler().sleep(Duration.ofNanos(computeDelayNanos(attempt, environment.random())));
            }
        }
    }
}
