package io.epochstore.client;

import java.util.concurrent.CompletableFuture;

/** A running subscription to a segment. Thread-safe. */
public interface Subscription extends AutoCloseable {
    /**
     * Returns a future that completes after the last call of the listener, with the offset after the last byte
     * delivered, when a sealed segment has ended or the subscription is closed. It fails with the
     * {@link EpochstoreException} that ended the subscription, or with the exception that the listener threw.
     */
    CompletableFuture<Long> getCompletion();

    /** Ends the subscription. A call of the listener that is in progress may still finish. Idempotent. */
    @Override
    void close();
}
