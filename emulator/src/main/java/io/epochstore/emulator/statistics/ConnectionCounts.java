package io.epochstore.emulator.statistics;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.atomic.LongAccumulator;

/** The open connections of each client that has a name. Thread-safe. */
public final class ConnectionCounts {
    private final Multiset<String> openConnections = ConcurrentHashMultiset.create();
    private final LongAccumulator peakCount = new LongAccumulator(Math::max, 0);

    /** Counts a connection of {@code client} until the returned action runs. */
    public Runnable addConnection(String client) {
        if (client.isEmpty()) {
            return () -> {};
        }
        peakCount.accumulate(openConnections.add(client, 1) + 1L);
        return () -> openConnections.remove(client);
    }

    /** Returns the most connections that one client has had at a time. */
    long getPeakCount() {
        return peakCount.get();
    }
}
