package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Work that waits for a budget is served in bounded time. */
class StarvationTest {
    /** Grants one read at a time. */
    private static final ContainerConfig SMALL_READ_BUDGET = ContainerConfig.DEFAULT.withMemory(
            new MemorySettings(1 << 30, 1 << 28, 1 << 24, 1 << 15, 1 << 24, 1 << 24, 1 << 24, 1 << 24));

    @Test
    void closedReadDoesNotWaitForThePageThatAnotherLoads() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    cluster.append(container, writer.newAppend(1, "x"));
                    cluster.await(container.checkpointNow());
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().contains("/pack/"),
                            TestCluster.TRANSIENT_FAILURE);
                    // The second read of a page loads it, and the third waits for that.
                    List<RangeRead> reads = Stream.generate(
                                    () -> cluster.await(container.openRead(writer.segmentId(), 0, 1)))
                            .limit(3)
                            .toList();
                    CompletableFuture<?> next = reads.getLast().readNext();
                    cluster.sleepMillis(1000);

                    reads.getLast().close();
                    cluster.sleepMillis(1000);

                    assertThat(next).isCompletedExceptionally();
                    reads.forEach(RangeRead::close);
                    cluster.clearFaults();
                });
    }

    @Test
    void cancelledReadOfAFailingObjectBlocksNoOtherRead() {
        runScenario(
                SMALL_READ_BUDGET,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer failing = cluster.createSegment(container, "failing");
                    cluster.append(container, failing.newAppend(1, "x"));
                    cluster.await(container.compactNow());
                    Writer intact = cluster.createSegment(container, "intact");
                    cluster.append(container, intact.newAppend(1, "y"));
                    String failingKey = cluster.findKeys("/segment/").getFirst();
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().equals(failingKey),
                            TestCluster.TRANSIENT_FAILURE);
                    cluster.await(container.openRead(failing.segmentId(), 0, 1)).close();

                    CompletableFuture<Void> read =
                            container.openRead(intact.segmentId(), 0, 1).thenAccept(RangeRead::close);
                    cluster.sleepMillis(30_000);

                    assertThat(read).isCompleted();
                    cluster.clearFaults();
                    cluster.await(read);
                });
    }
}
