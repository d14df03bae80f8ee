package io.epochstore.core.api;

import java.lang.management.ManagementFactory;

/** Measures the heap that an action leaves reachable. The error is a few megabytes. */
public final class RetainedHeap {
    private RetainedHeap() {}

    public static long measureBytes(Runnable action) {
        long initialBytes = getLiveBytes();
        action.run();
        return getLiveBytes() - initialBytes;
    }

    private static long getLiveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
