package io.epochstore.core.read.tail;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.List;

/**
 * The tail subscriptions of one epoch, with the operations of {@link io.epochstore.core.api.TailSession}. Confined to the
 * epoch's executor.
 *
 * <p>A subscription first catches up ({@link CatchUpScheduler}), and then gets slices of each log chunk as it commits
 * ({@link TailDispatcher}). Nothing is buffered for a slow listener except bounded read-ahead.
 */
public final class TailRegistry {
    private final TailDispatcher dispatcher;
    private final CatchUpScheduler catchUps;

    public TailRegistry(
            EpochContext context, CommittedState state, OwnershipConfirmer confirmer, SegmentReaders readers) {
        dispatcher = new TailDispatcher(readers);
        catchUps = new CatchUpScheduler(context, state, confirmer, readers, dispatcher);
    }

    public void subscribe(TailSubscriber subscriber, long subscriptionId, long segmentId, long offset) {
        unsubscribe(subscriber, subscriptionId);
        var subscription = new TailSubscription(subscriber, subscriptionId, segmentId, offset);
        dispatcher.addSubscription(subscription);
        catchUps.addSubscription(subscription);
        catchUps.startSteps();
    }

    public void unsubscribe(TailSubscriber subscriber, long subscriptionId) {
        TailSubscription subscription = subscriber.getSubscriptionsById().get(subscriptionId);
        if (subscription != null) {
            catchUps.removeSubscription(subscription);
            dispatcher.removeSubscription(subscription);
        }
    }

    public void unsubscribeAll(TailSubscriber subscriber) {
        List.copyOf(subscriber.getSubscriptionsById().keySet()).forEach(id -> unsubscribe(subscriber, id));
    }

    public void setLimit(TailSubscriber subscriber, long subscriptionId, long limitOffset) {
        TailSubscription subscription = subscriber.getSubscriptionsById().get(subscriptionId);
        if (subscription != null) {
            subscription.limitOffset = limitOffset;
            catchUps.resumeSubscription(subscription);
            catchUps.startSteps();
        }
    }

    public void resume(TailSubscriber subscriber) {
        subscriber.getSubscriptionsById().values().forEach(catchUps::resumeSubscription);
        catchUps.startSteps();
    }

    /** Pushes the chunk that has just committed. Must be called for every commit of the epoch. */
    public void onCommitted(LiveChunk chunk) {
        catchUps.recordCommit();
        dispatcher.pushChunk(chunk);
    }

    /** Ends every subscription with {@code failure}. */
    public void close(ContainerException failure) {
        for (TailSubscription subscription : dispatcher.listSubscriptions()) {
            catchUps.removeSubscription(subscription);
            dispatcher.failSubscription(subscription, failure);
        }
        dispatcher.flushEvents();
    }
}
