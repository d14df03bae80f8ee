package io.epochstore.objectstore.scheduler;

import io.epochstore.runtime.eventloop.ResponseReader;
import java.time.Duration;

/**
 * Decides how long a response may stay unread, so that one wake-up reads several. Not thread-safe.
 *
 * <p>The delay ends when about nine in ten such responses have arrived. It thus raises the median latency of appends, and
 * not their tail. Journal records, takeovers, reads and requests to a fast bucket are never delayed. See journal/decisions/polling.md.
 */
final class DeferralPolicy {
    private static final double MEDIAN_MULTIPLE = 1.6;

    /** Below this median latency, the wait for a pass would be a large part of a request's time. */
    private static final long MIN_MEDIAN_NANOS = Duration.ofMillis(25).toNanos();

    /** The same for a deferrable read, which does not delay anything. It separates S3 Express from S3 Standard. */
    private static final long MIN_READ_MEDIAN_NANOS = Duration.ofMillis(15).toNanos();

    /** The latency of a GET varies more than that of a PUT. */
    private static final double READ_MEDIAN_MULTIPLE = 2.2;

    /** A degraded store is slow enough by itself. */
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(130).toNanos();

    /** The first log PUTs of a session carry the appends that its takeover has delayed. */
    private static final int URGENT_LOG_PUT_COUNT = 8;

    private final MovingMedian logLatency = new MovingMedian();
    private final MovingMedian backgroundLatency = new MovingMedian();
    private final MovingMedian readLatency = new MovingMedian();

    /** Returns the delay for the next attempt of {@code request}, or 0 if its response is urgent. */
    long getDelayNanos(Request<?> request, HedgePolicy hedges) {
        boolean deferrable = request.isDeferrable
                ? request.session.answeredLogPutCount >= URGENT_LOG_PUT_COUNT
                : isBackground(request);
        if (!deferrable || !request.session.defersResponses || request.inFlightCount > 0 || request.failureCount > 0) {
            return 0;
        }
        long delayNanos = Math.min(
                MAX_DELAY_NANOS,
                isDeferrableRead(request)
                        ? computeDelayNanos(readLatency, MIN_READ_MEDIAN_NANOS, READ_MEDIAN_MULTIPLE)
                        : computeDelayNanos(
                                request.isDeferrable ? logLatency : backgroundLatency,
                                MIN_MEDIAN_NANOS,
                                MEDIAN_MULTIPLE));
        // A response that has arrived must not cause a copy.
        return hedges.allowsCopy(request)
                ? Math.clamp(hedges.getDelayNanos(request) - ResponseReader.PASS_INTERVAL.toNanos(), 0, delayNanos)
                : delayNanos;
    }

    void recordAnswer(Attempt<?> attempt, long nowNanos) {
        Request<?> request = attempt.request();
        long latencyNanos = attempt.getArrivalNanos(nowNanos) - attempt.startNanos();
        if (request.isDeferrable && request.isWrite()) {
            request.session.answeredLogPutCount++;
            logLatency.addSample(latencyNanos);
        } else if (isDeferrableRead(request)) {
            readLatency.addSample(latencyNanos);
        } else if (isBackground(request) && !attempt.pacing().isEnabled()) {
            backgroundLatency.addSample(latencyNanos);
        }
    }

    private static long computeDelayNanos(MovingMedian latency, long minMedianNanos, double multiple) {
        return latency.getMedian() < minMedianNanos ? 0 : (long) (multiple * latency.getMedian());
    }

    private static boolean isDeferrableRead(Request<?> request) {
        return request.isDeferrable && !request.isWrite();
    }

    private static boolean isBackground(Request<?> request) {
        return switch (request.getEffectiveClass()) {
            case CHECKPOINT, COMPACTION, MAINTENANCE -> true;
            case APPEND, PROMOTED, TAKEOVER, QUERY, BULK_READ -> false;
        };
    }
}
