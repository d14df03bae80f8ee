package io.epochstore.core.read.tail;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Futures;
import java.time.Duration;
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

    /** The time in which all waiting readers should get a turn. */
    private static final Duration ROTATION_PERIOD = Duration.ofSeconds(5);

    /** Bounds the rate of GETs, of which each turn needs one. */
    private static final Duration MIN_QUANTUM = Duration.ofMillis(900);

    private final CatchUp.Services services;
    private final MemoryBudget permits;

    /** Each queue is non-empty, and has one request for a permit. */
    private final Map<TailSubscriber<?>, WaitQueue> queues = new HashMap<>();

    private int queuedCount;
    private int runningCount;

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
        queuedCount += queue.subscriptions.add(subscription) ? 1 : 0;
        if (queue.subscriptions.size() == 1) {
            queue.permit = permits.acquire(subscription.subscriber.tenant, 1);
            startWhenPermitted(subscription.subscriber, queue);
        }
    }

    /** Has no effect unless {@code subscription} waits for a permit. */
    void removeSubscription(TailSubscription<?> subscription) {
        WaitQueue queue = queues.get(subscription.subscriber);
        if (queue == null || !queue.subscriptions.remove(subscription)) {
            return;
        }
        queuedCount--;
        if (queue.subscriptions.isEmpty()) {
            queues.remove(subscription.subscriber);
            if (!queue.permit.cancel(false)) {
                permits.release(subscription.subscriber.tenant, 1);
            }
        }
    }

    /** Returns whether a subscription of any container waits for a permit. */
    boolean isContended() {
        return permits.hasWaiters();
    }

    /** Returns whether any reader waits. A queue has no request for a permit between a grant and its next task. */
    boolean hasWaitingReaders() {
        return queuedCount > 0 || services.readers().hasWaitingReaders();
    }

    boolean hasWaiters(TailSubscriber<?> subscriber) {
        return queues.containsKey(subscriber);
    }

    /** Returns for how long a catch-up that stops at its limit may keep its permit and buffers while readers wait. */
    long computeQuantumNanos() {
        int memoryWaiterCount = services.readers().countMemoryWaiters();
        double waitersPerPermit = (double) queuedCount / Math.max(1, runningCount);
        double waitersPerBuffer = (double) memoryWaiterCount / Math.max(1, permits.getUsedBytes() - memoryWaiterCount);
        double turnCount = Math.max(1, (1 + waitersPerPermit) * (1 + waitersPerBuffer) - 1);
        return Math.max(MIN_QUANTUM.toNanos(), (long) (ROTATION_PERIOD.toNanos() / turnCount));
    }

    /** Releases the permit of a catch-up that has ended. */
    void releasePermit(TailSubscriber<?> subscriber) {
        runningCount--;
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
            queuedCount--;
            runningCount++;
            if (queue.subscriptions.isEmpty()) {
                queues.remove(subscriber);
            } else {
                queue.permit = permits.acquire(subscriber.tenant, 1);
            }
            new CatchUp(services, this, next).start();
        }
    }
}
