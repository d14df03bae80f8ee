package io.epochstore.core.maintenance.compaction;

import java.time.Duration;
import java.util.Comparator;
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
        List<PackedSegment> oldestFirst = segments.stream()
                .filter(segment -> !segment.isDue() && !segment.fillsChunkInTime())
                .sorted(Comparator.comparingLong(segment -> -segment.getAgeMillis()))
                .toList();
        double segmentsPerMilli = RATE_FACTOR * oldestFirst.size() / maxPackAge.toMillis();
        int earlyCount = 0;
        for (int rank = BURST_SEGMENTS; rank < oldestFirst.size(); rank++) {
            long remainingMillis = maxPackAge.toMillis() - oldestFirst.get(rank).getAgeMillis();
            earlyCount = Math.max(earlyCount, rank + 1 - BURST_SEGMENTS - (int) (segmentsPerMilli * remainingMillis));
        }
        oldestFirst.subList(0, earlyCount).forEach(PackedSegment::selectEarly);
    }
}
