package io.epochstore.core.segment;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.log.LogBatch;
import io.epochstore.core.log.LogChunk;
import io.epochstore.core.log.LogOperation;
import io.epochstore.core.log.LogWriter;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects operations into log chunks, and answers commands when it is safe. Confined to the epoch's executor.
 *
 * <p>A reply waits for every operation applied before it, and for proof of ownership after its request arrived. The
 * commit of the open chunk gives both, since its first PUT has not begun. A command that finds no open chunk and adds
 * nothing to one (a retry or a rejection) waits for an ownership probe and for the chunks already in flight.
 */
final class GroupCommit implements LogWriter.Listener {
    /** Bounds the part of a log chunk that is not charged to its operations. */
    private static final int CHUNK_OVERHEAD_BYTES = 256;

    private final EpochContext context;
    private final CommitClock commitClock;
    private final CommitSettings settings;
    private final CommitPacer pacer;
    private final CommittedState state;
    private final MemoryAccount account;
    private final OwnershipConfirmer confirmer;
    private final CommitListener listener;
    private final LogWriter writer;
    private final Deque<Group> inFlight = new ArrayDeque<>();
    private final Set<Command<?>> unconfirmed = new LinkedHashSet<>();
    private final OneShotTimer timer;
    private LogBatch openBatch = new LogBatch();
    private Group open = new Group();

    private long commitTimeMillis;
    private long appliedSerial;

    private @Nullable CompletableFuture<Void> drained;
    private volatile long committedOffset;

    /** The commands that the commit of one log chunk answers. */
    private static final class Group {
        final List<Command<?>> commands = new ArrayList<>();
        long firstSerial;
        long chargedBytes;
        long payloadBytes;
        long writeNanos;
    }

    GroupCommit(
            EpochContext context,
            CommitSettings settings,
            CommitPacer pacer,
            CommitClock commitClock,
            CommittedState state,
            MemoryAccount account,
            OwnershipConfirmer confirmer,
            CommitListener listener) {
        this.context = context;
        this.commitClock = commitClock;
        this.settings = settings;
        this.state = state;
        this.account = account;
        this.confirmer = confirmer;
        this.listener = listener;
        this.timer = new OneShotTimer(context.executor(), this::writeIfDue);
        this.pacer = pacer;
        this.writer = new LogWriter(
                context.store(),
                context.epoch(),
                context.allocator(),
                context.getScheduler(),
                context.executor(),
                this);
    }

    /** Returns the lowest uncommitted log slot. Thread-safe. */
    long getCommittedOffset() {
        return committedOffset;
    }

    /** Returns the highest serial up to which all commands are applied and all their operations committed. */
    long getCommittedSerial() {
        Group oldest = inFlight.isEmpty() ? open : inFlight.getFirst();
        return oldest.commands.isEmpty() ? appliedSerial : oldest.firstSerial - 1;
    }

    boolean hasOpenChunk() {
        return !openBatch.isEmpty();
    }

    boolean hasRoom() {
        return open.chargedBytes < settings.maxChunkBytes();
    }

    /** Keeps commit times from decreasing, across epochs too, so that a lookup by time can use binary search. */
    void advanceCommitTime(long timeMillis) {
        commitTimeMillis = Math.max(commitTimeMillis, timeMillis);
        commitClock.raiseAnchor(timeMillis);
    }

    void addOperation(LogOperation operation, int chargeBytes) {
        openBatch.add(operation);
        chargeOperation(chargeBytes);
    }

    void addAppend(LogOperation.AppendData append, ByteBuf payloads, int payloadIndex) {
        openBatch.addAppend(append, payloads, payloadIndex);
        open.payloadBytes += append.length();
        chargeOperation(append.length() + MemoryAccount.OPERATION_BYTES);
    }

    private void chargeOperation(int bytes) {
        open.commands.getLast().transferCharge(bytes);
        open.chargedBytes += bytes;
    }

    /** Applies {@code command}, and takes over the duty to answer it. */
    void applyCommand(Command<?> command, long serial, StateMachine machine) {
        if (open.commands.isEmpty()) {
            open.firstSerial = serial;
        }
        open.commands.add(command);
        command.execute(machine, serial);
        appliedSerial = serial;
        if (openBatch.isEmpty()) {
            open.commands.clear();
            replyAfterConfirmation(command);
        } else if (open.chargedBytes >= settings.targetChunkBytes()) {
            writeIfDue();
        }
    }

    private void replyAfterConfirmation(Command<?> command) {
        unconfirmed.add(command);
        command.releasePayloads();
        long requiredOffset = writer.getNextOffset();
        context.executeAfter(confirmer.confirmOwnership(), _ -> {
            if (!unconfirmed.remove(command)) {
                return;
            }
            if (committedOffset >= requiredOffset) {
                command.reply();
            } else {
                inFlight.getLast().commands.add(command);
            }
        });
    }

    /** Writes the open chunk if it is due and a slot is available. The first chunk after an idle interval is due at once. */
    void writeIfDue() {
        long delayNanos = pacer.getDelayNanos(open.payloadBytes);
        if (delayNanos <= 0 || open.chargedBytes >= settings.targetChunkBytes()) {
            writeIfSlotAvailable();
        } else if (!openBatch.isEmpty()) {
            timer.startIfIdle(pacer.getGracePeriod().plusNanos(delayNanos));
        }
    }

    private void writeIfSlotAvailable() {
        if (openBatch.isEmpty() || !writer.hasCapacity()) {
            return;
        }
        if (isLiveLogFull()) {
            listener.onLiveLogFull();
        } else {
            writeOpenChunk();
        }
    }

    private boolean isLiveLogFull() {
        int chunkCount = state.getSnapshot().log().size() + inFlight.size();
        long sizeBytes = state.getLogBytes() + open.chargedBytes + CHUNK_OVERHEAD_BYTES;
        for (Group group : inFlight) {
            sizeBytes += group.chargedBytes + CHUNK_OVERHEAD_BYTES;
        }
        return chunkCount >= settings.maxLiveLogChunks() || (chunkCount > 0 && sizeBytes > settings.maxLiveLogBytes());
    }

    private void writeOpenChunk() {
        timer.cancel();
        pacer.recordWrite(open.payloadBytes);
        open.writeNanos = context.environment().clock().nanoTime();
        commitTimeMillis = Math.max(commitTimeMillis, commitClock.readTimeMillis());
        writer.write(openBatch, commitTimeMillis);
        inFlight.addLast(takeOpenGroup());
        inFlight.getLast().commands.forEach(Command::releasePayloads);
    }

    private Group takeOpenGroup() {
        Group group = open;
        open = new Group();
        openBatch = new LogBatch();
        return group;
    }

    @Override
    public void onCommitted(LogChunk content) {
        Group group = inFlight.removeFirst();
        long latencyNanos = context.environment().clock().nanoTime() - group.writeNanos;
        pacer.recordLatency(latencyNanos);
        long requestBytes = (long) content.header().getAppendCount()
                * (MemoryAccount.OPERATION_BYTES - MemoryAccount.COMMITTED_APPEND_BYTES);
        var chunk = new LiveChunk(content, group.chargedBytes - requestBytes);
        committedOffset = writer.getCommittedOffset();
        state.appendChunk(chunk);
        account.release(requestBytes);
        group.commands.forEach(Command::reply);
        listener.onCommitted(chunk, latencyNanos);
        if (drained != null && inFlight.isEmpty()) {
            drained.complete(null);
        }
    }

    @Override
    public void onFailed(Throwable cause) {
        context.failureHandler().accept(cause);
    }

    /**
     * Writes the open chunk if a slot is available, or else fails its commands with {@code refusal}. Returns a future
     * that completes when all written chunks have committed. No command may be applied afterwards.
     */
    CompletableFuture<Void> drain(ContainerException refusal) {
        writeIfSlotAvailable();
        failGroup(takeOpenGroup(), refusal);
        drained = inFlight.isEmpty() ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
        return drained;
    }

    /** Fails the commands of written chunks with {@code OUTCOME_UNKNOWN}, and all others with {@code refusal}. */
    void close(ContainerException refusal) {
        timer.cancel();
        writer.close();
        var unknown = new ContainerException(
                ErrorCode.OUTCOME_UNKNOWN, "the request may have been applied: " + refusal.getMessage());
        while (!inFlight.isEmpty()) {
            failGroup(inFlight.removeFirst(), unknown);
        }
        failGroup(takeOpenGroup(), refusal);
        unconfirmed.forEach(command -> command.fail(refusal));
        unconfirmed.clear();
    }

    private void failGroup(Group group, ContainerException failure) {
        account.release(group.chargedBytes);
        group.commands.forEach(command -> command.fail(failure));
    }
}
