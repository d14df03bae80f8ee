package io.epochstore.verifier.clock;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/** The errors of a wall clock and a monotonic clock, in a memory-mapped file that processes share. Thread-safe. */
public final class ClockOffsets {
    private static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();
    private static final long WALL_MILLIS_POSITION = 0;
    private static final long MONOTONIC_NANOS_POSITION = Long.BYTES;

    private final MemorySegment offsets;

    /** Maps {@code path}. A new file has no errors. */
    public ClockOffsets(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, CREATE, READ, WRITE)) {
            offsets = file.map(FileChannel.MapMode.READ_WRITE, 0, 2L * Long.BYTES, Arena.ofAuto());
        }
    }

    public void setWallClockError(Duration error) {
        LONG.setVolatile(offsets, WALL_MILLIS_POSITION, error.toMillis());
    }

    /** Removes {@code duration} from the monotonic clock. Its readers must have been paused for at least that long. */
    public void rewindMonotonicClock(Duration duration) {
        LONG.getAndAdd(offsets, MONOTONIC_NANOS_POSITION, -duration.toNanos());
    }

    long currentTimeMillis() {
        return System.currentTimeMillis() + getOffset(WALL_MILLIS_POSITION);
    }

    long nanoTime() {
        // A time from before a pause must not be combined with the offset from after it.
        while (true) {
            long offsetNanos = getOffset(MONOTONIC_NANOS_POSITION);
            long timeNanos = System.nanoTime();
            if (offsetNanos == getOffset(MONOTONIC_NANOS_POSITION)) {
                return timeNanos + offsetNanos;
            }
        }
    }

    private long getOffset(long position) {
        return (long) LONG.getVolatile(offsets, position);
    }
}
