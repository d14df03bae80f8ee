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
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The removal of segments that have very many chunks. */
class PurgeTest {
    private static final long SEGMENT_ID = Format.MAX_CONTAINERS + TestCluster.CONTAINER_ID;

    @Test
    void truncatingOrDeletingAMillionChunksTakesTheRequestsOfOneAppend() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    // A slow PUT would be hedged, which adds requests to any operation.
                    cluster.store.setLatencyModel(_ -> Duration.ofMillis(20));
                    Container container = openPreloadedContainer(cluster, 1_000_000);
                    Writer writer = cluster.createSegment(container, "truck");
                    // Loads the segment's row, as an earlier append would have.
                    cluster.await(container.truncateSegment(SEGMENT_ID, 0));
                    cluster.sleepMillis(2000);
                    List<StoreRequest> requests = new ArrayList<>();
                    cluster.store.addObserver(requests::add);

                    for (Runnable operation : List.<Runnable>of(
                            () -> cluster.append(container, writer.newAppend(1, "data")),
                            () -> cluster.await(container.truncateSegment(SEGMENT_ID, 1_000_000)),
                            () -> cluster.await(container.deleteSegment(SEGMENT_ID)))) {
                        requests.clear();
                        operation.run();
                        assertThat(requests)
                                .extracting(request -> request.operation() + " "
                                        + request.key().replaceAll("/O\\d+$", ""))
                                .containsExactly("CREATE c3/E2/log", "READ c3/E2/fence", "READ c3/E2/fence");
                    }
                });
    }

    @Test
    void deletionsYieldToAppendsWhenTheStoreThrottles() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = openPreloadedContainer(cluster, 200_000);
                    Writer writer = cluster.createSegment(container, "truck");
                    var limit = new WriteRateLimit(cluster.simulation);
                    cluster.store.setFaultInjector(limit::admitRequest);
                    cluster.await(container.deleteSegment(SEGMENT_ID));
                    cluster.await(container.checkpointNow());

                    long startMillis = cluster.simulation.getTimeMillis();
                    int appendCount = 500;
                    int slowCount = 0;
                    for (int sequence = 1; sequence <= appendCount; sequence++) {
                        long sendMillis = cluster.simulation.getTimeMillis();
                        cluster.append(container, writer.newAppend(sequence, "data"));
                        slowCount += cluster.simulation.getTimeMillis() - sendMillis > 300 ? 1 : 0;
                        cluster.sleepMillis(200);
                    }

                    long seconds = (cluster.simulation.getTimeMillis() - startMillis) / 1000;
                    long chunksPerSecond = container.getStatus().backlog().gc().collectedChunks() / seconds;
                    assertThat(slowCount).isLessThanOrEqualTo(appendCount / 100);
                    assertThat(chunksPerSecond).isGreaterThan(WriteRateLimit.KEYS_PER_SECOND / 3);
                });
    }

    /** Preloads the rows of {@code chunkCount} chunks of one byte. */
    private static Container openPreloadedContainer(TestCluster cluster, int chunkCount) {
        cluster.preloadSegment(
                new SegmentRow(
                        SEGMENT_ID, "history", 0, SegmentRow.State.OPEN, 0, chunkCount, RetentionPolicy.KEEP_ALL, 0),
                () -> IntStream.range(0, chunkCount)
                        .mapToObj(offset -> new SegmentChunkKey(TestCluster.CONTAINER_ID, 1, SEGMENT_ID, offset, 0))
                        .map(key -> ExtentRow.of(
                                ChunkExtent.ofSegmentChunk(key, 1), TimeIndex.of(key.startOffset() + 1, 0)))
                        .iterator());
        return cluster.openContainer("a");
    }

    /** A token bucket of one second. It accepts a write while any token remains, so later writes repay a large DELETE. */
    private static final class WriteRateLimit {
        static final int KEYS_PER_SECOND = 1000;

        private final Simulation simulation;
        private long exhaustedUntilMillis;

        WriteRateLimit(Simulation simulation) {
            this.simulation = simulation;
        }

        StoreFault admitRequest(StoreRequest request) {
            if (request.operation() == Operation.CREATE || request.operation() == Operation.DELETE) {
                long nowMillis = simulation.getTimeMillis();
                if (nowMillis < exhaustedUntilMillis) {
                    return new StoreFault.Fail(ObjectStoreException.Kind.THROTTLED);
                }
                exhaustedUntilMillis = Math.max(exhaustedUntilMillis, nowMillis - 1000)
                        + request.keys().size() * 1000L / KEYS_PER_SECOND;
            }
            return new StoreFault.None();
        }
    }
}
