package io.epochstore.core.simulation;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.core.simulation.SimulatedCluster.Node;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Moves the container, and injects faults into the nodes and into their store requests. Each seed has its own fault rates. */
final class FaultDriver {
    private static final int MAX_FAULT_MILLIS = 30_000;

    /** After this time, every pause has ended and every delayed request has executed. */
    static final Duration MAX_FAULT_DURATION =
            Duration.ofMillis(MAX_FAULT_MILLIS).plusSeconds(1);

    private final Simulation simulation;
    private final SimulatedObjectStore store;
    private final SimulatedCluster cluster;
    private final RandomChoices choices;
    private final int requestsPerStoreFault;
    private final int requestsPerProcessFault;
    private final int maxMoveIntervalMillis;

    FaultDriver(Simulation simulation, SimulatedObjectStore store, SimulatedCluster cluster, RandomChoices choices) {
        this.simulation = simulation;
        this.store = store;
        this.cluster = cluster;
        this.choices = choices;
        requestsPerStoreFault = choices.drawMagnitude(8, 300);
        requestsPerProcessFault = choices.drawMagnitude(40, 1000);
        maxMoveIntervalMillis = choices.drawMagnitude(3000, 20_000);
    }

    /** Injects faults for {@code duration}. Some last for up to {@link #MAX_FAULT_DURATION} after the call returns. */
    void injectFaults(Scheduler scheduler, Duration duration) {
        store.setFaultInjector(this::chooseFault);
        long endMillis = simulation.getTimeMillis() + duration.toMillis();
        long nextMoveMillis = 0;
        while (simulation.getTimeMillis() < endMillis) {
            Instance assigned = cluster.getAssignedInstance();
            boolean suspected = !assigned.isAlive() || assigned.node().process().isPaused();
            if (simulation.getTimeMillis() >= nextMoveMillis || (suspected && choices.drawOneIn(3))) {
                moveContainer(assigned);
                nextMoveMillis = simulation.getTimeMillis() + choices.random().nextInt(maxMoveIntervalMillis);
            }
            if (choices.drawOneIn(100)) {
                Duration skew = Duration.ofHours(choices.drawElement(List.of(-300, -1, 0, 0, 0, 1, 300)));
                choices.drawElement(cluster.getNodes()).process().setClockSkew(skew);
            }
            scheduler.sleep(choices.drawDuration(10, 500));
        }
        store.setFaultInjector(_ -> new StoreFault.None());
        cluster.getNodes().forEach(node -> node.process().setClockSkew(Duration.ZERO));
    }

    private void moveContainer(Instance source) {
        List<Node> running = cluster.getNodes().stream()
                .filter(node -> !node.process().isPaused())
                .toList();
        if (running.isEmpty()) {
            return;
        }
        TakeoverHint hint = source.container().getStatus().hint();
        Instance target = cluster.assignInstance(choices.drawElement(running));
        if (source.isAlive() && running.contains(source.node()) && choices.drawOneIn(3)) {
            startHandoff(source, target, hint);
            return;
        }
        cluster.openInstance(target, perturbHint(hint), false);
        while (choices.drawOneIn(4)) {
            Instance contender = cluster.assignInstance(choices.drawElement(running));
            simulation.schedule(
                    choices.drawDuration(1, 500), () -> cluster.openInstance(contender, perturbHint(hint), false));
        }
        if (choices.drawOneIn(6)) {
            source.container().close();
        }
    }

    /** The target opens after a timeout if the source is paused or killed during the handoff. */
    private void startHandoff(Instance source, Instance target, TakeoverHint hint) {
        var finalHint = new CompletableFuture<TakeoverHint>();
        Futures.addListener(
                target.container().prefetch(perturbHint(hint)),
                () -> Futures.addCallback(
                        source.container().handOff(), finalHint::complete, _ -> finalHint.complete(hint)));
        simulation.schedule(choices.drawDuration(1000, 10_000), () -> finalHint.complete(hint));
        Futures.addListener(
                finalHint, () -> cluster.openInstance(target, perturbHint(Futures.getCompleted(finalHint)), false));
    }

    private TakeoverHint perturbHint(TakeoverHint hint) {
        RandomGenerator random = choices.random();
        return switch (random.nextInt(4)) {
            case 0 -> TakeoverHint.NONE;
            case 1 ->
                new TakeoverHint(
                        Math.max(0, hint.epoch() + random.nextInt(-2, 3)),
                        Math.max(0, hint.journalOffset() + random.nextInt(-40, 40)),
                        Math.max(0, hint.logOffset() + random.nextInt(-40, 40)));
            default -> hint;
        };
    }

    private StoreFault chooseFault(StoreRequest request) {
        // Most requests are reads, but most hazards are in writes.
        int rarity = request.operation() == StoreRequest.Operation.READ ? 5 : 1;
        if (choices.drawOneIn(rarity * requestsPerProcessFault)) {
            cluster.getNodes().stream()
                    .filter(node -> node.process().getName().equals(request.clientName()))
                    .forEach(this::pauseOrKill);
            return choices.drawOneIn(2) ? new StoreFault.None() : new StoreFault.Delay(drawFaultDuration());
        }
        if (!choices.drawOneIn(rarity * requestsPerStoreFault)) {
            return new StoreFault.None();
        }
        return choices.drawElement(List.of(
                new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT),
                new StoreFault.Fail(ObjectStoreException.Kind.THROTTLED),
                new StoreFault.LoseResponse(),
                new StoreFault.Delay(choices.drawDuration(10, 3000)),
                new StoreFault.HoldResponse(startTimer(choices.drawDuration(10, 3000))),
                new StoreFault.ExecuteLate(drawFaultDuration()),
                new StoreFault.Duplicate(drawFaultDuration()),
                new StoreFault.PartialDelete()));
    }

    private void pauseOrKill(Node node) {
        if (choices.drawOneIn(4)) {
            cluster.restartNode(node);
        } else {
            node.process().pause();
            simulation.schedule(drawFaultDuration(), node.process()::resume);
        }
    }

    private CompletableFuture<Void> startTimer(Duration delay) {
        var elapsed = new CompletableFuture<Void>();
        simulation.schedule(delay, () -> elapsed.complete(null));
        return elapsed;
    }

    private Duration drawFaultDuration() {
        return choices.drawDuration(100, MAX_FAULT_MILLIS);
    }
}
