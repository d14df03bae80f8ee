package io.epochstore.harness.load;

import org.HdrHistogram.Histogram;

/**
 * How far one sender is behind its schedule, without the part that the client's backpressure has caused. That part is latency of
 * the system, whereas the rest shows a saturated generator. Not thread-safe.
 */
final class SendLag {
    private final Histogram lagMicros = new Histogram(2);

    /** The blocked time that the sender has not made up yet. */
    private long blockedMicros;

    void recordSend(long delayMicros) {
        blockedMicros = Math.min(blockedMicros, delayMicros);
        lagMicros.recordValue(delayMicros - blockedMicros);
    }

    void addBlockedTime(long micros) {
        blockedMicros += micros;
    }

    Histogram getHistogram() {
        return lagMicros;
    }
}
