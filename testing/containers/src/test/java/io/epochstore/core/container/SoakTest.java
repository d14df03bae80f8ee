package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/**
 * Hours of simulated time with default timing, a handoff every 12 s and chunks of a thousandth of their size. All
 * segments start together and fill a chunk in 28 minutes, which is the worst case for bursts of compaction.
 */
class SoakTest {
    private static final int SEGMENT_COUNT = 40;
    private static final int APPEND_BYTES = 450;
    private static final int EPOCH_MILLIS = 12_000;
    private static final int EPOCHS_PER_HOUR = 300;
    private static final RetentionPolicy RETENTION =
            new RetentionPolicy(Duration.ofMinutes(35).toMillis(), 0);
    private static final ContainerConfig CONFIG = TestConfigs.withChunkSizes(64_000, 8_000);

    /** The stored objects at the end of an epoch, without the permanent slots. */
    private record Sample(
            int packCount, int tableCount, int journalCount, int logCount, int chunkCount, long garbageAgeMillis) {}

    @Test
    void backlogsLevelOffUnderFrequentHandoffs() {
        TestCluster.runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    List<Sample> samples = runLoad(cluster, 2 * EPOCHS_PER_HOUR);
                    // Retention has removed the first chunks after 28 + 35 minutes.
                    List<Sample> steady = samples.subList(EPOCHS_PER_HOUR * 65 / 60, samples.size());

                    assertLevel(summarizeSamples(steady, Sample::packCount));
                    assertLevel(summarizeSamples(steady, Sample::chunkCount));
                    assertThat(summarizeSamples(samples, Sample::tableCount).getMax())
                            .isLessThanOrEqualTo(30);
                    assertThat(summarizeSamples(samples, Sample::journalCount).getMax())
                            .isLessThanOrEqualTo(40);
                    assertThat(summarizeSamples(samples, Sample::logCount).getMax())
                            .isLessThanOrEqualTo(4 * SEGMENT_COUNT);
                    assertThat(summarizeSamples(samples, Sample::garbageAgeMillis)
                                    .getMax())
                            .isLessThanOrEqualTo(60_000);
                });
    }

    @Test
    void nodeCachesNoTableBlockOfAContainerThatHasLeft() {
        TestCluster.runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            cluster.createSegment(first, "truck");
            cluster.await(first.checkpointNow());
            cluster.sleepMillis(10_000);
            cluster.await(first.handOff());
            List<String> readKeys = new ArrayList<>();
            cluster.store.addObserver(request -> {
                if (request.operation() == Operation.READ) {
                    readKeys.add(request.key());
                }
            });

            cluster.await(cluster.openContainer("a").getSegmentInfo("truck"));

            assertThat(readKeys).anyMatch(key -> key.contains("/E1/table/"));
        });
    }

    private static List<Sample> runLoad(TestCluster cluster, int epochCount) {
        Container container = cluster.openContainer("node-0");
        List<Writer> writers = new ArrayList<>();
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            writers.add(cluster.createSegment(container, "truck-" + index));
            cluster.await(container.setRetention(writers.getLast().segmentId(), RETENTION));
        }
        List<Sample> samples = new ArrayList<>();
        for (int epoch = 1; epoch <= epochCount; epoch++) {
            cluster.appendToAll(container, writers, epoch, "x".repeat(APPEND_BYTES));
            cluster.sleepMillis(EPOCH_MILLIS);
            samples.add(takeSample(cluster, container, epoch - 1));
            TakeoverHint hint = cluster.await(container.handOff());
            container = cluster.createContainer("node-" + epoch % 2, TestCluster.CONTAINER_ID);
            cluster.await(container.open(hint));
        }
        return samples;
    }

    private static Sample takeSample(TestCluster cluster, Container container, int fencedEpochCount) {
        return new Sample(
                cluster.findKeys("/pack/").size(),
                cluster.findKeys("/table/").size(),
                cluster.findKeys("/journal/").size() - 3 * fencedEpochCount,
                cluster.findKeys("/log/").size() - fencedEpochCount,
                cluster.findKeys("/segment/").size(),
                container.getStatus().backlog().gc().oldestGarbageAgeMillis());
    }

    private static LongSummaryStatistics summarizeSamples(List<Sample> samples, ToLongFunction<Sample> getValue) {
        return samples.stream().mapToLong(getValue).summaryStatistics();
    }

    private static void assertLevel(LongSummaryStatistics values) {
        assertThat((double) values.getMax() - values.getMin())
                .as("the range of %s", values)
                .isLessThanOrEqualTo(0.3 * values.getAverage());
    }
}
