package io.epochstore.server.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import io.epochstore.protocol.Routing;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.ConvergenceTimeout;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SeedRunner;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** One run: the cluster starts, clients work through faults, the faults end, and every segment is read. */
final class ClusterSimulation {
    /** Exceeds the longest keepalive timeout, during which a connection can stay stalled after a fault. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final long MAX_EVENT_COUNT = 10_000_000;

    private final Simulation simulation;
    private final History history;
    private final RandomChoices choices;
    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final FaultInjector injector;

    record Result(History history, long fingerprint) {}

    private ClusterSimulation(Simulation simulation, History history, Scheduler scheduler, int minNodeCount) {
        this.simulation = simulation;
        this.history = history;
        this.choices = new RandomChoices(simulation.newRandom());
        this.scheduler = scheduler;
        this.cluster = new SimulatedCluster(
                simulation,
                history,
                choices.random().nextInt(minNodeCount, 7),
                choices.random().nextInt(2, 9));
        cluster.startProcesses();
        this.workload = new Workload(simulation, cluster, history);
        this.injector = new FaultInjector(simulation, cluster, workload, history);
    }

    /** Prints the lowest failing seed, for {@code mutants/check}. Arguments: first seed, last seed, optional fault kind. */
    public static void main(String[] arguments) {
        LongFunction<Result> run = arguments.length > 2
                ? seed -> runSeed(seed, FaultKind.valueOf(arguments[2]))
                : ClusterSimulation::runSeed;
        SeedRunner.exitOnFirstFailure(
                Long.parseLong(arguments[0]),
                Long.parseLong(arguments[1]),
                seed -> Invariant.checkAll(run.apply(seed).history()));
    }

    /** Every third seed has overlapping faults. The others take the kinds of single fault in turn. */
    static Result runSeed(long seed) {
        return findSingleFault(seed)
                .map(kind -> runSeed(seed, kind))
                .orElseGet(() -> runSeed(seed, 2, ClusterSimulation::runOverlappingFaults));
    }

    /** Returns the only fault of {@code seed}, or nothing if it has overlapping faults. */
    static Optional<FaultKind> findSingleFault(long seed) {
        List<FaultKind> kinds = FaultKind.listSingleFaults();
        return seed % 3 == 0 ? Optional.empty() : Optional.of(kinds.get(Math.floorMod(seed - seed / 3, kinds.size())));
    }

    /** Returns how many consecutive seeds have every single fault, whichever is the first. */
    static int computeCoveringSeedCount() {
        return Math.ceilDiv(3 * FaultKind.listSingleFaults().size(), 2);
    }

    static Result runSeed(long seed, FaultKind kind) {
        return runSeed(
                seed,
                kind.getMinNodeCount(),
                run -> run.runFault(duration -> run.injector.injectFault(kind, duration)));
    }

    /** Every node crashes and ZooKeeper loses its data, which random overlapping faults rarely achieve. */
    static Result runTotalOutage(long seed) {
        return runSeed(seed, 2, run -> run.runFault(run.injector::injectTotalOutage));
    }

    static Result runPartitionWithOneRelay(long seed) {
        return runSeed(seed, 6, run -> run.runFault(run.injector::injectPartitionWithOneRelay));
    }

    /** Returns whether a segment is served within {@link #RECOVERY_TIMEOUT} after its owner has crashed. */
    static boolean failsOverWithoutZooKeeper() {
        var isServed = new AtomicBoolean();
        runSeed(0, 3, run -> isServed.set(run.crashOwnerWithoutZooKeeper()));
        return isServed.get();
    }

    /** Runs {@code scenario} on at least {@code minNodeCount} nodes, once they serve all containers, and checks every invariant. */
    static History runScript(long seed, int minNodeCount, Consumer<ClusterSimulation> scenario) {
        History history = runSeed(seed, minNodeCount, run -> {
                    checkState(
                            run.waitUntil(run.cluster::isConverged), "the cluster did not converge before the fault");
                    scenario.accept(run);
                })
                .history();
        Invariant.checkAll(history);
        return history;
    }

    /** Permits logged exceptions whose log line or stack trace contains {@code messagePart}. */
    void permitLoggedException(String messagePart) {
        history.addEvent(new History.ExpectedException(messagePart));
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    Workload getWorkload() {
        return workload;
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    /** Returns a future of the time for which {@code call} stays pending, up to {@link #RECOVERY_TIMEOUT}. */
    CompletableFuture<Duration> measureLatency(CompletableFuture<?> call) {
        Duration startTime = simulation.getElapsedTime();
        var latency = new CompletableFuture<Duration>();
        Futures.addListener(
                call, () -> latency.complete(simulation.getElapsedTime().minus(startTime)));
        simulation.schedule(RECOVERY_TIMEOUT, () -> latency.complete(RECOVERY_TIMEOUT));
        return latency;
    }

    String getFirstSegmentOwner() {
        AssignmentObserver assignments = cluster.getAssignments();
        int containerId = Routing.getContainerOfSegment(workload.getFirstSegmentId());
        return assignments.getHost(
                assignments.getAssignment().getContainers(containerId).getOwner());
    }

    /** Kills the node on {@code host}, which restarts when the result is cancelled. */
    Cancellable crashNode(String host) {
        return injector.stopNode(host, cluster.getNode(host)::kill);
    }

    private static Result runSeed(long seed, int minNodeCount, Consumer<ClusterSimulation> faultPhase) {
        var simulation = new Simulation(seed, MAX_EVENT_COUNT);
        var history = new History(simulation);
        new RunLog(simulation, history)
                .captureDuring(() -> simulation.run(
                        environment -> new ClusterSimulation(simulation, history, environment.scheduler(), minNodeCount)
                                .runScenario(faultPhase)));
        return new Result(history, simulation.getFingerprint());
    }

    private void runScenario(Consumer<ClusterSimulation> faultPhase) {
        scheduler.await(workload.createSegments());
        faultPhase.accept(this);
        workload.stopClients();
        if (waitUntil(workload::haveLoadTasksEnded)) {
            var _ = workload.sealAndReadSegments();
            waitUntil(() -> history.getCalls().stream().allMatch(call -> call.endTime != null));
        }
        if (!waitUntil(cluster::isConverged)) {
            history.addEvent(new ConvergenceTimeout(cluster.getAssignments().toString()));
        }
    }

    private void runFault(Consumer<Duration> injection) {
        workload.startClients(Duration.ofMinutes(2));
        scheduler.sleep(choices.drawDuration(4000, 10_000));
        Duration duration =
                choices.drawOneIn(4) ? choices.drawDuration(200, 15_000) : choices.drawDuration(15_000, 30_000);
        injection.accept(duration);
        scheduler.sleep(duration.plus(choices.drawDuration(3000, 15_000)));
    }

    private boolean crashOwnerWithoutZooKeeper() {
        checkState(waitUntil(cluster::isConverged), "the cluster did not converge before the fault");
        Cancellable fault = injector.crashNodeWithoutZooKeeper(getFirstSegmentOwner());
        CompletableFuture<Void> lookup = workload.lookUpFirstSegment();
        boolean isServed = waitUntil(lookup::isDone);
        fault.cancel();
        scheduler.await(lookup);
        return isServed;
    }

    private void runOverlappingFaults() {
        workload.startClients(choices.drawDuration(2000, 120_000));
        Duration endTime = Duration.ZERO;
        for (int count = choices.drawMagnitude(3, 15); count > 0; count--) {
            scheduler.sleep(choices.drawDuration(100, 8000));
            Duration duration = choices.drawDuration(500, 20_000);
            injector.injectFault(choices.drawElement(FaultKind.listOverlappingFaults()), duration);
            endTime = Comparators.max(endTime, simulation.getElapsedTime().plus(duration));
        }
        scheduler.sleep(endTime.minus(simulation.getElapsedTime()).plus(choices.drawDuration(2000, 15_000)));
    }

    /** Returns false if {@code condition} does not hold within {@link #RECOVERY_TIMEOUT}. */
    boolean waitUntil(BooleanSupplier condition) {
        Duration deadline = simulation.getElapsedTime().plus(RECOVERY_TIMEOUT);
        while (!condition.getAsBoolean()) {
            if (simulation.getElapsedTime().compareTo(deadline) > 0) {
                return false;
            }
            scheduler.sleep(POLL_INTERVAL);
        }
        return true;
    }
}
