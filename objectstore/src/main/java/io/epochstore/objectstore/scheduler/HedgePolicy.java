package io.epochstore.objectstore.scheduler;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a slow request gets another copy. Not thread-safe.
 *
 * <p>The delay is a multiple of the median latency of similar requests, so a store that is slow for all of them gets no
 * copies. Copies are paid from budgets that only answers fill, and appends and takeovers have one of their own.
 */
final class HedgePolicy {
    /** A fixed delay that disables hedging. */
    static final Duration NEVER = ChronoUnit.FOREVER.getDuration();

    /** The largest request that gets a copy, unless an append or a takeover waits for it. */
    static final long MAX_ORDINARY_COPY_BYTES = 2 << 20;

    private static final int MEDIAN_MULTIPLE = 3;

    /** A response is late if it takes twice the median latency, and this much longer than the median. */
    private static final long MIN_LATE_EXCESS_NANOS = 50_000_000;

    /** The delay of an urgent request before any latency is known. */
    private static final long INITIAL_DELAY_NANOS = 250_000_000;

    /** The minimum delay of a log PUT. A commit waits for the slowest of three, which on S3 Express take about 7 ms each. */
    private static final long MIN_LOG_PUT_DELAY_NANOS = 20_000_000;

    /** The cost of a request besides its content, so that a budget also bounds the number of small copies. */
    private static final long REQUEST_COST_BYTES = 128 << 10;

    /** Repeating a larger upload in vain costs more than a probe. */
    private static final long MAX_UNPROBED_BYTES = 2 << 20;

    private static final int FAILURES_BEFORE_PROBING = 4;

    /** A probe finds a key's lock only after the earlier upload has reached the store, which a busy proxy delays. */
    private static final long LOCKED_KEY_DELAY_NANOS = 2_000_000_000;

    /** Size class n has the requests below 16 KiB times 4^n. */
    private static final int SIZE_CLASS_COUNT = 7;

    private final Budget urgent = new Budget(4, Duration.ofMillis(75), Long.MAX_VALUE, 0.35, 8 << 20);
    private final Budget ordinary = new Budget(2, Duration.ofMillis(500), MAX_ORDINARY_COPY_BYTES, 0.05, 4 << 20);
    private final MovingMedian[] latencies = new MovingMedian[2 * SIZE_CLASS_COUNT];
    private final @Nullable Duration fixedDelay;
    private final BooleanSupplier locksKeys;
    private long createAnswerNanos;

    HedgePolicy(@Nullable Duration fixedDelay, BooleanSupplier locksKeys, long nowNanos) {
        this.locksKeys = locksKeys;
        this.createAnswerNanos = nowNanos;
        this.fixedDelay = fixedDelay;
        Arrays.setAll(latencies, _ -> new MovingMedian());
    }

    /** Returns whether {@code request} may have another copy besides those in flight. */
    boolean allowsCopy(Request<?> request) {
        Budget budget = getBudget(request);
        return isHedgeable(request)
                && !NEVER.equals(fixedDelay)
                && request.inFlightCount < budget.maxCopies
                && request.sizeBytes <= budget.maxSizeBytes;
    }

    long getDelayNanos(Request<?> request) {
        long delayNanos = fixedDelay == null ? getMeasuredDelayNanos(request) : fixedDelay.toNanos();
        return locksKey(request) ? Math.max(delayNanos, LOCKED_KEY_DELAY_NANOS) : delayNanos;
    }

    private long getMeasuredDelayNanos(Request<?> request) {
        MovingMedian latency = getLatency(request);
        long delayNanos = Math.max(
                request.isLogPut() ? MIN_LOG_PUT_DELAY_NANOS : getBudget(request).minDelayNanos,
                latency.isEmpty() ? INITIAL_DELAY_NANOS : MEDIAN_MULTIPLE * latency.getMedian());
        // Few requests are already late, and they decide the tail latency.
        return request.inFlightCount > 1 || request.transientFailureCount > 0 ? delayNanos / 2 : delayNanos;
    }

    /**
     * Returns whether the next attempt of a create should first ask if its key exists, which costs a round trip.
     *
     * <p>A server that finds the key present may reset the connection during every upload. MinIO locks a key during an
     * upload, so a copy gains nothing there, and each incomplete copy of a paused process delays a successor's seal by
     * another 30 s. A probe waits for that lock. On other stores, a copy is probed while all uploads stall.
     */
    boolean needsProbe(Request<?> request) {
        boolean costly = request.sizeBytes > MAX_UNPROBED_BYTES || locksKey(request);
        return request instanceof Request.Create
                && (request.transientFailureCount >= (costly ? 1 : FAILURES_BEFORE_PROBING)
                        || (request.inFlightCount > 0 && (costly || createAnswerNanos - request.submitNanos <= 0)));
    }

    /** Returns whether {@code attempt}, whose response is read at {@code nowNanos}, took much longer than similar requests. */
    boolean isLate(Attempt<?> attempt, long nowNanos) {
        MovingMedian latency = getLatency(attempt.request());
        long excessNanos = attempt.getArrivalNanos(nowNanos) - attempt.startNanos() - latency.getMedian();
        return !latency.isEmpty() && excessNanos > Math.max(latency.getMedian(), MIN_LATE_EXCESS_NANOS);
    }

    /** The balance may become negative, so that a request of any size can be hedged. */
    boolean tryPayForCopy(Request<?> request) {
        Budget budget = getBudget(request);
        if (budget.balanceBytes <= 0) {
            return false;
        }
        budget.balanceBytes -= REQUEST_COST_BYTES + request.sizeBytes;
        return true;
    }

    void recordAnswer(Attempt<?> attempt, long nowNanos) {
        Request<?> request = attempt.request();
        if (request instanceof Request.Create) {
            createAnswerNanos = nowNanos;
        }
        if (isHedgeable(request) && !attempt.probesFirst() && !attempt.pacing().isEnabled()) {
            getLatency(request).addSample(attempt.getArrivalNanos(nowNanos) - attempt.startNanos());
            Budget budget = getBudget(request);
            long earnedBytes = (long) (budget.copyFraction * (REQUEST_COST_BYTES + request.sizeBytes));
            budget.balanceBytes = Math.min(budget.maxBalanceBytes, budget.balanceBytes + earnedBytes);
        }
    }

    private boolean locksKey(Request<?> request) {
        return request instanceof Request.Create && locksKeys.getAsBoolean();
    }

    private static boolean isHedgeable(Request<?> request) {
        return request instanceof Request.Create || request instanceof Request.Read;
    }

    private Budget getBudget(Request<?> request) {
        RequestClass requestClass = request.tag.requestClass();
        return requestClass == RequestClass.APPEND || requestClass == RequestClass.TAKEOVER ? urgent : ordinary;
    }

    private MovingMedian getLatency(Request<?> request) {
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(request.sizeBytes >> 14);
        int sizeClass = Math.min(SIZE_CLASS_COUNT - 1, (bitCount + 1) / 2);
        return latencies[(request.isWrite() ? SIZE_CLASS_COUNT : 0) + sizeClass];
    }

    private static final class Budget {
        final int maxCopies;
        final long minDelayNanos;
        final long maxSizeBytes;
        final double copyFraction;
        final long maxBalanceBytes;
        long balanceBytes;

        Budget(int maxCopies, Duration minDelay, long maxSizeBytes, double copyFraction, long maxBalanceBytes) {
            this.maxCopies = maxCopies;
            this.minDelayNanos = minDelay.toNanos();
            this.maxSizeBytes = maxSizeBytes;
            this.copyFraction = copyFraction;
            this.maxBalanceBytes = maxBalanceBytes;
            this.balanceBytes = maxBalanceBytes;
        }
    }
}
