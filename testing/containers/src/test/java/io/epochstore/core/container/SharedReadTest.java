package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedReadTest {
    private static final int SEGMENT_COUNT = 300;

    /** The pack spans three pages. */
    private static final int EXTENT_BYTES = 8000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concurrentReadsOfOnePackShareRequestsDespiteACorruptPage(boolean corruptsPage) {
        runScenario(ContainerConfig.DEFAULT, 2, cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = writePack(cluster, container);
            var requestCount = new AtomicInteger();
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(30));
            cluster.injectFault(
                    request -> request.key().contains("/pack/") && requestCount.incrementAndGet() <= 6 && corruptsPage,
                    new StoreFault.CorruptResponse());

            List<CompletableFuture<RangeRead>> reads = writers.stream()
                    .map(writer -> container.openRead(writer.segmentId(), 0, Long.MAX_VALUE))
                    .toList();

            for (int index = 0; index < SEGMENT_COUNT; index++) {
                try (RangeRead read = cluster.await(reads.get(index))) {
                    assertThat(cluster.readRemaining(read)).isEqualTo(computeText(writers.get(index)));
                }
            }
            assertThat(requestCount).hasValueBetween(corruptsPage ? 7 : 3, corruptsPage ? 12 : 6);
        });
    }

    @Test
    void sparseReadsFetchAtMostTwentyTimesTheirBytes() {
        runScenario(ContainerConfig.DEFAULT, 2, cluster -> {
            var traffic = new StoreTraffic(cluster);
            Container container = cluster.openContainer("a");
            List<Writer> writers = writePack(cluster, container);
            traffic.resetCounts();

            // A page lasts for 8 s, and so serves at most three of these reads.
            for (Writer writer : writers) {
                assertThat(cluster.readAll(container, writer)).isEqualTo(computeText(writer));
                cluster.sleepMillis(3000);
            }

            long readBytes = (long) SEGMENT_COUNT * EXTENT_BYTES;
            assertThat(traffic.sumReadBytes("/pack/")).isBetween(readBytes, 20 * readBytes);
        });
    }

    private static List<Writer> writePack(TestCluster cluster, Container container) {
        List<Writer> writers = IntStream.range(0, SEGMENT_COUNT)
                .mapToObj(index -> cluster.createSegment(container, "truck" + index))
                .toList();
        writers.stream()
                .map(writer -> cluster.startAppend(container, writer.newAppend(1, computeText(writer))))
                .toList()
                .forEach(cluster::await);
        cluster.await(container.checkpointNow());
        return writers;
    }

    private static String computeText(Writer writer) {
        return "%10d".formatted(writer.segmentId()).repeat(EXTENT_BYTES / 10);
    }
}
