package io.epochstore.core.simulation;

import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Slot;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.StoreRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private final Map<EpochKey, Long> recordedOffsets = new HashMap<>();
    private OptionalInt lossyBucket = OptionalInt.empty();

    /** If the store also hides the journal's seal, no response tells a fenced owner of the takeover. */
    private final boolean losesSingleSeals;

    LogLossFaults(RunContext run, ReadFaults readFaults) {
        losesSingleSeals = !readFaults.isEnabled();
        this.run = run;
        cluster = run.cluster();
        choices = run.choices();
        stepsPerLoss = choices.drawMagnitude(1, 20);
        run.store().addObserver(this::observeRequest);
    }

    private void observeRequest(StoreRequest request) {
        if (request.operation() != StoreRequest.Operation.CREATE
                || !(ChunkKey.parse(request.key()).orElse(null) instanceof JournalKey key)) {
            return;
        }
        var store = new ContainerStore(run.store().getBackingStore(), SimulatedCluster.CLUSTER_ID, key.containerId());
        if (JournalRecord.readSlot(store, key) instanceof Slot.Written<JournalRecord> slot) {
            long offset = switch (slot.content()) {
                case JournalRecord.Snapshot snapshot -> snapshot.state().committedLogOffset();
                case JournalRecord.Delta delta ->
                    delta.edits().stream()
                            .mapToLong(edit -> edit instanceof JournalEdit.CommitLog(long endOffset) ? endOffset : 0)
                            .reduce(0, Math::max);
            };
            recordedOffsets.merge(new EpochKey(key.containerId(), key.epoch()), offset, Math::max);
        }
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

    /**
     * Returns whether {@code copy} may belong to a commit in a write set of two, of which only a witness that loses data knows.
     * Any other bucket may be down at the takeover, and that combination is outside the fault model.
     */
    private boolean dependsOnUnreliableWitness(LogKey copy) {
        Map<String, byte[]> objects = run.store().getBackingStore().getObjects();
        return cluster.getWitnessFaults().losesData()
                && copy.epoch() >= cluster.getLatestEpoch(copy.containerId())
                && copy.offset() >= recordedOffsets.getOrDefault(new EpochKey(copy.containerId(), copy.epoch()), 0L)
                && !cluster.getLostObjects().isLogSeal(copy)
                && cluster.findFirstVersion(copy.containerId(), copy.epoch())
                        .filter(epoch -> epoch.listLogCopies(copy.offset()).stream()
                                .allMatch(other -> objects.containsKey(other.format())
                                        && !cluster.getLostObjects().isLogSeal(other)))
                        .isEmpty();
    }

    private boolean isLossTolerated(LogKey copy) {
        return (lossyBucket.equals(OptionalInt.of(copy.bucket())) && !dependsOnUnreliableWitness(copy))
                || (losesSingleSeals
                        && cluster.getLostObjects().isLogSeal(copy)
                        && cluster.findFirstVersion(copy.containerId(), copy.epoch())
                                .filter(epoch -> epoch.placement().logBuckets().size() == 1)
                                .isPresent());
    }
}
