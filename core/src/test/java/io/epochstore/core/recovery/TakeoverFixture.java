package io.epochstore.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One container in a simulated store, with a record of what each epoch acknowledged and recovered. */
final class TakeoverFixture {
    static final UUID CLUSTER_ID = new UUID(1, 2);
    static final int CONTAINER_ID = 7;

    final Simulation simulation;
    final SimulatedObjectStore store;
    final Scheduler scheduler;
    private final Map<Long, Long> acknowledgedCountByEpoch = new TreeMap<>();
    private final Map<Long, Long> recoveredCountByEpoch = new TreeMap<>();

    private TakeoverFixture(Simulation simulation, Environment environment) {
        this.simulation = simulation;
        this.store = new SimulatedObjectStore(simulation);
        this.scheduler = environment.scheduler();
    }

    /** Runs {@code scenario}, then checks that no acknowledged operation was lost and that nothing was listed. */
    static void runScenario(long seed, Consumer<TakeoverFixture> scenario) {
        var simulation = new Simulation(seed);
        simulation.run(environment -> {
            var fixture = new TakeoverFixture(simulation, environment);
            scenario.accept(fixture);
            fixture.recoveredCountByEpoch.forEach(
                    (epoch, recoveredCount) -> assertThat(fixture.acknowledgedCountByEpoch.getOrDefault(epoch - 1, 0L))
                            .as("seed %d: operations acknowledged before epoch %d", seed, epoch)
                            .isLessThanOrEqualTo(recoveredCount));
            assertThat(fixture.store.getRequestCount(Operation.LIST)).isZero();
        });
    }

    static LogKey getLogKey(long epoch, long offset) {
        return new LogKey(CONTAINER_ID, epoch, offset);
    }

    static JournalKey getJournalKey(long epoch, long offset) {
        return new JournalKey(CONTAINER_ID, epoch, offset);
    }

    TestNode startNode(String name) {
        return new TestNode(this, simulation.startProcess(name));
    }

    TestNode startOwner(String name) {
        TestNode node = startNode(name);
        node.claim(TakeoverHint.NONE);
        return node;
    }

    NavigableMap<String, byte[]> getObjects() {
        return store.getBackingStore().getObjects();
    }

    void deleteObject(ChunkKey key) {
        assertThat(getObjects().remove(key.format())).as("content of %s", key).isNotNull();
    }

    /** Holds {@code clientName}'s creates of {@code key} until the returned future is completed. */
    CompletableFuture<Boolean> holdCreate(String clientName, ChunkKey key) {
        var release = new CompletableFuture<Boolean>();
        var held = new StoreRequest(clientName, Operation.CREATE, List.of(key.format()));
        store.setFaultInjector(request -> request.equals(held) ? new StoreFault.Hold(release) : new StoreFault.None());
        return release;
    }

    /** Advances simulated time until all requests that are not held have completed. */
    void awaitQuiescence() {
        scheduler.sleep(Duration.ofSeconds(30));
    }

    void recordAcknowledgement(long epoch, long operationCount) {
        acknowledgedCountByEpoch.merge(epoch, operationCount, Math::max);
    }

    void recordClaim(long epoch, long recoveredCount) {
        assertThat(recoveredCountByEpoch.put(epoch, recoveredCount))
                .as("earlier claim of epoch %d", epoch)
                .isNull();
    }
}
