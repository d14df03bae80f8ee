package io.epochstore.server.memory;

import static com.google.common.base.Preconditions.checkState;

import java.util.BitSet;
import java.util.OptionalInt;

/** Allocates runs of consecutive pages. The lowest run that fits is taken, so high pages stay untouched. Thread-safe. */
final class PageBitmap {
    private final int capacityPages;
    private final BitSet allocated;

    PageBitmap(int capacityPages) {
        this.capacityPages = capacityPages;
        this.allocated = new BitSet(capacityPages + 1);
        // This sentinel ends the last free run.
        allocated.set(capacityPages);
    }

    /** Returns the first page of a run of {@code pageCount} pages, or empty if no free run is that long. */
    synchronized OptionalInt allocateRun(int pageCount) {
        int firstPage = allocated.nextClearBit(0);
        while (firstPage < capacityPages) {
            int endPage = allocated.nextSetBit(firstPage);
            if (endPage - firstPage >= pageCount) {
                allocated.set(firstPage, firstPage + pageCount);
                return OptionalInt.of(firstPage);
            }
            firstPage = allocated.nextClearBit(endPage);
        }
        return OptionalInt.empty();
    }

    synchronized void freeRun(int firstPage, int pageCount) {
        checkState(allocated.get(firstPage), "the run of %s pages at page %s is already free", pageCount, firstPage);
        allocated.clear(firstPage, firstPage + pageCount);
    }

    synchronized int countAllocatedPages() {
        return allocated.cardinality() - 1;
    }
}
