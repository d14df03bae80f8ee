package io.epochstore.kafka.topic;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * The topics that this node has seen, so that produce and fetch requests do not wait for the catalog's container. An outdated entry
 * misdirects no record, since a partition {@linkplain #getCatalogedPartition confirms} each new segment. Thread-safe.
 */
public final class TopicCache {
    /** The timeout of the deadline of {@link #findLatest}. */
    public static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(10);

    /** How long a client that asks for the leaders of a known topic waits for the catalog, whose owner may have failed too. */
    private static final Duration FRESHNESS_TIMEOUT = Duration.ofSeconds(1);

    /** Bounds how long this node applies settings that another one has changed, unless the catalog is unavailable. */
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int ENTRY_BYTES = 1024;

    /** {@code checkNanos} is {@code readNanos}, or the later time at which the catalog was unavailable. */
    private record Entry(Topic topic, long readNanos, long checkNanos) {}

    private final TopicCatalog catalog;
    private final Environment environment;
    private final Cache<String, Entry> entries;
    private final Set<String> runningEpochChanges = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private final Set<String> runningReads = new HashSet<>();
    private final Map<String, CompletableFuture<Optional<Topic>>> nextReads = new HashMap<>();

    public TopicCache(TopicCatalog catalog, Environment environment, long capacityBytes) {
        this.catalog = catalog;
        this.environment = environment;
        this.entries = CacheBuilder.newBuilder()
                .maximumSize(capacityBytes / ENTRY_BYTES)
                .build();
    }

    /** Returns the cached topic if it is recent and has {@code partitionIndex}. A topic in use is read again before it expires. */
    public Optional<Topic> findCached(String name, int partitionIndex) {
        Entry cached = entries.getIfPresent(name);
        long nowNanos = environment.clock().nanoTime();
        if (cached == null || nowNanos - cached.checkNanos() > MAX_AGE_NANOS) {
            return Optional.empty();
        }
        if (nowNanos - cached.readNanos() > MAX_AGE_NANOS / 2) {
            startRefresh(name);
        }
        return Optional.of(cached.topic()).filter(topic -> partitionIndex < topic.partitionCount());
    }

    /** Reads the catalog, and falls back to a cached topic that has {@code partitionIndex} if that is unavailable. Blocks. */
    public Optional<Topic> findLatest(String name, int partitionIndex, Deadline deadline) {
        return readOrFallBack(
                name, deadline, cached -> partitionIndex < cached.topic().partitionCount());
    }

    /**
     * Like the other overload, for an answer that states the partition count. A producer that gets a replaced count sends a key to another
     * partition, so the cached topic must agree with its segments.
     */
    public Optional<Topic> findLatest(String name, Deadline deadline) {
        return readOrFallBack(name, deadline, cached -> {
            try {
                return catalog.matchesSegments(
                        cached.topic(), shortenDeadline(deadline, FRESHNESS_TIMEOUT.multipliedBy(2)));
            } catch (RetriableException | RequestException _) {
                return false;
            }
        });
    }

    private Optional<Topic> readOrFallBack(String name, Deadline deadline, Predicate<Entry> isUsable) {
        Entry cached = entries.getIfPresent(name);
        if (cached == null) {
            return readTopic(name, deadline);
        }
        try {
            return readTopic(name, shortenDeadline(deadline, FRESHNESS_TIMEOUT));
        } catch (RetriableException | RequestException _) {
            if (!isUsable.test(cached)) {
                return readTopic(name, deadline);
            }
            // Otherwise each request would wait during an outage.
            var checked = new Entry(
                    cached.topic(), cached.readNanos(), environment.clock().nanoTime());
            entries.asMap().replace(name, cached, checked);
            return Optional.of(cached.topic());
        }
    }

    /** The deadline is that of the whole request, so the known topics of a large one share one short wait. */
    private static Deadline shortenDeadline(Deadline deadline, Duration timeout) {
        return deadline.offset(timeout.minus(LOOKUP_TIMEOUT).toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Reads the topic again in the background, unless that is already in progress. */
    public void startRefresh(String name) {
        synchronized (this) {
            if (!runningReads.add(name)) {
                return;
            }
        }
        startRead(name, new CompletableFuture<>());
    }

    /** Returns the view of partition {@code index} of {@code topic}, which stays valid if the topic is deleted and recovered. */
    public CatalogedPartition getCatalogedPartition(Topic topic, int index) {
        String name = topic.name();
        long serial = topic.serial();
        return new CatalogedPartition() {
            @Override
            public CompletableFuture<Boolean> confirmListing() {
                return readListingTopic().thenApply(Topic::mayHaveLostRecords);
            }

            private CompletableFuture<Topic> readListingTopic() {
                return joinNextRead(name).thenApply(found -> {
                    Topic current = found.orElseThrow(() -> TopicCatalog.newUnknownTopic(name));
                    if (current.serial() != serial || index >= current.partitionCount()) {
                        throw new NotLeaderOrFollowerException("topic '" + name + "' was created again");
                    }
                    return current;
                });
            }

            @Override
            public CompletableFuture<?> createSegment() {
                return readListingTopic()
                        .thenCompose(current -> environment
                                .scheduler()
                                .forkAction(
                                        "kafka-partition-creation",
                                        () -> catalog.reconcilePartitions(current, List.of(index), createDeadline())));
            }

            @Override
            public void raiseLeaderEpoch(int minEpoch) {
                if (runningEpochChanges.add(name)) {
                    Futures.addListener(
                            environment
                                    .scheduler()
                                    .forkAction(
                                            "kafka-leader-epoch",
                                            () -> catalog.raiseLeaderEpoch(name, minEpoch, createDeadline())),
                            () -> runningEpochChanges.remove(name));
                }
            }
        };
    }

    /** Returns the result of a read that starts after this call. Concurrent callers share it. */
    private CompletableFuture<Optional<Topic>> joinNextRead(String name) {
        var result = new CompletableFuture<Optional<Topic>>();
        synchronized (this) {
            if (!runningReads.add(name)) {
                return nextReads.computeIfAbsent(name, _ -> result);
            }
        }
        startRead(name, result);
        return result;
    }

    private void startRead(String name, CompletableFuture<Optional<Topic>> result) {
        CompletableFuture<Optional<Topic>> read =
                environment.scheduler().fork("kafka-topic-refresh", () -> readTopic(name, createDeadline()));
        Futures.addListener(read, () -> takeNextRead(name).ifPresent(next -> startRead(name, next)));
        Futures.addCallback(read, result::complete, result::completeExceptionally);
    }

    private synchronized Optional<CompletableFuture<Optional<Topic>>> takeNextRead(String name) {
        if (!nextReads.containsKey(name)) {
            runningReads.remove(name);
        }
        return Optional.ofNullable(nextReads.remove(name));
    }

    private static Deadline createDeadline() {
        return Deadline.after(LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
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
                                : found.map(topic -> new Entry(topic, startNanos, startNanos))
                                        .orElse(null));
        return found;
    }
}
