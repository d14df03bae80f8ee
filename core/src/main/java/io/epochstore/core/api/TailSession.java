package io.epochstore.core.api;

import java.util.concurrent.CompletableFuture;

/** The tail subscriptions of one consumer in one container. Thread-safe; calls take effect in order. */
public interface TailSession<K> extends AutoCloseable {
    /**
     * Delivers the bytes of a segment from {@code offset}, which may be any retained offset up to the length.
     *
     * @param key replaces an active subscription with an equal key
     */
    void subscribe(K key, long segmentId, long offset);

    /**
     * Suspends a subscription whenever its next byte is at or above {@code limitOffset}. It keeps its read-ahead for a short
     * time. A new subscription has no limit. An unknown key is ignored.
     */
    void setLimit(K key, long limitOffset);

    /** Ends a subscription without an event. An unknown key is ignored. */
    void unsubscribe(K key);

    /** Signals that {@link TailListener#isReady()} has become true again. */
    void resume();

    /** Returns a future that completes when the container has processed all earlier calls, which queue without a limit. */
    CompletableFuture<Void> whenProcessed();

    /** Ends all subscriptions without events. */
    @Override
    void close();
}
