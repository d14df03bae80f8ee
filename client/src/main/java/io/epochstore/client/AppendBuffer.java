package io.epochstore.client;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Accounts for the memory of unacknowledged appends. Thread-safe.
 *
 * <p>A container may hold no more than is still free. One container thus gets half of the capacity, and n unavailable
 * containers leave about 1/(n+1) of it to the others. The waiters of a container are served in order, so that small
 * appends do not starve a large one.
 */
final class AppendBuffer {
    /** An estimate of the heap that an append needs besides its payload. */
    private static final int OVERHEAD_BYTES = 200;

    private final long capacityBytes;
    private final long[] containerBytes;
    private final Map<Integer, Queue<Waiter>> waitersByContainer = new LinkedHashMap<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private long usedBytes;
    private boolean closed;

    AppendBuffer(long capacityBytes, int containerCount) {
        this.capacityBytes = capacityBytes;
        this.containerBytes = new long[containerCount];
    }

    /** Reserves memory if it is available and the buffer is open. An empty buffer accepts any size. */
    synchronized boolean tryReserve(int containerId, int payloadBytes) {
        return (waitersByContainer.isEmpty() || !waitersByContainer.containsKey(containerId))
                && tryAllocate(containerId, payloadBytes);
    }

    /** Queues a reservation. Its result is true once the memory is reserved, and false if it never will be. */
    synchronized Waiter addWaiter(int containerId, int payloadBytes) {
        var waiter = new Waiter(containerId, payloadBytes, new CompletableFuture<>());
        waitersByContainer
                .computeIfAbsent(containerId, id -> new ArrayDeque<>())
                .add(waiter);
        serveWaiters();
        return waiter;
    }

    /** Gives {@code waiter} the result false, unless it has a result. */
    synchronized void cancelWaiter(Waiter waiter) {
        if (waiter.result().complete(false)) {
            serveWaiters();
        }
    }

    synchronized void release(int containerId, int payloadBytes) {
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        containerBytes[containerId] -= sizeBytes;
        usedBytes -= sizeBytes;
        if (closed || !waitersByContainer.isEmpty()) {
            serveWaiters();
        }
    }

    /** Refuses all waiting and later reservations. The future completes when all memory has been released. */
    synchronized CompletableFuture<Void> close() {
        closed = true;
        serveWaiters();
        return drained;
    }

    synchronized boolean isClosed() {
        return closed;
    }

    private boolean tryAllocate(int containerId, int payloadBytes) {
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        if (closed || (usedBytes > 0 && containerBytes[containerId] + sizeBytes > capacityBytes - usedBytes)) {
            return false;
        }
        containerBytes[containerId] += sizeBytes;
        usedBytes += sizeBytes;
        return true;
    }

    private void serveWaiters() {
        for (Queue<Waiter> waiters : waitersByContainer.values()) {
            while (!waiters.isEmpty() && tryServe(waiters.element())) {
                waiters.remove();
            }
        }
        waitersByContainer.values().removeIf(Queue::isEmpty);
        if (closed && usedBytes == 0) {
            drained.complete(null);
        }
    }

    private boolean tryServe(Waiter waiter) {
        if (!waiter.result().isDone() && (closed || tryAllocate(waiter.containerId(), waiter.payloadBytes()))) {
            waiter.result().complete(!closed);
        }
        return waiter.result().isDone();
    }

    /** A reservation that waits for memory. Only the buffer completes {@code result}. */
    record Waiter(int containerId, int payloadBytes, CompletableFuture<Boolean> result) {}
}
