package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checkpoints and compaction work in parts when a container has more active segments than their memory holds. */
class ManySegmentsTest {
    private static final int SEGMENT_COUNT = 100;
    private static final int MAX_CHECKPOINT_SEGMENTS = 40;
    private static final int MAX_SCAN_SEGMENTS = 24;

    private static final ContainerConfig CONFIG = ContainerConfig.DEFAULT.withMemory(new MemorySettings(
            1 << 30,
            1 << 28,
            1 << 24,
            1 << 24,
            /* compactionBytes= */ MAX_SCAN_SEGMENTS * 3072,
            1 << 24,
            1 << 24,
            /* tableWriteBytes= */ MAX_CHECKPOINT_SEGMENTS * 768));

    @Test
    void checkpointCoversNoMoreSegmentsThanItsBudgetHolds() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = fillSegments(cluster, container);

                    List<List<ChunkExtent>> packs = cluster.findKeys("/pack/").stream()
                            .map(key -> cluster.createDecoder()
                                    .decodeMetadata(ChunkKey.parse(key).orElseThrow()))
                            .map(content -> ((ObjectDecoder.ChunkContent) content.orElseThrow()).extents())
                            .toList();
                    assertThat(packs)
                            .allSatisfy(pack -> assertThat(pack).hasSizeLessThanOrEqualTo(MAX_CHECKPOINT_SEGMENTS));
                    assertThat(packs.stream().mapToInt(List::size).sum()).isEqualTo(SEGMENT_COUNT);
                    assertContent(cluster, cluster.openContainer("b"), writers);
                });
    }

    @Test
    void uploadOfManySegmentsWaitsForTheMemoryOfAnother() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    Container second = cluster.createContainer("a", 1);
                    cluster.await(second.open(TakeoverHint.NONE));
                    List<Writer> firstWriters = createSegments(cluster, first, MAX_CHECKPOINT_SEGMENTS);
                    List<Writer> secondWriters = createSegments(cluster, second, MAX_CHECKPOINT_SEGMENTS);
                    CompletableFuture<Void> release =
                            cluster.holdCreates("a", "c" + TestCluster.CONTAINER_ID + "/E1/pack/");
                    cluster.appendToAll(first, firstWriters, 1, "x");
                    var _ = first.checkpointNow();
                    cluster.sleepMillis(1000);

                    cluster.appendToAll(second, secondWriters, 1, "x");
                    CompletableFuture<Void> checkpoint = second.checkpointNow();
                    cluster.sleepMillis(1000);
                    assertThat(cluster.findKeys("/pack/")).isEmpty();

                    release.complete(null);
                    cluster.await(checkpoint);
                });
    }

    @Test
    void requestedCompactionCoversAllSegments() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = fillSegments(cluster, container);

                    cluster.await(container.compactNow());

                    assertThat(cluster.findKeys("/segment/")).hasSize(SEGMENT_COUNT);
                    assertContent(cluster, container, writers);
                });
    }

    @Test
    void periodicCompactionReachesAllSegments() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = fillSegments(cluster, container);

                    cluster.sleepMillis(CONFIG.compaction().maxPackAge().toMillis()
                            + SEGMENT_COUNT * CONFIG.compaction().interval().toMillis());

                    assertThat(cluster.findKeys("/segment/")).hasSize(SEGMENT_COUNT);
                    assertThat(cluster.findKeys("/pack/")).isEmpty();
                    assertContent(cluster, container, writers);
                });
    }

    private static List<Writer> createSegments(TestCluster cluster, Container container, int count) {
        List<Writer> writers = IntStream.range(0, count)
                .mapToObj(index -> cluster.createSegment(container, "truck-" + index))
                .toList();
        cluster.await(container.checkpointNow());
        return writers;
    }

    /** Appends to ten segments in each log chunk, and checkpoints all of them together. */
    private static List<Writer> fillSegments(TestCluster cluster, Container container) {
        List<Writer> writers = createSegments(cluster, container, SEGMENT_COUNT);
        Lists.partition(writers, 10).forEach(part -> cluster.appendToAll(container, part, 1, "speed=81"));
        cluster.await(container.checkpointNow());
        return writers;
    }

    private static void assertContent(TestCluster cluster, Container container, List<Writer> writers) {
        assertThat(writers).map(writer -> cluster.readAll(container, writer)).containsOnly("speed=81");
    }
}
