package io.epochstore.core.read.tail;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.read.range.SegmentReaders;
import io.epochstore.core.read.tail.TailSubscription.State;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.epoch.OwnershipConfirmer;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import java.util.Comparator;
import java.util.List;

/**
 * The tail subscriptions of one epoch, with the operations of {@link io.epochstore.core.api.TailSession}. Confined to the
 * epoch's executor.
 *
 * <p>A subscription first catches up ({@link CatchUp}), and then gets its part of each log chunk as it commits ({@link
 * TailDispatcher}). Nothing is buffered for a slow listener except bounded read-ahead.
 */
public final class TailRegistry {
    private final TailDispatcher dispatcher;
    private final CatchUpScheduler catchUps;
    private long nextSerial;

    public TailRegistry(
            EpochContext context, CommittedState state, OwnershipConfirmer confirmer, SegmentReaders readers) {
        dispatcher = new TailDispatcher(readers, state);
        catchUps = new CatchUpScheduler(new CatchUp.Services(context, state, confirmer, readers, dispatcher));
    }

    public <K> void subscribe(TailSubscriber<K> subscriber, K key, long segmentId, long offset) {
        unsubscribe(subscriber, key);
        var subscription = new TailSubscription<>(subscriber, key, segmentId, nextSerial++, offset);
        dispatcher.addSubscription(subscription);
        catchUps.addSubscription(subscription);
    }

    public <K> void unsubscribe(TailSubscriber<K> subscriber, K key) {
        TailSubscription<K> subscription = subscriber.subscriptionsByKey.get(key);
        if (subscription != null) {
            catchUps.removeSubscription(subscription);
            dispatcher.removeSubscription(subscription);
        }
    }

    public <K> void unsubscribeAll(TailSubscriber<K> subscriber) {
        List.copyOf(subscriber.subscriptionsByKey.keySet()).forEach(key -> unsubscribe(subscriber, key));
    }

    public <K> void setLimit(TailSubscriber<K> subscriber, K key, long limitOffset) {
        TailSubscription<K> subscription = subscriber.subscriptionsByKey.get(key);
        if (subscription != null) {
            subscription.limitOffset = limitOffset;
            resumeSubscription(subscription);
        }
    }

    /** The subscriptions race for the listener, and one that must read its bytes again loses. So each gets a reservation in rotation. */
    public void resume(TailSubscriber<?> subscriber) {
        subscriber.awaitingResume.stream()
                .min(Comparator.comparingLong(subscription -> subscription.reservationSerial))
                .ifPresent(TailSubscription::reserveListenerBuffer);
        List.copyOf(subscriber.awaitingResume).forEach(this::resumeSubscription);
    }

    /** Pushes the chunk that has just committed. Must be called for every commit of the epoch. */
    public void onCommitted(LiveChunk chunk) {
        dispatcher.pushChunk(chunk);
    }

    /** Ends every subscription with {@code failure}. */
    public void close(ContainerException failure) {
        for (TailSubscription<?> subscription : dispatcher.listSubscriptions()) {
            catchUps.removeSubscription(subscription);
            dispatcher.failSubscription(subscription, failure);
        }
        dispatcher.flushListeners();
    }

    private void resumeSubscription(TailSubscription<?> subscription) {
        if (subscription.state != State.PAUSED || !subscription.isBelowLimit()) {
            return;
        }
        subscription.subscriber.awaitingResume.remove(subscription);
        subscription.state = State.CATCHING_UP;
        if (subscription.catchUp == null) {
            catchUps.addSubscription(subscription);
        } else {
            subscription.catchUp.resume();
        }
    }
}
