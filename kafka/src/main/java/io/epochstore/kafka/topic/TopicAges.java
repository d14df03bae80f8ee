package io.epochstore.kafka.topic;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.runtime.Clock;
import io.grpc.Deadline;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Uuid;

/**
 * Decides whether a topic may be later than a request that names it. {@code sendNanos} is a time on this node's clock that precedes the
 * sending of the request. Methods block. Thread-safe.
 */
public final class TopicAges {
    /** The number of topics for which this node remembers when it first read them. */
    public static final int CAPACITY = 8192;

    private final CatalogEntries entries;
    private final Clock clock;

    /** By topic id, the earliest time at which this node knew that the topic exists. */
    private final Cache<Uuid, Long> existenceNanos =
            CacheBuilder.newBuilder().maximumSize(CAPACITY).build();

    TopicAges(CatalogEntries entries, Clock clock) {
        this.entries = entries;
        this.clock = clock;
    }

    /**
     * Returns whether the topic {@code name} exists, and this node has not created or checked it before {@code sendNanos}. That needs no
     * other node's clock. The result is false for a request that is sent after this call, unless the topic is replaced.
     */
    public boolean mayBeLater(String name, long sendNanos, Deadline deadline) {
        return entries.readEntry(name, deadline)
                .filter(Topic::isActive)
                .map(this::recordExistence)
                .filter(knownNanos -> knownNanos - sendNanos > 0)
                .isPresent();
    }

    /** Like {@link #mayBeLater}, but only if the name was reused or, while unused, deleted since {@code sendNanos}, by another node's clock. */
    public boolean mayBeLaterReuse(String name, long sendNanos, Deadline deadline) {
        long sendMillis = clock.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(clock.nanoTime() - sendNanos);
        return entries.readReuseTimeMillis(name, deadline)
                        .filter(timeMillis -> timeMillis > sendMillis)
                        .isPresent()
                && mayBeLater(name, sendNanos, deadline);
    }

    /** Returns the time of the first call for {@code topic}. */
    @CanIgnoreReturnValue
    long recordExistence(Topic topic) {
        return existenceNanos.asMap().computeIfAbsent(topic.getId(), _ -> clock.nanoTime());
    }
}
