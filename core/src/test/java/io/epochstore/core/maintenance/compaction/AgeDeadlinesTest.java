package io.epochstore.core.maintenance.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.metadata.PackRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgeDeadlinesTest {
    private static final CompactionSettings SETTINGS = CompactionSettings.DEFAULT;
    private static final int MAX_AGE_MINUTES = 60;

    @Test
    void segmentsThatStartTogetherAreSpreadAndThenGetOneChunkInEachMaximumAge() {
        List<Integer> chunkCounts = countChunksByMinute(50_000, 3 * MAX_AGE_MINUTES);

        assertThat(chunkCounts).allMatch(count -> count <= 50_000 / 20);
        assertThat(sumCounts(chunkCounts.subList(0, MAX_AGE_MINUTES))).isEqualTo(50_000);
        assertThat(sumCounts(chunkCounts)).isBetween(150_000, 155_000);
    }

    @Test
    void fewSegmentsWaitForTheMaximumAge() {
        List<Integer> chunkCounts = countChunksByMinute(1000, MAX_AGE_MINUTES);

        assertThat(chunkCounts.getLast()).isEqualTo(sumCounts(chunkCounts)).isEqualTo(1000);
    }

    @Test
    void bytesThatExpireInTheirPacksAreNotCompactedEarly() {
        PackedSegment segment = createSegment(0, 30);
        segment.selectEarly();

        assertThat(segment.needsEarlyChunk(RetentionPolicy.KEEP_ALL)).isTrue();
        assertThat(segment.needsEarlyChunk(
                        new RetentionPolicy(Duration.ofMinutes(45).toMillis(), 0)))
                .isFalse();
        assertThat(segment.needsEarlyChunk(new RetentionPolicy(0, 1500))).isFalse();
    }

    /** Runs a round at the end of each minute, on segments that all receive bytes all the time. */
    private static List<Integer> countChunksByMinute(int segmentCount, int minuteCount) {
        int[] compactionMinutes = new int[segmentCount];
        List<Integer> chunkCounts = new ArrayList<>();
        for (int minute : IntStream.rangeClosed(1, minuteCount).toArray()) {
            List<PackedSegment> segments = IntStream.range(0, segmentCount)
                    .mapToObj(index -> createSegment(index, minute - compactionMinutes[index]))
                    .toList();
            AgeDeadlines.selectEarlySegments(segments, SETTINGS.maxPackAge());
            List<PackedSegment> compacted =
                    segments.stream().filter(PackedSegment::needsCompaction).toList();
            compacted.forEach(segment -> compactionMinutes[(int) segment.getSegmentId()] = minute);
            chunkCounts.add(compacted.size());
        }
        return chunkCounts;
    }

    private static PackedSegment createSegment(long segmentId, int ageMinutes) {
        var segment = new PackedSegment(segmentId, SETTINGS);
        segment.addExtent(
                new PackRow.LiveExtent(segmentId, 0, 1000),
                Duration.ofMinutes(ageMinutes).toMillis());
        return segment;
    }

    private static int sumCounts(List<Integer> counts) {
        return counts.stream().mapToInt(Integer::intValue).sum();
    }
}
