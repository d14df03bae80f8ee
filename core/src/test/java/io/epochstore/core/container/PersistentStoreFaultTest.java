package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Faults of the store that do not end by themselves. */
class PersistentStoreFaultTest {
    @Test
    void objectWhoseGetsAlwaysFailIsReportedAsDamaged() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    cluster.injectFault(PersistentStoreFaultTest::isSegmentChunkRead, TestCluster.TRANSIENT_FAILURE);

                    CompletableFuture<String> read = startRead(cluster, container, writer);
                    for (int sequence = 2; sequence < 12; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, "y"));
                        cluster.sleepMillis(30_000);
                    }

                    KnownBug.expectFailure(
                            "bug-unreadable-object-taken-for-outage",
                            () -> assertThat(container.getStatus().damage().objects())
                                    .isNotEmpty());
                    cluster.clearFaults();
                    cluster.await(read);
                });
    }

    @Test
    void largeReadOutlastsOneSlowResponse() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x".repeat(4 << 20));
                    var delayed = new AtomicBoolean();
                    cluster.injectFault(
                            request -> isSegmentChunkRead(request) && delayed.compareAndSet(false, true),
                            new StoreFault.Delay(Duration.ofMinutes(2)));

                    CompletableFuture<String> read = startRead(cluster, container, writer);
                    cluster.sleepMillis(30_000);

                    assertThat(delayed).isTrue();
                    KnownBug.expectFailure(
                            "bug-slow-get-fails-read", () -> assertThat(read).isCompleted());
                    cluster.await(read);
                });
    }

    @Test
    void deletionFreesAStoreThatRefusesEveryPut() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.CREATE,
                            TestCluster.TRANSIENT_FAILURE);

                    var deletion = container.deleteSegment(writer.segmentId());
                    cluster.sleepMillis(300_000);

                    KnownBug.expectFailure(
                            "bug-full-store-cannot-be-freed",
                            () -> assertThat(cluster.findKeys("/segment/")).isEmpty());
                    cluster.clearFaults();
                    cluster.await(deletion);
                });
    }

    private static Writer storeSegmentChunk(TestCluster cluster, Container container, String text) {
        Writer writer = cluster.createSegment(container, "truck");
        cluster.append(container, writer.newAppend(1, text));
        cluster.await(container.compactNow());
        assertThat(cluster.findKeys("/segment/")).isNotEmpty();
        return writer;
    }

    private static CompletableFuture<String> startRead(TestCluster cluster, Container container, Writer writer) {
        return cluster.environment.scheduler().fork("read", () -> cluster.readAll(container, writer));
    }

    private static boolean isSegmentChunkRead(StoreRequest request) {
        return request.operation() == StoreRequest.Operation.READ
                && request.key().contains("/segment/");
    }
}
