package io.epochstore.client;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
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
 *   <li>Each other container may send one such append too, if its caller stays blocked until it is accounted for or resolved.
 *       That needs no more memory than a wait before sending it, and does not depend on the first one's container.
 * </ul>
 */
final class AppendBuffer {
    /** An estimate of the heap that an append needs besides its payload. */
    private static final int OVERHEAD_BYTES = 200;

    private final long capacityBytes;
    private final Map<Integer, ContainerShare> containers = new HashMap<>();
    private final Set<ContainerShare> containersWithWaiters = new LinkedHashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();

    /** The appends that are not counted in {@code usedBytes} or in any share. The callers of all but the first are blocked. */
    private final Queue<Waiter> oversizedAppends = new ArrayDeque<>();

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
        if (closed
                || (first != null
                        && writer.heldBytes + payloadBytes + OVERHEAD_BYTES > getTotalBytes(first.writer()))) {
            return false;
        }
        return tryAllocate(writer, payloadBytes)
                || (oversizedAppends.isEmpty() && tryAddOversized(new Waiter(writer, payloadBytes)));
    }

    /** Queues a reservation. Its result is true once the append may be sent, and false if it never may. */
    synchronized Waiter addWaiter(Account writer, int payloadBytes) {
        var waiter = new Waiter(writer, payloadBytes);
        writer.container.waiters.add(waiter);
        containersWithWaiters.add(writer.container);
        serveWaiters();
        return waiter;
    }

    /** Ends both waits of {@code waiter}. Its result becomes false, unless it has one. */
    synchronized void cancelWaiter(Waiter waiter) {
        waiter.accounted().complete(null);
        if (waiter.result().complete(false)) {
            serveWaiters();
        }
    }

    synchronized void release(Account writer, int payloadBytes) {
        Waiter oversized = writer.container.oversizedAppend;
        if (oversized != null && oversized.writer().equals(writer) && oversized.payloadBytes() == payloadBytes) {
            removeOversized(oversized);
        } else {
            addHeldBytes(writer, -(payloadBytes + OVERHEAD_BYTES));
        }
        if (closed || !containersWithWaiters.isEmpty() || oversizedAppends.size() > 1) {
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
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        ContainerShare container = writer.container;
        int holderCount = container.holderCount + (writer.heldBytes == 0 ? 1 : 0);
        boolean belowAverage = (writer.heldBytes + sizeBytes) * holderCount <= container.heldBytes;
        if ((container.heldBytes + sizeBytes) / (belowAverage ? 2 : 1) <= capacityBytes - usedBytes) {
            addHeldBytes(writer, sizeBytes);
            return true;
        }
        return false;
    }

    private boolean tryAddOversized(Waiter append) {
        ContainerShare container = append.writer().container;
        if (container.oversizedAppend != null
                || append.writer().heldBytes > 0
                || append.payloadBytes() + OVERHEAD_BYTES <= container.heldBytes) {
            return false;
        }
        container.oversizedAppend = append;
        oversizedAppends.add(append);
        oversizedAppends.element().accounted().complete(null);
        return true;
    }

    private void removeOversized(Waiter append) {
        append.writer().container.oversizedAppend = null;
        oversizedAppends.remove(append);
        append.accounted().complete(null);
        if (!oversizedAppends.isEmpty()) {
            oversizedAppends.element().accounted().complete(null);
        }
    }

    private static long getTotalBytes(Account writer) {
        Waiter oversized = writer.container.oversizedAppend;
        return writer.heldBytes
                + (oversized != null && oversized.writer().equals(writer)
                        ? oversized.payloadBytes() + OVERHEAD_BYTES
                        : 0);
    }

    private void addHeldBytes(Account writer, int deltaBytes) {
        writer.container.holderCount += Long.signum(writer.heldBytes + deltaBytes) - Long.signum(writer.heldBytes);
        writer.heldBytes += deltaBytes;
        writer.container.heldBytes += deltaBytes;
        usedBytes += deltaBytes;
    }

    private void serveWaiters() {
        for (Waiter append : ImmutableList.copyOf(Iterables.skip(oversizedAppends, 1))) {
            if (tryAllocate(append.writer(), append.payloadBytes())) {
                removeOversized(append);
            }
        }
        for (ContainerShare container : containersWithWaiters) {
            while (!container.waiters.isEmpty() && tryServe(container.waiters.element())) {
                container.waiters.remove();
            }
        }
        containersWithWaiters.removeIf(container -> container.waiters.isEmpty());
        if (closed && usedBytes == 0 && oversizedAppends.isEmpty()) {
            drained.complete(null);
        }
    }

    private boolean tryServe(Waiter waiter) {
        if (waiter.result().isDone()) {
            return true;
        }
        if (closed || tryAllocate(waiter.writer(), waiter.payloadBytes())) {
            waiter.accounted().complete(null);
        } else if (!tryAddOversized(waiter)) {
            return false;
        }
        waiter.result().complete(!closed);
        return true;
    }

    /**
     * A reservation that waits for memory. Only the buffer completes its futures.
     *
     * @param accounted completes when the caller, which has submitted the append, may return
     */
    record Waiter(
            Account writer, int payloadBytes, CompletableFuture<Boolean> result, CompletableFuture<Void> accounted) {
        Waiter(Account writer, int payloadBytes) {
            this(writer, payloadBytes, new CompletableFuture<>(), new CompletableFuture<>());
        }
    }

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
        private @Nullable Waiter oversizedAppend;
        private long heldBytes;

        /** The number of writers that hold memory. */
        private int holderCount;
    }
}
