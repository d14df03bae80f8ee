package io.epochstore.client.route;

import io.epochstore.client.call.ExceptionFactory;
import io.epochstore.client.loop.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that no node of the cluster sends routing updates any longer, which a subscription would never notice. If a
 * node of another cluster then answers at a known address, the cluster counts as replaced. Such a node alone proves
 * nothing, because addresses are reused. Confined to the event loop.
 */
final class ClusterOutage {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterOutage.class);

    private final EventLoop loop;
    private final ExceptionFactory exceptions;
    private final Duration timeout;
    private Consumer<RuntimeException> replacementListener = cause -> {};
    private long lastUpdateNanos;
    private boolean logged;

    ClusterOutage(EventLoop loop, ExceptionFactory exceptions, Duration timeout) {
        this.loop = loop;
        this.exceptions = exceptions;
        this.timeout = timeout;
    }

    /** Sets the listener that is called repeatedly for as long as the cluster counts as replaced. */
    void setReplacementListener(Consumer<RuntimeException> listener) {
        replacementListener = listener;
    }

    void recordUpdate() {
        lastUpdateNanos = loop.nanoTime();
        logged = false;
    }

    void recordFailure(String description) {
        if (!logged && hasTimedOut()) {
            logged = true;
            LOG.warn("No node of the cluster has responded for {} ms: {}", timeout.toMillis(), description);
        }
    }

    void recordForeignNode(String address, String clusterId, String expectedClusterId) {
        if (hasTimedOut()) {
            replacementListener.accept(exceptions.createUnavailable(
                    "the node at %s belongs to cluster %s, and no node of cluster %s has responded for %s ms"
                            .formatted(address, clusterId, expectedClusterId, timeout.toMillis())));
        }
    }

    private boolean hasTimedOut() {
        return loop.getTimeSince(lastUpdateNanos).compareTo(timeout) > 0;
    }
}
