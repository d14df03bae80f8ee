package io.epochstore.repair;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.metadata.LostAndFoundRow;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.recovery.HistoryBoundary;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.Problem;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Checks one container, and rebuilds it until a check finds no damage. One task uses it; methods block. */
final class ContainerRepair {
    private static final String AUTHOR = "repair";
    private static final int MAX_ATTEMPTS = 16;
    private static final Duration CHECKPOINT_TIMEOUT =
            CheckpointSettings.DEFAULT.maxDelay().plusSeconds(2);
    private static final Duration COMMIT_POLL_INTERVAL = Duration.ofSeconds(1);

    /** Creates the context of one attempt. */
    interface ContextFactory {
        RepairContext createContext(boolean dryRun);
    }

    private final ContextFactory contexts;
    private final Supplier<Fsck> checks;
    private final RepairOptions options;
    private final Consumer<RepairReport> onReport;
    private final ReportedKeys reportedKeys;
    private final Set<ChunkKey> observedDamage = new HashSet<>();
    private boolean hasCommitted;
    /** Whether the previous attempt has ended the history without a commit, so that the container has no state to inspect. */
    private boolean isDecisionUnfinished;

    ContainerRepair(
            ContextFactory contexts, Supplier<Fsck> checks, RepairOptions options, Consumer<RepairReport> onReport) {
        this.contexts = contexts;
        this.checks = checks;
        this.options = options;
        this.onReport = onReport;
        reportedKeys = new ReportedKeys(options.reportedKeys());
    }

    void repairContainer() {
        for (int attempt = 1; ; attempt++) {
            RepairContext context = contexts.createContext(options.dryRun());
            checkState(
                    attempt <= MAX_ATTEMPTS,
                    "container %s changed or was still damaged after each of %s attempts",
                    context.getContainerId(),
                    MAX_ATTEMPTS);
            long startNanos = context.getEnvironment().clock().nanoTime();
            try {
                if (options.decision()
                        .map(decision -> tryDecide(context, decision))
                        .orElseGet(() -> tryRepair(context))) {
                    return;
                }
            } catch (FencedException lostRace) {
                waitForOtherRepair(
                        context,
                        Duration.ofNanos(context.getEnvironment().clock().nanoTime() - startNanos));
            }
        }
    }

    /** Returns false if the check must be repeated, for example because damaged metadata has hidden other objects from it. */
    private boolean tryRepair(RepairContext context) {
        var diagnosis = new Diagnosis(context, checks.get(), reportedKeys);
        List<Problem> createdSeals = diagnosis.createMissingSeals();
        if (!createdSeals.isEmpty()) {
            onReport.accept(RepairReport.ofCreatedSeals(context.getContainerId(), context.isDryRun(), createdSeals));
        }
        if (!diagnosis.needsRebuild() && (hasCommitted || !diagnosis.lacksBytes() || !canRecoverBytes())) {
            return true;
        }
        // A checkpoint by a running owner loses nothing, whereas fencing that owner would discard the last copy.
        if (observedDamage.addAll(diagnosis.findKeysThatAnOwnerResolves())) {
            context.getEnvironment().scheduler().sleep(CHECKPOINT_TIMEOUT);
            return false;
        }
        diagnosis.recordDamage();
        observedDamage.addAll(context.getDamage().keySet());
        Optional<RepairReport> report = tryRebuild(context);
        // A dry run fences nobody, so the owner may have collected an object that seemed to be lost.
        if (report.isEmpty()
                || (context.isDryRun()
                        && observedDamage.addAll(context.getDamage().keySet()))) {
            return false;
        }
        hasCommitted = true;
        onReport.accept(report.get());
        return context.isDryRun()
                || (diagnosis.isComplete()
                        && observedDamage.containsAll(context.getDamage().keySet()));
    }

    private boolean tryDecide(RepairContext context, Decision decision) {
        int containerId = context.getContainerId();
        if (!isDecisionUnfinished && !hasEffect(context, decision)) {
            return true;
        }
        Optional<RepairReport> report = tryRebuild(context);
        isDecisionUnfinished = report.isEmpty();
        report.ifPresent(committed -> {
            onReport.accept(committed);
            checkState(
                    committed.damagedObjects().isEmpty()
                            && (committed.released() || !(decision instanceof Decision.Release)),
                    "container %s had new damage or new entries for lost+found. Read its report, and repeat the command",
                    containerId);
        });
        return report.isPresent();
    }

    private static boolean hasEffect(RepairContext context, Decision decision) {
        return new ContainerInspector(context.getStore(), context.getEnvironment(), new BlockCache(0))
                .runQuery(
                        version -> DecisionApplier.hasEffect(decision, context.getContainerId(), version.toSnapshot()));
    }

    /** Returns whether the store now has bytes that an earlier repair has lacked. Writes nothing. */
    private boolean canRecoverBytes() {
        return tryRebuild(contexts.createContext(/* dryRun= */ true))
                .filter(report -> report.recoveredBytes() > 0
                        || report.lostAndFound().stream()
                                .anyMatch(entry -> entry.reason() == LostAndFoundRow.Reason.NO_SEGMENT))
                .isPresent();
    }

    /** Returns empty if an object that was absent has become readable. */
    private Optional<RepairReport> tryRebuild(RepairContext context) {
        if (context.isDryRun()) {
            HistoryBoundary.End end = HistoryBoundary.findEnd(context.getStore(), context.getEnvironment());
            Survey survey = Survey.read(context, end.lastEpoch(), end.isImport(), Duration.ZERO);
            var writer = new EpochWriter(context, survey.ancestry().getLatestEpoch() + 1, options.tables());
            RepairReport report =
                    Rebuild.writeTables(context, options, survey, writer).report();
            // The owner may have created an object that was absent.
            var _ = context.verifyAbsences();
            return Optional.of(report);
        }
        NewHistory history = NewHistory.begin(context.getStore(), context.getEnvironment(), AUTHOR, 0);
        context.clearAbsences();
        Survey survey = Survey.read(context, history.getEndedEpoch(), history.isImport(), history.getStoreClockWait());
        Rebuild.Result result = Rebuild.writeTables(
                context, options, survey, new EpochWriter(context, history.getFirstEpoch(), options.tables()));
        if (!context.verifyAbsences()) {
            return Optional.empty();
        }
        return Optional.of(result.report()
                .withCommit(history.commit(
                        result.tables(),
                        survey.ancestry().getLatestEpoch(),
                        result.accountedLogEnd(),
                        result.renewal(),
                        _ -> {})));
    }

    /** Another attempt would prevent the commit of the repair that has overtaken this one, which needs about {@code duration} too. */
    private static void waitForOtherRepair(RepairContext context, Duration duration) {
        for (long remainingPolls = 2 * duration.dividedBy(COMMIT_POLL_INTERVAL) + 2;
                remainingPolls > 0
                        && HistoryBoundary.findEnd(context.getStore(), context.getEnvironment())
                                .isUnfinished();
                remainingPolls--) {
            context.getEnvironment().scheduler().sleep(COMMIT_POLL_INTERVAL);
        }
    }
}
