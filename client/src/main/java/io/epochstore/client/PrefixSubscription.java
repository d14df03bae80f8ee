package io.epochstore.client;

import java.util.concurrent.CompletableFuture;

/** A running subscription to all segments whose names have a prefix. Thread-safe. */
public interface PrefixSubscription extends AutoCloseable {
    /**
     * Returns the position after all calls of the listener that have returned. It takes time in proportion to the segments of
     * the containers that have changed since the last call.
     */
    PrefixPosition getPosition();

    /**
     * Returns a future that completes when the existing segments have been discovered. From {@link PrefixPosition#atEnd}, every
     * append that starts after that is delivered. It fails if the subscription ends first.
     */
    CompletableFuture<Void> whenStarted();

    /**
     * Returns a future that completes after the last call of the listener, with the final position, when the subscription is
     * closed. It fails with the {@link EpochstoreException} that ended the subscription, or with the exception that the listener threw.
     */
    CompletableFuture<PrefixPosition> getCompletion();

    /** Ends the subscription. A call of the listener that is in progress may still finish. Idempotent. */
    @Override
    void close();
}
