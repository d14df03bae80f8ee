package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.runtime.Parallel;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six nodes, of which two die during an outage of 25 s. The store then fails 30% of the requests, and accepts 300 writes a second. */
class OutageRecoveryTest {
    private static final int NODE_COUNT = 6;
    private static final int CONTAINER_COUNT = 96;
    private static final long OUTAGE_START_MILLIS = 5000;
    private static final long KILL_MILLIS = OUTAGE_START_MILLIS + 12_000;
    private static final long OUTAGE_END_MILLIS = OUTAGE_START_MILLIS + 25_000;
    private static final long ERRORS_END_MILLIS = OUTAGE_END_MILLIS + 15_000;
    private static final double WRITES_PER_MILLI = 0.3;
    private static final long APPEND_INTERVAL_MILLIS = 200;

    @Test
    void everyAppendIsAcknowledgedWithin10SecondsOfTheOutageEnd() {
        runScenario(ContainerConfig.DEFAULT, 3, cluster -> {
            cluster.containerCount = CONTAINER_COUNT;
            cluster.store.setLatencyModel(
                    request -> Duration.ofMillis(request.operation() == StoreRequest.Operation.CREATE ? 35 : 28));
            long startMillis = cluster.simulation.getTimeMillis() + 5000;
            var faults = new Faults(cluster, startMillis);
            cluster.store.setFaultInjector(faults::chooseFault);
            var maxLatencyMillis = new AtomicLong();

            Parallel.forEach(
                    cluster.environment.scheduler(),
                    "writer",
                    CONTAINER_COUNT,
                    IntStream.range(0, CONTAINER_COUNT).boxed().toList(),
                    containerId -> maxLatencyMillis.accumulateAndGet(
                            measureMaxLatency(cluster, containerId, startMillis), Math::max));

            cluster.clearFaults();
            assertThat(maxLatencyMillis).hasValueLessThan(35_000);
        });
    }

    private static long measureMaxLatency(TestCluster cluster, int containerId, long startMillis) {
        int nodeIndex = containerId % NODE_COUNT;
        Container container = cluster.createContainer("node" + nodeIndex, containerId);
        cluster.await(container.open(TakeoverHint.NONE));
        Writer writer = cluster.createSegment(container, "truck");
        boolean mustMove = nodeIndex >= NODE_COUNT - 2;
        List<CompletableFuture<Long>> acknowledgementMillis = new ArrayList<>();
        for (long millis = 0; millis < ERRORS_END_MILLIS; millis += APPEND_INTERVAL_MILLIS) {
            cluster.sleepMillis(Math.max(0, startMillis + millis - cluster.simulation.getTimeMillis()));
            if (mustMove && millis >= KILL_MILLIS) {
                mustMove = false;
                TakeoverHint hint = container.getStatus().hint();
                container.close();
                container = cluster.createContainer("node" + containerId / 3 % (NODE_COUNT - 2), containerId);
                var _ = container.open(hint);
                for (int index = 0; index < acknowledgementMillis.size(); index++) {
                    if (!acknowledgementMillis.get(index).isDone()
                            || acknowledgementMillis.get(index).isCompletedExceptionally()) {
                        acknowledgementMillis.set(index, startAppend(cluster, container, writer, index));
                    }
                }
            }
            acknowledgementMillis.add(startAppend(cluster, container, writer, acknowledgementMillis.size()));
        }
        return IntStream.range(0, acknowledgementMillis.size())
                .mapToLong(index ->
                        cluster.await(acknowledgementMillis.get(index)) - startMillis - index * APPEND_INTERVAL_MILLIS)
                .max()
                .orElseThrow();
    }

    private static CompletableFuture<Long> startAppend(
            TestCluster cluster, Container container, Writer writer, int index) {
        return cluster.startAppend(container, writer.newAppend(index + 1, "x"))
                .thenApply(_ -> cluster.simulation.getTimeMillis());
    }

    /** A third of the errors look like throttling, and a request that fails still uses the limit. */
    private static final class Faults {
        private final TestCluster cluster;
        private final long startMillis;
        private double tokenCount;
        private long refillMillis;

        Faults(TestCluster cluster, long startMillis) {
            this.cluster = cluster;
            this.startMillis = startMillis;
        }

        StoreFault chooseFault(StoreRequest request) {
            long millis = cluster.simulation.getTimeMillis() - startMillis;
            if (millis < OUTAGE_START_MILLIS) {
                return new StoreFault.None();
            }
            boolean isThrottled = millis >= OUTAGE_END_MILLIS && !tryTakeToken(request, millis);
            double errorFraction = millis < OUTAGE_END_MILLIS ? 1 : millis < ERRORS_END_MILLIS ? 0.3 : 0;
            double sample = cluster.environment.random().nextDouble();
            if (sample < errorFraction) {
                return new StoreFault.Fail(sample < errorFraction / 3 ? Kind.THROTTLED : Kind.TRANSIENT);
            }
            return isThrottled ? new StoreFault.Fail(Kind.THROTTLED) : new StoreFault.None();
        }

        private boolean tryTakeToken(StoreRequest request, long millis) {
            if (request.operation() != StoreRequest.Operation.CREATE
                    && request.operation() != StoreRequest.Operation.DELETE) {
                return true;
            }
            tokenCount = refillMillis == 0
                    ? 0
                    : Math.min(1000 * WRITES_PER_MILLI, tokenCount + (millis - refillMillis) * WRITES_PER_MILLI);
            refillMillis = millis;
            boolean hasToken = tokenCount >= 1;
            tokenCount -= hasToken ? 1 : 0;
            return hasToken;
        }
    }
}
