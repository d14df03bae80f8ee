package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The heap that mutations take is bounded by the node's budgets, however many writers and segments they involve. */
class HeapBoundsTest {
    private static final int WRITER_COUNT = 80;

    /** Caches no table block, and the rows of more than {@link #WRITER_COUNT} writers, but not of twice as many. */
    private static final ContainerConfig SMALL_ROW_CACHE = ContainerConfig.DEFAULT.withMemory(
            new MemorySettings(1 << 30, 1 << 28, 1 << 24, 1 << 24, 1 << 24, 0, 8_100, 1 << 24));

    private static final int TABLE_WRITE_BYTES = 400_000;
    private static final int UNACKNOWLEDGED_COUNT = 200;
    private static final ContainerConfig SMALL_TABLE_BUDGET = ContainerConfig.DEFAULT
            .withMemory(new MemorySettings(
                    1 << 30, 1 << 29, 1 << 24, 1 << 24, 1 << 24, 1 << 24, 1 << 24, TABLE_WRITE_BYTES))
            .withTable(new TableSettings(1 << 10, 1 << 20, /* level0MergeThreshold= */ 1000, 1 << 20, 8));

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

    @Test
    void publicationOfLargeWriterRowsWritesSmallChunksAndKeepsEveryOffset() {
        runScenario(
                SMALL_TABLE_BUDGET,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    List<Append> appends = createUnacknowledgedAppends(openWriters(cluster, container));
                    List<Outcome<Long>> offsets = cluster.await(container.append(appends, () -> {}));
                    cluster.await(container.checkpointNow());

                    assertThat(cluster.findKeys("/table/"))
                            .map(key -> cluster.getObjects().get(key))
                            .allSatisfy(chunk -> {
                                assertThat(TableFixture.computeSizeWithoutRedundancy(chunk))
                                        .isLessThan(TABLE_WRITE_BYTES / 30);
                                assertThat(chunk).hasSizeLessThan(2 * TABLE_WRITE_BYTES / 30);
                            });
                    assertThat(cluster.await(cluster.openContainer("b").append(appends, () -> {})))
                            .hasOnlyElementsOfType(Outcome.Success.class)
                            .isEqualTo(offsets);
                });
    }

    @Test
    void largePublicationWaitsForTheBudgetButSmallOneDoesNot() {
        runScenario(
                SMALL_TABLE_BUDGET,
                /* seedCount= */ 1,
                cluster -> {
                    List<Container> containers = IntStream.range(0, 8)
                            .mapToObj(id -> openContainer(cluster, id))
                            .toList();
                    List<List<Writer>> writers = containers.stream()
                            .map(container -> openWriters(cluster, container))
                            .toList();
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.CREATE
                                    && request.key().matches("c[0-5]/.*/table/.*"),
                            TestCluster.TRANSIENT_FAILURE);
                    List<CompletableFuture<Void>> checkpoints = new ArrayList<>();
                    for (int id = 0; id <= 6; id++) {
                        cluster.await(
                                containers.get(id).append(createUnacknowledgedAppends(writers.get(id)), () -> {}));
                        checkpoints.add(containers.get(id).checkpointNow());
                        cluster.sleepMillis(10_000);
                    }
                    cluster.append(containers.get(7), writers.get(7).getFirst().newAppend(1, "x"));
                    cluster.await(containers.get(7).checkpointNow());
                    assertThat(checkpoints.get(6)).isNotDone();

                    containers.getFirst().close();
                    cluster.await(checkpoints.get(6));
                });
    }

    /** The heap sizes are those of a waiting request on a node, with its RPC call. */
    @ParameterizedTest
    @CsvSource({"append, 800", "openWriters, 43000", "createSegment, 2500", "setRetention, 2500"})
    void requestsThatWaitForTheStoreTakeAtMostAFifthOfTheBudgetAsHeap(String method, int heapBytes) {
        int budgetBytes = 4 << 20;
        runScenario(
                ContainerConfig.DEFAULT.withMemory(MemorySettings.DEFAULT.withAppendBytes(budgetBytes)),
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    CompletableFuture<Void> release = cluster.holdCreates("a", "/log/");
                    long admittedCount = 0;
                    while (!submitRequest(container, writer, method, admittedCount + 1)
                            .isDone()) {
                        admittedCount++;
                    }

                    assertThat(admittedCount * heapBytes).isBetween(budgetBytes / 10L, budgetBytes / 5L);
                    release.complete(null);
                });
    }

    private static CompletableFuture<?> submitRequest(Container container, Writer writer, String method, long serial) {
        return switch (method) {
            case "append" -> container.append(List.of(writer.newAppend(serial, "x")), () -> {});
            case "openWriters" ->
                container.openWriters(IntStream.range(0, 100)
                        .mapToObj(index -> new WriterKey(writer.segmentId(), serial, index))
                        .toList());
            case "createSegment" -> container.createSegment("truck-" + serial, RetentionPolicy.KEEP_ALL, 0);
            default -> container.setRetention(writer.segmentId(), RetentionPolicy.KEEP_ALL);
        };
    }

    private static List<Append> createUnacknowledgedAppends(List<Writer> writers) {
        return IntStream.rangeClosed(1, UNACKNOWLEDGED_COUNT)
                .boxed()
                .flatMap(sequence -> writers.stream().map(writer -> writer.newAppend(sequence, "x")))
                .toList();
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
