package io.epochstore.core.simulation;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.core.simulation.SimulatedCluster.Node;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Moves containers, and injects faults into nodes, clocks and store requests. Each seed has its own fault rates. */
final class RandomFaults {
    static final String ABANDONED_SEAL_CLIENT = "contender";
    static final FaultSchedule SCHEDULE = run -> new RandomFaults(run).injectFaults();

    private static final Duration DURATION = Duration.ofSeconds(45);
    private static final int STEPS_PER_ABANDONED_SEAL = 100;
    private static final int MAX_STEP_MILLIS = 500;
    private static final int RETRY_MILLIS = 1000;
    private static final int STEPS_PER_SUSPENSION = 80;

    /** A fault of all matching requests until {@code endMillis}. */
    private record Outage(Predicate<StoreRequest> scope, StoreFault fault, long endMillis) {}

    private final RunContext run;
    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomChoices choices;
    private final ReadFaults readFaults;
    private final int requestsPerStoreFault;
    private final int requestsPerProcessFault;
    private final int maxMoveIntervalMillis;
    private final int stepsPerClockFault;
    private final int stepsPerOutage;
    private final List<Outage> outages = new ArrayList<>();

    private RandomFaults(RunContext run) {
        this.run = run;
        simulation = run.simulation();
        cluster = run.cluster();
        choices = run.choices();
        requestsPerStoreFault = choices.drawMagnitude(8, 300);
        requestsPerProcessFault =
                choices.drawMagnitude(40, 1000) * cluster.getContainerIds().size();
        maxMoveIntervalMillis = choices.drawMagnitude(1000, 20_000);
        stepsPerClockFault = choices.drawMagnitude(30, 500);
        stepsPerOutage = choices.drawMagnitude(50, 1000);
        readFaults = new ReadFaults(run);
    }

    private void injectFaults() {
        var mover = new ContainerMover(run);
        var clocks = new ClockFaults(run);
        var losses = new LossFaults(run, readFaults);
        run.store()
                .setFaultInjector(request -> recordDelay(
                        request,
                        cluster.getBuckets()
                                .chooseFault(request)
                                .or(() -> readFaults.chooseFault(request))
                                .orElseGet(() -> chooseFault(request))));
        long endMillis = simulation.getTimeMillis() + DURATION.toMillis();
        long[] nextMoveMillis = new long[cluster.getContainerIds().size()];
        while (simulation.getTimeMillis() < endMillis) {
            for (int containerId : cluster.getContainerIds()) {
                Instance assigned = cluster.getAssignedInstance(containerId);
                if (drawMove(assigned, nextMoveMillis[containerId])) {
                    mover.moveAtRandom(assigned);
                    nextMoveMillis[containerId] =
                            simulation.getTimeMillis() + choices.random().nextInt(maxMoveIntervalMillis);
                }
                if (choices.drawOneIn(STEPS_PER_ABANDONED_SEAL)) {
                    createAbandonedSeal(assigned);
                }
                if (choices.drawOneIn(STEPS_PER_SUSPENSION)) {
                    clocks.suspendMachine(assigned.node(), () -> delayRequests(assigned.node()));
                }
            }
            if (choices.drawOneIn(stepsPerClockFault)) {
                clocks.stepRandomClock();
            }
            losses.runStep();
            cluster.getBuckets()
                    .runStep(new RetirementChecks(run, cluster.getBuckets().getOperator()));
            outages.removeIf(outage -> outage.endMillis() <= simulation.getTimeMillis());
            if (choices.drawOneIn(stepsPerOutage)) {
                outages.add(drawOutage());
            }
            recordInterruptions(MAX_STEP_MILLIS);
            run.scheduler().sleep(choices.drawDuration(10, MAX_STEP_MILLIS));
        }
        recordInterruptions(FaultSchedule.MAX_FAULT_MILLIS);
        cluster.getBuckets().endTemporaryFault();
        readFaults.endFaults();
        run.store()
                .setFaultInjector(request -> recordDelay(
                        request,
                        cluster.getBuckets()
                                .chooseFault(request)
                                .or(() -> readFaults.chooseFault(request))
                                .orElseGet(StoreFault.None::new)));
        clocks.endFaults();
        losses.endFaults();
    }

    private StoreFault recordDelay(StoreRequest request, StoreFault fault) {
        long startMillis = simulation.getTimeMillis();
        LongConsumer recordUntil = endMillis ->
                run.history().addEvent(new History.NodeDelayed(request.clientName(), startMillis, endMillis));
        switch (fault) {
            case StoreFault.None _, StoreFault.Duplicate _, StoreFault.PartialDelete _ -> {}
            case StoreFault.Delay(Duration delay) -> recordUntil.accept(startMillis + delay.toMillis());
            case StoreFault.HoldResponse(CompletableFuture<?> release) ->
                Futures.addListener(release, () -> recordUntil.accept(simulation.getTimeMillis()));
            default -> recordUntil.accept(startMillis + RETRY_MILLIS);
        }
        return fault;
    }

    /** A pause or a bucket outage may have started just after the previous step, and may last for another {@code maxRemainingMillis}. */
    private void recordInterruptions(long maxRemainingMillis) {
        long nowMillis = simulation.getTimeMillis();
        for (Node node : cluster.getNodes()) {
            if (node.process().isPaused()
                    || node.process().isSuspended()
                    || cluster.getBuckets().hasTemporaryFault()) {
                run.history()
                        .addEvent(new History.NodeDelayed(
                                node.process().getName(), nowMillis - MAX_STEP_MILLIS, nowMillis + maxRemainingMillis));
            }
        }
    }

    /** A suspended owner usually keeps its container, so that it commits when it resumes. */
    private boolean drawMove(Instance owner, long scheduledMoveMillis) {
        if (owner.node().process().isSuspended()) {
            return choices.drawOneIn(200);
        }
        return simulation.getTimeMillis() >= scheduledMoveMillis || (!owner.isRunning() && choices.drawOneIn(3));
    }

    /** Lets a resumed node write several log chunks before a response corrects its estimate of the store's time. */
    private void delayRequests(Node node) {
        Duration delay = choices.drawDuration(100, 1500);
        outages.add(new Outage(
                request -> request.clientName().equals(node.process().getName()),
                new StoreFault.Delay(delay),
                simulation.getTimeMillis() + delay.toMillis()));
    }

    /** Leaves what a contender leaves if it dies while it seals ahead: a seal above slots that the owner can still write. */
    private void createAbandonedSeal(Instance owner) {
        TakeoverHint position = owner.container().getStatus().hint();
        JournalState epoch =
                cluster.findFirstVersion(owner.containerId(), position.epoch()).orElse(null);
        if (epoch == null) {
            return;
        }
        int distance = choices.random().nextInt(1, Format.SNAPSHOT_INTERVAL);
        SystemChunkKey slot = choices.drawOneIn(3)
                ? choices.drawElement(epoch.listLogCopies(position.logOffset() + distance))
                : epoch.getJournalKey(position.journalOffset() + distance);
        SimulatedProcess contender = simulation.startProcess(ABANDONED_SEAL_CLIENT);
        ObjectStore objects = run.store().connect(contender, new TrackingAllocator());
        // The result is ignored: a request that an injected fault fails is one that the contender never sent.
        var _ = contender
                .getEnvironment()
                .scheduler()
                .fork(
                        "seal",
                        () -> objects.create(
                                slot.format(),
                                Unpooled.wrappedBuffer(Envelope.encodeSeal(SimulatedCluster.CLUSTER_ID, slot))));
    }

    private Outage drawOutage() {
        String nodeName = choices.drawElement(cluster.getNodes()).process().getName();
        String keyPart =
                choices.drawElement(List.of("/epoch/", "/journal/", "/log/", "/pack/", "/table/", "/segment/"));
        StoreRequest.Operation operation =
                choices.drawElement(List.of(StoreRequest.Operation.CREATE, StoreRequest.Operation.READ));
        Predicate<StoreRequest> deletes = request -> request.operation() == StoreRequest.Operation.DELETE;
        var failure = new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT);
        var delay = new StoreFault.Delay(choices.drawDuration(100, 2000));
        long shortEndMillis = simulation.getTimeMillis() + choices.drawMagnitude(500, 10_000);
        long longEndMillis = simulation.getTimeMillis() + choices.drawMagnitude(5000, 40_000);
        return choices.drawElement(List.of(
                new Outage(_ -> true, failure, shortEndMillis),
                new Outage(request -> request.clientName().equals(nodeName), failure, shortEndMillis),
                new Outage(request -> request.clientName().equals(nodeName), delay, longEndMillis),
                new Outage(
                        request -> request.operation() == operation
                                && request.key().contains(keyPart),
                        delay,
                        longEndMillis),
                new Outage(deletes, failure, longEndMillis),
                new Outage(deletes, new StoreFault.PartialDelete(), longEndMillis)));
    }

    private StoreFault chooseFault(StoreRequest request) {
        // Most requests are reads, but most hazards are in writes.
        int rarity = request.operation() == StoreRequest.Operation.READ ? 5 : 1;
        if (choices.drawOneIn(rarity * requestsPerProcessFault)) {
            cluster.findNode(request.clientName()).ifPresent(this::pauseOrKill);
            return choices.drawOneIn(2) ? new StoreFault.None() : new StoreFault.Delay(drawFaultDuration());
        }
        if (!choices.drawOneIn(rarity * requestsPerStoreFault)) {
            return outages.stream()
                    .filter(outage -> outage.scope().test(request))
                    .map(Outage::fault)
                    .findFirst()
                    .orElseGet(StoreFault.None::new);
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
        return choices.drawDuration(100, FaultSchedule.MAX_FAULT_MILLIS);
    }
}
