package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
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
}
