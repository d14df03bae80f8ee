package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.chunk.SegmentChunkSettings;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A scaled-down {@code workloads/overload.json}. One processor serves appends and compaction at the same cost for a byte, so it can
 * ingest twice the rate that it sustains. While both have work, compaction gets a fifth of the time, as on a real node.
 */
class TwiceCapacityTest {
    private static final String PAYLOAD = "x".repeat(10_000);
    private static final int SEGMENT_COUNT = 20;
    private static final int CHUNK_BYTES = 250_000;
    private static final long STEP_MILLIS = 5;
    private static final int CAPACITY_APPENDS_PER_SECOND = 100;
    private static final int PERIOD_SECONDS = 15;

    private static final int STEPS_PER_COMPACTION_STEP = 5;

    private static final int APPEND_BUDGET_BYTES = 6_000_000;
    private static final ContainerConfig CONFIG = TestConfigs.withChunkSizes(CHUNK_BYTES, 1)
            .withSegmentChunks(SegmentChunkSettings.DEFAULT.withCompressionLevel(0))
            .withHedgeDelay(Duration.ofHours(1))
            .withMemory(new MemorySettings(
                    1 << 30, APPEND_BUDGET_BYTES, 1 << 24, 1 << 24, 2 * CHUNK_BYTES, 1 << 24, 1 << 20, 1 << 24));

    private static final class LoadedNode {
        final TestCluster cluster;
        final Container container;
        final List<Writer> writers = new ArrayList<>();
        final Queue<Upload> uploads = new ArrayDeque<>();
        CompletableFuture<?> admission = CompletableFuture.allOf();
        long busyStepCount;
        long processedUploadBytes;
        long sentCount;
        long acknowledgedCount;

        record Upload(String key, CompletableFuture<Void> processed) {}

        LoadedNode(TestCluster cluster) {
            this.cluster = cluster;
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(2));
            cluster.store.setFaultInjector(this::queueUpload);
            container = cluster.openContainer("a");
            for (int index = 0; index < SEGMENT_COUNT; index++) {
                writers.add(cluster.createSegment(container, "truck-" + index));
            }
        }

        long getBusyNanos() {
            return Duration.ofMillis(busyStepCount * STEP_MILLIS).toNanos();
        }

        long getBacklogBytes() {
            return container.getStatus().backlog().overdueBytes();
        }

        /** Sends as fast as the node reads, and returns the acknowledged appends a second. */
        double runPeriod() {
            long previousCount = acknowledgedCount;
            for (long step = 0; step < PERIOD_SECONDS * 1000 / STEP_MILLIS; step++) {
                boolean isAppendReady = admission.isDone();
                if (!uploads.isEmpty() && (!isAppendReady || step % STEPS_PER_COMPACTION_STEP == 0)) {
                    processUpload();
                } else if (isAppendReady) {
                    processAppend();
                }
                cluster.sleepMillis(STEP_MILLIS);
            }
            return (double) (acknowledgedCount - previousCount) / PERIOD_SECONDS;
        }

        void releaseUploads() {
            cluster.clearFaults();
            uploads.forEach(upload -> upload.processed().complete(null));
        }

        private void processAppend() {
            busyStepCount++;
            Writer writer = writers.get((int) (sentCount % SEGMENT_COUNT));
            Append append = writer.newAppend(sentCount++ / SEGMENT_COUNT + 1, PAYLOAD);
            Futures.addCallback(cluster.startAppend(container, append), _ -> acknowledgedCount++, _ -> {});
            admission = CompletableFuture.allOf(
                    cluster.getIngestPacer("a").payForAppends("writer", PAYLOAD.length()),
                    cluster.getAppendBudget("a").whenAvailable());
        }

        private void processUpload() {
            busyStepCount++;
            processedUploadBytes += PAYLOAD.length();
            byte[] chunk = cluster.getObjects().get(uploads.element().key());
            if (chunk != null && processedUploadBytes >= chunk.length) {
                processedUploadBytes -= chunk.length;
                uploads.remove().processed().complete(null);
            }
        }

        private StoreFault queueUpload(StoreRequest request) {
            if (request.operation() != StoreRequest.Operation.CREATE
                    || !request.key().contains("/segment/")) {
                return new StoreFault.None();
            }
            var upload = new Upload(request.key(), new CompletableFuture<>());
            uploads.add(upload);
            return new StoreFault.HoldResponse(upload.processed());
        }
    }

    @Test
    void throughputStaysAtTheCapacityAndCompactionKeepsPace() {
        runScenario(CONFIG, 1, cluster -> {
            var node = new LoadedNode(cluster);
            cluster.setBusyNanos(node::getBusyNanos);
            List<Double> rates = new ArrayList<>();
            List<Long> backlogs = new ArrayList<>();
            for (int period = 0; period < 8; period++) {
                rates.add(node.runPeriod());
                backlogs.add(node.getBacklogBytes());
            }
            node.releaseUploads();

            assertThat(Collections.min(rates)).isGreaterThan(0.9 * CAPACITY_APPENDS_PER_SECOND);
            List<Double> pacedRates = rates.subList(2, rates.size());
            assertThat(Collections.min(pacedRates)).isGreaterThan(0.9 * Collections.max(pacedRates));
            assertThat(backlogs.getLast()).isLessThanOrEqualTo(backlogs.get(2));
        });
    }

    @Test
    void lateCompactionSlowsNoWriterWhileProcessorsAreIdle() {
        runScenario(CONFIG, 1, cluster -> {
            var node = new LoadedNode(cluster);
            var _ = node.runPeriod();
            var _ = node.runPeriod();

            assertThat(node.runPeriod()).isGreaterThan(1.4 * CAPACITY_APPENDS_PER_SECOND);
            assertThat(node.getBacklogBytes()).isGreaterThan(2L * APPEND_BUDGET_BYTES);
            node.releaseUploads();
        });
    }
}
