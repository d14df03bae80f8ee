package io.epochstore.client.path;

import io.epochstore.protocol.ProtocolLimits;
import java.time.Duration;

/** How long a routing watch waits for its node's next update. Not thread-safe. */
public final class WatchTimeout {
    private static final Duration HEARTBEAT_TIMEOUT =
            Duration.ofMillis(ProtocolLimits.ROUTING_HEARTBEAT_MILLIS * 5 / 2);

    /** Several unanswered watches in a row suggest a slow network, on which a fixed timeout might never be met. */
    private static final int ATTEMPTS_PER_TIMEOUT_INCREASE = 3;

    private static final int MAX_TIMEOUT_MULTIPLE = 8;

    private int consecutiveTimeoutCount;

    public Duration getDuration() {
        return HEARTBEAT_TIMEOUT.multipliedBy(
                Math.min(1 + consecutiveTimeoutCount / ATTEMPTS_PER_TIMEOUT_INCREASE, MAX_TIMEOUT_MULTIPLE));
    }

    public void recordTimeout() {
        consecutiveTimeoutCount++;
    }

    public void recordUpdate() {
        consecutiveTimeoutCount = 0;
    }
}
