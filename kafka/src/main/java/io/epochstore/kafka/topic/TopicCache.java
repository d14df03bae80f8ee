package io.epochstore.kafka.topic;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The topics that this node has seen, so that produce and fetch requests do not depend on the catalog's container. An outdated
 * entry names segments that no longer exist, and is then read again. Thread-safe.
 */
public final class TopicCache {
    /** The timeout of the deadline of {@link #findLatest}. */
    public static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(10);

    /** How long a client that asks for the leaders of a known topic waits for the catalog, whose owner may have failed too. */
    private static final Duration FRESHNESS_TIMEOUT = Duration.ofSeconds(1);

    /** Bounds how long this node applies settings that another one has changed. */
    private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int ENTRY_BYTES = 1024;

    private record Entry(Topic topic, long readNanos) {}

    private final TopicCatalog catalog;
    private final Environment environment;
    private final Cache<String, Entry> entries;
    private final Set<String> runningRefreshes = ConcurrentHashMap.newKeySet();

    public TopicCache(TopicCatalog catalog, Environment environment, long capacityBytes) {
        this.catalog = catalog;
        this.environment = environment;
        this.entries = CacheBuilder.newBuilder()
                .maximumSize(capacityBytes / ENTRY_BYTES)
                .build();
    }

    /** Returns the cached topic if it has {@code partitionIndex}. */
    public Optional<Topic> findCached(String name, int partitionIndex) {
        Entry cached = entries.getIfPresent(name);
        if (cached != null && environment.clock().nanoTime() - cached.readNanos() > REFRESH_INTERVAL_NANOS) {
            startRefresh(name);
        }
        return Optional.ofNullable(cached).map(Entry::topic).filter(topic -> partitionIndex < topic.partitionCount());
    }

    /** Reads the catalog, and falls back to the cached topic if that is unavailable. Blocks. */
    public Optional<Topic> findLatest(String name, Deadline deadline) {
        Entry cached = entries.getIfPresent(name);
        if (cached == null) {
            return readTopic(name, deadline);
        }
        try {
            // The deadline is that of the whole request, so the known topics of a large one share one short wait.
            return readTopic(
                    name,
                    deadline.offset(FRESHNESS_TIMEOUT.minus(LOOKUP_TIMEOUT).toMillis(), TimeUnit.MILLISECONDS));
        } catch (TimeoutException | RequestException _) {
            return Optional.of(cached.topic());
        }
    }

    /** Reads the topic again in the background, unless that is already in progress. */
    public void startRefresh(String name) {
        if (runningRefreshes.add(name)) {
            Futures.addListener(
                    environment
                            .scheduler()
                            .fork(
                                    "kafka-topic-refresh",
                                    () -> readTopic(
                                            name, Deadline.after(LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))),
                    () -> runningRefreshes.remove(name));
        }
    }

    /** Call it after this node has changed the topic. */
    public void invalidateTopic(String name) {
        entries.invalidate(name);
    }

    /** Reads the catalog linearizably, and updates the cache. Blocks. */
    public Optional<Topic> readTopic(String name, Deadline deadline) {
        long startNanos = environment.clock().nanoTime();
        Optional<Topic> found = catalog.findTopic(name, deadline);
        entries.asMap()
                .compute(
                        name,
                        (_, cached) -> cached != null && cached.readNanos() - startNanos > 0
                                ? cached
                                : found.map(topic -> new Entry(topic, startNanos))
                                        .orElse(null));
        return found;
    }
}
