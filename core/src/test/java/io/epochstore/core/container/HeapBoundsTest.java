package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The heap that mutations take is bounded by the node's budgets, however many writers and segments they involve. */
class HeapBoundsTest {
    private static final int WRITER_COUNT = 80;

    /** Caches no table block, and the rows of more than {@link #WRITER_COUNT} writers, but not of twice as many. */
    private static final ContainerConfig SMALL_ROW_CACHE = ContainerConfig.DEFAULT.withMemory(
            new MemorySettings(1 << 30, 1 << 28, 1 << 24, 1 << 24, 1 << 24, 0, 20_000));

    @Test
    void idleContainerEvictsRowsWhenAnotherNeedsItsShare() {
        runScenario(SMALL_ROW_CACHE, cluster -> {
            Container idle = openContainer(cluster, 0);
            List<Writer> writers = openWriters(cluster, idle);
            assertThat(isCached(cluster, idle, writers.get(0))).isTrue();

            openWriters(cluster, openContainer(cluster, 1));

            assertThat(isCached(cluster, idle, writers.getLast())).isTrue();
            assertThat(isCached(cluster, idle, writers.get(1))).isFalse();
        });
    }

    @Test
    void stoppedContainerReturnsItsShareOfTheRowCache() {
        runScenario(SMALL_ROW_CACHE, cluster -> {
            Container stopped = openContainer(cluster, 0);
            openWriters(cluster, stopped);
            cluster.await(stopped.handOff());

            Container container = openContainer(cluster, 1);
            assertThat(isCached(
                            cluster, container, openWriters(cluster, container).getFirst()))
                    .isTrue();
        });
    }

    private static Container openContainer(TestCluster cluster, int containerId) {
        Container container = cluster.createContainer("a", containerId);
        cluster.await(container.open(TakeoverHint.NONE));
        return container;
    }

    /** Opens the writers of a new segment, and checkpoints them. */
    private static List<Writer> openWriters(TestCluster cluster, Container container) {
        long segmentId = cluster.createSegment(container, "truck").segmentId();
        List<Writer> writers = IntStream.range(0, WRITER_COUNT)
                .mapToObj(index -> cluster.openWriter(container, segmentId, new UUID(1, index)))
                .toList();
        cluster.await(container.checkpointNow());
        return writers;
    }

    /** Returns whether the first append of {@code writer} commits while the tables cannot be read. */
    private static boolean isCached(TestCluster cluster, Container container, Writer writer) {
        var release = new CompletableFuture<Void>();
        cluster.injectFault(
                request -> request.operation() == StoreRequest.Operation.READ
                        && request.key().contains("/table/"),
                new StoreFault.Hold(release));
        CompletableFuture<Long> append = cluster.startAppend(container, writer.newAppend(1, "x"));
        cluster.sleepMillis(2000);
        boolean committed = append.isDone();
        release.complete(null);
        cluster.await(append);
        return committed;
    }
}
