package io.epochstore.server.cluster;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long a peer may be silent before it is suspected. Not thread-safe.
 *
 * <p>Repeated short silences indicate CPU starvation or congestion, which a failover makes worse. Each such episode
 * after the first therefore lengthens the timeout for a minute. Silences that overlap are one episode.
 */
final class SilenceTimeout {
    static final int MIN_TICKS = 10;
    static final int EPISODE_RETENTION_TICKS = 300;

    private static final int MAX_EPISODES = 4;

    private final Deque<Long> episodeEndTicks = new ArrayDeque<>();
    private long tickCount;

    int getTicks() {
        return MIN_TICKS * Math.clamp(episodeEndTicks.size(), 1, MAX_EPISODES);
    }

    void onTick() {
        tickCount++;
        episodeEndTicks.removeIf(endTick -> tickCount - endTick >= EPISODE_RETENTION_TICKS);
    }

    /** Records a heartbeat that ended a silence of {@code silentTicks}. */
    void recordHeartbeat(long silentTicks) {
        boolean overlaps = !episodeEndTicks.isEmpty() && tickCount - silentTicks < episodeEndTicks.getLast();
        if (silentTicks >= MIN_TICKS && silentTicks < 2L * getTicks() && !overlaps) {
            episodeEndTicks.add(tickCount);
        }
    }
}
