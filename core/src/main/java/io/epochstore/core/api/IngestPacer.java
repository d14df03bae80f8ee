package io.epochstore.core.api;

import java.util.concurrent.CompletableFuture;

/** Slows a node's appends to the rate that its background work sustains. Thread-safe. */
public interface IngestPacer {
    /**
     * Records that {@code tenant} has sent {@code sizeBytes}, and returns a future that completes when its stream may be read
     * again. Cancelling the future withdraws the request.
     */
    CompletableFuture<Void> payForAppends(String tenant, long sizeBytes);
}
