package io.epochstore.core.state.epoch;

import io.epochstore.objectstore.scheduler.RequestClass;
import java.time.Duration;

/**
 * Finds the store requests of one epoch that keep failing or stay unanswered. Work that waits for such a request gives up its
 * memory when other work needs it, and starts again from what is durable. Thread-safe.
 */
public interface StallDetector {
    /** How often work that holds memory asks. */
    Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Returns the timeout of work that has been evicted {@code evictionCount} times. It grows, so that slow work ends. */
    static Duration computeTimeout(int evictionCount) {
        return Duration.ofSeconds(3L << Math.min(evictionCount, 4));
    }

    /** Returns whether work of {@code requestClass} is stalled. The journal's requests count as {@code CHECKPOINT} too. */
    boolean isStalled(RequestClass requestClass, int evictionCount);

    /** Returns whether a request for a log chunk of an append is stalled. */
    boolean isLogStalled();
}
