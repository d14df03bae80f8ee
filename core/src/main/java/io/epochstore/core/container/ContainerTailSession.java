package io.epochstore.core.container;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TailSession;
import io.epochstore.core.format.metadata.Lineage;
import io.epochstore.core.read.tail.TailRegistry;
import io.epochstore.core.read.tail.TailSubscriber;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Forwards the calls of a tail session to whichever epoch serves the container.
 *
 * <p>Only {@link #subscribe} can report a refusal, so only it waits in the container's bounded queue. The other calls change
 * the waiting subscription in place.
 */
final class ContainerTailSession<K> implements TailSession<K> {
    private final ContainerLifecycle lifecycle;
    private final TailSubscriber<K> subscriber;
    private final PublicIds ids;
    private final String tenant;

    /** Confined to the container's executor. */
    private final Map<K, QueuedSubscription> queuedByKey = new HashMap<>();

    private static final class QueuedSubscription {
        OptionalLong limitOffset = OptionalLong.empty();
    }

    ContainerTailSession(ContainerLifecycle lifecycle, TailSubscriber<K> subscriber, PublicIds ids) {
        this.ids = ids;
        this.tenant = subscriber.getTenant();
        this.lifecycle = lifecycle;
        this.subscriber = subscriber;
    }

    @Override
    public void subscribe(K key, long segmentId, long offset) {
        var queued = new QueuedSubscription();
        lifecycle.executeInTurn(tenant, _ -> queuedByKey.put(key, queued));
        lifecycle.submitInTurn(
                tenant,
                owner -> {
                    long storedId = ids.getLineage().toStoredId(segmentId);
                    if (storedId == Lineage.NO_SEGMENT_ID && !ids.areStoredIds()) {
                        owner.getTails().unsubscribe(subscriber, key);
                        rejectOutdatedId(key, segmentId, queued);
                    } else if (queuedByKey.remove(key, queued)) {
                        owner.getTails().subscribe(subscriber, key, storedId, offset);
                        queued.limitOffset.ifPresent(limit -> owner.getTails().setLimit(subscriber, key, limit));
                    }
                },
                failure -> {
                    if (queuedByKey.remove(key, queued)) {
                        subscriber.rejectSubscription(key, failure);
                    }
                });
    }

    @Override
    public void setLimit(K key, long limitOffset) {
        updateSubscriptions(
                () -> Optional.ofNullable(queuedByKey.get(key))
                        .ifPresent(queued -> queued.limitOffset = OptionalLong.of(limitOffset)),
                tails -> tails.setLimit(subscriber, key, limitOffset));
    }

    @Override
    public void unsubscribe(K key) {
        updateSubscriptions(() -> queuedByKey.remove(key), tails -> tails.unsubscribe(subscriber, key));
    }

    @Override
    public void resume() {
        updateSubscriptions(() -> {}, tails -> tails.resume(subscriber));
    }

    @Override
    public CompletableFuture<Void> whenProcessed() {
        return CompletableFuture.runAsync(() -> {}, task -> lifecycle.executeInTurn(tenant, _ -> task.run()));
    }

    @Override
    public void close() {
        updateSubscriptions(queuedByKey::clear, tails -> tails.unsubscribeAll(subscriber));
    }

    private void rejectOutdatedId(K key, long segmentId, QueuedSubscription queued) {
        var absence = new ContainerException(ErrorCode.SEGMENT_NOT_FOUND, "segment " + segmentId + " does not exist");
        var _ = ids.convertFailure(segmentId, absence)
                .thenAccept(failure -> lifecycle.executeInTurn(tenant, _ -> {
                    if (queuedByKey.remove(key, queued)) {
                        subscriber.rejectSubscription(key, failure);
                    }
                }));
    }

    private void updateSubscriptions(Runnable updateQueued, Consumer<TailRegistry> updateStarted) {
        lifecycle.executeInTurn(tenant, owner -> {
            updateQueued.run();
            owner.map(EpochOwner::getTails).ifPresent(updateStarted);
        });
    }
}
