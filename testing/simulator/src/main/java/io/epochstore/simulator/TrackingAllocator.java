package io.epochstore.simulator;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A heap allocator that counts unreleased buffers. Thread-safe.
 *
 * <p>New and released memory is filled with a pattern, so that code which relies on zeroed memory, or reads a buffer
 * after releasing it, sees wrong bytes as it would with a pool.
 */
public final class TrackingAllocator extends AbstractByteBufAllocator {
    private static final byte POISON = (byte) 0xDB;

    private final AtomicLong liveBufferCount = new AtomicLong();
    private final AtomicLong liveBytes = new AtomicLong();
    private final AtomicLong peakBytes = new AtomicLong();

    public long getLiveBufferCount() {
        return liveBufferCount.get();
    }

    public long getLiveBytes() {
        return liveBytes.get();
    }

    public long getPeakBytes() {
        return peakBytes.get();
    }

    /** Throws an {@link AssertionError} if any buffer is unreleased. */
    public void assertNoLeaks() {
        if (getLiveBufferCount() != 0) {
            throw new AssertionError(
                    getLiveBufferCount() + " buffers with " + getLiveBytes() + " bytes are unreleased");
        }
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        liveBufferCount.incrementAndGet();
        return new TrackedBuffer(this, initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return newHeapBuffer(initialCapacity, maxCapacity);
    }

    private static final class TrackedBuffer extends UnpooledHeapByteBuf {
        TrackedBuffer(TrackingAllocator allocator, int initialCapacity, int maxCapacity) {
            super(allocator, initialCapacity, maxCapacity);
        }

        @Override
        protected byte[] allocateArray(int capacity) {
            getAllocator().peakBytes.accumulateAndGet(getAllocator().liveBytes.addAndGet(capacity), Math::max);
            byte[] array = new byte[capacity];
            Arrays.fill(array, POISON);
            return array;
        }

        @Override
        protected void freeArray(byte[] array) {
            getAllocator().liveBytes.addAndGet(-array.length);
            Arrays.fill(array, POISON);
        }

        @Override
        protected void deallocate() {
            super.deallocate();
            getAllocator().liveBufferCount.decrementAndGet();
        }

        private TrackingAllocator getAllocator() {
            return (TrackingAllocator) alloc();
        }
    }
}
