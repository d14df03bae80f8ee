package io.epochstore.runtime;

/** The time source of one process. Thread-safe. */
public interface Clock {
    /** Returns monotonic nanoseconds since an arbitrary origin. */
    long nanoTime();

    /** Returns wall-clock milliseconds since 1970. The value may be wrong and may jump in either direction. */
    long currentTimeMillis();

    /** Returns the CPU time of the process divided by its processors, which grows as fast as {@link #nanoTime} at saturation. */
    default long getBusyNanos() {
        return 0;
    }
}
