package io.epochstore.core.simulation;

import io.epochstore.core.api.HandoffGrant;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.core.simulation.SimulatedCluster.Node;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Moves containers as a faulty controller might: without coordination, and with wrong hints. */
record ContainerMover(Simulation simulation, SimulatedCluster cluster, RandomChoices choices) {
    private static final List<Long> EXTREME_HINT_VALUES = List.of(0L, 1L, 5000L, 1L << 32, Long.MAX_VALUE);

    ContainerMover(RunContext run) {
        this(run.simulation(), run.cluster(), run.choices());
    }

    /** Starts a planned handoff, or a takeover by one or more contenders. */
    void moveAtRandom(Instance source) {
        if (source.isRunning() && choices.drawOneIn(3)) {
            startHandoff(source);
            return;
        }
        startTakeover(source, Duration.ZERO);
        while (choices.drawOneIn(4)) {
            startTakeover(source, choices.drawDuration(1, 500));
        }
        if (choices.drawOneIn(6)) {
            source.container().close();
        }
    }

    void startTakeover(Instance source, Duration delay) {
        TakeoverHint hint = perturbHint(source.container().getStatus().hint());
        Instance target = assignTarget(source);
        simulation.schedule(delay, () -> cluster.openInstance(target, hint, false));
    }

    /** The target opens after a timeout if the source is paused or killed during the handoff. */
    void startHandoff(Instance source) {
        TakeoverHint hint = source.container().getStatus().hint();
        Instance target = assignTarget(source);
        var finalHint = new CompletableFuture<TakeoverHint>();
        CompletableFuture<Void> prefetch = startPrefetch(source, target);
        Futures.addListener(
                choices.drawOneIn(2) ? prefetch : prefetch.thenCompose(_ -> startPrefetch(source, target)), () -> {
                    if (choices.drawOneIn(4)) {
                        Futures.addCallback(
                                cluster.trackRequest(
                                        "handoff", source, source.container().handOff()),
                                finalHint::complete,
                                _ -> finalHint.complete(hint));
                    } else {
                        Futures.addCallback(
                                target.container()
                                        .createOffer(hint.epoch())
                                        .thenCompose(offer -> cluster.trackRequest(
                                                "handoff",
                                                source,
                                                source.container().handOffTo(offer))),
                                grant -> grant.ifPresentOrElse(
                                        issued -> deliverGrant(issued, target, finalHint),
                                        () -> finalHint.complete(hint)),
                                _ -> finalHint.complete(hint));
                    }
                });
        simulation.schedule(choices.drawDuration(1000, 10_000), () -> finalHint.complete(hint));
        Futures.addCallback(finalHint, position -> cluster.openInstance(target, perturbHint(position), false), _ -> {});
    }

    /** The grant may be lost, may follow the target's timeout, and may also reach an instance that made another offer. */
    private void deliverGrant(HandoffGrant grant, Instance target, CompletableFuture<TakeoverHint> fallback) {
        if (!choices.drawOneIn(8) && fallback.cancel(false)) {
            cluster.acceptHandoff(target, grant);
        }
        if (choices.drawOneIn(8)) {
            Instance other = assignTarget(target);
            Futures.addListener(other.container().createOffer(0), () -> cluster.acceptHandoff(other, grant));
        }
    }

    private CompletableFuture<Void> startPrefetch(Instance source, Instance target) {
        TakeoverHint hint = perturbHint(source.container().getStatus().hint());
        return cluster.trackRequest("prefetch", target, target.container().prefetch(hint));
    }

    private Instance assignTarget(Instance source) {
        List<Node> running = cluster.getNodes().stream()
                .filter(node -> !node.process().isPaused())
                .toList();
        return cluster.assignInstance(
                source.containerId(), running.isEmpty() ? cluster.startNode() : choices.drawElement(running));
    }

    private TakeoverHint perturbHint(TakeoverHint hint) {
        RandomGenerator random = choices.random();
        return switch (random.nextInt(8)) {
            case 0, 1 -> TakeoverHint.NONE;
            case 2, 3 ->
                new TakeoverHint(
                        Math.max(0, hint.epoch() + random.nextInt(-2, 3)),
                        Math.max(0, hint.journalOffset() + random.nextInt(-40, 40)),
                        Math.max(0, hint.logOffset() + random.nextInt(-40, 40)));
            case 4 ->
                new TakeoverHint(
                        choices.drawOneIn(2) ? hint.epoch() : choices.drawElement(EXTREME_HINT_VALUES),
                        choices.drawElement(EXTREME_HINT_VALUES),
                        choices.drawElement(EXTREME_HINT_VALUES));
            default -> hint;
        };
    }
}
