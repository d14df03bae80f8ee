package io.epochstore.client.flow;

import java.time.Duration;

/**
 * Decides how long submitted appends wait for others. The CPU cost depends more on the number of messages than on their
 * size, so under continuous load the messages are spaced by a fixed fraction of the acknowledgement latency. An append
 * that follows a pause, or the acknowledgement of the previous one, waits only for the linger time.
 *
 * <p>Only the event loop records; any thread may call {@link #getDelay}.
 */
public final class SendPacer {
    private static final int MESSAGES_PER_LATENCY = 6;
    private static final int MAX_LINGER_MULTIPLE = 2;

    /** The number of latency samples over which the average adapts. */
    private static final int SMOOTHING_SAMPLES = 16;

    private final long lingerNanos;
    private long smoothedLatencyNanos;
    private volatile long nextSendNanos;

    public SendPacer(Duration linger, long nowNanos) {
        this.lingerNanos = linger.toNanos();
        this.nextSendNanos = nowNanos;
    }

    public void recordLatency(long latencyNanos) {
        smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / SMOOTHING_SAMPLES;
    }

    public void recordSend(long nowNanos) {
        nextSendNanos =
                nowNanos + Math.min(smoothedLatencyNanos / MESSAGES_PER_LATENCY, MAX_LINGER_MULTIPLE * lingerNanos);
    }

    /** Returns how long the first append since the last send waits. */
    public Duration getDelay(long nowNanos) {
        return Duration.ofNanos(Math.max(lingerNanos, nextSendNanos - nowNanos));
    }
}
