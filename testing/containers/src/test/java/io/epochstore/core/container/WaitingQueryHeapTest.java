package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.api.RetainedHeap;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node charges a query a fixed amount, so the heap of a waiting query must not grow with the container's contents. */
class WaitingQueryHeapTest {
    private static final int QUERY_COUNT = 1000;

    /** Includes the stacks of interpreted frames, and the simulator's own state. */
    private static final int MAX_QUERY_BYTES = 16 << 10;

    /** Caches no table block, and grants one read at a time. */
    private static final ContainerConfig CONFIG = ContainerConfig.DEFAULT.withMemory(
            new MemorySettings(1 << 30, 1 << 28, 1 << 24, 1 << 15, 1 << 24, 0, 1 << 24, 1 << 24));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryByNameDoesNotHoldTheNamesOfTheLog(boolean lists) {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    cluster.createSegment(container, "stored");
                    cluster.await(container.checkpointNow());
                    IntStream.range(0, 2000)
                            .mapToObj(index -> container.createSegment("truck-" + index, RetentionPolicy.KEEP_ALL, 0))
                            .toList()
                            .forEach(cluster::await);
                    var release = new CompletableFuture<Void>();
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().contains("/table/"),
                            new StoreFault.Hold(release));

                    List<CompletableFuture<SegmentInfo>> queries = startBoundedQueries(
                            cluster,
                            () -> lists
                                    ? container.listSegments("", "", 10).thenApply(List::getFirst)
                                    : container.getSegmentInfo("stored"));

                    release.complete(null);
                    assertThat(queries)
                            .map(query -> cluster.await(query).name())
                            .containsOnly("stored");
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readDoesNotHoldTheLocationsOfItsRange(boolean checkpointed) {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    CompletableFuture<Void> release = cluster.holdCreates("a", checkpointed ? "/segment/" : "/pack/");
                    int length = checkpointed ? 1000 : 400;
                    for (int sequence = 1; sequence <= length; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, "x"));
                        if (checkpointed && sequence % 10 == 0) {
                            cluster.await(container.checkpointNow());
                        }
                    }

                    List<CompletableFuture<RangeRead>> reads = startBoundedQueries(
                            cluster, () -> container.openRead(writer.segmentId(), 0, Long.MAX_VALUE));

                    reads.stream()
                            .map(read -> read.thenAccept(RangeRead::close))
                            .toList()
                            .forEach(cluster::await);
                    assertThat(cluster.readAll(container, writer)).isEqualTo("x".repeat(length));
                    release.complete(null);
                });
    }

    @Test
    void usageQueryDoesNotHoldEverySegmentOfTheLog() {
        runScenario(
                CONFIG,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    cluster.createSegment(container, "stored");
                    cluster.await(container.checkpointNow());
                    CompletableFuture<Void> release = cluster.holdCreates("a", "/table/");
                    int segmentCount = 10_000;
                    IntStream.range(1, segmentCount)
                            .mapToObj(index -> container.createSegment("truck-" + index, RetentionPolicy.KEEP_ALL, 0))
                            .toList()
                            .forEach(cluster::await);
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().contains("/table/"),
                            new StoreFault.Hold(release));

                    List<CompletableFuture<RemovalStore.RemovedBytes>> queries = new ArrayList<>();
                    long retainedBytes = RetainedHeap.measureBytes(() -> {
                        Stream.generate(container.getRemovals()::measureRemovedBytes)
                                .limit(100)
                                .forEach(queries::add);
                        cluster.sleepMillis(1000);
                    });

                    assertThat(queries).noneMatch(CompletableFuture::isDone);
                    assertThat(retainedBytes / queries.size()).isLessThan(256 << 10);
                    release.complete(null);
                    long countedSegments = 0;
                    long cursor = 0;
                    do {
                        var page = cluster.await(container.getRemovals().measureUsage("", 0, cursor));
                        countedSegments += page.items().getFirst().segmentCount();
                        cursor = page.nextCursor();
                    } while (cursor != 0);
                    assertThat(countedSegments).isEqualTo(segmentCount);
                });
    }

    /** Starts queries of which most must wait, and asserts the bound on their heap. */
    private static <T> List<CompletableFuture<T>> startBoundedQueries(
            TestCluster cluster, Supplier<CompletableFuture<T>> startQuery) {
        List<CompletableFuture<T>> queries = new ArrayList<>();
        long retainedBytes = RetainedHeap.measureBytes(() -> {
            Stream.generate(startQuery).limit(QUERY_COUNT).forEach(queries::add);
            cluster.sleepMillis(1000);
        });
        assertThat(queries.stream().filter(CompletableFuture::isDone).count()).isLessThan(QUERY_COUNT / 10);
        assertThat(retainedBytes / QUERY_COUNT).isLessThan(MAX_QUERY_BYTES);
        return queries;
    }
}
