package io.epochstore.objectstore.scheduler;

import io.epochstore.objectstore.RetryPolicy;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a failed request to one bucket is repeated. Not thread-safe. */
final class RetrySchedule {
    private static final Logger LOGGER = LoggerFactory.getLogger(RetrySchedule.class);

    private static final int FAILURES_BEFORE_WARNING = 10;
    private static final long WARNING_INTERVAL_NANOS = 10_000_000_000L;

    /** The failures of an append's or a takeover's request that are retried without a backoff, unless there is an outage. */
    static final int IMMEDIATE_RETRY_COUNT = 3;

    /** This many consecutive failures of any requests are an outage. */
    private static final int OUTAGE_FAILURE_COUNT = 16;

    /** The backoff of such a request extends an outage by at most its length divided by this. */
    private static final int OUTAGE_DIVISOR = 4;

    /** The same after errors other than throttling, while the bucket answers other requests. The next attempt is then likely to succeed. */
    private static final int ERROR_DIVISOR = 16;

    /** The end of an outage of at least this length restarts all backoffs, since it was the cause of the earlier failures. */
    private static final long MIN_OUTAGE_NANOS = 2_000_000_000L;

    private final RandomGenerator random;
    private long consecutiveFailureCount;
    private long firstFailureNanos;
    private long outageEndNanos;
    private long nextWarningNanos;

    RetrySchedule(RandomGenerator random, long nowNanos) {
        this.random = random;
        this.outageEndNanos = nowNanos;
        this.nextWarningNanos = nowNanos;
    }

    /** Returns whether this answer ends an outage. */
    boolean recordAnswer(long nowNanos) {
        boolean endsOutage =
                consecutiveFailureCount >= OUTAGE_FAILURE_COUNT && nowNanos - firstFailureNanos >= MIN_OUTAGE_NANOS;
        if (endsOutage) {
            outageEndNanos = nowNanos;
        }
        consecutiveFailureCount = 0;
        return endsOutage;
    }

    /** Returns the delay before the next attempt of {@code request}, which may be 0. */
    long recordFailure(Request<?> request, Throwable failure, long nowNanos) {
        if (consecutiveFailureCount++ == 0) {
            firstFailureNanos = nowNanos;
        }
        if (request.failureCount >= FAILURES_BEFORE_WARNING && nowNanos - nextWarningNanos >= 0) {
            nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
            LOGGER.warn("Still retrying after {} attempts: {}", request.failureCount, failure.getMessage());
        }

        RetryPolicy policy = request.session.retries;
        // Faster retries would shorten the outage that a limited number of attempts survives.
        if (request.getMaxAttempts() == Long.MAX_VALUE && request.backoffStartNanos - outageEndNanos < 0) {
            request.backoffStartNanos = outageEndNanos;
            request.backoffCount = 0;
        }
        request.backoffCount++;
        if (!request.delaysAppends() || !policy.isUnlimited()) {
            return policy.computeDelayNanos(request.backoffCount, random);
        }
        boolean outage = consecutiveFailureCount >= OUTAGE_FAILURE_COUNT;
        if (!outage && request.backoffCount <= IMMEDIATE_RETRY_COUNT) {
            return 0;
        }
        long failingNanos = Math.max(nowNanos - request.backoffStartNanos, outage ? nowNanos - firstFailureNanos : 0);
        long ceilingNanos = Math.min(
                policy.maxDelay().toNanos(),
                policy.initialDelay().toNanos()
                        + failingNanos
                                / (outage || request.transientFailureCount == 0 ? OUTAGE_DIVISOR : ERROR_DIVISOR));
        return random.nextLong(ceilingNanos / 2, ceilingNanos + 1);
    }
}
