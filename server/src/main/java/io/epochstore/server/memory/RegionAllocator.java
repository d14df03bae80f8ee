package io.epochstore.server.memory;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.internal.PlatformDependent;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.OptionalInt;

/**
 * Takes large direct buffers of fixed capacity, such as log chunks and GET responses, from one region of huge pages.
 * Thread-safe.
 *
 * <p>Netty's pool frees a chunk as soon as it is empty and does not pool buffers above 4 MiB, so checkpoints and
 * compactions would keep faulting in and zeroing new memory. The region is never freed. A buffer that finds no
 * contiguous space in it comes from the fallback allocator, so the region's fragmentation cannot fail an allocation.
 */
public final class RegionAllocator extends AbstractByteBufAllocator {
    static final int PAGE_BYTES = 16 << 10;

    /** Limits the space that rounding to pages wastes to a fifth. */
    static final int MIN_BUFFER_BYTES = 4 * PAGE_BYTES;

    private final MemorySegment region;
    private final PageBitmap pages;
    private final ByteBufAllocator fallback;

    /**
     * Reserves {@code regionBytes} of address space until the process exits.
     *
     * @param fallback also allocates all small, growable and heap buffers
     */
    public RegionAllocator(long regionBytes, ByteBufAllocator fallback) {
        super(/* preferDirect= */ true);
        this.region = NativeMemory.reserveRegion(regionBytes);
        this.pages = new PageBitmap(Math.toIntExact(regionBytes / PAGE_BYTES));
        this.fallback = fallback;
    }

    /** Returns the part of the region that unreleased buffers occupy. */
    public long getUsedRegionBytes() {
        return (long) pages.countAllocatedPages() * PAGE_BYTES;
    }

    @Override
    public boolean isDirectBufferPooled() {
        return fallback.isDirectBufferPooled();
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return fallback.heapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        if (initialCapacity >= MIN_BUFFER_BYTES && initialCapacity == maxCapacity && PlatformDependent.hasUnsafe()) {
            int pageCount = Math.ceilDiv(initialCapacity, PAGE_BYTES);
            OptionalInt firstPage = pages.allocateRun(pageCount);
            if (firstPage.isPresent()) {
                MemorySegment run = region.asSlice((long) firstPage.getAsInt() * PAGE_BYTES, initialCapacity);
                return new RegionBuffer(run.asByteBuffer(), firstPage.getAsInt(), pageCount).clear();
            }
        }
        return fallback.directBuffer(initialCapacity, maxCapacity);
    }

    private final class RegionBuffer extends UnpooledUnsafeDirectByteBuf {
        private final int firstPage;
        private final int pageCount;

        RegionBuffer(ByteBuffer memory, int firstPage, int pageCount) {
            super(RegionAllocator.this, memory, memory.capacity());
            this.firstPage = firstPage;
            this.pageCount = pageCount;
        }

        @Override
        protected void deallocate() {
            super.deallocate();
            pages.freeRun(firstPage, pageCount);
        }
    }
}
