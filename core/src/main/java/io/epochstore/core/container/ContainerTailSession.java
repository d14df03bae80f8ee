package io.epochstore.core.container;

import io.epochstore.core.api.TailSession;
import io.epochstore.core.tail.TailRegistry;
import io.epochstore.core.tail.TailSubscriber;
import java.util.function.Consumer;

/** Forwards the calls of a tail session to whichever epoch serves the container. */
record ContainerTailSession(ContainerLifecycle lifecycle, TailSubscriber subscriber) implements TailSession {
    @Override
    public void subscribe(long subscriptionId, long segmentId, long offset) {
        lifecycle.submitRequest(
                owner -> owner.getTails().subscribe(subscriber, subscriptionId, segmentId, offset),
                failure -> subscriber.rejectSubscription(subscriptionId, failure));
    }

    @Override
    public void setLimit(long subscriptionId, long limitOffset) {
        updateSubscriptions(tails -> tails.setLimit(subscriber, subscriptionId, limitOffset));
    }

    @Override
    public void unsubscribe(long subscriptionId) {
        updateSubscriptions(tails -> tails.unsubscribe(subscriber, subscriptionId));
    }

    @Override
    public void resume() {
        updateSubscriptions(tails -> tails.resume(subscriber));
    }

    @Override
    public void close() {
        updateSubscriptions(tails -> tails.unsubscribeAll(subscriber));
    }

    /** A refusal needs no answer, because the end of an epoch ends all its subscriptions. */
    private void updateSubscriptions(Consumer<TailRegistry> update) {
        lifecycle.submitRequest(owner -> update.accept(owner.getTails()), _ -> {});
    }
}
