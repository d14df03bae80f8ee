package io.epochstore.server.rpc.read;

import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.runtime.Futures;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the starts and limits of subscriptions that are queued for a node's containers. The budget for calls does not, since
 * they stay queued after their subscription or call has ended. Thread-safe.
 */
final class SubscribeLimiter {
    /** Each occupies a few hundred bytes of the heap. */
    static final int MAX_QUEUED_ITEMS = 16 * ProtocolLimits.MAX_BATCH_ITEMS;

    private final Semaphore permits = new Semaphore(MAX_QUEUED_ITEMS);

    /** Runs {@code request}, and counts {@code itemCount} until its future completes, or throws {@code RESOURCE_EXHAUSTED}. */
    CompletableFuture<Void> runRequest(int itemCount, Supplier<CompletableFuture<Void>> request) {
        if (!permits.tryAcquire(itemCount)) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(
                            "the node queues at most " + MAX_QUEUED_ITEMS + " starts and limits of subscriptions")
                    .asRuntimeException();
        }
        CompletableFuture<Void> processed = CompletableFuture.allOf();
        try {
            processed = request.get();
            return processed;
        } finally {
            Futures.addListener(processed, () -> permits.release(itemCount));
        }
    }
}
