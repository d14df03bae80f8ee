package io.epochstore.objectstore.http;

import io.netty.channel.EventLoop;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The connections of one transport on one event loop. Thread-safe.
 *
 * @param idleConnections most recently used first, so that surplus connections stay idle and close
 */
record ConnectionGroup(EventLoop eventLoop, Deque<HttpConnection> idleConnections, AtomicInteger inFlightCount) {
    /** At about 90 MB/s for each connection, this many transfers fit in one thread. */
    static final int PREFERRED_MAX_IN_FLIGHT = 16;

    ConnectionGroup(EventLoop eventLoop) {
        this(eventLoop, new ConcurrentLinkedDeque<>(), new AtomicInteger());
    }

    /**
     * Returns the first group with spare capacity, or else the least loaded. A light load thus stays on one thread,
     * where its requests share wake-ups and processor caches.
     */
    static ConnectionGroup selectGroup(List<ConnectionGroup> groups) {
        ConnectionGroup leastLoaded = groups.getFirst();
        for (ConnectionGroup group : groups) {
            int inFlightCount = group.inFlightCount.get();
            if (inFlightCount < PREFERRED_MAX_IN_FLIGHT) {
                return group;
            }
            if (inFlightCount < leastLoaded.inFlightCount.get()) {
                leastLoaded = group;
            }
        }
        return leastLoaded;
    }
}
