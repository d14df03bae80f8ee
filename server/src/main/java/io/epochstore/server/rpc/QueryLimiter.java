package io.epochstore.server.rpc;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.memory.CallMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Charges unary queries to the budget for calls. */
final class QueryLimiter {
    /** The task of a query, and its first result. */
    private static final int QUERY_BYTES = (4 << 10) + 256;

    /** A further result with the longest name. */
    private static final int RESULT_BYTES = 512;

    private QueryLimiter() {}

    /** Like {@link #startQuery}, for a result of up to {@code resultBytes}. */
    static <T> CompletableFuture<T> startSizedQuery(
            CallMemory memory, int resultBytes, Supplier<CompletableFuture<T>> query) {
        return startQuery(memory, 1 + resultBytes / RESULT_BYTES, query);
    }

    /** Starts a scan of up to {@code limit} attributes like {@link #startQuery}. The container refuses an invalid limit. */
    static <T> CompletableFuture<T> startAttributeScan(
            CallMemory memory, int limit, Supplier<CompletableFuture<T>> query) {
        int resultsPerAttribute = 1 + Limits.MAX_ATTRIBUTE_VALUE_BYTES / RESULT_BYTES;
        return startQuery(memory, resultsPerAttribute * Math.clamp(limit, 1, Limits.MAX_ATTRIBUTE_PAGE_SIZE), query);
    }

    /**
     * Starts a listing like {@link #startQuery}. A container that does not serve queues requests for seconds, so the page is
     * then charged only after a listing of one segment has succeeded.
     */
    static CompletableFuture<List<SegmentInfo>> startListing(
            CallMemory memory, Container container, String prefix, String afterName, int pageSize) {
        // The container refuses oversized strings, but only once it serves.
        int extraResultCount = (prefix.length() + afterName.length()) / RESULT_BYTES;
        IntFunction<CompletableFuture<List<SegmentInfo>>> listPage = limit ->
                startQuery(memory, limit + extraResultCount, () -> container.listSegments(prefix, afterName, limit));
        return container.getStatus().state() == ContainerStatus.State.SERVING
                ? listPage.apply(pageSize)
                : listPage.apply(1).thenCompose(_ -> listPage.apply(pageSize));
    }

    /** Starts {@code query}, whose result has up to {@code segmentCount} segments, or throws {@code OVERLOADED}. */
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
