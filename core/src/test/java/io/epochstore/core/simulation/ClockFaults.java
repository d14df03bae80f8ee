package io.epochstore.core.simulation;

import io.epochstore.core.simulation.SimulatedCluster.Instance;
import java.time.Duration;
import java.util.List;

/** Steps the clocks of the store or of the nodes. Both are never wrong together, which nothing could detect. */
final class ClockFaults {
    /** Includes a skew that is too small to pause retention. */
    private static final List<Duration> SKEWS =
            List.of(Duration.ZERO, Duration.ofSeconds(20), Duration.ofHours(1), Duration.ofHours(300));

    private final RunContext run;

    ClockFaults(RunContext run) {
        this.run = run;
    }

    void stepRandomClock() {
        RandomChoices choices = run.choices();
        Duration skew = choices.drawElement(SKEWS).multipliedBy(choices.drawOneIn(2) ? 1 : -1);
        if (choices.drawOneIn(2)) {
            correctClocks();
            run.store().setClockSkew(skew);
        } else {
            run.store().setClockSkew(Duration.ZERO);
            choices.drawElement(run.cluster().getNodes()).process().setClockSkew(skew);
        }
    }

    void correctClocks() {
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
