package io.epochstore.harness.trace;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Microseconds since the Unix epoch: comparable between processes, and monotonic within one. */
public final class RunClock {
    @SuppressWarnings("TimeInStaticInitializer") // One fixed origin is what makes the clock monotonic.
    private static final long ORIGIN_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    private static final long ORIGIN_NANOS = System.nanoTime();

    private RunClock() {}

    public static long readMicros() {
        return ORIGIN_MICROS + (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    /** Sleeps until {@code timeMicros}. Throws if the thread is interrupted, even if that time has passed. */
    public static void sleepUntil(long timeMicros) throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        TimeUnit.MICROSECONDS.sleep(timeMicros - readMicros());
    }

    public static long toMicros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    public static double toSeconds(long micros) {
        return micros / 1e6;
    }
}
