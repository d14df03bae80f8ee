package io.epochstore.core.simulation;

import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.core.simulation.SimulatedCluster.Node;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;

/**
 * Steps the clocks of the store or of the nodes, and suspends machines. The store's clock and a node's are never wrong
 * together, which nothing could detect. A suspension affects requests until they execute, so a run has either suspensions or
 * steps of the store's clock.
 */
final class ClockFaults {
    /** Includes a skew that is too small to pause retention. */
    private static final List<Duration> SKEWS =
            List.of(Duration.ZERO, Duration.ofSeconds(20), Duration.ofHours(1), Duration.ofHours(300));

    /** Each exceeds the 3 s by which a commit time may be early without detection, also in combination with a skew. */
    private static final List<Duration> SUSPENSIONS = List.of(Duration.ofSeconds(5), Duration.ofSeconds(10));

    private final RunContext run;
    private final boolean suspendsMachines;
    private boolean ended;

    ClockFaults(RunContext run) {
        this.run = run;
        this.suspendsMachines = run.choices().drawOneIn(3);
    }

    void stepRandomClock() {
        RandomChoices choices = run.choices();
        Duration skew = choices.drawElement(SKEWS).multipliedBy(choices.drawOneIn(2) ? 1 : -1);
        if (!suspendsMachines && choices.drawOneIn(2)) {
            correctClocks();
            run.store().setClockSkew(skew);
        } else {
            run.store().setClockSkew(Duration.ZERO);
            choices.drawElement(run.cluster().getNodes()).process().setClockSkew(skew);
        }
    }

    /**
     * Suspends the machine of {@code node}, if this run has suspensions and no node is paused, so that the workload keeps
     * running. Its wall clock may be set when it resumes.
     */
    void suspendMachine(Node node, Runnable onResumed) {
        SimulatedProcess process = node.process();
        if (!suspendsMachines
                || run.cluster().getNodes().stream()
                        .anyMatch(other -> other.process().isPaused())) {
            return;
        }
        process.suspend();
        run.simulation().schedule(run.choices().drawElement(SUSPENSIONS), () -> {
            process.resume();
            onResumed.run();
            run.history().countIf(!process.isKilled(), RarePath.MACHINE_RESUMED);
            if (ended || run.choices().drawOneIn(3)) {
                process.setClockSkew(Duration.ZERO);
            }
        });
    }

    /** Corrects all clocks, including those of machines that resume later. */
    void endFaults() {
        ended = true;
        correctClocks();
    }

    private void correctClocks() {
        for (Instance instance : run.cluster().getLiveInstances()) {
            run.history()
                    .countIf(
                            instance.container().getStatus().backlog().gc().retentionPaused(),
                            RarePath.RETENTION_PAUSED_BY_CLOCK_SKEW);
        }
        run.store().setClockSkew(Duration.ZERO);
        run.cluster().getNodes().forEach(node -> node.process().setClockSkew(Duration.ZERO));
    }
}
