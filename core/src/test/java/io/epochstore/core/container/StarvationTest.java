package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.RangeRead;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.simulator.StoreRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Work that waits for a budget is served in bounded time. */
class StarvationTest {
    /** Grants one read at a time. */
    private static final ContainerConfig SMALL_READ_BUDGET = ContainerConfig.DEFAULT.withMemory(
            new MemorySettings(1 << 30, 1 << 28, 1 << 24, 1 << 15, 1 << 24, 1 << 24, 1 << 24, 1 << 24));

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
