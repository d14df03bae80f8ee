package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.metadata.TimeIndex;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long SCHEDULING_MILLIS = 180_000;

    @Test
    void ageRetentionIsNeverEarlyAndBoundedlyLateAfterCompaction() {
        runScenario(cluster -> {
            long maxAgeMillis = 300_000;
            // The estimate of the store's time lags while the appends commit, but not while they expire.
            cluster.store.setClockSkew(Duration.ofMillis(-1900));
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(maxAgeMillis, 0));
            List<Long> sendTimes = new ArrayList<>();
            for (int sequence = 1; sequence <= 100; sequence++) {
                sendTimes.add(cluster.simulation.getTimeMillis());
                cluster.append(container, writer.newAppend(sequence, "ab"));
                cluster.sleepMillis(1500);
            }
            cluster.store.setClockSkew(Duration.ZERO);
            cluster.await(container.compactNow());

            long startOffset = 0;
            while (startOffset < 200) {
                cluster.sleepMillis(300);
                startOffset = cluster.getStartOffset(container, writer);
                long cutoffMillis = cluster.simulation.getTimeMillis() - maxAgeMillis;
                long expiredCount =
                        sendTimes.stream().filter(time -> time <= cutoffMillis).count();
                long overdueCount = sendTimes.stream()
                        .filter(time -> time <= cutoffMillis - 20_000)
                        .count();
                assertThat(startOffset).isEven().isBetween(2 * overdueCount, 2 * expiredCount);
            }
        });
    }

    @Test
    void sizeRetentionKeepsAtLeastTheLimitAndSplitsNoAppend() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(0, 25));
            for (int sequence = 1; sequence <= 6; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "0123456789"));
            }
            cluster.sleepMillis(60_000);

            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(30);
        });
    }

    @Test
    void operatorPausesAndResumesRetention() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(1000, 0));
            cluster.await(container.setRetentionPaused(true));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.sleepMillis(60_000);
            assertThat(cluster.getStartOffset(container, writer)).isZero();

            cluster.await(container.setRetentionPaused(false));
            cluster.sleepMillis(10_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
        });
    }

    @Test
    void scheduledSegmentExpiresUnderALaterOwner() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = writeScheduledSegment(cluster, first, new RetentionPolicy(HOUR_MILLIS, 0));
            first.close();

            Container second = cluster.openContainer("b");
            cluster.sleepMillis(HOUR_MILLIS - SCHEDULING_MILLIS - 10_000);
            assertThat(cluster.getStartOffset(second, writer)).isZero();
            assertThat(cluster.runFsck().problems()).isEmpty();
            cluster.sleepMillis(30_000);
            assertThat(cluster.getStartOffset(second, writer)).isEqualTo(4);
        });
    }

    @Test
    void shorterPolicyAdvancesTheDueTime() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeScheduledSegment(cluster, container, new RetentionPolicy(HOUR_MILLIS, 0));
            cluster.await(container.setRetention(writer.segmentId(), new RetentionPolicy(1000, 0)));
            cluster.sleepMillis(30_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
        });
    }

    @ParameterizedTest
    @CsvSource({"1000, 0, 8", "0, 4, 4"})
    void appendEnqueuesASegmentThatHadLeftTheQueue(long maxAgeMillis, long maxSizeBytes, long expectedOffset) {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeScheduledSegment(cluster, container, new RetentionPolicy(maxAgeMillis, maxSizeBytes));
            cluster.append(container, writer.newAppend(2, "more"));
            cluster.sleepMillis(30_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(expectedOffset);
        });
    }

    @Test
    void policyChangeSurvivesThePendingRescheduleOfItsSegment() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(HOUR_MILLIS, 0));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.await(container.checkpointNow());
            // One pass computes the due time. Its transaction follows the next checkpoint in the same publication.
            cluster.sleepMillis(6000);
            cluster.await(container.setRetention(writer.segmentId(), new RetentionPolicy(1000, 0)));
            cluster.await(container.checkpointNow());
            cluster.sleepMillis(30_000);
            assertThat(cluster.getStartOffset(container, writer)).isEqualTo(4);
        });
    }

    /** The append expires while the new policy is applied, but not yet committed. */
    @Test
    void replacedPolicyTruncatesNothingAfterItsReplacement() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, new RetentionPolicy(60_000, 0));
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.await(container.checkpointNow());
            cluster.sleepMillis(59_000);
            CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
            CompletableFuture<?> replacement = container.setRetention(writer.segmentId(), RetentionPolicy.KEEP_ALL);
            cluster.sleepMillis(20_000);

            release.complete(null);
            cluster.await(replacement);
            cluster.sleepMillis(20_000);

            assertThat(cluster.getStartOffset(container, writer)).isZero();
        });
    }

    @Test
    void segmentOfTablesWithoutAQueueExpires() {
        runScenario(cluster -> {
            long segmentId = Format.MAX_CONTAINERS + TestCluster.CONTAINER_ID;
            long timeMillis = cluster.simulation.getTimeMillis();
            var policy = new RetentionPolicy(HOUR_MILLIS, 0);
            var chunk = new SegmentChunkKey(TestCluster.CONTAINER_ID, Format.FIRST_EPOCH, segmentId, 0, 0);
            cluster.preloadSegment(
                    new SegmentRow(segmentId, "truck", 0, SegmentRow.State.SEALED, 0, 4, policy, timeMillis),
                    List.of(ExtentRow.of(ChunkExtent.ofSegmentChunk(chunk, 4), TimeIndex.of(4, timeMillis))));
            Container container = cluster.openContainer("a");
            cluster.sleepMillis(HOUR_MILLIS + 30_000);
            assertThat(cluster.await(container.getSegmentInfo(segmentId)).startOffset())
                    .isEqualTo(4);
        });
    }

    /** Appends four bytes, and waits until retention no longer polls the segment. */
    private static Writer writeScheduledSegment(TestCluster cluster, Container container, RetentionPolicy policy) {
        Writer writer = cluster.createSegment(container, policy);
        cluster.append(container, writer.newAppend(1, "data"));
        cluster.sleepMillis(SCHEDULING_MILLIS);
        return writer;
    }
}
