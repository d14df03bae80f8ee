package io.epochstore.core.read.tail;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Futures;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts catch-ups as their tenants get permits of the node. Confined to the epoch's executor.
 *
 * <p>A subscriber's catch-ups start in cyclic order of segment id. That is the order of the extents in packs and log chunks, so
 * concurrent catch-ups need the same few pages, however far they are behind.
 */
final class CatchUpScheduler {
    private static final Comparator<TailSubscription<?>> SEGMENT_ORDER = Comparator.<TailSubscription<?>>comparingLong(
                    subscription -> subscription.segmentId)
            .thenComparingLong(subscription -> subscription.serial);

    private final CatchUp.Services services;
    private final MemoryBudget permits;

    /** Each queue is non-empty, and has one request for a permit. */
    private final Map<TailSubscriber<?>, WaitQueue> queues = new HashMap<>();

    private static final class WaitQueue {
        final NavigableSet<TailSubscription<?>> subscriptions = new TreeSet<>(SEGMENT_ORDER);
        CompletableFuture<Void> permit = new CompletableFuture<>();

        @Nullable
        TailSubscription<?> lastStarted;

        TailSubscription<?> removeNext() {
            TailSubscription<?> following = lastStarted == null ? null : subscriptions.higher(lastStarted);
            TailSubscription<?> next = following == null ? subscriptions.first() : following;
            subscriptions.remove(next);
            lastStarted = next;
            return next;
        }
    }

    CatchUpScheduler(CatchUp.Services services) {
        this.services = services;
        this.permits = services.readers().getCatchUpPermits();
    }

    void addSubscription(TailSubscription<?> subscription) {
        WaitQueue queue = queues.computeIfAbsent(subscription.subscriber, _ -> new WaitQueue());
        queue.subscriptions.add(subscription);
        if (queue.subscriptions.size() == 1) {
            queue.permit = permits.acquire(subscription.subscriber.tenant, 1);
            startWhenPermitted(subscription.subscriber, queue);
        }
    }

    /** Has no effect unless {@code subscription} waits for a permit. */
    void removeSubscription(TailSubscription<?> subscription) {
        WaitQueue queue = queues.get(subscription.subscriber);
        if (queue != null && queue.subscriptions.remove(subscription) && queue.subscriptions.isEmpty()) {
            queues.remove(subscription.subscriber);
            if (!queue.permit.cancel(false)) {
                releasePermit(subscription.subscriber);
            }
        }
    }

    /** Returns whether a subscription of any container waits for a permit. */
    boolean isContended() {
        return permits.hasWaiters();
    }

    boolean hasWaiters(TailSubscriber<?> subscriber) {
        return queues.containsKey(subscriber);
    }

    void releasePermit(TailSubscriber<?> subscriber) {
        permits.release(subscriber.tenant, 1);
    }

    private void startWhenPermitted(TailSubscriber<?> subscriber, WaitQueue queue) {
        Futures.addListener(
                queue.permit, () -> services.context().executor().execute(() -> startCatchUps(subscriber, queue)));
    }

    private void startCatchUps(TailSubscriber<?> subscriber, WaitQueue queue) {
        while (!queue.subscriptions.isEmpty()) {
            if (!queue.permit.isDone()) {
                startWhenPermitted(subscriber, queue);
                return;
            }
            TailSubscription<?> next = queue.removeNext();
            if (queue.subscriptions.isEmpty()) {
                queues.remove(subscriber);
            } else {
                queue.permit = permits.acquire(subscriber.tenant, 1);
            }
            new CatchUp(services, this, next).start();
        }
    }
}
