package io.epochstore.emulator.injection;

import java.util.concurrent.TimeUnit;

/** A link of limited bandwidth, on which concurrent transfers alternate in frames. Thread-safe. */
public final class SharedLink {
    private static final int FRAME_BYTES = 64 << 10;

    private final double bytesPerSecond;
    private long busyUntilNanos = System.nanoTime();

    SharedLink(double bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    double getBytesPerSecond() {
        return bytesPerSecond;
    }

    /**
     * Blocks until {@code sizeBytes} have crossed the link, and returns the {@link System#nanoTime} of the last byte.
     *
     * @param spreadNanos the frames become ready evenly over this duration, which reproduces a sender's pacing
     */
    public long awaitTransfer(long sizeBytes, long spreadNanos) throws InterruptedException {
        long startNanos = System.nanoTime();
        long endNanos = startNanos;
        for (long offset = 0; offset < sizeBytes; offset += FRAME_BYTES) {
            long readyNanos = startNanos + Math.round((double) spreadNanos * (double) offset / (double) sizeBytes);
            TimeUnit.NANOSECONDS.sleep(readyNanos - System.nanoTime());
            endNanos = reserveFrame(Math.min(FRAME_BYTES, sizeBytes - offset), Math.max(readyNanos, endNanos));
            TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
        }
        return endNanos;
    }

    /** Counts from {@code readyNanos} instead of the current time, so that a late wake-up wastes no bandwidth. */
    private synchronized long reserveFrame(long frameBytes, long readyNanos) {
        busyUntilNanos = Math.max(busyUntilNanos, readyNanos) + Math.round(1e9 * (double) frameBytes / bytesPerSecond);
        return busyUntilNanos;
    }
}
