package io.epochstore.harness.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.container.ContainerRuntime;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Counts what a whole container needs from its assignment until it acknowledges an append, on real table rows. With a
 * constant latency, simulated time counts serial round trips.
 */
class TakeoverCostTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(10);
    private static final int FLEET_SEGMENT_COUNT = 156;
    private static final int LIVE_LOG_CHUNKS = 50;

    private record Cost(long roundTripCount, long requestCount) {}

    private record Costs(Cost failover, Cost handoff) {}

    @Test
    void historyAddsAtMostTwentyPercent() {
        Costs small = measureTakeovers(1_000, FLEET_SEGMENT_COUNT, 0);
        Costs large =
                measureTakeovers(Integer.getInteger("epochstore.takeover.chunks", 5_800_000), FLEET_SEGMENT_COUNT, 0);

        assertAtMost(
                large.failover(),
                small.failover().roundTripCount() * 12 / 10,
                small.failover().requestCount() * 12 / 10);
        assertAtMost(
                large.handoff(),
                small.handoff().roundTripCount() * 12 / 10,
                small.handoff().requestCount() * 12 / 10);
    }

    @Test
    void costIsBoundedWithOneHundredThousandSegments() {
        Costs costs = measureTakeovers(100_000, 100_000, 0);

        // Two of these round trips create the fences, which must precede the seals.
        assertAtMost(costs.failover(), 11, 200);
        assertAtMost(costs.handoff(), 11, 120);
    }

    @Test
    void oneHundredFailedTakeoversAddNoCost() {
        Cost first = measureTakeovers(1_000, FLEET_SEGMENT_COUNT, 0).failover();

        assertAtMost(
                measureTakeovers(1_000, FLEET_SEGMENT_COUNT, 100).failover(),
                first.roundTripCount(),
                first.requestCount());
    }

    private static void assertAtMost(Cost cost, long maxRoundTrips, long maxRequests) {
        assertThat(cost.roundTripCount()).isBetween(1L, maxRoundTrips);
        assertThat(cost.requestCount()).isBetween((long) LIVE_LOG_CHUNKS, maxRequests);
    }

    private static Costs measureTakeovers(int chunkCount, int segmentCount, int failedTakeoverCount) {
        var simulation = new Simulation(1);
        var result = new AtomicReference<Costs>();
        simulation.run(environment -> {
            var scenario = new Scenario(simulation, environment, chunkCount, segmentCount);
            result.set(new Costs(scenario.measureFailover(failedTakeoverCount), scenario.measureHandoff()));
            scenario.owner.close();
        });
        System.out.printf(
                "%d chunks, %d segments, %d failed takeovers: %s%n",
                chunkCount, segmentCount, failedTakeoverCount, result.get());
        return result.get();
    }

    private static final class Scenario {
        private final ClusterRecord cluster = new ClusterRecord(new UUID(1, 2), 1, List.of("bucket"));
        private final Simulation simulation;
        private final Environment environment;
        private final Scheduler scheduler;
        private final SimulatedObjectStore store;
        private final WriterKey writer;
        private final long generation;
        private Container owner;
        private long sequence;

        Scenario(Simulation simulation, Environment environment, int chunkCount, int segmentCount) {
            this.simulation = simulation;
            this.environment = environment;
            scheduler = environment.scheduler();
            store = new SimulatedObjectStore(simulation);
            store.setLatencyModel(_ -> ROUND_TRIP);
            List<String> names = IntStream.range(0, segmentCount)
                    .mapToObj(index -> "truck-" + index)
                    .toList();
            long nowMillis = environment.clock().currentTimeMillis();
            var history = new History(new HistoryPlan(
                    1,
                    cluster.clusterId(),
                    1,
                    chunkCount,
                    nowMillis - Duration.ofDays(730).toMillis(),
                    nowMillis,
                    "s3://bucket",
                    names));
            HistoryPreloader.preload(history, store.getBackingStore(), environment);
            owner = createContainer("first");
            scheduler.await(owner.open(TakeoverHint.NONE));
            writer = new WriterKey(history.getSegments().getLast().id(), new UUID(1, 1));
            generation = scheduler
                    .await(owner.openWriters(List.of(writer)))
                    .getFirst()
                    .getOrThrow()
                    .generation();
        }

        Cost measureFailover(int failedTakeoverCount) {
            appendSerially(LIVE_LOG_CHUNKS);
            TakeoverHint hint = owner.getStatus().hint();
            owner.close();
            for (int index = 0; index < failedTakeoverCount; index++) {
                failTakeover(hint);
            }
            return measureSuccessor("second", () -> scheduler.await(owner.open(hint)));
        }

        Cost measureHandoff() {
            appendSerially(LIVE_LOG_CHUNKS);
            Container previous = owner;
            return measureSuccessor("third", () -> {
                scheduler.await(owner.prefetch(previous.getStatus().hint()));
                scheduler.await(owner.open(scheduler.await(previous.handOff())));
            });
        }

        /** Stops a contender at the create of its epoch record, which never takes effect. */
        private void failTakeover(TakeoverHint hint) {
            var claimStarted = new CompletableFuture<Boolean>();
            store.setFaultInjector(request -> {
                if (request.operation() != Operation.CREATE || !request.key().contains("/epoch/")) {
                    return new StoreFault.None();
                }
                claimStarted.complete(true);
                return new StoreFault.Hold(new CompletableFuture<>());
            });
            Container contender = createContainer("failing");
            CompletableFuture<ContainerStatus> opened = contender.open(hint);
            scheduler.await(claimStarted);
            contender.close();
            scheduler.awaitCompletion(opened);
            store.setFaultInjector(_ -> new StoreFault.None());
        }

        private Cost measureSuccessor(String nodeId, Runnable takeover) {
            List<Operation> requests = new ArrayList<>();
            store.addObserver(request -> {
                if (request.clientName().equals(nodeId)) {
                    requests.add(request.operation());
                }
            });
            Duration startTime = simulation.getElapsedTime();
            owner = createContainer(nodeId);
            takeover.run();
            assertThat(requests).doesNotContain(Operation.LIST);
            appendSerially(1);
            return new Cost(simulation.getElapsedTime().minus(startTime).dividedBy(ROUND_TRIP), requests.size());
        }

        private void appendSerially(int appendCount) {
            byte[] payload = new byte[1];
            for (int index = 0; index < appendCount; index++) {
                var append = new Append(
                        writer.segmentId(),
                        writer.writerId(),
                        generation,
                        ++sequence,
                        0,
                        Append.ANY_OFFSET,
                        Checksums.computeCrc32c(payload, 0, payload.length),
                        Unpooled.wrappedBuffer(payload));
                assertThat(scheduler
                                .await(owner.append(List.of(append), () -> {}))
                                .getFirst())
                        .isInstanceOf(Outcome.Success.class);
            }
        }

        private Container createContainer(String nodeId) {
            var allocator = new TrackingAllocator();
            return new ContainerRuntime(
                            environment,
                            store.connect(nodeId, environment, allocator),
                            allocator,
                            cluster,
                            nodeId,
                            ContainerConfig.DEFAULT)
                    .createContainer(0);
        }
    }
}
