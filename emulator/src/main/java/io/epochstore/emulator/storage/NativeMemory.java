package io.epochstore.emulator.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Allocates large buffers from the C library. Unlike direct buffers they are not limited by a JVM flag, are not touched
 * before use, and can have huge pages, which makes the first touch cheaper.
 */
final class NativeMemory {
    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

    private static final MethodHandle ALIGNED_ALLOC = findFunction(
            "aligned_alloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle MADVISE = findFunction(
            "madvise",
            FunctionDescriptor.of(
                    ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private NativeMemory() {}

    /** Returns an uninitialized buffer that is freed once it is unreachable. {@code sizeBytes} is a multiple of 2 MiB. */
    static ByteBuffer allocateBuffer(long sizeBytes) throws StorageFullException {
        MemorySegment address = (MemorySegment) callFunction(ALIGNED_ALLOC, HUGE_PAGE_BYTES, sizeBytes);
        if (address.address() == 0) {
            throw new StorageFullException("the operating system refused an allocation of " + sizeBytes + " bytes");
        }
        if (IS_LINUX) {
            // A failure only means that the buffer keeps small pages.
            callFunction(MADVISE, address, sizeBytes, MADV_HUGEPAGE);
        }
        return address.reinterpret(sizeBytes, Arena.ofAuto(), segment -> callFunction(FREE, segment))
                .asByteBuffer();
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    @CanIgnoreReturnValue
    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("native call with arguments " + Arrays.toString(arguments) + " failed", e);
        }
    }
}
