package io.epochstore.kafka.wire;

import java.time.Duration;
import java.util.OptionalLong;

/**
 * Makes a Java producer with one leader keep a connection to a second node. Thread-safe.
 *
 * <p>Such a producer sends {@code Metadata} only to that leader. If the leader is paused while a refresh is due, the producer reconnects to it
 * before each further attempt, until its records expire. It asks another node if a response has no broker, and throttles its connection.
 */
public final class MetadataRedirection {
    /** Above the client's first backoff for metadata, which is at most 120 ms by default. The producer sends no batch meanwhile. */
    public static final int THROTTLE_MILLIS = 200;

    /** A client that returns within this time has reached no other node. */
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    // Guarded by this.
    private boolean isProducer;
    private OptionalLong redirectionNanos = OptionalLong.empty();

    public synchronized void recordProduce() {
        isProducer = true;
    }

    /** Returns whether to redirect a request of this connection, if its node leads all partitions of the response. */
    public synchronized boolean tryRedirect(long nowNanos) {
        if (!isProducer
                || (redirectionNanos.isPresent() && nowNanos - redirectionNanos.getAsLong() < MIN_INTERVAL_NANOS)) {
            return false;
        }
        redirectionNanos = OptionalLong.of(nowNanos);
        return true;
    }
}
