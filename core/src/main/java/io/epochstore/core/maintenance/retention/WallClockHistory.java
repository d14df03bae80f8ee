package io.epochstore.core.maintenance.retention;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Remembers the forward steps of a node's wall clock, so that age does not advance faster than the monotonic clock. That is
 * the only evidence of a step that the node and the store share. A suspension looks the same, and delays expiry. Thread-safe.
 */
public final class WallClockHistory {
    /** Smaller steps are not recorded until they add up to this, which delays expiry by at most as much. */
    private static final long MIN_STEP_MILLIS = 100;

    /** Each restart and join can add a period, and the history outlives all processes. */
    static final int MAX_PERIOD_COUNT = 256;

    private final Clock clock;

    /** The lowest offset of the wall clock since each monotonic time up to the key. Offsets increase with the keys. */
    private final NavigableMap<Long, Long> offsetsByEndMillis = new TreeMap<>();

    /** Whether the steps from before this process are still unknown. */
    private boolean incomplete;

    /**
     * One reading of the node's clock and the buckets' clocks.
     *
     * @param skewMillis the node's time minus that of the bucket which differs most from it
     */
    public record Sample(long earliestMillis, long skewMillis) {
        boolean exceedsSkew(Duration maxSkew) {
            return Math.abs(skewMillis) > maxSkew.toMillis();
        }
    }

    public WallClockHistory(Clock clock) {
        this.clock = clock;
    }

    /**
     * Compares the wall clock with the clocks of {@code buckets}, and records it if all are within {@code maxSkew}. Makes no
     * request, and returns empty before the first response of a bucket.
     */
    public Optional<Sample> sampleClocks(BucketDirectory buckets, Duration maxSkew) {
        LongSummaryStatistics storeMillis = buckets.estimateTimesMillis();
        if (storeMillis.getCount() == 0) {
            return Optional.empty();
        }
        long nodeNanos = clock.nanoTime();
        long nodeMillis = clock.currentTimeMillis();
        long aheadMillis = nodeMillis - storeMillis.getMin();
        long behindMillis = storeMillis.getMax() - nodeMillis;
        var sample = new Sample(
                Math.min(nodeMillis, storeMillis.getMin()), aheadMillis >= behindMillis ? aheadMillis : -behindMillis);
        if (!sample.exceedsSkew(maxSkew)) {
            recordTime(nodeNanos, nodeMillis);
        }
        return Optional.of(sample);
    }

    /** Records a wall-clock time with which the store agrees. It was read after the monotonic time {@code timeNanos}. */
    private synchronized void recordTime(long timeNanos, long wallMillis) {
        long offsetMillis = wallMillis - TimeUnit.NANOSECONDS.toMillis(timeNanos);
        offsetsByEndMillis.values().removeIf(earlierMillis -> earlierMillis > offsetMillis);
        Map.Entry<Long, Long> last = offsetsByEndMillis.pollLastEntry();
        if (last != null && offsetMillis - last.getValue() < MIN_STEP_MILLIS) {
            offsetsByEndMillis.put(Long.MAX_VALUE, last.getValue());
            return;
        }
        if (last != null) {
            offsetsByEndMillis.putIfAbsent(Math.min(last.getKey(), readMonotonicMillis()), last.getValue());
        }
        offsetsByEndMillis.put(Long.MAX_VALUE, offsetMillis);
        limitPeriodCount();
    }

    /** Extends the period before the smallest step over the next one, which delays expiry by the least. */
    private void limitPeriodCount() {
        if (offsetsByEndMillis.size() <= MAX_PERIOD_COUNT) {
            return;
        }
        // The last period stays, because the time that is measured from now on must count.
        List<Map.Entry<Long, Long>> periods = List.copyOf(offsetsByEndMillis.entrySet());
        int index = IntStream.range(0, periods.size() - 2)
                .boxed()
                .min(Comparator.comparingLong(first ->
                        periods.get(first + 1).getValue() - periods.get(first).getValue()))
                .orElseThrow();
        long nextEndMillis = periods.get(index + 1).getKey();
        offsetsByEndMillis.put(
                nextEndMillis, offsetsByEndMillis.remove(periods.get(index).getKey()));
    }

    /** Makes the history report no periods and no age until {@link #mergePeriods} is called. */
    public synchronized void requireEarlierPeriods() {
        incomplete = true;
    }

    /** Returns the history, oldest first. */
    public synchronized List<ClockPeriod> getPeriods() {
        if (incomplete) {
            return List.of();
        }
        long nowMillis = readMonotonicMillis();
        return offsetsByEndMillis.entrySet().stream()
                .map(entry ->
                        new ClockPeriod(nowMillis - Math.min(entry.getKey(), nowMillis), nowMillis + entry.getValue()))
                .toList();
    }

    /** Adds the history of another process. The time since it obtained {@code periods} counts as a step. */
    public synchronized void mergePeriods(List<ClockPeriod> periods) {
        periods.forEach(this::mergePeriod);
        incomplete = false;
    }

    /** Lowers the offsets up to the end of {@code period} to its offset. */
    private void mergePeriod(ClockPeriod period) {
        long nowMillis = readMonotonicMillis();
        long endMillis = nowMillis - period.endAgeMillis();
        long offsetMillis = period.timeMillis() - nowMillis;
        Map.Entry<Long, Long> known = offsetsByEndMillis.ceilingEntry(endMillis);
        if (known == null || offsetMillis < known.getValue()) {
            offsetsByEndMillis.headMap(endMillis).values().removeIf(earlierMillis -> earlierMillis >= offsetMillis);
            offsetsByEndMillis.put(endMillis, offsetMillis);
            limitPeriodCount();
        }
    }

    /** Returns a lower bound on the wall-clock times of the last {@code ageMillis}, or 0 before the first record. */
    synchronized long findMinTimeMillis(long ageMillis) {
        long startMillis = readMonotonicMillis() - ageMillis;
        Map.Entry<Long, Long> offset = offsetsByEndMillis.ceilingEntry(startMillis);
        return offset == null || incomplete ? 0 : startMillis + offset.getValue();
    }

    private long readMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nanoTime());
    }
}
