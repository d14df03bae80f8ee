package io.epochstore.core.command;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.commit.CommitActivity;
import io.epochstore.core.commit.CommitClock;
import io.epochstore.core.commit.CommitListener;
import io.epochstore.core.commit.CommitPacer;
import io.epochstore.core.commit.CommitSettings;
import io.epochstore.core.commit.GroupCommit;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.core.epoch.OneShotTimer;
import io.epochstore.core.epoch.OwnershipConfirmer;
import io.epochstore.core.segment.CommittedState;
import io.epochstore.core.segment.MemoryAccount;
import io.epochstore.core.segment.Snapshot;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Applies an epoch's commands strictly in arrival order. Confined to the epoch's executor.
 *
 * <p>The rows that a command lacks start to load when it arrives, so the loads of queued commands overlap. The queue
 * stops while its head waits for rows or for room in the log; admission to the {@link MemoryAccount} bounds it.
 *
 * <p>Appends whose log chunk is not due yet are deferred, and then applied together. Rows and code are thus fetched into
 * the processor's cache once for each chunk, not for each request.
 */
public final class CommandProcessor {
    private static final int MAX_CONCURRENT_LOADS = 4;

    /** How long no append is deferred after one has lacked a row, so that further loads overlap the commit interval. */
    private static final Duration DEFERRAL_PAUSE = Duration.ofSeconds(10);

    private final EpochContext context;
    private final CommitPacer pacer;
    private final int targetChunkBytes;
    private final CommittedState state;
    private final GroupCommit log;
    private final DuplicateResolver duplicateResolver;
    private final StateMachine machine;
    private final Deque<Command<?>> queue = new ArrayDeque<>();

    /** The serial of the first command that waits for each load, started or not. */
    private final NavigableSet<Long> blockedSerials = new TreeSet<>();

    /** The appends that follow {@code queue}, and have neither a serial nor pinned rows. */
    private final Deque<Command<?>> deferred = new ArrayDeque<>();

    private final OneShotTimer deferralTimer;
    private long deferredPayloadBytes;
    private long deferredChargedBytes;
    private long deferralResumeNanos;
    private boolean processingScheduled;
    private long nextSerial = 1;
    private int runningLoadCount;

    private boolean stopped;

    public CommandProcessor(
            EpochContext context,
            CommitSettings settings,
            CommitActivity activity,
            CommitClock commitClock,
            CommittedState state,
            NameVersions nameVersions,
            MemoryAccount account,
            OwnershipConfirmer confirmer,
            CommitListener listener) {
        this.context = context;
        this.state = state;
        this.targetChunkBytes = settings.targetChunkBytes();
        this.deferralTimer = new OneShotTimer(context.executor(), this::queueDeferred);
        this.deferralResumeNanos = context.environment().clock().nanoTime();
        this.pacer = new CommitPacer(
                settings.policy(), activity, context.environment().clock());
        this.log = new GroupCommit(context, settings, pacer, commitClock, state, account, confirmer, listener);
        this.duplicateResolver = new DuplicateResolver(context, state);
        this.machine = new StateMachine(
                log, duplicateResolver, context.store().containerId(), nameVersions, settings.cachedRowCount());
    }

    /** Returns the lowest uncommitted log slot. Thread-safe. */
    public long getCommittedOffset() {
        return log.getCommittedOffset();
    }

    /** Takes over an admitted command. */
    public void submitCommand(Command<?> command) {
        checkState(!stopped, "epoch %s accepts no more commands", context.epoch());
        deferred.addLast(command);
        if (!(command instanceof AppendCommand appends && tryDefer(appends))) {
            queueDeferred();
        }
    }

    private boolean tryDefer(AppendCommand appends) {
        deferredPayloadBytes += appends.getPayloadBytes();
        deferredChargedBytes += appends.getChargedBytes();
        long delayNanos = pacer.getDelayNanos(deferredPayloadBytes);
        if (delayNanos <= 0
                || deferredChargedBytes >= targetChunkBytes
                || !queue.isEmpty()
                || log.hasOpenChunk()
                || context.environment().clock().nanoTime() - deferralResumeNanos < 0) {
            return false;
        }
        deferralTimer.startIfIdle(pacer.getGracePeriod().plusNanos(delayNanos));
        return true;
    }

    /** Queues the deferred commands, and applies each that can be, while its rows are in the processor's cache. */
    public void queueDeferred() {
        deferralTimer.cancel();
        deferredPayloadBytes = 0;
        deferredChargedBytes = 0;
        while (!deferred.isEmpty()) {
            queueCommand(deferred.removeFirst());
            applyLoadedCommands();
        }
        // Commands that are already in the executor's queue join this row load and log chunk.
        if (!processingScheduled) {
            processingScheduled = true;
            context.executor().execute(() -> {
                processingScheduled = false;
                processQueue();
            });
        }
    }

    private void queueCommand(Command<?> command) {
        long serial = nextSerial++;
        queue.addLast(command);
        boolean loadPlanned = machine.hasUnloadedRows();
        command.pinRows(machine, serial);
        if (!loadPlanned && machine.hasUnloadedRows()) {
            blockedSerials.add(serial);
            if (command instanceof AppendCommand) {
                deferralResumeNanos = context.environment().clock().nanoTime() + DEFERRAL_PAUSE.toNanos();
            }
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
        machine.evictRows(log.getCommittedSerial());
    }

    private void applyLoadedCommands() {
        long endSerial = blockedSerials.isEmpty() ? nextSerial : blockedSerials.first();
        for (long serial = nextSerial - queue.size(); serial < endSerial && log.hasRoom(); serial++) {
            Command<?> command = queue.removeFirst();
            log.beginRequest(command, serial);
            command.execute(machine, serial);
            log.endRequest();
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
        List<Command<?>> unapplied =
                Stream.concat(queue.stream(), deferred.stream()).toList();
        queue.clear();
        deferred.clear();
        deferralTimer.cancel();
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
        duplicateResolver.close(refusal);
        unapplied.forEach(command -> command.fail(refusal));
    }
}
