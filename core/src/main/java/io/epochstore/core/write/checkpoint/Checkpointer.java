package io.epochstore.core.write.checkpoint;

import com.google.common.collect.Comparators;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.MemoryAccount;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/**
 * Decides when to checkpoint, and passes checkpoints to the publisher in log order. Confined to the epoch's executor.
 *
 * <p>Uploads overlap. A checkpoint that fails stops the epoch, which abandons all later ones; the successor marks their
 * intents.
 */
public final class Checkpointer implements AutoCloseable {
    /** Inherited log is read back within the recovery budget, so its checkpoints are smaller. */
    private static final int MAX_INHERITED_BYTES = 64_000_000;

    private static final Duration FIRST_COMMIT_TIMEOUT = Duration.ofMillis(500);

    private static final double MIN_FIRST_DELAY_FRACTION = 0.4;

    private final EpochContext context;
    private final CheckpointSettings settings;
    private final CheckpointUploader uploader;
    private final CommittedState state;
    private final Publisher publisher;
    private final Deque<LiveChunk> unstarted = new ArrayDeque<>();
    private final Deque<CompletableFuture<UploadedCheckpoint>> uploads = new ArrayDeque<>();
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private final OneShotTimer timer;
    private long unstartedBytes;
    private final AtomicLong bufferedBytes = new AtomicLong();
    private int unpublishedCount;

    /** When the unpublished checkpoints started, or one of them last freed memory. */
    private volatile OptionalLong progressNanos = OptionalLong.empty();

    private boolean staggered;
    private boolean closed;

    // Positions in the sequence of log chunks passed to addChunk.
    private long addedCount;
    private long requestedCount;
    private long publishedCount;

    private record Waiter(long chunkCount, CompletableFuture<Void> published) {}

    private record Prefix(List<LiveChunk> chunks, int segmentCount) {}

    public Checkpointer(
            EpochContext context,
            CheckpointSettings settings,
            CommittedState state,
            VersionSet versions,
            Publisher publisher,
            MemoryBudget recoveryBudget,
            MemoryBudget heapBudget,
            DirectChunkPolicy directChunks) {
        this.context = context;
        this.settings = settings;
        this.state = state;
        this.publisher = publisher;
        this.uploader = new CheckpointUploader(context, versions, recoveryBudget, heapBudget, directChunks);
        this.timer = new OneShotTimer(context.executor(), this::requestCheckpoint);
    }

    /**
     * Takes note of the live log of earlier epochs. Its checkpoint starts with this epoch's first commit, so that
     * frequent moves cannot accumulate log, and reading it back does not delay the appends that awaited the takeover.
     * A {@code deferrable} log instead waits for the ordinary thresholds, unless it has reached them.
     */
    public void inheritChunks(List<LiveChunk> chunks, boolean deferrable) {
        chunks.forEach(this::enqueueChunk);
        if (deferrable && !isDue()) {
            startDueCheckpoints();
            return;
        }
        requestedCount = addedCount;
        if (!chunks.isEmpty()) {
            timer.startIfIdle(Comparators.min(FIRST_COMMIT_TIMEOUT, settings.maxDelay()));
        }
    }

    /** Takes note of the next committed log chunk. */
    public void addChunk(LiveChunk chunk) {
        enqueueChunk(chunk);
        startDueCheckpoints();
    }

    private void enqueueChunk(LiveChunk chunk) {
        unstarted.addLast(chunk);
        unstartedBytes += chunk.getHeader().sizeBytes();
        addedCount++;
        bufferedBytes.addAndGet(closed ? 0 : chunk.getChargedBytes());
    }

    /** Returns the memory that a call of {@link #requestCheckpoint} would newly cover. Thread-safe. */
    public long getBufferedBytes() {
        return bufferedBytes.get();
    }

    /** Returns whether no checkpoint can start until an earlier one is published. */
    public boolean isSaturated() {
        return unpublishedCount == settings.maxConcurrency();
    }

    /** Returns whether a checkpoint is running, and none has freed memory for {@link MemoryAccount#STALL_NANOS}. Thread-safe. */
    public boolean isStalled() {
        OptionalLong sinceNanos = progressNanos;
        return sinceNanos.isPresent()
                && context.environment().clock().nanoTime() - sinceNanos.getAsLong() > MemoryAccount.STALL_NANOS;
    }

    private void recordProgress() {
        progressNanos = unpublishedCount == 0
                ? OptionalLong.empty()
                : OptionalLong.of(context.environment().clock().nanoTime());
    }

    /** Checkpoints the whole live log without waiting for a threshold. */
    public void requestCheckpoint() {
        requestedCount = addedCount;
        bufferedBytes.set(0);
        startDueCheckpoints();
    }

    /** Like {@link #requestCheckpoint()}, and returns a future that completes when that log is in the tables. Thread-safe. */
    public CompletableFuture<Void> checkpointNow() {
        var published = new CompletableFuture<Void>();
        context.executor().execute(() -> {
            requestCheckpoint();
            staggered = false;
            waiters.addLast(new Waiter(addedCount, published));
            completeWaiters();
        });
        return published;
    }

    /** Starts no more checkpoints. */
    @Override
    public void close() {
        closed = true;
        bufferedBytes.set(0);
        timer.cancel();
    }

    /** Undoes {@link #close}, and checkpoints the whole live log. */
    public void resumeCheckpoints() {
        closed = false;
        requestCheckpoint();
    }

    private void startDueCheckpoints() {
        if (closed) {
            return;
        }
        while (unpublishedCount < settings.maxConcurrency() && isDue()) {
            timer.cancel();
            Prefix prefix = takePrefix();
            List<LiveChunk> log = prefix.chunks();
            if (++unpublishedCount == 1) {
                recordProgress();
            }
            uploads.addLast(context.getScheduler()
                    .fork(
                            "checkpoint",
                            () -> RequestClass.CHECKPOINT.call(
                                    () -> uploader.uploadCheckpoint(log, prefix.segmentCount()))));
            context.executeAfter(uploads.getLast(), _ -> {
                state.releaseContents(log);
                recordProgress();
                publishUploaded();
            });
        }
        if (!unstarted.isEmpty()) {
            timer.startIfIdle(staggered ? settings.maxDelay() : drawFirstDelay());
            staggered = true;
        }
    }

    /** Containers that start together, or that an operator checkpoints together, would otherwise stay in phase. */
    private Duration drawFirstDelay() {
        double fraction = context.environment().random().nextDouble(MIN_FIRST_DELAY_FRACTION, 1);
        return Duration.ofMillis((long) (fraction * settings.maxDelay().toMillis()));
    }

    private boolean isDue() {
        return unstartedBytes >= settings.logBytes()
                || unstarted.size() >= settings.logChunks()
                || requestedCount > addedCount - unstarted.size();
    }

    private Prefix takePrefix() {
        List<LiveChunk> prefix = new ArrayList<>();
        boolean inherited = unstarted.getFirst().getHeader().key().epoch() < context.epoch();
        ToLongFunction<LiveChunk> getWeight = inherited
                ? LogContents::computeRecoveryCharge
                : chunk -> chunk.getHeader().sizeBytes();
        int maxBytes = inherited ? Math.min(settings.logBytes(), MAX_INHERITED_BYTES) : settings.logBytes();
        long weightBytes = 0;
        SegmentIdSet segments = SegmentIdSet.EMPTY;
        while (!unstarted.isEmpty()) {
            weightBytes += getWeight.applyAsLong(unstarted.getFirst());
            SegmentIdSet extended = segments.withSegmentsOf(unstarted.getFirst().getHeader());
            if (!prefix.isEmpty() && (weightBytes > maxBytes || extended.getSize() > uploader.getMaxSegmentCount())) {
                break;
            }
            prefix.add(unstarted.removeFirst());
            segments = extended;
        }
        unstartedBytes -= LiveChunk.sumSizeBytes(prefix);
        bufferedBytes.accumulateAndGet(
                unstarted.stream().mapToLong(LiveChunk::getChargedBytes).sum(), Math::min);
        return new Prefix(prefix, segments.getSize());
    }

    private void publishUploaded() {
        while (!uploads.isEmpty()
                && uploads.getFirst().isDone()
                && !uploads.getFirst().isCompletedExceptionally()) {
            UploadedCheckpoint checkpoint = Futures.getCompleted(uploads.removeFirst());
            context.executeAfter(publisher.submitCheckpoint(checkpoint), _ -> {
                unpublishedCount--;
                recordProgress();
                publishedCount += checkpoint.log().size();
                completeWaiters();
                startDueCheckpoints();
            });
        }
    }

    private void completeWaiters() {
        while (!waiters.isEmpty() && waiters.getFirst().chunkCount() <= publishedCount) {
            waiters.removeFirst().published().complete(null);
        }
    }
}
