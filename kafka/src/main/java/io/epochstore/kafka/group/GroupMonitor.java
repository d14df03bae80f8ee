package io.epochstore.kafka.group;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.Container;
import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.grpc.Deadline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The periodic work on a node's groups: it loads those of new containers, publishes their lag, unloads those that another node has taken
 * over, and removes what is obsolete. It makes no request for a container without groups, except one listing.
 */
public final class GroupMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupMonitor.class);

    private static final Duration INTERVAL = Duration.ofSeconds(15);

    /** How long a group without members and offsets remains after its last request. */
    private static final Duration UNUSED_GROUP_RETENTION = Duration.ofMinutes(10);

    private static final int MAX_CONCURRENT_LOOKUPS = 128;

    private final GroupRegistry groups;
    private final ClusterReader cluster;
    private final Environment environment;
    private final MultiGauge lagGauge;
    private final CompletableFuture<Void> closure = new CompletableFuture<>();

    // Confined to the monitor's task.
    private final Set<Container> listedContainers = new HashSet<>();

    /** The results of the latest round. A start changes only with a truncation, and reading it can cost a request to the store. */
    private Map<StartPosition, Long> startOffsets = Map.of();

    private record StartPosition(long segmentId, long position) {
        static StartPosition ofEnd(PartitionEnds.End end) {
            return new StartPosition(end.segment().getSegmentId(), end.segment().getStartOffset());
        }
    }

    /**
     * What the monitor reads of the cluster.
     *
     * @param findTopicEntry returns the latest topic of a name, even if it is deleted
     */
    public record ClusterReader(
            Supplier<List<Container>> listLocalContainers,
            BiFunction<String, Deadline, Optional<Topic>> findTopicEntry,
            PartitionEnds partitionEnds) {}

    private record GroupOffsets(Group group, List<CommittedOffset> offsets) {}

    public GroupMonitor(GroupRegistry groups, ClusterReader cluster, MeterRegistry registry) {
        this.groups = groups;
        this.cluster = cluster;
        this.environment = groups.getEnvironment();
        this.lagGauge = MultiGauge.builder("epochstore.kafka.group.lag")
                .baseUnit("records")
                .description(
                        "Retained records of a topic after the committed offsets of a group that this node coordinates")
                .register(registry);
        Gauge.builder("epochstore.kafka.groups.heap", groups, GroupRegistry::getUsedBytes)
                .baseUnit("bytes")
                .description("Estimated heap of the loaded consumer groups")
                .register(registry);
    }

    public void start() {
        environment.scheduler().start("kafka-group-monitor", () -> {
            while (!environment.scheduler().awaitCompletion(closure, INTERVAL)) {
                loadNewGroups();
                visitGroups();
            }
        });
    }

    @Override
    public void close() {
        closure.complete(null);
    }

    /** The lag of a group whose consumers have all stopped matters most, and no request loads such a group. */
    private void loadNewGroups() {
        List<Container> containers = cluster.listLocalContainers().get();
        listedContainers.retainAll(containers);
        List<Container> unlisted = containers.stream()
                .filter(container -> !listedContainers.contains(container))
                .toList();
        listedContainers.addAll(lookUpAll(unlisted, container -> {
                    List<CompletableFuture<?>> loads = new ArrayList<>();
                    groups.forEachStoredGroup(container, _ -> groups.hasSpareMemory(), listing -> {
                        if (groups.hasSpareMemory()) {
                            loads.add(groups.preloadGroup(listing.groupId()));
                        }
                    });
                    loads.forEach(environment.scheduler()::await);
                    return Optional.of(true);
                })
                .keySet());
    }

    /** The offsets are read before the topics, so an offset of another topic of the same name is that of a deleted one. */
    private void visitGroups() {
        List<CompletableFuture<GroupOffsets>> queries =
                environment.scheduler().await(groups.mapGroups(GroupMonitor::readOffsets));
        environment
                .scheduler()
                .awaitCompletion(CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new)), INTERVAL);
        List<GroupOffsets> loaded = queries.stream()
                .filter(query -> query.state() == Future.State.SUCCESS)
                .map(CompletableFuture::resultNow)
                .toList();
        List<CommittedOffset> offsets =
                loaded.stream().flatMap(entry -> entry.offsets().stream()).toList();
        Map<String, Topic> topics = lookUpAll(
                offsets.stream()
                        .map(offset -> offset.partition().topic())
                        .distinct()
                        .toList(),
                name -> cluster.findTopicEntry().apply(name, createDeadline()));
        Predicate<CommittedOffset> isCurrent =
                offset -> Optional.ofNullable(topics.get(offset.partition().topic()))
                        .filter(topic -> topic.isActive() && offset.belongsTo(topic))
                        .isPresent();
        Map<TopicPartition, PartitionEnds.End> ends = lookUpAll(
                offsets.stream()
                        .map(offset -> offset.selectTopic(topics))
                        .filter(isCurrent)
                        .map(CommittedOffset::partition)
                        .distinct()
                        .toList(),
                partition -> Optional.of(cluster.partitionEnds()
                        .readEnd(
                                requireNonNull(topics.get(partition.topic())),
                                partition.partition(),
                                createDeadline())));
        updateStartOffsets(ends.values());
        ends.values().removeIf(end -> !startOffsets.containsKey(StartPosition.ofEnd(end)));
        List<MultiGauge.Row<?>> rows = new ArrayList<>();
        for (GroupOffsets entry : loaded) {
            entry.offsets().stream()
                    .collect(Collectors.groupingBy(offset -> offset.partition().topic()))
                    .forEach((name, topicOffsets) -> {
                        List<CommittedOffset> current = topicOffsets.stream()
                                .map(offset -> offset.selectTopic(topics))
                                .filter(isCurrent)
                                .toList();
                        Topic topic = topics.get(name);
                        if (topic == null) {
                            return;
                        }
                        // A partial sum would understate the lag.
                        if (!current.isEmpty()
                                && current.stream().allMatch(offset -> ends.containsKey(offset.partition()))) {
                            long lag = current.stream()
                                    .mapToLong(offset ->
                                            computeLag(offset, topic, requireNonNull(ends.get(offset.partition()))))
                                    .sum();
                            rows.add(MultiGauge.Row.of(
                                    Tags.of("group", entry.group().getId(), "topic", name), lag));
                        }
                        addMissingLineages(entry.group(), topic, current, ends);
                        removeObsoleteOffsets(entry.group(), topic, topicOffsets);
                        removeOutOfRangeOffsets(entry.group(), current, ends);
                    });
        }
        lagGauge.register(rows, /* overwrite= */ true);
    }

    /** A failed query unloads a group that another node has taken over. */
    private static CompletableFuture<GroupOffsets> readOffsets(Group group, Duration idleTime) {
        if (idleTime.compareTo(UNUSED_GROUP_RETENTION) > 0 && group.isUnused()) {
            GroupRegistry.evictGroup(group);
        }
        return group.executeQuery(_ -> new GroupOffsets(group, group.listOffsets()));
    }

    private void updateStartOffsets(Collection<PartitionEnds.End> ends) {
        Map<StartPosition, PartitionEnds.End> endsByStart =
                ends.stream().collect(Collectors.toMap(StartPosition::ofEnd, end -> end, (first, _) -> first));
        Map<StartPosition, Long> previous = startOffsets;
        startOffsets = lookUpAll(
                List.copyOf(endsByStart.keySet()),
                start -> Optional.ofNullable(previous.get(start))
                        .or(() -> Optional.of(cluster.partitionEnds()
                                .readStartOffset(requireNonNull(endsByStart.get(start)), createDeadline()))));
    }

    private long computeLag(CommittedOffset offset, Topic topic, PartitionEnds.End end) {
        long startOffset = requireNonNull(startOffsets.get(StartPosition.ofEnd(end)));
        return Math.max(0, end.endOffset() - Math.max(startOffset, offset.getResumeOffset(topic, end)));
    }

    /** An offset without a lineage does not reveal that its partition's segment is replaced, and an idle group commits no other. */
    private void addMissingLineages(
            Group group, Topic topic, List<CommittedOffset> offsets, Map<TopicPartition, PartitionEnds.End> ends) {
        Map<OffsetCommit.Unconfirmed, PartitionEnds.End> confirmedEnds = new LinkedHashMap<>();
        for (CommittedOffset offset : offsets) {
            PartitionEnds.End end = ends.get(offset.partition());
            if (end != null
                    && offset.lineage().isEmpty()
                    && !offset.mayDiverge(topic, end.segment())
                    && !offset.precedesReplacement(end)) {
                confirmedEnds.put(new OffsetCommit.Unconfirmed(offset, /* hasExactEpoch= */ false), end);
            }
        }
        if (!confirmedEnds.isEmpty()) {
            groups.getExecutor().execute(() -> {
                var _ = OffsetCommit.storeLineages(group, confirmedEnds);
            });
        }
    }

    /** The removal of a topic's offsets also removes those that they have replaced, so it waits until all of them are obsolete. */
    private void removeObsoleteOffsets(Group group, Topic entry, List<CommittedOffset> storedOffsets) {
        long oldestRetainedMillis = getOldestRetainedMillis();
        Predicate<CommittedOffset> isObsolete = offset -> offset.commitTimeMillis() < oldestRetainedMillis
                && (!entry.isActive() || Topic.getSerial(offset.topicId()) != entry.serial());
        List<GroupCoordinatorShard.DeletedTopic> deletedTopics = storedOffsets.stream()
                .collect(Collectors.toMap(
                        CommittedOffset::topicId,
                        offset -> isObsolete.test(offset)
                                && offset.replacedOffsets().stream().allMatch(isObsolete),
                        Boolean::logicalAnd))
                .entrySet()
                .stream()
                .filter(Map.Entry::getValue)
                .map(obsolete -> new GroupCoordinatorShard.DeletedTopic(obsolete.getKey(), entry.name()))
                .toList();
        if (!deletedTopics.isEmpty()) {
            groups.getExecutor()
                    .execute(() -> group.executeInBackground(shard -> shard.onTopicsDeleted(deletedTopics)));
        }
    }

    /** A consumer resets its position both without an offset and at one that retention has passed, so the removal changes no position. */
    private void removeOutOfRangeOffsets(
            Group group, List<CommittedOffset> offsets, Map<TopicPartition, PartitionEnds.End> ends) {
        long oldestRetainedMillis = getOldestRetainedMillis();
        List<CommittedOffset> expired = offsets.stream()
                .filter(offset -> {
                    PartitionEnds.End end = ends.get(offset.partition());
                    return offset.commitTimeMillis() < oldestRetainedMillis
                            && end != null
                            && offset.offset() < requireNonNull(startOffsets.get(StartPosition.ofEnd(end)));
                })
                .toList();
        if (!expired.isEmpty()) {
            groups.getExecutor().execute(() -> group.removeOffsetsWithoutMembers(expired));
        }
    }

    private long getOldestRetainedMillis() {
        return environment.clock().currentTimeMillis() - CommittedOffset.OBSOLETE_OFFSET_RETENTION.toMillis();
    }

    /** Leaves out the keys whose lookups fail. The next round repeats them. */
    private <K, V> Map<K, V> lookUpAll(List<K> keys, Function<K, Optional<V>> lookUp) {
        Map<K, V> results = new ConcurrentHashMap<>();
        Parallel.forEach(environment.scheduler(), "kafka-group-lookup", MAX_CONCURRENT_LOOKUPS, keys, key -> {
            try {
                lookUp.apply(key).ifPresent(value -> results.put(key, value));
            } catch (RuntimeException failure) {
                LOG.debug("A lookup for the Kafka groups failed", failure);
            }
        });
        return results;
    }

    private static Deadline createDeadline() {
        return Deadline.after(INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
}
