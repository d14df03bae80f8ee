package io.epochstore.core.format.log;

import com.google.common.collect.Iterables;
import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SlotWriter;
import io.epochstore.objectstore.ObjectStoreException;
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
import org.jspecify.annotations.Nullable;

/**
 * The log of one epoch, as its owner writes it. It pulls each chunk from a {@link Source} at the moment when the PUT can
 * start, so operations wait in the source's open chunk and never as encoded chunks. Confined to one executor.
 *
 * <p>Up to {@link Format#LOG_WINDOW} slots are in flight. A chunk is committed only when it and every earlier chunk are
 * stored, since a successor recovers nothing above the first slot that it seals. It is stored when a majority of the
 * log's buckets hold it, and had no {@linkplain FenceKey fence} afterwards. {@link LogQuorum} reads and seals slots, and the
 * journal's log start trims them.
 *
 * <p>A bucket may lose a copy or a seal unnoticed, so two majorities need not share a bucket that still has either. A stored
 * chunk with fewer than three copies therefore also waits for {@link Source#confirmSlots}. Every chunk then waits for
 * {@link Source#witnessSlots}.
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

        /**
         * Confirms that no contender had fenced the journal before this call, and that none will end the log below {@code
         * endOffset}. All slots below it are stored. The result fails with {@link FencedException} if the journal is fenced.
         */
        CompletableFuture<Void> confirmSlots(long endOffset);

        /**
         * Records outside the store that all slots below {@code endOffset} are stored and confirmed. They commit when the result
         * completes. It fails with {@link FencedException} if a contender has revoked the epoch.
         */
        default CompletableFuture<Void> witnessSlots(long endOffset) {
            return CompletableFuture.completedFuture(null);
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

    /** A chunk with this many copies needs no confirmation. */
    private static final int FULL_COPY_COUNT = 3;

    /** How long a stored chunk waits for its last copy in a healthy bucket, before it asks for a confirmation too. */
    private static final Duration LAST_COPY_TIMEOUT = Duration.ofMillis(50);

    private static final Duration REFUSED_COPY_RETRY_DELAY = Duration.ofMillis(200);

    private static final class PendingChunk {
        final LogChunk chunk;
        final CancellableStore requests;
        final Set<Integer> refusingBuckets = new HashSet<>();
        int storedCount;
        boolean needsConfirmation;

        PendingChunk(LogChunk chunk, CancellableStore requests) {
            this.chunk = chunk;
            this.requests = requests;
        }
    }

    private final ContainerStore store;
    private final long epoch;
    private final List<Integer> buckets;
    private final int majority;
    private final Scheduler scheduler;
    private final SerialExecutor executor;
    private final Source source;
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

    // The highest end offsets for which a confirmation was requested, and received.
    private long confirmingOffset;
    private long confirmedOffset;

    // The same for the witness.
    private long witnessingOffset;
    private long witnessedOffset;

    private boolean appendRequested;
    private boolean pulling;
    private boolean stopping;
    private boolean closed;

    /** Creates the log of the epoch of {@code journal}, whose claim must be confirmed. */
    public EpochLog(
            ContainerStore store, JournalState journal, Scheduler scheduler, SerialExecutor executor, Source source) {
        this.store = store;
        this.scheduler = scheduler;
        this.executor = executor;
        this.source = source;
        epoch = journal.epoch();
        buckets = journal.placement().logBuckets();
        majority = LogQuorum.computeMajority(buckets.size());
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
        buckets.forEach(bucket -> writeCopy(pending, chunk.header().key().inBucket(bucket)));
    }

    private void writeCopy(PendingChunk pending, LogKey copy) {
        ContainerStore target = buckets.size() == 1 ? store : pending.requests.toContainerStore();
        ByteBuf content = pending.chunk.bytes().retainedDuplicate();
        CompletableFuture<Void> stored =
                SlotWriter.writeSlotAsync(target, copy, content, scheduler).whenComplete((_, _) -> content.release());
        // The confirmation of a single copy reads both fences in one round.
        if (buckets.size() > 1) {
            stored = stored.thenCompose(
                    _ -> scheduler.forkAction("probe-fence", () -> Fences.throwIfFenced(target, FenceKey.ofLog(copy))));
        }
        Futures.addCallback(
                stored,
                _ -> executor.execute(() -> onCopyStored(pending, copy)),
                cause -> executor.execute(() -> onCopyFailed(pending, copy, cause)));
    }

    private void onCopyStored(PendingChunk pending, LogKey copy) {
        if (++pending.storedCount == 1) {
            confirmingBuckets[(int) (copy.offset() % confirmingBuckets.length)] = copy.bucket();
        }
        pending.refusingBuckets.remove(copy.bucket());
        if (pending.storedCount == majority) {
            if (buckets.size() == FULL_COPY_COUNT && buckets.stream().allMatch(store.buckets()::isHealthy)) {
                executor.schedule(LAST_COPY_TIMEOUT, () -> {
                    pending.needsConfirmation = true;
                    commitStoredChunks();
                });
            } else {
                pending.needsConfirmation = true;
            }
        }
        commitStoredChunks();
    }

    /** One seal or fence is enough to stop, and one refusal is retried: the slot could otherwise wait for a bucket that is down. */
    private void onCopyFailed(PendingChunk pending, LogKey copy, Throwable cause) {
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
                    writeCopy(pending, copy);
                }
            });
        }
    }

    /** A stored slot that awaits its confirmation still needs its last copy, since the journal's bucket may be down. */
    private boolean isPending(LogKey copy) {
        return !closed && copy.offset() >= committedOffset;
    }

    private boolean isStored(PendingChunk pending) {
        return pending.storedCount >= majority;
    }

    private void commitStoredChunks() {
        witnessConfirmedSlots();
        while (!window.isEmpty() && committedOffset < witnessedOffset) {
            PendingChunk pending = window.removeFirst();
            committedOffset++;
            if (pending.storedCount < buckets.size()) {
                incomplete.addLast(pending);
                if (incomplete.size() == 1) {
                    scheduleAbandonment();
                }
            }
            source.onCommitted(pending.chunk);
        }
        requestConfirmationIfDue();
        pullChunks();
    }

    /** An unconfirmed slot may lie above the log's end, so its position in the witness would report a loss that never happened. */
    private void witnessConfirmedSlots() {
        long endOffset = findFirstUnconfirmedOffset();
        if (endOffset <= witnessingOffset) {
            return;
        }
        witnessingOffset = endOffset;
        CompletableFuture<Void> witnessed = source.witnessSlots(endOffset);
        if (witnessed.state() == Future.State.SUCCESS) {
            witnessedOffset = endOffset;
        } else {
            commitAfter(witnessed, () -> witnessedOffset = Math.max(witnessedOffset, endOffset));
        }
    }

    private long findFirstUnconfirmedOffset() {
        long offset = committedOffset;
        for (PendingChunk pending : window) {
            if (pending.storedCount < FULL_COPY_COUNT && offset >= confirmedOffset) {
                return offset;
            }
            offset++;
        }
        return offset;
    }

    private void commitAfter(CompletableFuture<Void> step, Runnable recordResult) {
        Futures.addCallback(
                step,
                _ -> executor.execute(() -> {
                    recordResult.run();
                    commitStoredChunks();
                }),
                cause -> executor.execute(() -> failLog(cause)));
    }

    private void requestConfirmationIfDue() {
        long storedOffset = committedOffset;
        boolean due = false;
        for (PendingChunk pending : window) {
            if (!isStored(pending)) {
                break;
            }
            due |= pending.needsConfirmation
                    && pending.storedCount < FULL_COPY_COUNT
                    && storedOffset >= confirmingOffset;
            storedOffset++;
        }
        if (due) {
            long endOffset = storedOffset;
            confirmingOffset = endOffset;
            commitAfter(source.confirmSlots(endOffset), () -> confirmedOffset = Math.max(confirmedOffset, endOffset));
        }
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
