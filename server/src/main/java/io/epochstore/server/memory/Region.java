package io.epochstore.server.memory;

import static io.epochstore.runtime.memory.NativeMemory.HUGE_PAGE_BYTES;

import io.epochstore.runtime.memory.NativeMemory;
import io.epochstore.server.memory.FreeRanges.Range;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Address space whose huge pages become resident on first use, and stay so until they are discarded. Thread-safe. */
final class Region {
    /** No two buffers share a cache line. */
    private static final int ALIGNMENT_BYTES = 64;

    private final MemorySegment memory;
    private final FreeRanges freeRanges;
    private final BitSet residentPages = new BitSet();
    // Written under the monitor.
    private volatile long usedBytes;
    private volatile long residentBytes;

    Region(long sizeBytes) {
        this.memory = NativeMemory.tryReserveRegion(sizeBytes, Arena.global())
                .orElseThrow(
                        () -> new IllegalStateException("cannot reserve " + sizeBytes + " bytes of native memory"));
        this.freeRanges = new FreeRanges(sizeBytes);
    }

    long getUsedBytes() {
        return usedBytes;
    }

    long getResidentBytes() {
        return residentBytes;
    }

    /** Returns a range of at least {@code sizeBytes}, or null if no contiguous space is left. */
    synchronized @Nullable Range allocateRange(int sizeBytes) {
        Range range = freeRanges.allocateRange((long) Math.ceilDiv(sizeBytes, ALIGNMENT_BYTES) * ALIGNMENT_BYTES);
        if (range != null) {
            usedBytes += range.getLength();
            int endPage = (int) Math.ceilDiv(range.getEndOffset(), HUGE_PAGE_BYTES);
            int firstAbsentPage = residentPages.nextClearBit((int) (range.getOffset() / HUGE_PAGE_BYTES));
            if (firstAbsentPage < endPage) {
                setResident(firstAbsentPage, endPage, true);
            }
        }
        return range;
    }

    synchronized void freeRange(Range range) {
        usedBytes -= range.getLength();
        freeRanges.freeRange(range);
    }

    ByteBuffer sliceMemory(Range range, int sizeBytes) {
        return memory.asSlice(range.getOffset(), sizeBytes).asByteBuffer();
    }

    /** Discards unused pages until at most {@code maxResidentBytes} are resident, first those that best fit takes last. */
    synchronized void discardFreePages(long maxResidentBytes) {
        freeRanges.visitLongRanges(HUGE_PAGE_BYTES, range -> {
            long firstPage = Math.ceilDiv(range.getOffset(), HUGE_PAGE_BYTES);
            int page = residentPages.previousSetBit((int) (range.getEndOffset() / HUGE_PAGE_BYTES) - 1);
            for (; page >= firstPage && residentBytes > maxResidentBytes; page = residentPages.previousSetBit(page)) {
                NativeMemory.discardPages(memory.asSlice(page * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES));
                setResident(page, page + 1, false);
            }
        });
    }

    private void setResident(int firstPage, int endPage, boolean resident) {
        residentPages.set(firstPage, endPage, resident);
        residentBytes = residentPages.cardinality() * HUGE_PAGE_BYTES;
    }
}
