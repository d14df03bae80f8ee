package io.epochstore.core.simulation;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.simulator.RandomChoices;
import java.util.List;
import java.util.OptionalInt;

/**
 * Makes one of three log buckets lose objects repeatedly, without an outage, and makes a log of one copy lose its seals.
 * Under a reliable witness, all fences are lost too.
 * Must not run beside the loss of journal slots: only one of these faults at a time is survived.
 */
final class LogLossFaults {
    private static final int LOSSES_PER_LOST_IDENTITY = 100;

    private final RunContext run;
    private final SimulatedCluster cluster;
    private final RandomChoices choices;
    private final int stepsPerLoss;
    private OptionalInt lossyBucket = OptionalInt.empty();

    /** If the store also hides the journal's seal, no response tells a fenced owner of the takeover. */
    private final boolean losesSingleSeals;

    LogLossFaults(RunContext run, ReadFaults readFaults) {
        losesSingleSeals = !readFaults.isEnabled();
        this.run = run;
        cluster = run.cluster();
        choices = run.choices();
        stepsPerLoss = choices.drawMagnitude(1, 20);
    }

    void runStep() {
        if (!choices.drawOneIn(stepsPerLoss)) {
            return;
        }
        List<Integer> logBuckets = cluster.getBuckets().listLogBuckets();
        if (lossyBucket.isEmpty() && logBuckets.size() > 1) {
            lossyBucket = OptionalInt.of(choices.drawElement(logBuckets));
            cluster.getBuckets().setLossyBucket(lossyBucket.getAsInt());
        }
        boolean losesAll = choices.drawOneIn(2);
        for (String key : List.copyOf(run.store().getBackingStore().getObjects().keySet())) {
            if (key.contains("/log/")
                    && ChunkKey.parse(key).orElseThrow() instanceof LogKey copy
                    && isLossTolerated(copy)
                    && (losesAll || choices.drawOneIn(2))) {
                cluster.getLostObjects().loseLogCopy(copy);
            } else if (key.contains("/fence/") && cluster.getWitnessFaults().isReliable()) {
                cluster.getLostObjects().loseFence(key);
            }
        }
        if (lossyBucket.isPresent() && choices.drawOneIn(LOSSES_PER_LOST_IDENTITY)) {
            cluster.getBuckets().loseIdentity();
        }
    }

    private boolean isLossTolerated(LogKey copy) {
        return lossyBucket.equals(OptionalInt.of(copy.bucket()))
                || (losesSingleSeals
                        && cluster.getLostObjects().isLogSeal(copy)
                        && cluster.findFirstVersion(copy.containerId(), copy.epoch())
                                .filter(epoch -> epoch.placement().logBuckets().size() == 1)
                                .isPresent());
    }
}
