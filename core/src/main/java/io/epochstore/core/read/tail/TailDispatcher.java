package io.epochstore.core.read.tail;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TailEvent;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.read.tail.TailSubscription.State;
import io.epochstore.core.state.segment.LiveChunk;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Indexes the active subscriptions, and sends their events in one batch per subscriber. Confined to the epoch's executor. */
final class TailDispatcher {
    private final SegmentReaders readers;
    private final Map<Long, Set<TailSubscription>> subscriptionsBySegment = new LinkedHashMap<>();
    private final Set<TailSubscriber> withPendingEvents = new LinkedHashSet<>();

    TailDispatcher(SegmentReaders readers) {
        this.readers = readers;
    }

    void addSubscription(TailSubscription subscription) {
        subscription.subscriber.getSubscriptionsById().put(subscription.id, subscription);
        subscriptionsBySegment
                .computeIfAbsent(subscription.segmentId, _ -> new LinkedHashSet<>())
                .add(subscription);
    }

    /** Ends {@code subscription} without an event. */
    void removeSubscription(TailSubscription subscription) {
        subscription.subscriber.getSubscriptionsById().remove(subscription.id);
        subscription.state = State.ENDED;
        subscription.closeCatchUp();
        subscriptionsBySegment.computeIfPresent(subscription.segmentId, (_, subscriptions) -> {
            subscriptions.remove(subscription);
            return subscriptions.isEmpty() ? null : subscriptions;
        });
    }

    List<TailSubscription> listSubscriptions() {
        return subscriptionsBySegment.values().stream().flatMap(Set::stream).toList();
    }

    /** Pushes the chunk that has just committed to the live subscriptions of its segments. */
    void pushChunk(LiveChunk chunk) {
        if (subscriptionsBySegment.isEmpty()) {
            return;
        }
        // Only a control operation ends a subscription, and so changes the set during the iteration.
        boolean mayEndSubscriptions = !chunk.getHeader().getControlOperations().isEmpty();
        try (LogChunk content = chunk.retainContent().orElseThrow()) {
            for (SegmentOperations section : content.header().segments()) {
                Set<TailSubscription> subscriptions = subscriptionsBySegment.get(section.segmentId());
                if (subscriptions != null) {
                    for (TailSubscription subscription :
                            mayEndSubscriptions ? List.copyOf(subscriptions) : subscriptions) {
                        pushSection(subscription, content, section);
                    }
                }
            }
        }
        flushEvents();
    }

    void pushSection(TailSubscription subscription, LogChunk content, SegmentOperations section) {
        if (subscription.state != State.LIVE) {
            return;
        }
        long offset = subscription.nextOffset;
        if (section.getEndOffset() > offset) {
            if (!subscription.acceptsData()) {
                subscription.state = State.PAUSED;
                return;
            }
            int length = (int) (section.getEndOffset() - offset);
            deliverBytes(subscription, content.bytes().retainedSlice(section.getPosition(offset), length));
        }
        // A seal or deletion follows the section's last append.
        List<LogOperation> controls = section.getControlOperations();
        if (controls.contains(new LogOperation.SealSegment(subscription.segmentId))) {
            completeSubscription(subscription);
        } else if (!controls.isEmpty() && controls.getLast() instanceof LogOperation.DeleteSegment) {
            failSubscription(
                    subscription,
                    new ContainerException(
                            ErrorCode.SEGMENT_NOT_FOUND, "segment " + subscription.segmentId + " was deleted"));
        }
    }

    void deliverBytes(TailSubscription subscription, ByteBuf bytes) {
        readers.recordDelivery(bytes);
        addEvent(subscription, new TailEvent.Data(subscription.id, subscription.nextOffset, bytes));
        subscription.nextOffset += bytes.readableBytes();
    }

    /** Ends a subscription that has received all bytes of its sealed segment. */
    void completeSubscription(TailSubscription subscription) {
        endSubscription(subscription, new TailEvent.EndOfSegment(subscription.id, subscription.nextOffset));
    }

    void failSubscription(TailSubscription subscription, ContainerException failure) {
        endSubscription(subscription, TailSubscriber.toEvent(subscription.id, failure));
    }

    private void endSubscription(TailSubscription subscription, TailEvent lastEvent) {
        if (subscription.state != State.ENDED) {
            removeSubscription(subscription);
            addEvent(subscription, lastEvent);
        }
    }

    private void addEvent(TailSubscription subscription, TailEvent event) {
        subscription.subscriber.addEvent(event);
        withPendingEvents.add(subscription.subscriber);
    }

    void flushEvents() {
        withPendingEvents.forEach(TailSubscriber::flushEvents);
        withPendingEvents.clear();
    }
}
