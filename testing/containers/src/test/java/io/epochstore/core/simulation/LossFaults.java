package io.epochstore.core.simulation;

import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.recovery.LossProof;
import io.epochstore.core.simulation.SimulatedCluster.Instance;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.StoreRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * In half of the runs, makes the store lose one journal object of an epoch, its last log chunk, a run of earlier ones, or the
 * whole epoch. Half of the other runs have {@link LogLossFaults}.
 */
final class LossFaults {
    private static final int STEPS_PER_RESTORE = 40;
    private static final int DELETES_PER_LOSS = 10;

    private final RunContext run;
    private final SimulatedCluster cluster;
    private final RandomChoices choices;
    private final int stepsPerLoss;
    private final boolean losesRuns;
    private final Set<EpochKey> affectedEpochs = new HashSet<>();
    private final Optional<LogLossFaults> logLosses;
    private boolean enabled;

    LossFaults(RunContext run, ReadFaults readFaults) {
        // One wrong 404 could hide the only slot that proves the loss of a run.
        losesRuns = !readFaults.isEnabled();
        this.run = run;
        cluster = run.cluster();
        choices = run.choices();
        enabled = choices.drawOneIn(2);
        cluster.getSecondClaimants().setEnabled(!enabled);
        logLosses =
                !enabled && choices.drawOneIn(2) ? Optional.of(new LogLossFaults(run, readFaults)) : Optional.empty();
        stepsPerLoss = choices.drawMagnitude(10, 100);
        run.store().addObserver(this::observeRequest);
    }

    void runStep() {
        cluster.getWitnessFaults().runStep(run.history());
        logLosses.ifPresent(LogLossFaults::runStep);
        List<Instance> instances = cluster.getLiveInstances();
        if (!enabled || instances.isEmpty()) {
            return;
        }
        if (choices.drawOneIn(STEPS_PER_RESTORE)) {
            run.history()
                    .countIf(
                            instances.stream()
                                    .anyMatch(instance ->
                                            instance.container().getStatus().state() == ContainerStatus.State.DAMAGED),
                            RarePath.TAKEOVER_STOPPED_BY_DAMAGE);
            cluster.getLostObjects().restoreBlockingObjects(run.simulation().getTimeMillis());
        }
        if (choices.drawOneIn(stepsPerLoss)) {
            Instance owner = choices.drawElement(instances);
            loseOncePerEpoch(
                    owner,
                    position -> (choices.drawOneIn(2) && tryLoseTail(owner, position))
                            || (losesRuns && choices.drawOneIn(2) && tryLoseRun(owner, position))
                            || tryLoseJournalSlot(
                                    owner, position, choices.random().nextInt(-3, 2)));
        }
    }

    /** From now on, a lost record is restored as soon as a delayed PUT proves its loss. */
    void endFaults() {
        cluster.getWitnessFaults().endFaults();
        enabled = false;
        cluster.getSecondClaimants().setEnabled(false);
        cluster.getLostObjects().restoreBlockingObjects(run.simulation().getTimeMillis());
        run.store().addObserver(request -> {
            if (request.operation() == StoreRequest.Operation.CREATE
                    && request.key().contains("/journal/")) {
                cluster.getLostObjects().restoreBlockingObjects(run.simulation().getTimeMillis());
            }
        });
    }

    /** The loss of the last record matters most directly after a collection. */
    private void observeRequest(StoreRequest request) {
        if (enabled && request.operation() == StoreRequest.Operation.DELETE && choices.drawOneIn(DELETES_PER_LOSS)) {
            Instance owner = cluster.getAssignedInstance(
                    ChunkKey.parse(request.key()).orElseThrow().containerId());
            loseOncePerEpoch(owner, position -> tryLoseJournalSlot(owner, position, -1));
        }
    }

    private void loseOncePerEpoch(Instance owner, Predicate<TakeoverHint> tryLose) {
        TakeoverHint position = owner.container().getStatus().hint();
        var epoch = new EpochKey(owner.containerId(), position.epoch());
        if (owner.isAlive() && position.isCommitted() && !affectedEpochs.contains(epoch) && tryLose.test(position)) {
            affectedEpochs.add(epoch);
        }
    }

    /** Loses one of the owner's last records or, if it is fenced, one of its seals. */
    private boolean tryLoseJournalSlot(Instance owner, TakeoverHint position, int distance) {
        long offset = Math.max(0, position.journalOffset() + distance);
        JournalKey key = cluster.findFirstVersion(owner.containerId(), position.epoch())
                .map(epoch -> epoch.getJournalKey(offset))
                .orElse(null);
        if (key == null || findStoredKeys(key.format()::equals).isEmpty()) {
            return false;
        }
        cluster.getLostObjects().loseJournalSlot(key);
        if (offset < position.journalOffset() && choices.drawOneIn(2)) {
            cluster.restartNode(owner.node());
        }
        return true;
    }

    /** A contender that has already started would have another hint, so there must be none before a loss in the log. */
    private boolean hasContender(Instance owner, TakeoverHint position) {
        int containerId = owner.containerId();
        return position.epoch() != cluster.getLatestEpoch(containerId)
                || cluster.getSecondClaimants().wasClaimSent(containerId, position.epoch() + 1)
                || cluster.getLostObjects().findHint(containerId).isPresent()
                || cluster.getLiveInstances().stream()
                        .anyMatch(other -> other.containerId() == containerId && !other.equals(owner));
    }

    /** Loses the log slots below the last committed one, as many as a takeover probes. No takeover then gets a hint. */
    private boolean tryLoseRun(Instance owner, TakeoverHint position) {
        int containerId = owner.containerId();
        long survivorOffset = position.logOffset() - 1;
        long firstOffset = Math.max(0, survivorOffset - Format.LOG_WINDOW);
        JournalState epoch =
                cluster.findFirstVersion(containerId, position.epoch()).orElse(null);
        if (epoch == null || firstOffset >= survivorOffset || hasContender(owner, position)) {
            return false;
        }
        var store = new ContainerStore(run.store().getBackingStore(), SimulatedCluster.CLUSTER_ID, containerId);
        boolean proven = epoch.listLogCopies(survivorOffset).stream()
                .anyMatch(copy -> LossProof.find(
                                copy.withOffset(survivorOffset - 1), copy, LossProof.readSlot(store, copy))
                        .isPresent());
        List<String> runKeys = LongStream.range(firstOffset, survivorOffset)
                .mapToObj(epoch::listLogCopies)
                .flatMap(copies -> copies.stream().map(LogKey::format))
                .toList();
        List<String> keys = findStoredKeys(runKeys::contains);
        if (!proven || keys.isEmpty()) {
            return false;
        }
        run.history().getRarePaths().add(RarePath.RUN_OF_LOG_SLOTS_LOST);
        // An error names a slot by its first copy, which may never have been written.
        runKeys.forEach(key -> run.history().addEvent(new History.ObjectLost(key)));
        cluster.restartNode(owner.node());
        cluster.getLostObjects().loseTail(containerId, TakeoverHint.NONE, keys);
        return true;
    }

    private boolean tryLoseTail(Instance owner, TakeoverHint position) {
        int containerId = owner.containerId();
        if (hasContender(owner, position)) {
            return false;
        }
        boolean wholeEpoch = position.logOffset() == 0 || choices.drawOneIn(3);
        List<String> keys = wholeEpoch
                ? findStoredKeys(key -> ChunkKey.parse(key)
                        .filter(chunk -> chunk.containerId() == containerId && chunk.epoch() == position.epoch())
                        .isPresent())
                : findStoredKeys(key -> ChunkKey.parse(key).orElseThrow() instanceof LogKey copy
                        && copy.equals(
                                new LogKey(containerId, position.epoch(), position.logOffset() - 1, copy.bucket())));
        if (keys.isEmpty()) {
            return false;
        }
        run.history().getRarePaths().add(wholeEpoch ? RarePath.LATEST_EPOCH_LOST : RarePath.LAST_LOG_CHUNK_LOST);
        if (!wholeEpoch) {
            // An error names a slot by its first copy, which may never have been written.
            cluster.findFirstVersion(containerId, position.epoch())
                    .ifPresent(epoch -> run.history()
                            .addEvent(new History.ObjectLost(epoch.listLogCopies(position.logOffset() - 1)
                                    .getFirst()
                                    .format())));
        }
        cluster.restartNode(owner.node());
        // A journal record replaces an unavailable witness for a chunk with one copy.
        boolean hasOneCopy = cluster.findFirstVersion(containerId, position.epoch())
                .filter(epoch -> epoch.listLogCopies(0).size() == 1)
                .isPresent();
        boolean isWitnessed = cluster.getWitnessFaults().isReliable()
                || (!wholeEpoch && hasOneCopy && cluster.getWitnessFaults().tryKeepData());
        run.history().countIf(isWitnessed, RarePath.LOSS_KNOWN_ONLY_TO_WITNESS);
        cluster.getLostObjects().loseTail(containerId, isWitnessed ? TakeoverHint.NONE : position, keys);
        return true;
    }

    private List<String> findStoredKeys(Predicate<String> filter) {
        return run.store().getBackingStore().getObjects().keySet().stream()
                .filter(filter)
                .toList();
    }
}
