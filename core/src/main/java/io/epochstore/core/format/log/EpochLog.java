package io.epochstore.core.format.log;

import com.google.common.collect.Iterables;
import io.epochstore.core.format.journal.JournalEdit;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.SerialExecutor;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log of one epoch, as its owner writes it. It pulls each chunk from a {@link Source} at the moment when the PUT can
 * start, so operations wait in the source's open chunk and never as encoded chunks. Confined to one executor.
 *
 * <p>Up to {@link Format#LOG_WINDOW} slots are in flight. A chunk is committed only when it and every earlier chunk are
 * stored, since a successor recovers nothing above the first slot that it seals. A copy is stored when its PUT has succeeded, and
 * a {@link FenceLease} or a later probe shows that its bucket had no {@linkplain FenceKey fence}. {@link LogQuorum} reads and seals
 * slots, and the journal's log start trims them.
 *
 * <p>A bucket may lose a copy or a seal unnoticed, so two majorities need not share a bucket that still has either. A chunk
 * therefore needs a copy in each bucket, or else a majority and a journal record with the committed
 * offset. Every chunk then waits for {@link Source#witnessSlots}. While the witness is unavailable, a chunk with one copy needs
 * that journal record too, since nothing else would show its loss.
 */
public final class EpochLog implements AutoCloseable {
    /** Supplies chunks and receives their outcomes, on the log's executor. Any method may call the log. */
    public interface Source {
        /**
         * Returns the chunk for {@code slot}, or null if there is none until the next {@link #requestAppend}.
         *
         * @param committedOffset the lowest uncommitted slot, for the chunk's header
         */
        @Nullable
        LogChunk takeChunk(LogKey slot, long committedOffset);

        /** Returns the fences that a copy in {@code bucket} must not follow. */
        List<FenceKey> listFences(int bucket);

        /** Commits {@code edits} in the journal, in call order. The result fails with {@link FencedException} if that is fenced. */
        CompletableFuture<Void> commitInJournal(List<JournalEdit> edits);

        /** Returns the duration of a {@link FenceLease}, which the epoch's record states. With 0, a probe follows each PUT. */
        default Duration getLeaseDuration() {
            return Duration.ZERO;
        }

        /** Returns a number that increases before {@link #witnessSlots} can succeed despite a revocation. */
        default long getWitnessSession() {
            return FenceLease.NO_SESSION;
        }

        /**
         * Records outside the store that all slots below {@code endOffset} are stored and confirmed. They commit when the result
         * completes. It fails with {@link FencedException} if a contender has revoked the epoch.
         */
        default CompletableFuture<WitnessResult> witnessSlots(long endOffset) {
            return CompletableFuture.completedFuture(WitnessResult.ACCEPTED);
        }

        /** Returns the next committed chunk to the source, which must close it. */
        void onCommitted(LogChunk chunk);

        /** Reports that a majority of the buckets have rejected a PUT. Returns whether the log fails now, or else repeats the PUT. */
        default boolean prepareForFailure() {
            return true;
        }

        /**
         * Reports, at most once, that the log has closed itself. The outcome of every unreported chunk is unknown.
         *
         * @param cause a {@link FencedException} if the log is sealed
         */
        void onFailed(Throwable cause);
    }

    /** The PUT of a committed chunk's last copy is abandoned after one to two of these. */
    private static final Duration ABANDON_INTERVAL = Duration.ofMillis(250);

    /** Leaves a record the time of 8 commits, before a log of one copy waits for it. */
    private static final int RECORD_INTERVAL = Format.LOG_WINDOW - 8;

    /** How long a stored chunk waits for its last copy, before it asks for a confirmation too. */
    private static final Duration LAST_COPY_TIMEOUT = Duration.ofMillis(50);

    private static final Duration REFUSED_COPY_RETRY_DELAY = Duration.ofMillis(200);

    private static final class PendingChunk {
        final LogChunk chunk;
        final LogKey key;
        final CancellableStore requests;
        final Set<Integer> refusingBuckets = new HashSet<>();
        Cancellable lastCopyTimer = () -> {};

        // Bit masks of indexes in the log's buckets: successful PUTs, the stored copies among them, and those that
        // depend on a lease.
        int writtenMask;
        int storedMask;
        int leasedMask;

        /** The oldest session of the witness among the copies in {@link #leasedMask}. */
        long leaseSession;

        boolean needsConfirmation;

        PendingChunk(LogChunk chunk, CancellableStore requests) {
            this.chunk = chunk;
            this.key = chunk.header().key();
            this.requests = requests;
        }

        boolean awaitsProbe(int index) {
            return (writtenMask & ~storedMask & (1 << index)) != 0;
        }
    }

    private final ContainerStore store;
    private final long epoch;
    private final List<Integer> buckets;
    private final int majority;
    private final Scheduler scheduler;
    private final SerialExecutor executor;
    private final Source source;

    /** In the order of {@link #buckets}. */
    private final List<FenceLease> leases;

    private final CancellableStore renewalRequests;
    private final Deque<PendingChunk> window = new ArrayDeque<>();

    /** Committed chunks whose last copy is still being written. */
    private final Deque<PendingChunk> incomplete = new ArrayDeque<>();

    /** A bucket that has confirmed each slot that can be live, by offset modulo the length. */
    private final int[] confirmingBuckets = new int[Format.MAX_LIVE_LOG_CHUNKS + Format.LOG_WINDOW];

    /** The permit of each bucket that has been requested and not yet used. */
    private final Map<Integer, CompletableFuture<Void>> permits = new HashMap<>();

    private CompletableFuture<Void> stopped = new CompletableFuture<>();
    private long committedOffset;
    private long nextOffset;

    // The highest end offsets for which a journal record was submitted, and has committed.
    private long confirmingOffset;
    private long confirmedOffset;

    // The same for the witness.
    private long witnessingOffset;
    private long witnessedOffset;

    /** Like {@link #witnessedOffset}, without the requests for which the witness was unavailable. */
    private long acceptedOffset;

    /** Whether the latest chunk has committed without its last copy, so that the next ones do not wait for theirs. */
    private boolean isLastCopyLate;

    private boolean appendRequested;
    private boolean pulling;
    private boolean stopping;
    private boolean closed;

    /** Creates the log of the epoch of {@code journal}, whose claim must be confirmed. */
    public EpochLog(
            ContainerStore store,
            JournalState journal,
            Environment environment,
            SerialExecutor executor,
            Source source) {
        this.store = store;
        this.scheduler = environment.scheduler();
        this.executor = executor;
        this.source = source;
        epoch = journal.epoch();
        buckets = journal.placement().logBuckets();
        majority = LogQuorum.computeMajority(buckets.size());
        renewalRequests = new CancellableStore(store, scheduler);
        leases = buckets.stream()
                .map(bucket -> new FenceLease(
                        source.listFences(bucket),
                        store.buckets()
                                .getBucket(store.buckets()
                                        .locate(new LogKey(store.containerId(), epoch, 0, bucket).format())),
                        source.getLeaseDuration(),
                        source::getWitnessSession,
                        environment))
                .toList();
    }

    /** Returns the lowest uncommitted slot. */
    public long getCommittedOffset() {
        return committedOffset;
    }

    /** Returns the slot of the next chunk. */
    public LogKey getNextSlot() {
        return new LogKey(store.containerId(), epoch, nextOffset, buckets.getFirst());
    }

    /** Returns a copy that is known to exist of the live, committed chunk whose header has {@code key}. */
    public LogKey getStoredCopy(LogKey key) {
        return key.epoch() == epoch
                ? key.inBucket(confirmingBuckets[(int) (key.offset() % confirmingBuckets.length)])
                : key;
    }

    /**
     * Makes the log call {@link Source#takeChunk} once, as soon as it can write, which may be before this returns. The
     * source enforces the limits on the live log.
     */
    public void requestAppend() {
        appendRequested = true;
        pullChunks();
    }

    /** Pulls no further chunk. The result completes when every issued slot has committed. */
    public CompletableFuture<Void> stopWriting() {
        stopping = true;
        pullChunks();
        return stopped;
    }

    /** Undoes {@link #stopWriting}, whose result does not complete afterwards. */
    public void resumeWriting() {
        stopping = false;
        stopped = new CompletableFuture<>();
        pullChunks();
    }

    /** Releases the uncommitted chunks and ends all callbacks. PUTs in flight may still take effect. Idempotent. */
    @Override
    public void close() {
        closed = true;
        window.forEach(pending -> pending.chunk.close());
        Iterables.concat(window, incomplete).forEach(pending -> pending.requests.cancelRequests());
        renewalRequests.cancelRequests();
        incomplete.clear();
        window.clear();
    }

    private void pullChunks() {
        if (pulling) {
            return;
        }
        pulling = true;
        while (appendRequested && !closed && !stopping && window.size() < Format.LOG_WINDOW && tryAcquirePermits()) {
            appendRequested = false;
            LogChunk chunk = source.takeChunk(getNextSlot(), committedOffset);
            if (chunk != null) {
                writeChunk(chunk);
            }
        }
        pulling = false;
        if (stopping && committedOffset == nextOffset) {
            stopped.complete(null);
        }
    }

    /** Returns whether a majority of the buckets permit a PUT. Otherwise each permit continues the pull when it arrives. */
    private boolean tryAcquirePermits() {
        int grantedCount = 0;
        for (int bucket : buckets) {
            grantedCount += permits.computeIfAbsent(bucket, this::requestPermit).isDone() ? 1 : 0;
        }
        return grantedCount >= majority;
    }

    private CompletableFuture<Void> requestPermit(int bucket) {
        CompletableFuture<Void> permit = store.objects()
                .acquireCreatePermit(getNextSlot().inBucket(bucket).format());
        if (!permit.isDone()) {
            Futures.addListener(permit, () -> executor.execute(this::pullChunks));
        }
        return permit;
    }

    private void writeChunk(LogChunk chunk) {
        var pending = new PendingChunk(chunk, new CancellableStore(store, scheduler));
        window.addLast(pending);
        nextOffset++;
        permits.values().removeIf(CompletableFuture::isDone);
        for (int index = 0; index < buckets.size(); index++) {
            writeCopy(pending, index);
        }
    }

    /** A request to the only bucket is never abandoned. */
    private ContainerStore selectStore(CancellableStore requests) {
        return buckets.size() == 1 ? store : requests.toContainerStore();
    }

    private void writeCopy(PendingChunk pending, int index) {
        renewLeaseIfDue(index);
        ByteBuf content = pending.chunk.retainContent();
        Futures.addCallback(
                RequestTag.callDeferrable(() -> SlotWriter.writeSlotAsync(
                                selectStore(pending.requests), getCopy(pending, index), content, scheduler))
                        .whenComplete((_, _) -> content.release()),
                _ -> executor.execute(() -> onCopyWritten(pending, index)),
                cause -> executor.execute(() -> onCopyFailed(pending, index, cause)));
    }

    private LogKey getCopy(PendingChunk pending, int index) {
        return pending.key.inBucket(buckets.get(index));
    }

    private void renewLeaseIfDue(int index) {
        CompletableFuture<Void> renewal = leases.get(index).renewIfDue(selectStore(renewalRequests));
        if (renewal != null) {
            Futures.addCallback(renewal, _ -> {}, cause -> {
                if (cause instanceof FencedException) {
                    executor.execute(() -> failLog(cause));
                }
            });
        }
    }

    private void onCopyWritten(PendingChunk pending, int index) {
        if (closed) {
            return;
        }
        pending.writtenMask |= 1 << index;
        FenceLease.Probe probe = leases.get(index).findCoveringProbe();
        if (probe == null) {
            // A single copy cannot commit before the earlier ones, whose probe will cover it.
            if (buckets.size() > 1 || findFirstOffsetWithout(other -> other.writtenMask != 0) > pending.key.offset()) {
                probeAfterPut(pending, index);
            }
            return;
        }
        List<PendingChunk> covered = listAwaitingProbe(pending, index);
        if (probe.result().state() == Future.State.SUCCESS) {
            onCopiesLeased(covered, index, probe.session());
        } else {
            Futures.addCallback(
                    probe.result(),
                    _ -> executor.execute(() -> onCopiesLeased(covered, index, probe.session())),
                    _ -> executor.execute(() -> probeAfterPut(pending, index)));
        }
    }

    /** Includes {@code first}, which may have committed and left the window. */
    private List<PendingChunk> listAwaitingProbe(PendingChunk first, int index) {
        return Stream.concat(Stream.of(first), window.stream())
                .filter(pending -> pending.awaitsProbe(index))
                .toList();
    }

    /** If {@code session} has ended, {@link #revokeOutdatedLeases} undoes this before any commit. */
    private void onCopiesLeased(List<PendingChunk> covered, int index, long session) {
        for (PendingChunk pending : covered) {
            if (pending.awaitsProbe(index)) {
                pending.leaseSession = pending.leasedMask == 0 ? session : Math.min(pending.leaseSession, session);
                pending.leasedMask |= 1 << index;
                recordStoredCopy(pending, index);
            }
        }
        commitStoredChunks();
    }

    /** The probe also covers the other chunks that await one, so that none waits for the retries of its own. */
    private void probeAfterPut(PendingChunk pending, int index) {
        if (closed || !pending.awaitsProbe(index)) {
            return;
        }
        List<PendingChunk> covered = listAwaitingProbe(pending, index);
        FenceLease lease = leases.get(index);
        FenceLease.Probe probe = lease.startProbe(selectStore(pending.requests));
        Futures.addCallback(
                probe.result(),
                _ -> executor.execute(() -> {
                    lease.recordSuccess(probe);
                    covered.forEach(other -> recordStoredCopy(other, index));
                    commitStoredChunks();
                }),
                cause -> executor.execute(() -> onCopyFailed(pending, index, cause)));
    }

    /** Replaces the leases of an ended session of the witness by probes, since that may have missed a revocation. */
    private void revokeOutdatedLeases() {
        long session = source.getWitnessSession();
        for (PendingChunk pending : window) {
            if (pending.leasedMask != 0 && pending.leaseSession != session) {
                int leasedMask = pending.leasedMask;
                pending.storedMask &= ~leasedMask;
                pending.leasedMask = 0;
                streamIndexes(leasedMask).forEach(index -> probeAfterPut(pending, index));
            }
        }
    }

    private IntStream streamIndexes(int mask) {
        return IntStream.range(0, buckets.size()).filter(index -> (mask & (1 << index)) != 0);
    }

    private void recordStoredCopy(PendingChunk pending, int index) {
        if (closed || !pending.awaitsProbe(index)) {
            return;
        }
        boolean isFirstCopy = pending.storedMask == 0;
        pending.storedMask |= 1 << index;
        pending.refusingBuckets.remove(buckets.get(index));
        if (isFirstCopy) {
            confirmingBuckets[(int) (pending.key.offset() % confirmingBuckets.length)] = buckets.get(index);
        }
        if (isComplete(pending)) {
            pending.lastCopyTimer.cancel();
        } else if (!isFirstCopy) {
            awaitLastCopy(pending);
        }
    }

    private void awaitLastCopy(PendingChunk pending) {
        int lastBucket = buckets.get(Integer.numberOfTrailingZeros(~pending.storedMask));
        if (!isLastCopyLate && store.buckets().isReachable(lastBucket)) {
            pending.lastCopyTimer = executor.schedule(LAST_COPY_TIMEOUT, () -> {
                pending.needsConfirmation = true;
                commitStoredChunks();
            });
        } else {
            pending.needsConfirmation = true;
        }
    }

    private boolean isComplete(PendingChunk pending) {
        return Integer.bitCount(pending.storedMask) == buckets.size();
    }

    /** One seal or fence is enough to stop, and one refusal is retried: the slot could otherwise wait for a bucket that is down. */
    private void onCopyFailed(PendingChunk pending, int index, Throwable cause) {
        LogKey copy = getCopy(pending, index);
        pending.refusingBuckets.add(copy.bucket());
        if (!isPending(copy)) {
            return;
        }
        // A retired bucket refuses a PUT by reporting an object that no GET finds.
        boolean refused = cause instanceof ObjectStoreException
                || store.buckets().getRecord().isRetired(copy.bucket());
        if (cause instanceof FencedException
                || (pending.refusingBuckets.size() >= majority && (!refused || source.prepareForFailure()))) {
            failLog(cause);
        } else {
            executor.schedule(REFUSED_COPY_RETRY_DELAY, () -> {
                if (isPending(copy)) {
                    writeCopy(pending, index);
                }
            });
        }
    }

    /** A stored slot that awaits its confirmation still needs its last copy, since the journal's bucket may be down. */
    private boolean isPending(LogKey copy) {
        return !closed && copy.offset() >= committedOffset;
    }

    private boolean isStored(PendingChunk pending) {
        return Integer.bitCount(pending.storedMask) >= majority;
    }

    /** A contender reads at least one window above the journal's offset, and so finds a single copy above lost ones. */
    private boolean isConfirmed(PendingChunk pending) {
        long offset = pending.key.offset();
        return offset < confirmedOffset
                || (isComplete(pending) && (buckets.size() > 1 || offset < confirmedOffset + Format.LOG_WINDOW));
    }

    /** Returns whether the witness was skipped for the only copy of {@code pending}, and no journal record covers it yet. */
    private boolean isLossUndetectable(PendingChunk pending) {
        long offset = pending.key.offset();
        return buckets.size() == 1 && offset < witnessedOffset && offset >= Math.max(acceptedOffset, confirmedOffset);
    }

    private void commitStoredChunks() {
        if (closed) {
            return;
        }
        witnessConfirmedSlots();
        revokeOutdatedLeases();
        while (!window.isEmpty()
                && committedOffset < witnessedOffset
                && isConfirmed(window.getFirst())
                && !isLossUndetectable(window.getFirst())) {
            PendingChunk pending = window.removeFirst();
            committedOffset++;
            isLastCopyLate = !isComplete(pending);
            if (isLastCopyLate) {
                incomplete.addLast(pending);
                if (incomplete.size() == 1) {
                    scheduleAbandonment();
                }
            }
            source.onCommitted(pending.chunk);
            if (committedOffset % RECORD_INTERVAL == 0 && committedOffset > confirmingOffset && !closed) {
                confirmSlots(committedOffset);
            }
        }
        requestConfirmationIfDue();
        pullChunks();
    }

    /** An unconfirmed slot may lie above the log's end, so its position in the witness would report a loss that never happened. */
    private void witnessConfirmedSlots() {
        long endOffset = findFirstOffsetWithout(this::isConfirmed);
        if (endOffset <= witnessingOffset) {
            return;
        }
        witnessingOffset = endOffset;
        CompletableFuture<WitnessResult> witnessed = source.witnessSlots(endOffset);
        if (witnessed.state() == Future.State.SUCCESS) {
            recordWitnessResult(endOffset, witnessed.resultNow());
        } else {
            commitAfter(witnessed, () -> recordWitnessResult(endOffset, witnessed.resultNow()));
        }
    }

    private void recordWitnessResult(long endOffset, WitnessResult result) {
        witnessedOffset = Math.max(witnessedOffset, endOffset);
        if (result == WitnessResult.ACCEPTED) {
            acceptedOffset = Math.max(acceptedOffset, endOffset);
        }
    }

    private long findFirstUnstoredOffset() {
        return findFirstOffsetWithout(this::isStored);
    }

    private long findFirstOffsetWithout(Predicate<PendingChunk> condition) {
        for (PendingChunk pending : window) {
            if (!condition.test(pending)) {
                return pending.key.offset();
            }
        }
        return committedOffset + window.size();
    }

    private void commitAfter(CompletableFuture<?> step, Runnable recordResult) {
        Futures.addCallback(
                step,
                _ -> executor.execute(() -> {
                    recordResult.run();
                    commitStoredChunks();
                }),
                cause -> executor.execute(() -> failLog(cause)));
    }

    private void requestConfirmationIfDue() {
        long storedOffset = findFirstUnstoredOffset();
        if (findFirstOffsetWithout(pending -> !needsJournalRecord(pending)) < storedOffset) {
            confirmSlots(storedOffset);
        }
    }

    private boolean needsJournalRecord(PendingChunk pending) {
        return (pending.needsConfirmation || buckets.size() == 1)
                && pending.key.offset() >= confirmingOffset
                && (!isConfirmed(pending) || isLossUndetectable(pending));
    }

    /** Commits a journal record after which no contender ends the log below {@code endOffset}. */
    private void confirmSlots(long endOffset) {
        confirmingOffset = Math.max(confirmingOffset, endOffset);
        commitAfter(
                source.commitInJournal(List.of(new JournalEdit.CommitLog(endOffset))),
                () -> confirmedOffset = Math.max(confirmedOffset, endOffset));
    }

    private void scheduleAbandonment() {
        int count = incomplete.size();
        executor.schedule(ABANDON_INTERVAL, () -> {
            for (int index = 0; index < count && !closed; index++) {
                incomplete.removeFirst().requests.cancelRequests();
            }
            if (!incomplete.isEmpty()) {
                scheduleAbandonment();
            }
        });
    }

    private void failLog(Throwable cause) {
        if (!closed) {
            close();
            source.onFailed(cause);
        }
    }
}
