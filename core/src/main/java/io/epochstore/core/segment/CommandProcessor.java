package io.epochstore.core.segment;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.ContainerException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Applies an epoch's commands strictly in arrival order. Confined to the epoch's executor.
 *
 * <p>The rows that a command lacks start to load when it arrives, so the loads of queued commands overlap. The queue
 * stops while its head waits for rows or for room in the log; admission to the {@link MemoryAccount} bounds it.
 */
public final class CommandProcessor {
    private static final int MAX_CONCURRENT_LOADS = 4;

    private final EpochContext context;
    private final CommittedState state;
    private final GroupCommit log;
    private final StateMachine machine;
    private final Deque<Command<?>> queue = new ArrayDeque<>();

    /** The serial of the first command that waits for each load, started or not. */
    private final NavigableSet<Long> blockedSerials = new TreeSet<>();

    private long nextSerial = 1;
    private int runningLoadCount;
    private boolean suspended;
    private boolean stopped;

    public CommandProcessor(
            EpochContext context,
            CommitSettings settings,
            CommitActivity activity,
            CommitClock commitClock,
            CommittedState state,
            MemoryAccount account,
            OwnershipConfirmer confirmer,
            CommitListener listener) {
        this.context = context;
        this.state = state;
        var pacer = new CommitPacer(
                settings.policy(), activity, context.environment().clock());
        this.log = new GroupCommit(context, settings, pacer, commitClock, state, account, confirmer, listener);
        this.machine = new StateMachine(log, context.store().containerId(), context.epoch(), settings.cachedRowCount());
    }

    /** Returns the lowest uncommitted log slot. Thread-safe. */
    public long getCommittedOffset() {
        return log.getCommittedOffset();
    }

    /**
     * Applies no command until the blocking {@code recordStartTime} has returned in a task. Its argument is above every
     * commit time of earlier epochs, and at most every commit time of this one. Call it before the first command.
     */
    public void suspendUntilRecorded(LongConsumer recordStartTime, Runnable onResumed) {
        checkState(nextSerial == 1, "epoch %s already has %s commands", context.epoch(), nextSerial - 1);
        suspended = true;
        context.startTask(
                "record-start-time",
                () -> {
                    long startMillis = state.read(Snapshot::loadCounters).lastCommitTimeMillis() + 1;
                    recordStartTime.accept(startMillis);
                    return startMillis;
                },
                startMillis -> {
                    log.advanceCommitTime(startMillis);
                    suspended = false;
                    onResumed.run();
                    processQueue();
                });
    }

    /**
     * Queues an admitted command, and applies it at once if it can, while its rows are in the processor's cache. Call {@link #processQueue()} after the last of a series.
     */
    public void enqueue(Command<?> command) {
        checkState(!stopped, "epoch %s accepts no more commands", context.epoch());

        long serial = nextSerial++;
        queue.addLast(command);
        boolean loadPlanned = machine.hasUnloadedRows();
        command.pinRows(machine, serial);
        if (!loadPlanned && machine.hasUnloadedRows()) {
            blockedSerials.add(serial);
        }
        applyLoadedCommands();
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
        machine.evictRows(log.getCommittedSerial());
    }

    private void applyLoadedCommands() {
        long endSerial = blockedSerials.isEmpty() ? nextSerial : blockedSerials.first();
        for (long serial = nextSerial - queue.size(); !suspended && serial < endSerial && log.hasRoom(); serial++) {
            log.applyCommand(queue.removeFirst(), serial, machine);
        }
    }

    private void startLoad() {
        if (!machine.hasUnloadedRows() || runningLoadCount == MAX_CONCURRENT_LOADS) {
            return;
        }
        runningLoadCount++;
        Long blockedSerial = blockedSerials.last();
        Function<Snapshot, Runnable> query = machine.planLoad();
        context.startTask("load-rows", () -> state.read(query), installRows -> {
            installRows.run();
            runningLoadCount--;
            blockedSerials.remove(blockedSerial);
            processQueue();
        });
    }

    /** Stops applying commands, and returns those not applied; the caller fails them or passes them on. */
    public List<Command<?>> takeUnapplied() {
        stopped = true;
        List<Command<?>> unapplied = List.copyOf(queue);
        queue.clear();
        return unapplied;
    }

    /** After {@link #takeUnapplied()}: commits what can get a log slot now, and fails the rest with {@code refusal}. */
    public CompletableFuture<Void> drain(ContainerException refusal) {
        checkState(stopped, "epoch %s still accepts commands", context.epoch());
        return log.drain(refusal);
    }

    /** Fails every unanswered command. Idempotent. */
    public void close(ContainerException refusal) {
        List<Command<?>> unapplied = takeUnapplied();
        log.close(refusal);
        unapplied.forEach(command -> command.fail(refusal));
    }
}
