package io.epochstore.server.simulation;

import com.google.common.collect.Comparators;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.simulation.History.ConvergenceTimeout;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SeedRunner;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One run: the cluster starts, clients work through faults, the faults end, and every segment is read. */
final class ClusterSimulation {
    /** Exceeds the longest keepalive timeout, during which a connection can stay stalled after a fault. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Set<FaultKind> UNSUPPORTED_FAULTS = EnumSet.of(
            FaultKind.NODE_ISOLATED,
            FaultKind.NODE_WITHOUT_PEERS,
            FaultKind.NODE_WITHOUT_SOME_HOSTS,
            FaultKind.NODE_WITHOUT_CLIENTS,
            FaultKind.NODE_WITHOUT_ONE_CLIENT,
            FaultKind.CONNECTION_STALLS);
    private static final long MAX_EVENT_COUNT = 10_000_000;

    private final Simulation simulation;
    private final History history;
    private final RandomChoices choices;
    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Workload workload;
    private final FaultInjector injector;

    record Result(History history, long fingerprint) {}

    private ClusterSimulation(Simulation simulation, History history, Scheduler scheduler) {
        this.simulation = simulation;
        this.history = history;
        this.choices = new RandomChoices(simulation.newRandom());
        this.scheduler = scheduler;
        this.cluster = new SimulatedCluster(
                simulation,
                history,
                choices.random().nextInt(3, 6),
                choices.random().nextInt(2, 9));
        cluster.startProcesses();
        this.workload = new Workload(simulation, cluster, history);
        this.injector = new FaultInjector(simulation, cluster, workload, history);
    }

    /** Prints the lowest failing seed from {@code arguments[0]} to {@code arguments[1]}, for {@code mutants/check}. */
    public static void main(String[] arguments) {
        SeedRunner.exitOnFirstFailure(
                Long.parseLong(arguments[0]),
                Long.parseLong(arguments[1]),
                seed -> Invariant.checkAll(runSeed(seed).history()));
    }

    /** Every third seed has overlapping faults. The others take the kinds of single fault in turn. */
    static Result runSeed(long seed) {
        var simulation = new Simulation(seed, MAX_EVENT_COUNT);
        var history = new History(simulation);
        new RunLog(simulation, history)
                .captureDuring(() -> simulation.run(environment ->
                        new ClusterSimulation(simulation, history, environment.scheduler()).runScenario(seed)));
        return new Result(history, simulation.getFingerprint());
    }

    private void runScenario(long seed) {
        scheduler.await(workload.createSegments());
        if (seed % 3 == 0) {
            runOverlappingFaults();
        } else {
            List<FaultKind> kinds = FaultKind.listSingleFaults();
            FaultKind kind = kinds.get(Math.floorMod(seed - seed / 3, kinds.size()));
            runSingleFault(
                    UNSUPPORTED_FAULTS.contains(kind) && !Boolean.getBoolean("simulation.allFaults")
                            ? FaultKind.CRASH
                            : kind);
        }
        workload.stopClients();
        if (waitUntil(workload::haveLoadTasksEnded)) {
            var _ = workload.sealAndReadSegments();
            waitUntil(() -> history.getCalls().stream().allMatch(call -> call.endTime != null));
        }
        if (!waitUntil(cluster::isConverged)) {
            history.addEvent(new ConvergenceTimeout(cluster.getAssignments().toString()));
        }
    }

    private void runSingleFault(FaultKind kind) {
        workload.startClients(Duration.ofMinutes(2));
        scheduler.sleep(choices.drawDuration(4000, 10_000));
        Duration duration =
                choices.drawOneIn(4) ? choices.drawDuration(200, 15_000) : choices.drawDuration(15_000, 30_000);
        injector.injectFault(kind, duration);
        scheduler.sleep(duration.plus(choices.drawDuration(3000, 15_000)));
    }

    private void runOverlappingFaults() {
        workload.startClients(choices.drawDuration(2000, 120_000));
        Duration endTime = Duration.ZERO;
        for (int count = choices.drawMagnitude(3, 15); count > 0; count--) {
            scheduler.sleep(choices.drawDuration(100, 8000));
            Duration duration = choices.drawDuration(500, 20_000);
            injector.injectFault(choices.drawElement(List.of(FaultKind.values())), duration);
            endTime = Comparators.max(endTime, simulation.getElapsedTime().plus(duration));
        }
        scheduler.sleep(endTime.minus(simulation.getElapsedTime()).plusSeconds(2));
    }

    /** Returns false if {@code condition} does not hold within {@link #RECOVERY_TIMEOUT}. */
    private boolean waitUntil(BooleanSupplier condition) {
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
