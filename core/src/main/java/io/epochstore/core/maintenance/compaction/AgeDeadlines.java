package io.epochstore.core.maintenance.compaction;

import io.epochstore.runtime.RadixSort;
import java.time.Duration;
import java.util.List;

/**
 * Spreads the compaction of many slow segments whose packs would all reach their maximum age together.
 *
 * <p>It selects the oldest ones early, as few as lets the others meet their deadlines at a bounded rate. Their next deadlines are then
 * spread too, so later chunks each cover the whole maximum age.
 */
final class AgeDeadlines {
    /** So many segments may become due together, since compacting them takes only seconds. */
    private static final int BURST_SEGMENTS = 1024;

    /** The bounded rate, relative to one chunk for each segment in each maximum age. */
    private static final double RATE_FACTOR = 1.5;

    private AgeDeadlines() {}

    /** Calls {@link PackedSegment#selectEarly} on some of {@code segments}. Of equal ages, the first go first, so that neighbors share GETs. */
    static void selectEarlySegments(List<PackedSegment> segments, Duration maxPackAge) {
        List<PackedSegment> slow =
                segments.stream().filter(segment -> !segment.fillsChunkInTime()).toList();
        long[] remainingMillis = slow.stream()
                .mapToLong(segment -> Math.max(0, maxPackAge.toMillis() - segment.getAgeMillis()))
                .toArray();
        int[] oldestFirst = RadixSort.sortIndexes(remainingMillis);
        double segmentsPerMilli = RATE_FACTOR * slow.size() / maxPackAge.toMillis();
        int earlyCount = 0;
        for (int rank = BURST_SEGMENTS; rank < slow.size(); rank++) {
            int laterCount = BURST_SEGMENTS + (int) (segmentsPerMilli * remainingMillis[oldestFirst[rank]]);
            earlyCount = Math.max(earlyCount, rank + 1 - laterCount);
        }
        for (int rank = 0; rank < earlyCount; rank++) {
            slow.get(oldestFirst[rank]).selectEarly();
        }
    }
}
