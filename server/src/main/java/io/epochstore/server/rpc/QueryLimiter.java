package io.epochstore.server.rpc;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.host.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the heap of a node's unary queries. A query waits for the store even after its client has cancelled it, so the
 * limit on open streams does not bound them during an outage. Thread-safe.
 */
final class QueryLimiter {
    /** A permit stands for about 4 KB: the task and call of a query, or {@link #SEGMENTS_PER_PERMIT} results. */
    static final int PERMIT_COUNT = 8192;

    private static final int SEGMENTS_PER_PERMIT = 16;

    private final Semaphore permits = new Semaphore(PERMIT_COUNT);

    /** Starts {@code query}, whose result has up to {@code segmentCount} segments, or throws {@code OVERLOADED}. */
    <T> CompletableFuture<T> startQuery(int segmentCount, Supplier<CompletableFuture<T>> query) {
        int permitCount = Math.ceilDiv(segmentCount, SEGMENTS_PER_PERMIT);
        if (!permits.tryAcquire(permitCount)) {
            throw new RequestException(
                    ErrorReason.OVERLOADED, "the node is at its limit of " + PERMIT_COUNT + " queries in progress");
        }
        try {
            return query.get().whenComplete((_, _) -> permits.release(permitCount));
        } catch (RuntimeException failure) {
            permits.release(permitCount);
            throw failure;
        }
    }
}
