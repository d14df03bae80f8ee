package io.epochstore.core.read.tail;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TailListener;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.read.tail.TailSubscription.State;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Indexes the active subscriptions by segment, and passes events to their listeners. Confined to the epoch's executor. */
final class TailDispatcher {
    private final SegmentReaders readers;
    private final CommittedState state;
    private final Map<Long, TailSubscription<?>> firstBySegment = new LinkedHashMap<>();
    private final Queue<TailSubscriber<?>> unflushed = new ArrayDeque<>();
    private long unflushedBytes;
    private long commitCount;

    TailDispatcher(SegmentReaders readers, CommittedState state) {
        this.readers = readers;
        this.state = state;
    }

    long getCommitCount() {
        return commitCount;
    }

    <K> void addSubscription(TailSubscription<K> subscription) {
        subscription.subscriber.subscriptionsByKey.put(subscription.key, subscription);
        subscription.next = firstBySegment.put(subscription.segmentId, subscription);
        if (subscription.next != null) {
            subscription.next.previous = subscription;
        }
    }

    /** Ends {@code subscription} without an event. */
    void removeSubscription(TailSubscription<?> subscription) {
        subscription.subscriber.subscriptionsByKey.remove(subscription.key);
        subscription.subscriber.awaitingResume.remove(subscription);
        subscription.state = State.ENDED;
        if (subscription.catchUp != null) {
            subscription.catchUp.close();
        }
        TailSubscription<?> next = subscription.next;
        if (next != null) {
            next.previous = subscription.previous;
        }
        if (subscription.previous != null) {
            subscription.previous.next = next;
        } else {
            firstBySegment.compute(subscription.segmentId, (_, _) -> next);
        }
    }

    List<TailSubscription<?>> listSubscriptions() {
        List<TailSubscription<?>> subscriptions = new ArrayList<>();
        for (TailSubscription<?> first : firstBySegment.values()) {
            for (TailSubscription<?> current = first; current != null; current = current.next) {
                subscriptions.add(current);
            }
        }
        return subscriptions;
    }

    /** Pushes the chunk that has just committed to the live subscriptions of its segments. */
    void pushChunk(LiveChunk chunk) {
        commitCount++;
        if (firstBySegment.isEmpty()) {
            return;
        }
        try (LogChunk content = chunk.retainContent().orElseThrow()) {
            for (SegmentOperations section : content.header().segments()) {
                // A subscription that ends keeps its link to the next one.
                for (TailSubscription<?> current = firstBySegment.get(section.segmentId());
                        current != null;
                        current = current.next) {
                    pushSection(current, content, section);
                }
            }
            flushListeners();
        }
    }

    /**
     * Makes a subscription live that has received the first {@code includedCommitCount} commits, and pushes the later ones.
     * Returns false if they have left memory.
     */
    boolean tryMakeLive(TailSubscription<?> subscription, long includedCommitCount) {
        List<LiveChunk> log = state.getSnapshot().log();
        long missedCount = commitCount - includedCommitCount;
        List<LiveChunk> missed = log.subList((int) Math.max(0, log.size() - missedCount), log.size());
        if (missedCount > log.size() || !missed.stream().allMatch(LiveChunk::hasContent)) {
            return false;
        }
        subscription.state = State.LIVE;
        subscription.wasLive = true;
        for (LiveChunk chunk : missed) {
            try (LogChunk content = chunk.retainContent().orElseThrow()) {
                content.header()
                        .findSegment(subscription.segmentId)
                        .ifPresent(section -> pushSection(subscription, content, section));
                flushListeners();
            }
        }
        return true;
    }

    private void pushSection(TailSubscription<?> subscription, LogChunk content, SegmentOperations section) {
        if (subscription.state != State.LIVE) {
            return;
        }
        if (section.getEndOffset() > subscription.nextOffset) {
            // A listener that was ready gets the whole commit, since each subscription that is left out needs a
            // catch-up.
            boolean ready = subscription.subscriber.needsFlush
                    || (subscription.isBelowLimit() && subscription.subscriber.listener.isReadyForTail());
            if (!ready
                    || !offerBytes(
                            subscription,
                            section.startOffset(),
                            content.bytes(),
                            section.payloadPosition(),
                            section.payloadLength())) {
                subscription.pause();
                return;
            }
        }
        if (content.header().getControlOperations().isEmpty()) {
            return;
        }
        // A seal or deletion follows the section's last append.
        List<LogOperation> controls = section.getControlOperations();
        if (controls.contains(new LogOperation.SealSegment(subscription.segmentId))) {
            completeSubscription(subscription);
            return;
        }
        for (LogOperation control : controls) {
            if (control instanceof LogOperation.DeleteSegment deletion) {
                failSubscription(
                        subscription,
                        new ContainerException(
                                ErrorCode.SEGMENT_NOT_FOUND, "segment '" + deletion.name() + "' was deleted"));
            }
        }
    }

    /**
     * Offers the undelivered part of the {@code length} bytes from {@code startOffset}, which are at {@code index} of {@code
     * source}. Returns whether all were accepted. {@code source} is borrowed until {@link #flushListeners}.
     */
    <K> boolean offerBytes(TailSubscription<K> subscription, long startOffset, ByteBuf source, int index, int length) {
        checkState(
                startOffset <= subscription.nextOffset,
                "startOffset %s is above nextOffset %s",
                startOffset,
                subscription.nextOffset);
        while (subscription.nextOffset < startOffset + length) {
            int deliveredBytes = (int) (subscription.nextOffset - startOffset);
            int partBytes = (int) Math.min(
                    Math.min(length - deliveredBytes, TailListener.MAX_DATA_BYTES),
                    subscription.limitOffset - subscription.nextOffset);
            if (!subscription.isBelowLimit()
                    || !subscription.subscriber.listener.offerData(
                            subscription.key, subscription.nextOffset, source, index + deliveredBytes, partBytes)) {
                return false;
            }
            subscription.nextOffset += partBytes;
            unflushedBytes += partBytes;
            scheduleFlush(subscription.subscriber);
        }
        return true;
    }

    /** Ends a subscription that has received all bytes of its sealed segment. */
    <K> void completeSubscription(TailSubscription<K> subscription) {
        removeSubscription(subscription);
        subscription.subscriber.listener.onEndOfSegment(subscription.key, subscription.nextOffset);
        scheduleFlush(subscription.subscriber);
    }

    <K> void failSubscription(TailSubscription<K> subscription, ContainerException failure) {
        removeSubscription(subscription);
        subscription.subscriber.listener.onFailure(subscription.key, failure);
        scheduleFlush(subscription.subscriber);
    }

    private void scheduleFlush(TailSubscriber<?> subscriber) {
        if (!subscriber.needsFlush) {
            subscriber.needsFlush = true;
            unflushed.add(subscriber);
        }
    }

    void flushListeners() {
        readers.recordDelivery(unflushedBytes);
        unflushedBytes = 0;
        for (TailSubscriber<?> subscriber = unflushed.poll(); subscriber != null; subscriber = unflushed.poll()) {
            subscriber.needsFlush = false;
            subscriber.listener.flush();
        }
    }
}
