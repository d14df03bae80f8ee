package io.epochstore.core.simulation;

import io.epochstore.core.simulation.History.StoreClockBehind;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Steps the clocks of the store or of the nodes. Both are never wrong together, which nothing could detect. */
final class ClockFaults {
    /** Includes a skew that is too small to pause retention. */
    private static final List<Duration> SKEWS =
            List.of(Duration.ZERO, Duration.ofSeconds(20), Duration.ofHours(1), Duration.ofHours(300));

    private final RunContext run;
    private List<StoreClockBehind> openIntervals = List.of();

    /** By container, the highest epoch that may have started while the store's clock was behind. */
    private final Map<Integer, Long> affectedEpochs = new HashMap<>();

    ClockFaults(RunContext run) {
        this.run = run;
    }

    void stepRandomClock() {
        RandomChoices choices = run.choices();
        Duration skew = choices.drawElement(SKEWS).multipliedBy(choices.drawOneIn(2) ? 1 : -1);
        if (choices.drawOneIn(2)) {
            correctClocks();
            setStoreSkew(skew);
        } else {
            setStoreSkew(Duration.ZERO);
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
        setStoreSkew(Duration.ZERO);
        run.cluster().getNodes().forEach(node -> node.process().setClockSkew(Duration.ZERO));
    }

    private void setStoreSkew(Duration skew) {
        long nowMillis = run.simulation().getTimeMillis();
        for (StoreClockBehind interval : openIntervals) {
            run.history()
                    .addEvent(new StoreClockBehind(
                            interval.containerId(), interval.unaffectedEpoch(), interval.startMillis(), nowMillis));
            long latestEpoch = run.cluster().getLatestEpoch(interval.containerId());
            if (latestEpoch > interval.unaffectedEpoch()) {
                affectedEpochs.put(interval.containerId(), latestEpoch);
            }
        }
        run.store().setClockSkew(skew);
        openIntervals = skew.isNegative()
                ? run.cluster().getContainerIds().stream()
                        .map(id -> new StoreClockBehind(id, findUnaffectedEpoch(id), nowMillis, Long.MAX_VALUE))
                        .toList()
                : List.of();
    }

    private long findUnaffectedEpoch(int containerId) {
        long epoch = run.cluster().getHighestStartedEpoch(containerId);
        return epoch > affectedEpochs.getOrDefault(containerId, 0L) ? epoch : epoch - 1;
    }
}
