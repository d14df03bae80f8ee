package io.epochstore.core.write.commit;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.core.format.log.EpochLog;
import io.epochstore.core.format.log.FenceLease;
import io.epochstore.core.format.log.LogBatch;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogHeader;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.MemoryAccount;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects operations into log chunks, and answers requests when it is safe. Confined to the epoch's executor.
 *
 * <p>A reply waits for every operation applied before it, and for proof of ownership after its request arrived. The
 * commit of the open chunk gives both, since its first PUT has not begun. A request that finds no open chunk and adds
 * nothing to one (a retry or a rejection) waits for an ownership probe and for the chunks already in flight.
 */
public final class GroupCommit implements EpochLog.Source {
    /** Bounds the part of a log chunk that is not charged to its operations. */
    private static final int CHUNK_OVERHEAD_BYTES = 256;

    /** A successor holds all headers at once, and owners whose checkpoints fail would each add a budget's worth. */
    private static final long MAX_HEADER_HEAP_BYTES = 128 << 20;

    /** A chunk that is this long overdue may wait for a whole outage, so its requests release their shared buffers. */
    private static final Duration STALL_DELAY = Duration.ofMillis(100);

    /** A due chunk waits for queued requests for at most the commit latency divided by this. */
    private static final int HOLD_LATENCY_DIVISOR = 3;

    private final EpochContext context;
    private final CommitClock commitClock;
    private final CommitSettings settings;
    private final CommitSchedule.Entry schedule;
    private final CommittedState state;
    private final MemoryAccount account;
    private final OwnershipConfirmer confirmer;
    private final CommitProtocol protocol;
    private final CommitListener listener;
    private final EpochLog writer;
    private final Deque<Group> inFlight = new ArrayDeque<>();
    private final Set<PendingRequest<?>> unconfirmed = new LinkedHashSet<>();
    private final OneShotTimer stallTimer;
    private final OneShotTimer holdTimer;
    private LogBatch openBatch = new LogBatch();
    private Group open = new Group();

    private long appliedSerial;
    private long queuedSerial;

    /** The last request for which the open chunk waits although it is due, or 0 if it is not yet due. */
    private long awaitedSerial;

    /** The last request that the previous chunk has awaited in vain, or 0. It does not wait for another period. */
    private long overdueSerial;

    private @Nullable CompletableFuture<Void> drained;
    private volatile long committedOffset;
    private volatile boolean commitPending;

    /** The requests that the commit of one log chunk answers. */
    private static final class Group {
        final List<PendingRequest<?>> requests = new ArrayList<>();

        /** Null while the group is open. */
        @Nullable
        LogHeader header;

        long firstSerial;
        long chargedBytes;
        long payloadBytes;
        long writeNanos;
        boolean awaitsCheckpoint;
    }

    public GroupCommit(
            EpochContext context,
            CommitSettings settings,
            CommitSchedule nodeSchedule,
            CommitClock commitClock,
            CommittedState state,
            MemoryAccount account,
            OwnershipConfirmer confirmer,
            CommitProtocol protocol,
            CommitListener listener) {
        this.context = context;
        this.commitClock = commitClock;
        this.settings = settings;
        this.state = state;
        this.account = account;
        this.confirmer = confirmer;
        this.protocol = protocol;
        this.listener = listener;
        this.stallTimer = new OneShotTimer(context.executor(), this::detachOpenPayloads);
        this.holdTimer = new OneShotTimer(context.executor(), this::endHold);
        this.schedule = nodeSchedule.createEntry(context.executor(), this::writeIfDue);
        this.writer = new EpochLog(
                context.store(), context.journal().getState(), context.environment(), context.executor(), this);
    }

    /** Returns the lowest uncommitted log slot. Thread-safe. */
    public long getCommittedOffset() {
        return committedOffset;
    }

    /** Returns whether a log chunk is due or in flight. Thread-safe. */
    public boolean isCommitPending() {
        return commitPending;
    }

    /** Returns the highest serial up to which all requests are applied and all their operations committed. */
    public long getCommittedSerial() {
        Group oldest = inFlight.isEmpty() ? open : inFlight.getFirst();
        return oldest.requests.isEmpty() ? appliedSerial : oldest.firstSerial - 1;
    }

    /** Returns the log slot that an operation added now will have. */
    public LogKey getOpenSlot() {
        return writer.getNextSlot();
    }

    /** Returns the operations that are applied but not committed, in log order. The open chunk's header has no valid time or positions. */
    public List<LogHeader> listUncommittedHeaders() {
        List<LogHeader> headers = new ArrayList<>();
        inFlight.forEach(group -> headers.add(requireNonNull(group.header)));
        if (hasOpenChunk()) {
            headers.add(openBatch.previewHeader(getOpenSlot()));
        }
        return headers;
    }

    public EpochLog getEpochLog() {
        return writer;
    }

    private boolean hasOpenChunk() {
        return !openBatch.isEmpty();
    }

    /** Returns whether the open chunk waits for room in the live log. */
    public boolean isAwaitingCheckpoint() {
        return open.awaitsCheckpoint;
    }

    public boolean hasRoom() {
        return open.chargedBytes < settings.maxChunkBytes();
    }

    /** Keeps commit times from decreasing, across epochs too, so that a lookup by time can use binary search. */
    public void advanceCommitTime(long timeMillis) {
        commitClock.advanceTo(timeMillis);
    }

    public void addOperation(LogOperation operation) {
        openBatch.add(operation);
        chargeOperation(Charges.computeForOperation(operation));
    }

    /** See {@link LogBatch#addAppend(AppendColumns, int, int, long)}. */
    public void addAppend(AppendColumns appends, int index, int payloadPosition, long offset) {
        openBatch.addAppend(appends, index, payloadPosition, offset);
        open.payloadBytes += appends.getLength(index);
        chargeOperation(Charges.computeForAppend(appends.getLength(index)));
    }

    private void chargeOperation(int bytes) {
        open.requests.getLast().transferCharge(bytes);
        open.chargedBytes += bytes;
    }

    /** Takes note that the request {@code serial} awaits {@link #beginRequest}. */
    public void announceRequest(long serial) {
        queuedSerial = serial;
    }

    /** Takes over the duty to answer {@code request}. The operations added until {@link #endRequest} belong to it. */
    public void beginRequest(PendingRequest<?> request, long serial) {
        if (open.requests.isEmpty()) {
            open.firstSerial = serial;
        }
        open.requests.add(request);
        appliedSerial = serial;
    }

    /** A chunk that waits for its tick is not pending, since a long cycle is no sign of congestion. */
    private void updateCommitPending() {
        commitPending = !inFlight.isEmpty() || (hasOpenChunk() && schedule.isDue());
    }

    public void endRequest() {
        updateCommitPending();
        if (openBatch.isEmpty()) {
            replyAfterConfirmation(open.requests.removeLast());
        } else if (open.chargedBytes >= settings.targetChunkBytes()) {
            writeIfDue();
        }
    }

    /** Runs {@code action} on the executor, unless a probe that begins after this call finds a later epoch. */
    public void runAfterOwnershipProbe(Runnable action) {
        context.executeAfter(confirmer.confirmOwnership(), _ -> action.run());
    }

    private void replyAfterConfirmation(PendingRequest<?> request) {
        unconfirmed.add(request);
        request.releasePayloads();
        long requiredOffset = writer.getNextSlot().offset();
        runAfterOwnershipProbe(() -> {
            if (!unconfirmed.remove(request)) {
                return;
            }
            if (committedOffset >= requiredOffset) {
                request.reply();
            } else {
                inFlight.getLast().requests.add(request);
            }
        });
    }

    /** Writes the open chunk if it is due and a slot is available. The first chunk after an idle interval is due at once. */
    public void writeIfDue() {
        boolean hasOverdueRequests = overdueSerial != 0 && appliedSerial >= overdueSerial;
        if (hasOverdueRequests) {
            overdueSerial = 0;
        }
        if (hasOverdueRequests
                || open.chargedBytes >= settings.targetChunkBytes()
                || (schedule.isDue() && !holdForQueuedRequests())) {
            writeIfSlotAvailable();
        }
    }

    /** Advances the due time of the requests that are not yet written, if there are any. */
    public void expediteOpenChunk() {
        if (hasOpenChunk() || appliedSerial < queuedSerial) {
            schedule.expediteWrite();
        }
    }

    /** A tick both reads requests and makes the chunk due, so those whose rows must be loaded would always miss it and wait a whole period. */
    private boolean holdForQueuedRequests() {
        if (openBatch.isEmpty()) {
            return false;
        }
        awaitedSerial = awaitedSerial == 0 ? queuedSerial : awaitedSerial;
        Duration maxHold = schedule.getLatency().dividedBy(HOLD_LATENCY_DIVISOR);
        if (appliedSerial >= awaitedSerial || maxHold.isZero()) {
            return false;
        }
        holdTimer.startIfIdle(maxHold);
        return true;
    }

    private void endHold() {
        overdueSerial = awaitedSerial > appliedSerial ? awaitedSerial : 0;
        awaitedSerial = appliedSerial;
        writeIfSlotAvailable();
    }

    private void writeIfSlotAvailable() {
        if (!openBatch.isEmpty()) {
            writer.requestAppend();
        }
        if (!openBatch.isEmpty()) {
            stallTimer.startIfIdle(STALL_DELAY);
        }
        updateCommitPending();
    }

    private void detachOpenPayloads() {
        open.requests.forEach(request -> request.detachPayloads(context.allocator()));
    }

    @Override
    public @Nullable LogChunk takeChunk(LogKey slot, long committedOffset) {
        if (openBatch.isEmpty()) {
            return null;
        }
        open.awaitsCheckpoint = isLiveLogFull();
        if (open.awaitsCheckpoint) {
            listener.onLiveLogFull();
            return null;
        }
        OptionalLong commitTimeMillis = commitClock.tryAssignTimeMillis();
        if (commitTimeMillis.isEmpty()) {
            listener.onClockSuspect();
            return null;
        }
        confirmer.recordIssuedSlot(slot.offset());
        schedule.recordWrite(
                open.payloadBytes, FenceLease.isLogFast(context.store().buckets()));
        open.writeNanos = context.environment().clock().nanoTime();
        LogChunk chunk = openBatch.assembleChunk(
                context.store().clusterId(), slot, committedOffset, commitTimeMillis.getAsLong(), context.allocator());
        open.header = chunk.header();
        inFlight.addLast(takeOpenGroup());
        inFlight.getLast().requests.forEach(PendingRequest::releasePayloads);
        return chunk;
    }

    private boolean isLiveLogFull() {
        int chunkCount = state.getSnapshot().log().size() + inFlight.size();
        long sizeBytes = state.getLogBytes() + open.chargedBytes + CHUNK_OVERHEAD_BYTES;
        for (Group group : inFlight) {
            sizeBytes += group.chargedBytes + CHUNK_OVERHEAD_BYTES;
        }
        return chunkCount >= settings.maxLiveLogChunks()
                || state.getHeaderHeapBytes() >= MAX_HEADER_HEAP_BYTES
                || (chunkCount > 0 && sizeBytes > settings.maxLiveLogBytes());
    }

    private Group takeOpenGroup() {
        holdTimer.cancel();
        awaitedSerial = 0;
        stallTimer.cancel();
        Group group = open;
        open = new Group();
        openBatch = new LogBatch();
        return group;
    }

    @Override
    public List<FenceKey> listFences(int bucket) {
        return protocol.listFences(bucket);
    }

    @Override
    public CompletableFuture<Void> commitInJournal(List<JournalEdit> edits) {
        return protocol.commitInJournal().apply(edits);
    }

    @Override
    public Duration getLeaseDuration() {
        return protocol.leaseDuration();
    }

    @Override
    public long getWitnessSession() {
        return protocol.witness().getSession();
    }

    @Override
    public CompletableFuture<WitnessResult> witnessSlots(long endOffset) {
        return protocol.witnessSlots(endOffset);
    }

    @Override
    public void onCommitted(LogChunk content) {
        Group group = inFlight.removeFirst();
        long latencyNanos = context.environment().clock().nanoTime() - group.writeNanos;
        schedule.recordLatency(latencyNanos);
        long requestBytes = Charges.computeReleasedAtCommit(content.header());
        var chunk = new LiveChunk(content, group.chargedBytes - requestBytes, commitClock.recordCommit());
        committedOffset = writer.getCommittedOffset();
        updateCommitPending();
        state.appendChunk(chunk);
        confirmer.recordCommittedSlot(content.header().key().offset());
        account.releaseAtCommit(requestBytes);
        group.requests.forEach(PendingRequest::reply);
        listener.onCommitted(chunk, latencyNanos);
        if (drained != null && inFlight.isEmpty()) {
            drained.complete(null);
        }
    }

    @Override
    public void onFailed(Throwable cause) {
        context.failureHandler().accept(cause);
    }

    @Override
    public boolean prepareForFailure() {
        return listener.prepareForLogFailure();
    }

    /** Writes the open chunk if a slot is available, and returns a future that completes when all written chunks have committed. */
    public CompletableFuture<Void> drain() {
        writeIfSlotAvailable();
        drained = inFlight.isEmpty() ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
        return drained;
    }

    /** Fails the requests of the open chunk with {@code refusal}. No request may be applied afterwards. */
    public void refuseOpenChunk(ContainerException refusal) {
        failGroup(takeOpenGroup(), refusal);
    }

    /** Fails the requests of written chunks with {@code OUTCOME_UNKNOWN}, and all others with {@code refusal}. */
    public void close(ContainerException refusal) {
        schedule.close();
        writer.close();
        var unknown = new ContainerException(
                ErrorCode.OUTCOME_UNKNOWN, "the request may have been applied: " + refusal.getMessage());
        while (!inFlight.isEmpty()) {
            failGroup(inFlight.removeFirst(), unknown);
        }
        refuseOpenChunk(refusal);
        unconfirmed.forEach(request -> request.fail(refusal));
        unconfirmed.clear();
    }

    private void failGroup(Group group, ContainerException failure) {
        account.release(group.chargedBytes);
        group.requests.forEach(request -> request.fail(failure));
    }
}
