package io.epochstore.core.read.tail;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.read.range.SegmentReader;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OneShotTimer;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings one subscription to the end of its segment, and holds a permit of the {@link CatchUpScheduler} until it has loaded
 * its bytes. From then on it only waits for the credit of its subscriber, and holds only memory. Confined to the epoch's executor.
 *
 * <p>The first step looks up the segment's length in a snapshot, and each further step waits for a buffer. The subscription then
 * takes the commits since that snapshot from memory and becomes live. If they have left memory, it needs another catch-up.
 */
final class CatchUp {
    /** A longer pause without a delivery ends the catch-up, which frees its permit and its read-ahead for other readers. */
    private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(2);

    /** After delivering this much, a catch-up yields its permit to a waiting subscription. */
    private static final long QUANTUM_BYTES = 16 << 20;

    private static final long MIN_READ_BYTES = 64 << 10;

    /** A subscription that is at most this far behind competes with live ones for its listener, instead of with replays. */
    private static final long NEAR_TAIL_BYTES = 256 << 10;

    /** What the catch-ups of one epoch share. */
    record Services(
            EpochContext context,
            CommittedState state,
            OwnershipConfirmer confirmer,
            SegmentReaders readers,
            TailDispatcher dispatcher) {}

    private final Services services;
    private final TailDispatcher dispatcher;
    private final CatchUpScheduler scheduler;
    private final TailSubscription<?> subscription;
    private final long startOffset;
    private final long includedCommitCount;
    private final OneShotTimer pauseTimer;

    private @Nullable SegmentInfo target;
    private @Nullable SegmentReader reader;
    private long readEndOffset = Long.MAX_VALUE;
    private OptionalLong firstLimitNanos = OptionalLong.empty();
    private boolean hasPermit = true;
    private boolean stepRunning;
    private boolean pauseExpired;
    private boolean closed;

    CatchUp(Services services, CatchUpScheduler scheduler, TailSubscription<?> subscription) {
        this.services = services;
        this.scheduler = scheduler;
        this.subscription = subscription;
        dispatcher = services.dispatcher();
        startOffset = subscription.nextOffset;
        includedCommitCount = dispatcher.getCommitCount();
        pauseTimer = new OneShotTimer(services.context().executor(), this::expirePause);
    }

    void start() {
        subscription.catchUp = this;
        var tag = new RequestTag(RequestClass.QUERY, subscription.subscriber.tenant);
        trackStep(services.context().getScheduler().fork("tail-lookup", () -> tag.call(this::findTarget)), found -> {
            target = found;
            advance(/* refused= */ false);
        });
    }

    /** Continues after a pause. */
    void resume() {
        advance(/* refused= */ false);
    }

    /** Releases the read-ahead, and the permit as soon as no step runs. Idempotent. */
    void close() {
        if (closed) {
            return;
        }
        closed = true;
        subscription.catchUp = null;
        pauseTimer.cancel();
        if (reader != null) {
            reader.close();
        }
        if (!stepRunning) {
            releasePermit();
        }
    }

    private void releasePermit() {
        if (hasPermit) {
            hasPermit = false;
            scheduler.releasePermit(subscription.subscriber);
        }
    }

    /** Committed bytes are right on a fenced owner too, so only a rejection needs a confirmation. Blocks. */
    private SegmentInfo findTarget() {
        try {
            SegmentState segment = services.state()
                    .read(snapshot -> snapshot.requireSegment(subscription.segmentId, subscription.subscriber.scope));
            Rejections.checkReadable(segment, startOffset);
            return segment.toInfo();
        } catch (ContainerException rejection) {
            services.context().getScheduler().await(services.confirmer().confirmRead());
            throw rejection;
        }
    }

    private void advance(boolean refused) {
        SegmentInfo segment = requireNonNull(target);
        if (subscription.nextOffset == segment.length()) {
            close();
            if (segment.sealed()) {
                dispatcher.completeSubscription(subscription);
            } else if (!dispatcher.tryMakeLive(subscription, includedCommitCount)) {
                scheduler.addSubscription(subscription);
            }
        } else if (subscription.nextOffset == readEndOffset) {
            subscription.maxCatchUpBytes =
                    services.readers().hasWaitingReaders() ? 2 * subscription.maxCatchUpBytes : Long.MAX_VALUE;
            close();
            scheduler.addSubscription(subscription);
        } else if (refused || getAcceptedBytes() == 0) {
            subscription.pause();
            if (reader != null && reader.isFullyLoaded()) {
                releasePermit();
            }
            // A limit within a loaded buffer would otherwise cost a GET for each window.
            boolean withinBuffer = reader != null && reader.getNextOffset() < subscription.nextOffset;
            if (reader == null
                    || pauseExpired
                    || (!withinBuffer
                            && !subscription.isBelowLimit()
                            && scheduler.hasWaiters(subscription.subscriber))) {
                close();
            } else if (!subscription.isBelowLimit() && recordLimitReached()) {
                // The next catch-up would otherwise read, and discard, whole buffers again.
                subscription.maxCatchUpBytes = Math.max(MIN_READ_BYTES, subscription.nextOffset - startOffset);
                close();
            } else {
                pauseTimer.startIfIdle(PAUSE_TIMEOUT);
            }
        } else if (subscription.nextOffset - startOffset >= QUANTUM_BYTES && scheduler.isContended()) {
            close();
            scheduler.addSubscription(subscription);
        } else {
            readNext(segment.length());
        }
    }

    /** Returns whether readers wait for what this one holds, and the quantum has passed since the first call. */
    private boolean recordLimitReached() {
        long nowNanos = services.context().environment().clock().nanoTime();
        firstLimitNanos = OptionalLong.of(firstLimitNanos.orElse(nowNanos));
        return (hasPermit ? scheduler.hasWaitingReaders() : services.readers().countMemoryWaiters() > 0)
                && nowNanos - firstLimitNanos.getAsLong() >= scheduler.computeQuantumNanos();
    }

    private long getAcceptedBytes() {
        return subscription.getAcceptedBytes(
                requireNonNull(target).length() - subscription.nextOffset <= NEAR_TAIL_BYTES);
    }

    /** A step that has resumed may still deliver. Otherwise the next pause ends the catch-up. */
    private void expirePause() {
        pauseExpired = true;
        if (!stepRunning) {
            close();
        }
    }

    private void readNext(long endOffset) {
        if (reader == null) {
            if (subscription.maxCatchUpBytes == Long.MAX_VALUE
                    && scheduler.hasWaitingReaders()
                    && (services.readers().countMemoryWaiters() > 0
                            || subscription.limitOffset - startOffset < MIN_READ_BYTES)) {
                // Its rate is unknown, and bytes beyond its limit could hold the memory for a whole quantum.
                subscription.maxCatchUpBytes = Math.max(MIN_READ_BYTES, subscription.limitOffset - startOffset);
            }
            readEndOffset = startOffset + Math.min(endOffset - startOffset, subscription.maxCatchUpBytes);
            reader = services.readers()
                    .openReader(subscription.subscriber.tenant, subscription.segmentId, startOffset, readEndOffset);
        }
        SegmentReader current = reader;
        if (!hasPermit) {
            advance(!deliverLoaded(current));
            dispatcher.flushListeners();
            return;
        }
        trackStep(current.loadNext(), _ -> advance(!deliverLoaded(current)));
    }

    /** Returns false if the subscription refuses a buffer, which then stays in {@code source} and charged. */
    private boolean deliverLoaded(SegmentReader source) {
        List<ByteBuf> delivered = new ArrayList<>();
        long firstOffset = subscription.nextOffset;
        try {
            for (ByteBuf bytes = source.peekLoaded(); bytes != null; bytes = source.peekLoaded()) {
                int deliveredBytes = (int) (subscription.nextOffset - source.getNextOffset());
                int length =
                        deliveredBytes + (int) Math.min(bytes.readableBytes() - deliveredBytes, getAcceptedBytes());
                if (!dispatcher.offerBytes(subscription, source.getNextOffset(), bytes, bytes.readerIndex(), length)
                        || length < bytes.readableBytes()) {
                    return false;
                }
                delivered.add(source.takeLoaded());
            }
            return true;
        } finally {
            if (subscription.nextOffset > firstOffset) {
                pauseTimer.cancel();
                pauseExpired = false;
            }
            dispatcher.flushListeners();
            delivered.forEach(ByteBuf::release);
        }
    }

    private <T> void trackStep(CompletableFuture<T> step, Consumer<T> applyResult) {
        stepRunning = true;
        Futures.addCallback(
                step,
                result -> finishStep(() -> applyResult.accept(result)),
                cause -> finishStep(() -> dispatcher.failSubscription(
                        subscription, services.context().translateFailure(cause))));
    }

    private void finishStep(Runnable handleOutcome) {
        services.context().executor().execute(() -> {
            stepRunning = false;
            if (closed) {
                releasePermit();
            } else {
                handleOutcome.run();
                dispatcher.flushListeners();
            }
        });
    }
}
