package io.epochstore.client;

import java.util.function.BooleanSupplier;

/**
 * Accounts for the memory of unacknowledged appends. Thread-safe.
 *
 * <p>A container may hold no more than is still free. One container thus gets half of the capacity, and n unavailable
 * containers leave about 1/(n+1) of it to the others.
 */
final class AppendBuffer {
    /** An estimate of the heap that an append needs besides its payload. */
    private static final int OVERHEAD_BYTES = 200;

    private final long capacityBytes;
    private final long[] containerBytes;
    private long usedBytes;
    private int waiterCount;

    AppendBuffer(long capacityBytes, int containerCount) {
        this.capacityBytes = capacityBytes;
        this.containerBytes = new long[containerCount];
    }

    /** Reserves memory if it is available. An empty buffer accepts any size. */
    synchronized boolean tryReserve(int containerId, int payloadBytes) {
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        if (usedBytes > 0 && containerBytes[containerId] + sizeBytes > capacityBytes - usedBytes) {
            return false;
        }
        containerBytes[containerId] += sizeBytes;
        usedBytes += sizeBytes;
        return true;
    }

    /** Blocks until memory is reserved. Memory is released at the latest when the appends that hold it time out. */
    synchronized void reserve(int containerId, int payloadBytes) throws InterruptedException {
        waitUntil(() -> tryReserve(containerId, payloadBytes));
    }

    synchronized void release(int containerId, int payloadBytes) {
        int sizeBytes = payloadBytes + OVERHEAD_BYTES;
        containerBytes[containerId] -= sizeBytes;
        usedBytes -= sizeBytes;
        if (waiterCount > 0) {
            notifyAll();
        }
    }

    synchronized boolean isEmpty() {
        return usedBytes == 0;
    }

    void awaitEmpty() throws InterruptedException {
        waitUntil(this::isEmpty);
    }

    private synchronized void waitUntil(BooleanSupplier condition) throws InterruptedException {
        waiterCount++;
        try {
            while (!condition.getAsBoolean()) {
                wait();
            }
        } finally {
            waiterCount--;
        }
    }
}
