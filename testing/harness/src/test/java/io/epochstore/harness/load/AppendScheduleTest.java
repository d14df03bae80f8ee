package io.epochstore.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.harness.workload.Shard;
import io.epochstore.harness.workload.Workload;
import io.epochstore.harness.workload.Workloads;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class AppendScheduleTest {
    private record Entry(double seconds, int segmentIndex, int length) {}

    private final Workload workload = Workloads.createWorkload(
            "'zipfExponent': 1, 'bursts': [{'atSeconds': 8, 'durationSeconds': 1, 'multiplier': 3}]");

    @Test
    void followsTheRateTheBurstsAndTheSizeWeights() throws InterruptedException {
        List<Entry> entries = generateEntries(Shard.ALL);

        assertThat(sumBytes(entries, entry -> entry.seconds() < 8)).isCloseTo(80_000_000, withinPercentage(0.1));
        assertThat(sumBytes(entries, entry -> entry.seconds() >= 8)).isCloseTo(40_000_000, withinPercentage(0.1));
        assertThat(entries.size()).isCloseTo(120_000, withinPercentage(1));
        assertThat(generateEntries(Shard.ALL)).isEqualTo(entries);
    }

    @Test
    void shardsTogetherKeepTheRateAndTheSkew() throws InterruptedException {
        List<Entry> entries = new ArrayList<>();
        for (Shard shard : List.of(new Shard(0, 2), new Shard(1, 2).split(0, 2), new Shard(1, 2).split(1, 2))) {
            List<Entry> part = generateEntries(shard);
            assertThat(part).allMatch(entry -> shard.contains(entry.segmentIndex()));
            entries.addAll(part);
        }

        assertThat(sumBytes(entries, _ -> true)).isCloseTo(120_000_000, withinPercentage(0.1));
        assertThat(sumBytes(entries, entry -> entry.segmentIndex() == 0))
                .isCloseTo(2 * sumBytes(entries, entry -> entry.segmentIndex() == 1), withinPercentage(5));
    }

    private List<Entry> generateEntries(Shard shard) throws InterruptedException {
        List<Entry> entries = new ArrayList<>();
        new AppendSchedule(workload, new SegmentPlan(workload), shard)
                .generateAppends(0, 10, (seconds, index, length) -> entries.add(new Entry(seconds, index, length)));
        return entries;
    }

    private static long sumBytes(List<Entry> entries, Predicate<Entry> filter) {
        return entries.stream().filter(filter).mapToLong(Entry::length).sum();
    }
}
