package io.epochstore.client.flow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the memory of unacknowledged appends, and shares it between containers and writers. Thread-safe.
 *
 * <ul>
 *   <li>A container may hold as much as is still free, so unavailable containers leave memory to the others.
 *   <li>For a writer that holds less than the average of its container, that limit is doubled, so another writer's backlog
 *       does not refuse it.
 *   <li>A container holds no more than its {@link BacklogLimit}, except for writers that hold far less than its average.
 *   <li>The waiters of a container are served in order. A new append overtakes them only if its writer then holds no more than
 *       the first waiter's.
 *   <li>One append at a time, whose own size is the obstacle, is accepted in addition to the capacity. Freeing memory for it
 *       would stop all other writers, and its caller holds the payload anyway.
 *   <li>Each other container may send such an append too, but its caller stays blocked until it is the oldest or has a
 *       result. An unavailable container thus blocks no other, and the excess is bounded by the number of threads.
 * </ul>
 */
public final class AppendBuffer {
    /** An estimate of the heap that an append needs besides its payload. */
    private static final int OVERHEAD_BYTES = 200;

    /** A writer with less than this fraction of its container's average does not wait for the backlog of others. */
    private static final int LIGHT_WRITER_DIVISOR = 8;

    private final long capacityBytes;
    private final Duration requestTimeout;
    private final LongSupplier nanoClock;
    private final BurstAllowance burstAllowance = new BurstAllowance();
    private final Map<Integer, ContainerShare> containers = new HashMap<>();
    private final Set<ContainerShare> containersWithWaiters = new LinkedHashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();

    /** At most one for each container, oldest first. They are not counted in {@code usedBytes} or in any share. */
    private final List<OversizedAppend> oversized = new ArrayList<>();

    private long usedBytes;
    private boolean closed;

    public AppendBuffer(long capacityBytes, Duration requestTimeout, LongSupplier nanoClock) {
        this.capacityBytes = capacityBytes;
        this.requestTimeout = requestTimeout;
        this.nanoClock = nanoClock;
    }

    public synchronized Account openAccount(int containerId) {
        return new Account(containers.computeIfAbsent(
                containerId, id -> new ContainerShare(new BacklogLimit(requestTimeout, nanoClock, burstAllowance))));
    }

    /** Reserves memory if it is available and the buffer is open, for a caller that cannot wait. */
    public boolean tryReserve(Account writer, int payloadBytes) {
        return tryReserve(writer, payloadBytes, /* canWait= */ false);
    }

    /** With {@code canWait}, the caller calls {@link #addWaiter} after a refusal. */
    public synchronized boolean tryReserve(Account writer, int payloadBytes, boolean canWait) {
        Waiter first = writer.container.waiters.peek();
        return (first == null || writer.heldBytes + payloadBytes + OVERHEAD_BYTES <= getTotalBytes(first.writer()))
                && isWithinBacklogLimit(writer, payloadBytes, canWait)
                && tryAllocate(writer, payloadBytes, /* waiter= */ null);
    }

    /** Queues a reservation. Its result is true once the memory is reserved, and false if it never will be. */
    public synchronized Waiter addWaiter(Account writer, int payloadBytes) {
        var waiter = new Waiter(writer, payloadBytes, new CompletableFuture<>(), new CompletableFuture<>());
        writer.container.waiters.add(waiter);
        containersWithWaiters.add(writer.container);
        serveWaiters();
        return waiter;
    }

    /** Gives {@code waiter} the result false, unless it has a result. */
    public synchronized void cancelWaiter(Waiter waiter) {
        if (waiter.result().complete(false)) {
            serveWaiters();
        }
    }

    public synchronized void releaseAcknowledged(Account writer, int payloadBytes) {
        writer.container.backlogLimit.recordAcknowledgement(payloadBytes + OVERHEAD_BYTES);
        release(writer, payloadBytes);
    }

    public synchronized void release(Account writer, int payloadBytes) {
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        OversizedAppend append = writer.container.oversized;
        if (append != null && append.writer().equals(writer) && sizeBytes == append.sizeBytes()) {
            writer.container.oversized = null;
            oversized.remove(append);
            append.returnable().complete(true);
            oversized.stream()
                    .findFirst()
                    .ifPresent(oldest -> oldest.returnable().complete(true));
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
    public synchronized CompletableFuture<Void> close() {
        closed = true;
        serveWaiters();
        return drained;
    }

    public synchronized boolean hasWaiters() {
        return !containersWithWaiters.isEmpty();
    }

    public synchronized boolean isClosed() {
        return closed;
    }

    private static boolean isWithinBacklogLimit(Account writer, int payloadBytes, boolean canWait) {
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        ContainerShare container = writer.container;
        return container.backlogLimit.admitsAppend(container.heldBytes, sizeBytes, canWait)
                || (writer.heldBytes + sizeBytes) * container.holderCount * LIGHT_WRITER_DIVISOR <= container.heldBytes;
    }

    private boolean tryAllocate(Account writer, int payloadBytes, @Nullable Waiter waiter) {
        if (closed) {
            return false;
        }
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        ContainerShare container = writer.container;
        int holderCount = container.holderCount + (writer.heldBytes == 0 ? 1 : 0);
        boolean belowAverage = (writer.heldBytes + sizeBytes) * holderCount <= container.heldBytes;
        if ((container.heldBytes + sizeBytes) / (belowAverage ? 2 : 1) <= capacityBytes - usedBytes) {
            addHeldBytes(writer, sizeBytes);
            if (waiter != null) {
                waiter.returnable().complete(true);
            }
            return true;
        }
        if (container.oversized != null
                || writer.heldBytes > 0
                || sizeBytes <= container.heldBytes
                || (!oversized.isEmpty() && (waiter == null || hasInterruptedCaller()))) {
            return false;
        }
        var append = new OversizedAppend(
                writer, sizeBytes, waiter == null ? new CompletableFuture<>() : waiter.returnable());
        container.oversized = append;
        oversized.add(append);
        oversized.get(0).returnable().complete(true);
        return true;
    }

    /** A sent append cannot be withdrawn, so one thread could otherwise leave one behind for each container. */
    private boolean hasInterruptedCaller() {
        return oversized.stream().skip(1).anyMatch(append -> append.returnable().isDone());
    }

    public synchronized long getTotalBytes(Account writer) {
        OversizedAppend append = writer.container.oversized;
        return writer.heldBytes + (append != null && append.writer().equals(writer) ? append.sizeBytes() : 0);
    }

    private void addHeldBytes(Account writer, int deltaBytes) {
        writer.container.holderCount += Long.signum(writer.heldBytes + deltaBytes) - Long.signum(writer.heldBytes);
        writer.heldBytes += deltaBytes;
        writer.container.heldBytes += deltaBytes;
        writer.container.backlogLimit.recordBacklog(writer.container.heldBytes);
        usedBytes += deltaBytes;
    }

    /** A stall of a container lifts its backlog limit without any other call, so call this periodically while there are waiters. */
    public synchronized void serveWaiters() {
        for (ContainerShare container : containersWithWaiters) {
            while (!container.waiters.isEmpty() && tryServe(container.waiters.element())) {
                container.waiters.remove();
            }
        }
        containersWithWaiters.removeIf(container -> container.waiters.isEmpty());
        if (closed && usedBytes == 0 && oversized.isEmpty()) {
            drained.complete(null);
        }
    }

    private boolean tryServe(Waiter waiter) {
        if (!waiter.result().isDone()
                && (closed
                        || (isWithinBacklogLimit(waiter.writer(), waiter.payloadBytes(), /* canWait= */ true)
                                && tryAllocate(waiter.writer(), waiter.payloadBytes(), waiter)))) {
            waiter.result().complete(!closed);
        }
        return waiter.result().isDone();
    }

    /**
     * A reservation that waits for memory. Only the buffer completes {@code result}.
     *
     * @param returnable completes when the caller may return after its submission. An interrupted one completes it with false
     */
    public record Waiter(
            Account writer,
            int payloadBytes,
            CompletableFuture<Boolean> result,
            CompletableFuture<Boolean> returnable) {}

    private record OversizedAppend(Account writer, int sizeBytes, CompletableFuture<Boolean> returnable) {}

    /** The memory of one writer. Guarded by the buffer. */
    public static final class Account {
        private final ContainerShare container;
        private long heldBytes;

        private Account(ContainerShare container) {
            this.container = container;
        }
    }

    private static final class ContainerShare {
        private final Queue<Waiter> waiters = new ArrayDeque<>(0);
        private final BacklogLimit backlogLimit;
        private long heldBytes;

        private @Nullable OversizedAppend oversized;

        /** The number of writers that hold memory. */
        private int holderCount;

        private ContainerShare(BacklogLimit backlogLimit) {
            this.backlogLimit = backlogLimit;
        }
    }
}
