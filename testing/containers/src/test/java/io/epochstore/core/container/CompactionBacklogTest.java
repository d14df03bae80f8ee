package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A writer that offers 250 KB/s, and a compaction whose own budget suffices for 20 KB/s. */
class CompactionBacklogTest {
    private static final int APPEND_BUDGET_BYTES = 200_000;
    private static final int CHUNK_BYTES = 20_000;
    private static final long MAX_BACKLOG_BYTES = 40L * APPEND_BUDGET_BYTES;
    private static final String PAYLOAD = "x".repeat(10_000);
    private static final int APPENDS_PER_SECOND = 25;
    private static final ContainerConfig CONFIG = TestConfigs.withChunkSizes(CHUNK_BYTES, 1)
            .withMemory(new MemorySettings(
                    1 << 30, APPEND_BUDGET_BYTES, 1 << 24, 1 << 24, CHUNK_BYTES, 1 << 24, 1 << 20, 1 << 24));

    private static Duration getLatency(StoreRequest request) {
        if (request.operation() != StoreRequest.Operation.CREATE
                || request.key().contains("/log/")) {
            return Duration.ofMillis(2);
        }
        return Duration.ofMillis(request.key().contains("/segment/") ? 1000 : 30);
    }

    /** Sends one append at a time, and repeats those that are refused. */
    private static final class PacedWriter {
        final TestCluster cluster;
        final Container container;
        final Writer writer;
        long appendCount;

        PacedWriter(TestCluster cluster, RetentionPolicy retention) {
            this.cluster = cluster;
            cluster.store.setLatencyModel(CompactionBacklogTest::getLatency);
            container = cluster.openContainer("a");
            writer = cluster.createSegment(container, retention);
        }

        /** Returns the fraction of the offered appends that were acknowledged. */
        double runLoad(int seconds) {
            long previousCount = appendCount;
            for (int attempt = 0; attempt < seconds * APPENDS_PER_SECOND; attempt++) {
                CompletableFuture<Boolean> accepted = cluster.startAppend(
                                container, writer.newAppend(appendCount + 1, appendCount, Append.ANY_OFFSET, PAYLOAD))
                        .handle((_, failure) -> failure == null);
                cluster.sleepMillis(1000 / APPENDS_PER_SECOND);
                appendCount += cluster.await(accepted) ? 1 : 0;
            }
            return (double) (appendCount - previousCount) / seconds / APPENDS_PER_SECOND;
        }

        long getPackedBytes() {
            return container.getStatus().backlog().packedBytes();
        }
    }

    @Test
    void backlogGivesCompactionTheMemoryToKeepPace() {
        runScenario(CONFIG, 1, cluster -> {
            var load = new PacedWriter(cluster, RetentionPolicy.KEEP_ALL);

            assertThat(load.runLoad(120)).isGreaterThan(0.5);

            assertThat(load.getPackedBytes()).isLessThan(MAX_BACKLOG_BYTES);
        });
    }

    @Test
    void stalledCompactionStopsTheWriterUntilItResumes() {
        runScenario(CONFIG, 1, cluster -> {
            var load = new PacedWriter(cluster, RetentionPolicy.KEEP_ALL);
            CompletableFuture<Void> release = cluster.holdCreates("a", "/segment/");
            load.runLoad(90);

            assertThat(load.runLoad(10)).isZero();
            assertThat(load.getPackedBytes()).isBetween(MAX_BACKLOG_BYTES, MAX_BACKLOG_BYTES * 3 / 2);

            release.complete(null);
            cluster.sleepMillis(90_000);
            assertThat(load.runLoad(2)).isEqualTo(1);
            assertThat(cluster.readAll(load.container, load.writer)).hasSize((int) load.appendCount * PAYLOAD.length());
        });
    }

    @Test
    void backlogLeavesTheNodeWithItsContainer() {
        runScenario(CONFIG, 1, cluster -> {
            var load = new PacedWriter(cluster, RetentionPolicy.KEEP_ALL);
            CompletableFuture<Void> release = cluster.holdCreates("a", "/segment/");
            load.runLoad(30);
            assertThat(cluster.getAppendBudget("a").getCapacityBytes()).isLessThan(APPEND_BUDGET_BYTES);

            cluster.await(load.container.handOff());

            assertThat(cluster.getAppendBudget("a").getCapacityBytes()).isEqualTo(APPEND_BUDGET_BYTES);
            release.complete(null);
        });
    }

    @Test
    void bytesThatExpireInTheirPacksSlowNoWriter() {
        runScenario(CONFIG, 1, cluster -> {
            var load = new PacedWriter(cluster, new RetentionPolicy(90_000, 0));

            assertThat(load.runLoad(60)).isEqualTo(1);

            assertThat(load.getPackedBytes()).isGreaterThan(MAX_BACKLOG_BYTES);
            assertThat(cluster.getAppendBudget("a").getCapacityBytes()).isEqualTo(APPEND_BUDGET_BYTES);
        });
    }
}
