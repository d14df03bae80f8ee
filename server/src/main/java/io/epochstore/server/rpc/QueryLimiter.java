package io.epochstore.server.rpc;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.memory.CallMemory;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Charges unary queries to the budget for calls. */
final class QueryLimiter {
    /** The task of a query, and its first result. */
    private static final int QUERY_BYTES = (4 << 10) + 256;

    /** A further result with the longest name. */
    private static final int RESULT_BYTES = 512;

    private QueryLimiter() {}

    /** Starts {@code query}, whose result has up to {@code segmentCount} segments, or throws {@code OVERLOADED}. */
    static <T> CompletableFuture<T> startQuery(int segmentCount, Supplier<CompletableFuture<T>> query) {
        return startQuery(CallControl.getCurrent().getMemory(), segmentCount, query);
    }

    static <T> CompletableFuture<T> startQuery(
            CallMemory memory, int segmentCount, Supplier<CompletableFuture<T>> query) {
        long bytes = QUERY_BYTES + Math.max(0, segmentCount - 1L) * RESULT_BYTES;
        if (!memory.tryChargeWork(bytes)) {
            throw new RequestException(ErrorReason.OVERLOADED, memory.describeRefusal());
        }
        try {
            return query.get().whenComplete((_, _) -> memory.releaseWork(bytes));
        } catch (RuntimeException failure) {
            memory.releaseWork(bytes);
            throw failure;
        }
    }
}
