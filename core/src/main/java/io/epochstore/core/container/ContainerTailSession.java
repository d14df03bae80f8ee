package io.epochstore.core.container;

import io.epochstore.core.api.TailSession;
import io.epochstore.core.read.tail.TailRegistry;
import io.epochstore.core.read.tail.TailSubscriber;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Forwards the calls of a tail session to whichever epoch serves the container.
 *
 * <p>Only {@link #subscribe} can report a refusal, so only it waits in the container's bounded queue. The other calls change
 * the waiting subscription in place.
 */
final class ContainerTailSession implements TailSession {
    private final ContainerLifecycle lifecycle;
    private final TailSubscriber subscriber;

    /** Confined to the container's executor. */
    private final Map<Long, QueuedSubscription> queuedById = new HashMap<>();

    private static final class QueuedSubscription {
        OptionalLong limitOffset = OptionalLong.empty();
    }

    ContainerTailSession(ContainerLifecycle lifecycle, TailSubscriber subscriber) {
        this.lifecycle = lifecycle;
        this.subscriber = subscriber;
    }

    @Override
    public void subscribe(long subscriptionId, long segmentId, long offset) {
        var queued = new QueuedSubscription();
        lifecycle.executeNow(_ -> queuedById.put(subscriptionId, queued));
        lifecycle.submitRequest(
                owner -> {
                    if (queuedById.remove(subscriptionId, queued)) {
                        owner.getTails().subscribe(subscriber, subscriptionId, segmentId, offset);
                        queued.limitOffset.ifPresent(
                                limit -> owner.getTails().setLimit(subscriber, subscriptionId, limit));
                    }
                },
                failure -> {
                    if (queuedById.remove(subscriptionId, queued)) {
                        subscriber.rejectSubscription(subscriptionId, failure);
                    }
                });
    }

    @Override
    public void setLimit(long subscriptionId, long limitOffset) {
        updateSubscriptions(
                () -> Optional.ofNullable(queuedById.get(subscriptionId))
                        .ifPresent(queued -> queued.limitOffset = OptionalLong.of(limitOffset)),
                tails -> tails.setLimit(subscriber, subscriptionId, limitOffset));
    }

    @Override
    public void unsubscribe(long subscriptionId) {
        updateSubscriptions(
                () -> queuedById.remove(subscriptionId), tails -> tails.unsubscribe(subscriber, subscriptionId));
    }

    @Override
    public void resume() {
        updateSubscriptions(() -> {}, tails -> tails.resume(subscriber));
    }

    @Override
    public void close() {
        updateSubscriptions(queuedById::clear, tails -> tails.unsubscribeAll(subscriber));
    }

    private void updateSubscriptions(Runnable updateQueued, Consumer<TailRegistry> updateStarted) {
        lifecycle.executeNow(owner -> {
            updateQueued.run();
            owner.map(EpochOwner::getTails).ifPresent(updateStarted);
        });
    }
}
