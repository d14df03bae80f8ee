package io.epochstore.kafka.topic;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Periodically makes the partitions in a node's containers agree with the catalog. That completes an interrupted change, and joins what a
 * restore or a repair took from different instants. In a cluster without topics, it makes one listing for each container.
 */
public final class TopicMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TopicMonitor.class);

    private static final Duration INTERVAL = Duration.ofSeconds(20);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int PAGE_SIZE = 1000;
    private static final int MAX_CONCURRENT_ITEMS = 16;

    private final TopicCatalog catalog;
    private final Supplier<Map<Integer, Container>> getRunningContainers;
    private final ToIntFunction<String> getContainerOfName;
    private final Scheduler scheduler;
    private final CompletableFuture<Void> closure = new CompletableFuture<>();

    /** The containers that had no partition while this node knew no catalog. */
    private final Set<Container> unusedContainers = ConcurrentHashMap.newKeySet();

    private record Difference(Topic topic, List<Integer> indexes) {}

    /** The listed partitions, in one bit each. Thread-safe. */
    private static final class FoundPartitions {
        private record Key(SegmentPrefix prefix, RetentionPolicy retention) {}

        private final Map<Key, BitSet> indexes = new HashMap<>();

        synchronized void addSegment(SegmentInfo segment) {
            String name = segment.name();
            indexes.computeIfAbsent(new Key(SegmentPrefix.ofPartition(name), segment.retention()), _ -> new BitSet())
                    .set(Integer.parseInt(name.substring(name.lastIndexOf('/') + 1)));
        }

        /** Returns the partitions of {@code topic} that exist with its limits. */
        synchronized BitSet getAgreeingIndexes(Topic topic) {
            return indexes.getOrDefault(
                    new Key(SegmentPrefix.ofTopic(topic), topic.config().toPolicy()), new BitSet());
        }

        synchronized boolean isEmpty() {
            return indexes.isEmpty();
        }
    }

    /** {@code getRunningContainers} returns those of this node, by their ids. */
    public TopicMonitor(
            TopicCatalog catalog,
            Supplier<Map<Integer, Container>> getRunningContainers,
            ToIntFunction<String> getContainerOfName,
            Scheduler scheduler) {
        this.catalog = catalog;
        this.getRunningContainers = getRunningContainers;
        this.getContainerOfName = getContainerOfName;
        this.scheduler = scheduler;
    }

    public void start() {
        scheduler.start("kafka-topic-monitor", () -> {
            while (!scheduler.awaitCompletion(closure, INTERVAL)) {
                runIgnoringFailure(this::reconcileContainers);
            }
        });
    }

    @Override
    public void close() {
        closure.complete(null);
    }

    private void reconcileContainers() {
        Map<Integer, Container> running = getRunningContainers.get();
        List<Container> containers = new ArrayList<>(running.values());
        unusedContainers.retainAll(containers);
        boolean hasCatalog = catalog.getEntries().isSegmentKnown();
        if (!hasCatalog) {
            containers.removeAll(unusedContainers);
        }
        var found = new FoundPartitions();
        Set<Container> listed = ConcurrentHashMap.newKeySet();
        forEachIgnoringFailures(containers, container -> {
            listPartitions(container, found);
            listed.add(container);
        });
        if (!hasCatalog && found.isEmpty()) {
            unusedContainers.addAll(listed);
            return;
        }
        Deadline deadline = Deadline.after(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        List<Difference> differences = new ArrayList<>();
        List<String> outdatedNames = new ArrayList<>();
        int minEpoch = findMinLeaderEpoch(deadline);
        catalog.forEachTopic(deadline, topic -> {
            if (topic.getLeaderEpoch() < minEpoch
                    && running.containsKey(getContainerOfName.applyAsInt(topic.getSegmentName(0)))) {
                outdatedNames.add(topic.name());
            }
            BitSet agreeing = found.getAgreeingIndexes(topic);
            List<Integer> indexes = topic.listPartitionIndexes().stream()
                    .filter(index -> {
                        Container container = running.get(getContainerOfName.applyAsInt(topic.getSegmentName(index)));
                        return !agreeing.get(index) && container != null && listed.contains(container);
                    })
                    .toList();
            if (!indexes.isEmpty()) {
                differences.add(new Difference(topic, indexes));
            }
            scheduler.yieldThread();
        });
        forEachIgnoringFailures(
                differences,
                difference -> catalog.reconcilePartitions(difference.topic(), difference.indexes(), deadline));
        // librdkafka follows no change of a leader while the epoch is below one that it has seen before a restore.
        forEachIgnoringFailures(outdatedNames, name -> catalog.raiseLeaderEpoch(name, minEpoch, deadline));
    }

    /** A suspended catalog refuses to store it, which must not stop the other work. */
    private int findMinLeaderEpoch(Deadline deadline) {
        CatalogEntries entries = catalog.getEntries();
        try {
            return entries.findSegmentId(deadline).stream()
                    .mapToInt(id -> entries.findMinLeaderEpoch(id, deadline))
                    .findFirst()
                    .orElse(LeaderEpochs.INITIAL);
        } catch (RequestException refusal) {
            LOG.debug("The lowest leader epoch of the Kafka topics is unavailable", refusal);
            return LeaderEpochs.INITIAL;
        }
    }

    private void listPartitions(Container container, FoundPartitions found) {
        String afterName = "";
        while (true) {
            CompletableFuture<List<SegmentInfo>> listing =
                    container.listSegments(KafkaSegments.PARTITION_PREFIX, afterName, PAGE_SIZE);
            if (!scheduler.awaitCompletion(listing, INTERVAL)) {
                listing.cancel(false);
            }
            List<SegmentInfo> page = scheduler.await(listing);
            page.stream()
                    .filter(segment -> KafkaSegments.isPartition(segment.name()))
                    .forEach(found::addSegment);
            if (page.size() < PAGE_SIZE) {
                return;
            }
            afterName = page.getLast().name();
        }
    }

    private <T> void forEachIgnoringFailures(List<T> items, Consumer<T> action) {
        Parallel.forEach(
                scheduler,
                "kafka-topic-check",
                MAX_CONCURRENT_ITEMS,
                items,
                item -> runIgnoringFailure(() -> action.accept(item)));
    }

    /** The next round repeats the work. */
    private static void runIgnoringFailure(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException failure) {
            LOG.debug("A check of the Kafka partitions failed", failure);
        }
    }
}
