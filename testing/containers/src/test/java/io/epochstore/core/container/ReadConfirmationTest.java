package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadConfirmationTest {
    @Test
    void concurrentReadsOfASteadilyWrittenLogNeedNoProbe() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.store.setLatencyModel(_ -> Duration.ofMillis(30));
            var probeRequestCount = new AtomicInteger();
            cluster.store.setFaultInjector(request -> {
                probeRequestCount.addAndGet(request.key().contains("/epoch/") ? 1 : 0);
                return new StoreFault.None();
            });

            List<CompletableFuture<?>> requests = new ArrayList<>();
            for (int sequence = 1; sequence <= 800; sequence++) {
                requests.add(cluster.startAppend(container, writer.newAppend(sequence, "x")));
                if (sequence > 300) {
                    requests.add(container.getSegmentInfo(writer.segmentId()));
                }
                cluster.sleepMillis(10);
            }
            // No commit follows the last reads.
            for (int count = 0; count < 30; count++) {
                requests.add(container.getSegmentInfo(writer.segmentId()));
                cluster.sleepMillis(10);
            }
            requests.forEach(cluster::await);

            assertThat(probeRequestCount).hasValueLessThan(20);
        });
    }

    @Test
    void slotThatBeganBeforeTheReadConfirmsNothing() {
        runScenario(cluster -> {
            Container zombie = cluster.openContainer("a");
            Writer writer = cluster.createSegment(zombie, "truck");
            cluster.sleepMillis(2000);

            var responses = new CompletableFuture<Void>();
            var probes = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() == StoreRequest.Operation.DELETE) {
                    return new StoreFault.Hold(probes);
                }
                if (!request.clientName().equals("a")) {
                    // A hedged PUT is verified by a read, which must still find the slot.
                    return request.operation() == StoreRequest.Operation.DELETE
                            ? TestCluster.TRANSIENT_FAILURE
                            : new StoreFault.None();
                }
                if (request.key().contains("/log/")) {
                    return new StoreFault.None();
                }
                // These GETs complete the commit.
                return request.operation() == StoreRequest.Operation.READ
                                && request.key().contains("/fence/")
                        ? new StoreFault.HoldResponse(responses)
                        : new StoreFault.Hold(probes);
            });
            CompletableFuture<Long> append = cluster.startAppend(zombie, writer.newAppend(1, "one"));
            cluster.sleepMillis(1000);
            cluster.append(cluster.openContainer("b"), writer.newAppend(2, "two"));

            CompletableFuture<SegmentInfo> read = zombie.getSegmentInfo(writer.segmentId());
            cluster.sleepMillis(1000);
            responses.complete(null);
            assertThat(cluster.await(append)).isZero();
            cluster.sleepMillis(1000);
            probes.complete(null);

            cluster.assertFailure(ErrorCode.NOT_OWNER, read);
        });
    }

    @Test
    void lossOfTheNextEpochRecordPermitsNoStaleRead() {
        runScenario(cluster -> {
            Container zombie = cluster.openContainer("a");
            Writer writer = cluster.createSegment(zombie, "truck");
            cluster.sleepMillis(2000);
            cluster.append(cluster.openContainer("b"), writer.newAppend(1, "one"));

            assertThat(cluster.getObjects().remove("c3/epoch/E2")).isNotNull();

            cluster.assertFailure(ErrorCode.NOT_OWNER, zombie.getSegmentInfo(writer.segmentId()));
        });
    }

    @Test
    void epochIsSupersededInSpiteOfOneWrongAbsenceOrOneLostObject() {
        runScenario(cluster -> {
            var store = new ContainerStore(
                    cluster.store.connect("tool", cluster.environment, cluster.allocator),
                    TestCluster.CLUSTER.clusterId(),
                    TestCluster.CONTAINER_ID);
            cluster.openContainer("a").close();
            assertThat(store.isSuperseded(1)).isFalse();
            cluster.openContainer("b").close();

            cluster.injectFault(request -> request.key().endsWith("/epoch/E2"), new StoreFault.ReportAbsent());
            assertThat(store.isSuperseded(1)).isTrue();

            assertThat(cluster.getObjects().remove("c3/E2/journal/O1")).isNotNull();
            var responseCount = new AtomicInteger();
            cluster.injectFault(
                    request -> request.clientName().equals("tool") && responseCount.getAndIncrement() == 0,
                    new StoreFault.ReportAbsent());
            assertThat(store.isSuperseded(1)).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneWrongAbsenceOfTheNextEpochPermitsNoStaleRead(int wrongResponseIndex) {
        runScenario(cluster -> {
            Container zombie = cluster.openContainer("a");
            Writer writer = cluster.createSegment(zombie, "truck");
            // The zombie's background work must end first, or it would find a seal.
            cluster.sleepMillis(2000);
            cluster.append(cluster.openContainer("b"), writer.newAppend(1, "one"));
            var responseCount = new AtomicInteger();
            cluster.injectFault(
                    request -> request.key().endsWith("/epoch/E2")
                            && responseCount.getAndIncrement() == wrongResponseIndex,
                    new StoreFault.ReportAbsent());

            cluster.assertFailure(ErrorCode.NOT_OWNER, zombie.getSegmentInfo(writer.segmentId()));
            assertThat(responseCount).hasValueGreaterThan(wrongResponseIndex);
        });
    }
}
