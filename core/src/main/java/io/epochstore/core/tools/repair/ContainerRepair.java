package io.epochstore.core.tools.repair;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.recovery.Takeover;
import io.epochstore.core.tools.fsck.Fsck;
import io.epochstore.core.tools.fsck.Problem;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Checks one container, and rebuilds it until a check finds no damage. One task uses it; methods block. */
final class ContainerRepair {
    private static final String OWNER_ID = "repair";
    private static final int MAX_ATTEMPTS = 16;
    private static final Duration CHECKPOINT_TIMEOUT =
            CheckpointSettings.DEFAULT.maxDelay().plusSeconds(2);
    private static final Duration MIN_RESERVATION = Duration.ofSeconds(20);
    private static final long TABLE_BYTES_PER_RESERVED_SECOND = 1_000_000;

    private final Supplier<RepairContext> contexts;
    private final Supplier<Fsck> checks;
    private final Consumer<RepairReport> onReport;
    private final Set<ChunkKey> observedDamage = new HashSet<>();
    private RepairOptions options;
    private int lostRaceCount;
    private Set<ChunkKey> initialFreeKeys = Set.of();

    ContainerRepair(
            Supplier<RepairContext> contexts,
            Supplier<Fsck> checks,
            RepairOptions options,
            Consumer<RepairReport> onReport) {
        this.contexts = contexts;
        this.checks = checks;
        this.options = options;
        this.onReport = onReport;
    }

    void repairContainer() {
        for (int attempt = 1; ; attempt++) {
            RepairContext context = contexts.get();
            checkState(
                    attempt <= MAX_ATTEMPTS,
                    "container %s changed or was still damaged after each of %s attempts",
                    context.getContainerId(),
                    MAX_ATTEMPTS);
            try {
                if (runAttempt(context)) {
                    return;
                }
            } catch (FencedException lostRace) {
                lostRaceCount++;
            }
        }
    }

    /** Returns false if the check must be repeated, for example because damaged metadata has hidden other objects from it. */
    private boolean runAttempt(RepairContext context) {
        var diagnosis = new Diagnosis(context, checks.get(), options, this::isUnchanged);
        List<Problem> createdSeals = diagnosis.createMissingSeals();
        if (!createdSeals.isEmpty()) {
            onReport.accept(new RepairReport(
                    context.getContainerId(),
                    context.isDryRun(),
                    0,
                    createdSeals,
                    createdSeals.stream().map(Problem::subject).toList(),
                    List.of(),
                    List.of(),
                    false,
                    List.of(),
                    List.of(),
                    0));
        }
        if (!diagnosis.needsRebuild()) {
            return true;
        }
        if (waitForCheckpoint(context, diagnosis.findKeysThatAnOwnerResolves())) {
            return false;
        }
        diagnosis.recordDamage();
        context.checkMissingObjects();
        observedDamage.addAll(context.getDamage().keySet());
        if (!context.isDryRun() && diagnosis.isTakeoverLossless()) {
            reserveContainer(context);
        }
        diagnosis.findLostJournalEnd().ifPresent(context::createPlaceholder);
        context.clearAbsences();
        Rebuild.Result result = rebuildLatestEpoch(context, diagnosis);
        // A dry run fences nobody, so the owner may have created an object that was absent.
        if (!context.verifyAbsences() && !context.isDryRun()) {
            return false;
        }
        if (!context.isDryRun()) {
            commitEpoch(context, result);
        } else if (observedDamage.addAll(context.getDamage().keySet())) {
            // A dry run fences nobody, so the owner may have collected an object that seemed to be lost.
            return false;
        }
        onReport.accept(result.report());
        options = new RepairOptions(
                options.check(),
                options.reportedKeys(),
                options.dryRun(),
                false,
                options.hasOneHistory(),
                options.tables(),
                options.pageSize());
        // The check has not reached an epoch whose lost record only the rebuild found.
        return context.isDryRun()
                || (diagnosis.isComplete()
                        && observedDamage.containsAll(context.getDamage().keySet()));
    }

    /** Returns whether nobody has written the container since the first check that found its {@code firstFreeKeys}. */
    private boolean isUnchanged(Set<ChunkKey> firstFreeKeys) {
        if (initialFreeKeys.isEmpty()) {
            initialFreeKeys = firstFreeKeys;
        }
        return initialFreeKeys.equals(firstFreeKeys);
    }

    /** A checkpoint by a running owner loses nothing, whereas fencing that owner would discard the last copy. */
    private boolean waitForCheckpoint(RepairContext context, Set<ChunkKey> damagedKeys) {
        boolean firstObservation = observedDamage.addAll(damagedKeys);
        if (firstObservation) {
            context.getEnvironment().scheduler().sleep(CHECKPOINT_TIMEOUT);
        }
        return firstObservation;
    }

    /** A fenced node reopens its container at once, and would claim each epoch before a rebuild ends. */
    private void reserveContainer(RepairContext context) {
        // A request to the third log bucket may end after the claim, and its result must not count as an absence in the
        // rebuild.
        var takeover = new Takeover(contexts.get().getStore(), context.getEnvironment());
        try {
            // A claim of an epoch that has slots but no record would pass for the origin of those slots.
            long listedEpoch = JournalSalvage.findLatestEpoch(context);
            if (listedEpoch > 0 && context.readEpochRecord(listedEpoch).isEmpty()) {
                context.createPlaceholder(new EpochKey(context.getContainerId(), listedEpoch));
                return;
            }
            long tableBytes = takeover.recoverReadOnly(TakeoverHint.NONE).stream()
                    .flatMap(state -> state.journal().tables().stream())
                    .mapToLong(TableChunkDescriptor::sizeBytes)
                    .sum();
            takeover.claimReserved(
                    OWNER_ID,
                    MIN_RESERVATION
                            .plusSeconds(tableBytes / TABLE_BYTES_PER_RESERVED_SECOND)
                            .multipliedBy(1L << lostRaceCount),
                    /* keepsJournal= */ !UnrecordedChunks.findInLatestEpoch(context)
                            .keys()
                            .isEmpty());
        } catch (CorruptObjectException noTakeoverPossible) {
            // Damage, or the reservation of another repair, already excludes the nodes.
        }
    }

    private Rebuild.Result rebuildLatestEpoch(RepairContext context, Diagnosis diagnosis) {
        long epoch = JournalSalvage.findLatestEpoch(context);
        context.includeRetiredChunks(epoch);
        Set<String> unreliableKeys = new HashSet<>();
        while (true) {
            try {
                Rebuild.Result result = new Rebuild(context, options, epoch)
                        .writeEpoch(unreliableKeys, diagnosis.hasInconsistentRows());
                checkLatest(context, epoch);
                return result;
            } catch (SourceChangedException changed) {
                checkLatest(context, epoch);
                if (!unreliableKeys.add(changed.getFailure().getKey())) {
                    throw changed.getFailure();
                }
            }
        }
    }

    /** A later epoch collects the objects of {@code epoch}, so that their absence is no damage. */
    private static void checkLatest(RepairContext context, long epoch) {
        if (context.getStore().isSuperseded(epoch)) {
            throw new FencedException(
                    new EpochKey(context.getContainerId(), epoch + 1), "another contender claimed the epoch");
        }
    }

    private static void commitEpoch(RepairContext context, Rebuild.Result result) {
        ContainerStore store = context.getStore();
        // The search for the latest epoch needs consecutive records, and a slow contender must not claim a lost one.
        context.getDamage().keySet().stream().filter(EpochKey.class::isInstance).forEach(context::createPlaceholder);
        new Takeover(store, context.getEnvironment())
                .claimRebuilt(
                        OWNER_ID,
                        result.journalEnd(),
                        result.logEnd(),
                        result.repairedLogEnd(),
                        result.snapshot(),
                        result.seals());
    }
}
