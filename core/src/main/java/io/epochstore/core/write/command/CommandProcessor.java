package io.epochstore.core.write.command;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.MemoryAccount;
import io.epochstore.core.state.segment.NodeRuleCache;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.core.write.commit.GroupCommit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Applies an epoch's commands strictly in arrival order. Confined to the epoch's executor.
 *
 * <p>The rows that a command lacks start to load when it arrives, so the loads of queued commands overlap. The queue
 * stops while its head waits for rows, for the rules, for the comparison of its resends or for room in the log; admission to the {@link MemoryAccount} bounds it.
 */
public final class CommandProcessor {
    private static final int MAX_CONCURRENT_LOADS = 4;

    private final EpochContext context;
    private final CommittedState state;
    private final GroupCommit log;
    private final CachedRows rows;
    private final StateMachine machine;
    private final Deque<Command<?>> queue = new ArrayDeque<>();

    /** The serial of the first command that waits for each load, started or not. */
    private final NavigableSet<Long> blockedSerials = new TreeSet<>();

    private boolean processingScheduled;
    private long nextSerial = 1;
    private int runningLoadCount;

    private boolean isLoadingRules;
    private boolean isComparingResends;
    private boolean stopped;

    private record LoadResult(Runnable installRows, Optional<StateMachine.InitialState> counters) {}

    /** Takes ownership of {@code log}. */
    public CommandProcessor(
            EpochContext context,
            CommitSettings settings,
            CommittedState state,
            NameVersions nameVersions,
            RowCacheBudget rowBudget,
            NodeRuleCache.EpochRules rules,
            GroupCommit log) {
        this.context = context;
        this.state = state;
        this.log = log;
        rows = new CachedRows(
                context.store().containerId(),
                settings.cachedRowCount(),
                context.environment().random().nextLong(),
                rowBudget.openShare(() -> context.executor().execute(this::processQueue)),
                rules);
        machine = new StateMachine(log, context.store().containerId(), nameVersions, rows);
    }

    /** Takes over an admitted command. */
    public void submitCommand(Command<?> command) {
        checkState(!stopped, "epoch %s accepts no more commands", context.epoch());
        queueCommand(command);
        scheduleProcessing();
    }

    /** Commands that are already in the executor's queue join this row load and log chunk. */
    private void scheduleProcessing() {
        if (!processingScheduled) {
            processingScheduled = true;
            context.executor().execute(() -> {
                processingScheduled = false;
                processQueue();
            });
        }
    }

    /** Also applies the command if it can, while its rows are in the processor's cache. */
    private void queueCommand(Command<?> command) {
        long serial = nextSerial++;
        queue.addLast(command);
        log.announceRequest(serial);
        boolean loadPlanned = rows.hasUnloadedRows();
        command.pinRows(rows, serial);
        if (queue.size() > 1 && command instanceof AppendCommand append) {
            append.markQueued();
        }
        if (!loadPlanned && rows.hasUnloadedRows()) {
            blockedSerials.add(serial);
        }
        applyLoadedCommands();
        if (!queue.isEmpty()) {
            command.detachPayloads(context.allocator());
        }
    }

    /** Makes all possible progress. Call it after each commit and each published checkpoint. */
    public void processQueue() {
        if (stopped) {
            return;
        }
        startLoad();
        if (!log.hasRoom()) {
            log.writeIfDue();
        }
        applyLoadedCommands();
        log.writeIfDue();
        rows.evictRows(log.getCommittedSerial());
    }

    private void applyLoadedCommands() {
        long endSerial = blockedSerials.isEmpty() ? nextSerial : blockedSerials.first();
        for (long serial = nextSerial - queue.size();
                serial < endSerial && log.hasRoom() && !isLoadingRules && !isComparingResends;
                serial++) {
            if (queue.element() instanceof AppendCommand append
                    && !append.listUncomparedDuplicates(rows.writers).isEmpty()) {
                startComparison(endSerial - serial);
                break;
            }
            if (!rows.rules.tryPrepareCommand(serial)) {
                startRuleLoad();
                break;
            }
            Command<?> command = queue.removeFirst();
            log.beginRequest(command, serial);
            command.execute(machine, serial);
            log.endRequest();
        }
        rows.rules.releaseRules();
    }

    /**
     * Compares the resends of the first {@code loadedCount} commands with their originals. No later append of a writer may apply before
     * that, since it must fail if a resend differs.
     */
    private void startComparison(long loadedCount) {
        Map<AppendCommand, List<Duplicate>> duplicatesByCommand = new LinkedHashMap<>();
        for (Command<?> command : Iterables.limit(queue, Math.toIntExact(loadedCount))) {
            if (command instanceof AppendCommand append) {
                duplicatesByCommand.put(append, append.listUncomparedDuplicates(rows.writers));
            }
        }
        duplicatesByCommand.values().removeIf(List::isEmpty);
        List<Duplicate> allDuplicates = ImmutableList.copyOf(Iterables.concat(duplicatesByCommand.values()));
        List<LogHeader> uncommitted = log.listUncommittedHeaders();
        isComparingResends = true;
        long firstSerial = nextSerial - queue.size();
        context.startTask(
                "compare-resends",
                () -> DuplicateLookup.findOutcomes(state, context.epoch(), uncommitted, allDuplicates),
                getOutcome -> {
                    // After takeUnapplied, the commands may belong to another epoch.
                    if (!queue.isEmpty() && nextSerial - queue.size() == firstSerial) {
                        duplicatesByCommand.forEach(
                                (command, duplicates) -> command.addComparisons(duplicates, getOutcome));
                    }
                    isComparingResends = false;
                    processQueue();
                });
    }

    /** The task keeps the memory of the loaded rules until the waiting commands have used them. */
    private void startRuleLoad() {
        isLoadingRules = true;
        RuleCache.Load load = rows.rules.planLoad();
        boolean needsCounters = !machine.hasCounters();
        context.startTask("load-rules", () -> {
            try {
                // A change of rules loads no row, but needs a commit time like every operation.
                Optional<StateMachine.InitialState> counters = readCounters(needsCounters);
                var _ = state.read(snapshot -> load.readRules(
                        snapshot,
                        rules -> finishRuleLoad(() -> {
                            counters.ifPresent(machine::installCounters);
                            load.installRules(rules);
                        })));
            } catch (CorruptObjectException failure) {
                finishRuleLoad(() -> load.installFailure(context.damage().toMutationError(failure)));
            }
        });
    }

    /** Runs {@code installResult} and the waiting commands on the executor, and blocks meanwhile. */
    private void finishRuleLoad(Runnable installResult) {
        var finished = new CompletableFuture<Void>();
        context.executor().execute(() -> {
            try {
                installResult.run();
                isLoadingRules = false;
                processQueue();
            } finally {
                rows.rules.releaseRules();
                finished.complete(null);
            }
        });
        context.getScheduler().await(finished);
    }

    private void startLoad() {
        if (!rows.hasUnloadedRows() || runningLoadCount == MAX_CONCURRENT_LOADS) {
            return;
        }
        runningLoadCount++;
        Long blockedSerial = blockedSerials.last();
        RowLoad load = rows.planLoad();
        boolean needsCounters = !machine.hasCounters();

        context.startTask("load-rows", () -> readRows(load, needsCounters), result -> {
            result.installRows().run();
            result.counters().ifPresent(machine::installCounters);
            runningLoadCount--;
            blockedSerials.remove(blockedSerial);
            processQueue();
        });
    }

    /** Blocks. No row is usable without the counters, since every operation needs a commit time. */
    private LoadResult readRows(RowLoad load, boolean needsCounters) {
        try {
            return new LoadResult(load.readRows(context, state), readCounters(needsCounters));
        } catch (CorruptObjectException failure) {
            return new LoadResult(
                    () -> load.installFailure(context.damage().toMutationError(failure)), Optional.empty());
        }
    }

    private Optional<StateMachine.InitialState> readCounters(boolean needsCounters) {
        return needsCounters
                ? Optional.of(state.read(snapshot -> StateMachine.InitialState.load(snapshot, context.epoch())))
                : Optional.empty();
    }

    /** Stops applying commands, and returns those not applied; the caller fails them or passes them on. */
    public List<Command<?>> takeUnapplied() {
        stopped = true;
        List<Command<?>> unapplied = List.copyOf(queue);
        queue.clear();
        rows.rules.unpinRules();
        return unapplied;
    }

    /** After {@link #takeUnapplied()}: commits what can get a log slot now. */
    public CompletableFuture<Void> drain() {
        checkState(stopped, "epoch %s still accepts commands", context.epoch());
        return log.drain();
    }

    /** Undoes {@link #takeUnapplied()}, whose commands the caller submits again. */
    public void resumeProcessing() {
        stopped = false;
        scheduleProcessing();
    }

    /** Fails every unanswered command. Idempotent. */
    public void close(ContainerException refusal) {
        List<Command<?>> unapplied = takeUnapplied();
        rows.close();
        log.close(refusal);
        unapplied.forEach(command -> command.fail(refusal));
    }
}
