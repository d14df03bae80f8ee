package io.epochstore.runtime.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.StandardSystemProperty;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * Reserves memory through the C library. The JDK's allocators zero every page at once, cannot ask for huge pages, and
 * count toward the direct memory limit. Thread-safe.
 */
@SuppressWarnings("restricted") // The JVM options of every process enable native access.
public final class NativeMemory {
    public static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private NativeMemory() {}

    /**
     * Returns uninitialized memory that is freed with {@code arena}, or empty if the operating system refuses it. A page
     * becomes resident when it is first used.
     */
    public static Optional<MemorySegment> tryReserveRegion(long sizeBytes, Arena arena) {
        long alignedBytes = Math.ceilDiv(sizeBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        var address = (MemorySegment) callFunction(
                "aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG), HUGE_PAGE_BYTES, alignedBytes);
        if (address.equals(MemorySegment.NULL)) {
            return Optional.empty();
        }
        if ("Linux".equals(StandardSystemProperty.OS_NAME.value())) {
            // A kernel without transparent huge pages refuses the advice, and the region then has ordinary pages.
            adviseKernel(address.reinterpret(alignedBytes), MADV_HUGEPAGE);
        }
        return Optional.of(address.reinterpret(sizeBytes, arena, NativeMemory::freeRegion));
    }

    /** Returns {@code pages} to the operating system. They stay usable, but lose their content. */
    public static void discardPages(MemorySegment pages) {
        adviseKernel(pages, MADV_DONTNEED);
    }

    /** Returns the free memory of the C heap to the operating system. Only glibc retains it, and has this function. */
    public static void trimHeap() {
        if (Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()) {
            var _ = callFunction("malloc_trim", FunctionDescriptor.of(JAVA_INT, JAVA_LONG), 0L);
        }
    }

    private static void freeRegion(MemorySegment region) {
        var _ = callFunction("free", FunctionDescriptor.ofVoid(ADDRESS), region);
    }

    private static void adviseKernel(MemorySegment pages, int advice) {
        var _ = callFunction(
                "madvise",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
                pages,
                pages.byteSize(),
                advice);
    }

    private static Object callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                    .invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call the C function " + name, failure);
        }
    }
}
