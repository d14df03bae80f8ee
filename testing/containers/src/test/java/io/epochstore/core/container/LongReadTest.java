package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.read.range.ReadSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LongReadTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(40);
    private static final int OBJECT_COUNT = 100;
    private static final long READ_BUDGET_BYTES = 5600;

    @Test
    void packsAreReadInParallel() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            CompletableFuture<Void> compaction = cluster.holdCreates("a", "/segment/");
            for (int sequence = 1; sequence <= OBJECT_COUNT; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "x"));
                cluster.await(container.checkpointNow());
            }
            assertThat(cluster.findKeys("/pack/")).hasSize(OBJECT_COUNT);

            assertThat(countReadRoundTrips(cluster, container, writer)).isLessThanOrEqualTo(3);
            compaction.complete(null);
        });
    }

    @Test
    void inheritedLogIsReadInParallel() {
        var rareCheckpoints = new CheckpointSettings(64_000_000, 100_000, Duration.ofHours(1), 1_000_000, 1);
        runScenario(ContainerConfig.DEFAULT.withCheckpoint(rareCheckpoints), cluster -> {
            Container source = cluster.openContainer("a");
            Writer writer = cluster.createSegment(source, "truck");
            for (int sequence = 1; sequence <= OBJECT_COUNT; sequence++) {
                cluster.append(source, writer.newAppend(sequence, "x"));
            }
            CompletableFuture<Void> checkpoint = cluster.holdCreates("b", "/pack/");
            Container target = cluster.openContainer("b");

            assertThat(countReadRoundTrips(cluster, target, writer)).isLessThanOrEqualTo(3);
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            checkpoint.complete(null);
        });
    }

    @Test
    void replayOnSaturatedNetworkLeavesAppendsFast() {
        runScenario(
                TestConfigs.withoutCompression(
                        ContainerConfig.DEFAULT.withRead(new ReadSettings(100_000, 4_200_000, 128))),
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    cluster.append(container, writer.newAppend(1, "x".repeat(160 * 100_000)));
                    cluster.await(container.checkpointNow());
                    shareOneLink(cluster);

                    List<CompletableFuture<Long>> appendMillis = new ArrayList<>();
                    for (int pass = 0; pass < 13; pass++) {
                        try (RangeRead read =
                                cluster.await(container.openRead(writer.segmentId(), 0, Long.MAX_VALUE))) {
                            for (int part = 0; part < 160; part++) {
                                cluster.await(read.readNext()).orElseThrow().release();
                                Duration start = cluster.simulation.getElapsedTime();
                                appendMillis.add(
                                        cluster.startAppend(container, writer.newAppend(appendMillis.size() + 2, "y"))
                                                .thenApply(_ -> cluster.simulation
                                                        .getElapsedTime()
                                                        .minus(start)
                                                        .toMillis()));
                            }
                        }
                    }

                    // A full window of 42 requests would delay both the PUT and its confirmation by 1,050 ms.
                    List<Long> sortedMillis =
                            appendMillis.stream().map(cluster::await).sorted().toList();
                    assertThat(sortedMillis.get(sortedMillis.size() / 2)).isLessThan(750);
                });
    }

    @Test
    void readsThatAwaitOwnershipConfirmationStayWithinBudget() {
        runScenario(createSmallReadConfig(), cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "x".repeat(100)));

            assertUnconfirmedReadsStayWithinBudget(cluster, container, writer, 100);
        });
    }

    @Test
    void shortReadsAreChargedForTheBlocksThatTheyFetch() {
        runScenario(createSmallReadConfig(), cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "x".repeat(100)));
            cluster.await(container.checkpointNow());

            assertUnconfirmedReadsStayWithinBudget(cluster, container, writer, 1);
        });
    }

    private static void assertUnconfirmedReadsStayWithinBudget(
            TestCluster cluster, Container container, Writer writer, int length) {
        var probes = new CompletableFuture<Void>();
        cluster.injectFault(request -> request.key().contains("/epoch/"), new StoreFault.Hold(probes));
        long initialPeakBytes = cluster.allocator.getPeakBytes();

        List<CompletableFuture<RangeRead>> reads = Stream.generate(
                        () -> container.openRead(writer.segmentId(), 0, length))
                .limit(500)
                .toList();
        cluster.sleepMillis(1000);

        // Short reads may overdraw the budget by a quarter, and a fetched block includes its checksum.
        assertThat(cluster.allocator.getPeakBytes() - initialPeakBytes).isLessThan(READ_BUDGET_BYTES * 3 / 2);
        probes.complete(null);
        cluster.await(CompletableFuture.allOf(
                reads.stream().map(read -> read.thenAccept(RangeRead::close)).toArray(CompletableFuture<?>[]::new)));
    }

    /** Has the default proportions of request, window and budget, with requests of 100 bytes. */
    private static ContainerConfig createSmallReadConfig() {
        MemorySettings memory = MemorySettings.DEFAULT;
        return ContainerConfig.DEFAULT
                .withMemory(new MemorySettings(
                        memory.poolBytes(),
                        memory.appendBytes(),
                        memory.recoveryBytes(),
                        READ_BUDGET_BYTES,
                        memory.compactionBytes(),
                        memory.blockCacheBytes(),
                        1 << 20,
                        1 << 24))
                .withRead(new ReadSettings(100, 4200, 128));
    }

    /** Queues every request behind the earlier reads of segment data, each of which occupies the link for 25 ms. */
    private static void shareOneLink(TestCluster cluster) {
        var idleTime = new AtomicReference<>(Duration.ZERO);
        cluster.store.setLatencyModel(request -> {
            Duration now = cluster.simulation.getElapsedTime();
            boolean bulk = request.operation() == StoreRequest.Operation.READ
                    && request.key().matches(".*/(pack|segment)/.*");
            return idleTime.updateAndGet(time -> Comparators.max(time, now).plusMillis(bulk ? 25 : 0))
                    .minus(now)
                    .plus(ROUND_TRIP);
        });
    }

    private static long countReadRoundTrips(TestCluster cluster, Container container, Writer writer) {
        cluster.store.setLatencyModel(_ -> ROUND_TRIP);
        Duration start = cluster.simulation.getElapsedTime();
        assertThat(cluster.readAll(container, writer)).isEqualTo("x".repeat(OBJECT_COUNT));
        return cluster.simulation.getElapsedTime().minus(start).dividedBy(ROUND_TRIP);
    }
}
