package io.epochstore.core.api;

/** The tail subscriptions of one consumer in one container. Thread-safe; calls take effect in order. */
public interface TailSession extends AutoCloseable {
    /**
     * Delivers the bytes of a segment from {@code offset}, which may be any retained offset up to the length.
     *
     * @param subscriptionId chosen by the caller; replaces an active subscription with the same id
     */
    void subscribe(long subscriptionId, long segmentId, long offset);

    /**
     * Suspends a subscription whenever its next byte is at or above {@code limitOffset}. It keeps its read-ahead for a short
     * time. A new subscription has no limit. An unknown id is ignored.
     */
    void setLimit(long subscriptionId, long limitOffset);

    /** Ends a subscription without an event. An unknown id is ignored. */
    void unsubscribe(long subscriptionId);

    /** Signals that {@link TailListener#isReady()} has become true again. */
    void resume();

    /** Ends all subscriptions without events. */
    @Override
    void close();
}
