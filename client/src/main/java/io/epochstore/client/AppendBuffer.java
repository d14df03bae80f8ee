package io.epochstore.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the memory of unacknowledged appends, and shares it between containers and writers. Thread-safe.
 *
 * <ul>
 *   <li>A container may hold as much as is still free, so unavailable containers leave memory to the others.
 *   <li>For a writer that holds less than the average of its container, that limit is doubled, so another writer's backlog
 *       does not refuse it.
 *   <li>The waiters of a container are served in order. A new append overtakes them only if its writer then holds no more than
 *       the first waiter's.
 *   <li>One append at a time, whose own size is the obstacle, is accepted in addition to the capacity. Freeing memory for it
 *       would stop all other writers, and its caller holds the payload anyway.
 * </ul>
 */
final class AppendBuffer {
    /** An estimate of the heap that an append needs besides its payload. */
    private static final int OVERHEAD_BYTES = 200;

    private final long capacityBytes;
    private final Map<Integer, ContainerShare> containers = new HashMap<>();
    private final Set<ContainerShare> containersWithWaiters = new LinkedHashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();

    /** The writer whose append of {@code oversizedBytes} is not counted in {@code usedBytes} or in any share. */
    private @Nullable Account oversizedHolder;

    private int oversizedBytes;
    private long usedBytes;
    private boolean closed;

    AppendBuffer(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    synchronized Account openAccount(int containerId) {
        return new Account(containers.computeIfAbsent(containerId, id -> new ContainerShare()));
    }

    /** Reserves memory if it is available and the buffer is open. */
    synchronized boolean tryReserve(Account writer, int payloadBytes) {
        Waiter first = writer.container.waiters.peek();
        return (first == null || writer.heldBytes + payloadBytes + OVERHEAD_BYTES <= getTotalBytes(first.writer()))
                && tryAllocate(writer, payloadBytes);
    }

    /** Queues a reservation. Its result is true once the memory is reserved, and false if it never will be. */
    synchronized Waiter addWaiter(Account writer, int payloadBytes) {
        var waiter = new Waiter(writer, payloadBytes, new CompletableFuture<>());
        writer.container.waiters.add(waiter);
        containersWithWaiters.add(writer.container);
        serveWaiters();
        return waiter;
    }

    /** Gives {@code waiter} the result false, unless it has a result. */
    synchronized void cancelWaiter(Waiter waiter) {
        if (waiter.result().complete(false)) {
            serveWaiters();
        }
    }

    synchronized void release(Account writer, int payloadBytes) {
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        if (writer.equals(oversizedHolder) && sizeBytes == oversizedBytes) {
            oversizedHolder = null;
            // The oversized appends of other containers are next.
            if (containersWithWaiters.remove(writer.container)) {
                containersWithWaiters.add(writer.container);
            }
        } else {
            addHeldBytes(writer, -sizeBytes);
        }
        if (closed || !containersWithWaiters.isEmpty()) {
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

    private boolean tryAllocate(Account writer, int payloadBytes) {
        if (closed) {
            return false;
        }
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        ContainerShare container = writer.container;
        int holderCount = container.holderCount + (writer.heldBytes == 0 ? 1 : 0);
        boolean belowAverage = (writer.heldBytes + sizeBytes) * holderCount <= container.heldBytes;
        if ((container.heldBytes + sizeBytes) / (belowAverage ? 2 : 1) <= capacityBytes - usedBytes) {
            addHeldBytes(writer, sizeBytes);
            return true;
        }
        if (oversizedHolder == null && writer.heldBytes == 0 && sizeBytes > container.heldBytes) {
            oversizedHolder = writer;
            oversizedBytes = sizeBytes;
            return true;
        }
        return false;
    }

    private long getTotalBytes(Account writer) {
        return writer.heldBytes + (writer.equals(oversizedHolder) ? oversizedBytes : 0);
    }

    private void addHeldBytes(Account writer, int deltaBytes) {
        writer.container.holderCount += Long.signum(writer.heldBytes + deltaBytes) - Long.signum(writer.heldBytes);
        writer.heldBytes += deltaBytes;
        writer.container.heldBytes += deltaBytes;
        usedBytes += deltaBytes;
    }

    private void serveWaiters() {
        for (ContainerShare container : containersWithWaiters) {
            while (!container.waiters.isEmpty() && tryServe(container.waiters.element())) {
                container.waiters.remove();
            }
        }
        containersWithWaiters.removeIf(container -> container.waiters.isEmpty());
        if (closed && usedBytes == 0 && oversizedHolder == null) {
            drained.complete(null);
        }
    }

    private boolean tryServe(Waiter waiter) {
        if (!waiter.result().isDone() && (closed || tryAllocate(waiter.writer(), waiter.payloadBytes()))) {
            waiter.result().complete(!closed);
        }
        return waiter.result().isDone();
    }

    /** A reservation that waits for memory. Only the buffer completes {@code result}. */
    record Waiter(Account writer, int payloadBytes, CompletableFuture<Boolean> result) {}

    /** The memory of one writer. Guarded by the buffer. */
    static final class Account {
        private final ContainerShare container;
        private long heldBytes;

        private Account(ContainerShare container) {
            this.container = container;
        }
    }

    private static final class ContainerShare {
        private final Queue<Waiter> waiters = new ArrayDeque<>(0);
        private long heldBytes;

        /** The number of writers that hold memory. */
        private int holderCount;
    }
}
