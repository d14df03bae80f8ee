package io.epochstore.core.bucket;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.objectstore.ObjectStoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/** The responses of one bucket to one kind of request. Durations are in ticks, which a paused process does not count. Thread-safe. */
final class RequestTracker {
    /** Odd, and small enough that a few probes replace the majority. */
    private static final int SAMPLE_COUNT = 7;

    /** The size whose transfer takes about as long as the fixed part of a request. */
    static final double BYTES_PER_BASE_LATENCY = 2e6;

    /** The responses of this many ticks before the latest one show whether a delay has ended. */
    private static final int RECENT_TICKS = 1;

    private static final int FAILURE_MILLIS = 60_000;

    // The long-term median moves by one step for each response, up to a maximum. It starts at 0, because the large
    // chunks of a log that counts as slow delay the reads that could show otherwise.
    private static final double LONG_TERM_STEP_MILLIS = 1.0 / 64;
    private static final double MAX_LONG_TERM_MILLIS = 26;

    @GuardedBy("this")
    private double longTermMedianMillis;

    @GuardedBy("this")
    private final int[] samplesMillis = new int[SAMPLE_COUNT];

    /** Like {@link #samplesMillis}, without the delays that the uploads of this process explain. */
    @GuardedBy("this")
    private final int[] unexplainedSamplesMillis = new int[SAMPLE_COUNT];

    @GuardedBy("this")
    private final long[] sampleTicks = new long[SAMPLE_COUNT];

    @GuardedBy("this")
    private long tickCount;

    @GuardedBy("this")
    private int latestIndex;

    @GuardedBy("this")
    private long recordedCount;

    @GuardedBy("this")
    private int inFlightCount;

    @GuardedBy("this")
    private int pacedCount;

    /** The tick until which no response to a paced upload is overdue. */
    @GuardedBy("this")
    private long pacingEndTick;

    @GuardedBy("this")
    private long stalledTicks;

    @GuardedBy("this")
    private long ticksSinceResponse;

    @GuardedBy("this")
    private boolean failing;

    /**
     * The state at a tick. Latencies are scaled to a request without content.
     *
     * @param stalledTicks for how long all requests have failed or stayed unanswered
     * @param failing whether the last request to end has failed
     * @param unexplainedMedianMillis the median without the delays that the uploads of this process explain, and at most that
     *     of the most recent responses. In a bucket that is seldom used, the samples of one short delay would last for seconds
     */
    record Summary(
            long stalledTicks,
            long ticksSinceResponse,
            boolean failing,
            int medianMillis,
            int latestMillis,
            int unexplainedMedianMillis) {
        static final Summary INITIAL = new Summary(0, 0, false, 0, 0, 0);
    }

    /** The process spreads the request's body over up to {@code pacing}, which is normally 0. */
    synchronized void recordStart(Duration pacing) {
        inFlightCount++;
        if (pacing.isPositive()) {
            pacedCount++;
            pacingEndTick = Math.max(pacingEndTick, tickCount + 1 + pacing.dividedBy(MonitoredBuckets.TICK_INTERVAL));
        }
    }

    /** The uploads of this process explain up to {@code explainedNanos} of {@code elapsedNanos}. */
    synchronized void recordResponse(long elapsedNanos, double explainedNanos, long sizeBytes, Duration pacing) {
        recordEnd(pacing);
        failing = false;
        stalledTicks = 0;
        ticksSinceResponse = 0;
        if (pacing.isPositive()) {
            return;
        }
        addSample(
                scaleLatency((double) elapsedNanos, sizeBytes),
                scaleLatency(Math.max(0, (double) elapsedNanos - explainedNanos), sizeBytes));
        longTermMedianMillis = Math.min(
                MAX_LONG_TERM_MILLIS,
                longTermMedianMillis
                        + Math.copySign(LONG_TERM_STEP_MILLIS, samplesMillis[latestIndex] - longTermMedianMillis));
    }

    /** Only an {@link ObjectStoreException} counts against the bucket: the caller may have cancelled the request. */
    synchronized void recordFailure(Throwable failure, Duration pacing) {
        recordEnd(pacing);
        if (failure instanceof ObjectStoreException) {
            failing = true;
            addSample(FAILURE_MILLIS, FAILURE_MILLIS);
        }
    }

    synchronized int getInFlightCount() {
        return inFlightCount;
    }

    synchronized long getTicksSinceResponse() {
        return ticksSinceResponse;
    }

    synchronized Summary onTick() {
        ticksSinceResponse++;
        int awaitedCount = inFlightCount - (++tickCount <= pacingEndTick ? pacedCount : 0);
        stalledTicks = awaitedCount > 0 || failing ? stalledTicks + 1 : 0;
        return new Summary(
                stalledTicks,
                ticksSinceResponse,
                failing,
                computeMedian(samplesMillis),
                samplesMillis[latestIndex],
                Math.min(computeMedian(unexplainedSamplesMillis), computeRecentMedian()));
    }

    /** Returns empty before enough requests have ended. */
    synchronized Optional<Duration> findMedianLatency() {
        return recordedCount < SAMPLE_COUNT
                ? Optional.empty()
                : Optional.of(Duration.ofMillis(computeMedian(samplesMillis)));
    }

    /** Like {@link #findMedianLatency}, but at most the median of about the last thousand responses, which a busy second does not raise. */
    synchronized Optional<Duration> findLowerMedianLatency() {
        return findMedianLatency()
                .map(median -> Duration.ofMillis(Math.min(median.toMillis(), (long) longTermMedianMillis)));
    }

    private static int scaleLatency(double elapsedNanos, long sizeBytes) {
        return (int) Math.min(FAILURE_MILLIS, elapsedNanos / 1e6 / (1 + sizeBytes / BYTES_PER_BASE_LATENCY));
    }

    private static int computeMedian(int[] samples) {
        int[] sorted = samples.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length / 2];
    }

    @GuardedBy("this")
    private int computeRecentMedian() {
        int[] recent = new int[SAMPLE_COUNT];
        int recentCount = 0;
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            if (sampleTicks[latestIndex] - sampleTicks[index] <= RECENT_TICKS) {
                recent[recentCount++] = unexplainedSamplesMillis[index];
            }
        }
        return computeMedian(Arrays.copyOf(recent, recentCount));
    }

    @GuardedBy("this")
    private void recordEnd(Duration pacing) {
        inFlightCount--;
        pacedCount -= pacing.isPositive() ? 1 : 0;
    }

    @GuardedBy("this")
    private void addSample(int millis, int unexplainedMillis) {
        latestIndex = (latestIndex + 1) % SAMPLE_COUNT;
        samplesMillis[latestIndex] = millis;
        unexplainedSamplesMillis[latestIndex] = unexplainedMillis;
        sampleTicks[latestIndex] = tickCount;
        recordedCount++;
    }
}
