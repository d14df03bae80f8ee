package io.epochstore.server;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.concurrent.atomic.AtomicLong;

/** An unpooled allocator that reads its direct memory usage after each allocation, so that no peak is missed. Thread-safe. */
final class PeakTrackingAllocator extends AbstractByteBufAllocator implements ByteBufAllocatorMetricProvider {
    private final UnpooledByteBufAllocator delegate = new UnpooledByteBufAllocator(true);
    private final AtomicLong peakBytes = new AtomicLong();

    PeakTrackingAllocator() {
        super(/* preferDirect= */ true);
    }

    long getPeakBytes() {
        return peakBytes.get();
    }

    @Override
    public ByteBufAllocatorMetric metric() {
        return delegate.metric();
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return delegate.heapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        ByteBuf buffer = delegate.directBuffer(initialCapacity, maxCapacity);
        peakBytes.accumulateAndGet(metric().usedDirectMemory(), Math::max);
        return buffer;
    }
}
