package io.epochstore.kafka.topic;

import io.epochstore.core.api.KafkaSegments;
import io.epochstore.kafka.topic.PartitionSegments.Change;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The topics of the cluster. Methods block, and throw as those of {@link ClusterSegments} do, or an {@link ApiException}. Thread-safe.
 *
 * <p>A change takes effect when any node replaces the topic's entry, by compare-and-set. The {@link PartitionSegments} follow, and other
 * nodes complete that if the first one fails. A topic is created again only after all its earlier segments are gone.
 *
 * <p>A parameter {@code checkRequest} runs before each attempt to replace the entry, and throws if the change is no longer requested.
 */
public final class TopicCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(TopicCatalog.class);

    private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);

    private final NodeSegmentAccess segments;
    private final CatalogEntries entries;
    private final PartitionSegments partitions;
    private final TopicAges ages;
    private final Environment environment;
    private final Set<Long> runningDeletions = ConcurrentHashMap.newKeySet();

    public TopicCatalog(NodeSegmentAccess segments, Environment environment) {
        this.segments = segments;
        this.entries = new CatalogEntries(segments, environment.clock());
        this.partitions = new PartitionSegments(segments, entries, environment.scheduler());
        this.ages = new TopicAges(entries, environment.clock());
        this.environment = environment;
    }

    public Optional<Topic> findTopic(String name, Deadline deadline) {
        return findEntry(name, deadline).filter(this::checkActive);
    }

    /** Returns the latest topic of that name, even if it is deleted. */
    public Optional<Topic> findEntry(String name, Deadline deadline) {
        return entries.readEntry(name, deadline).filter(entry -> entry.name().equals(name));
    }

    /** Passes every topic to {@code action}. The listing is not a snapshot. */
    public void forEachTopic(Deadline deadline, Consumer<Topic> action) {
        entries.scanEntries(deadline).filter(this::checkActive).forEach(action);
    }

    public Topic createTopic(String name, int partitionCount, TopicConfig config, Deadline deadline) {
        Optional<Topic> previous = entries.readEntry(name, deadline);
        while (previous.filter(Topic::isActive).isEmpty()) {
            if (previous.isPresent() && previous.get().state() == Topic.State.DELETING) {
                finishDeletion(previous.get(), deadline);
                previous = entries.readEntry(name, deadline);
                continue;
            }
            long catalogId = findOrCreateCatalog(deadline);
            int minEpoch = Math.max(
                    previous.map(Topic::getLeaderEpoch).orElse(LeaderEpochs.INITIAL),
                    entries.findMinLeaderEpoch(catalogId, deadline));
            Topic topic = new Topic(
                            name,
                            environment.random().nextLong(),
                            Topic.State.ACTIVE,
                            partitionCount,
                            config,
                            /* configVersion= */ 0,
                            catalogId)
                    .withMinLeaderEpoch(minEpoch);
            previous = entries.replaceEntry(previous, topic, deadline)
                    ? Optional.of(topic)
                    : entries.readEntry(name, deadline);
            if (previous.filter(entry -> entry.serial() == topic.serial()).isPresent()) {
                ages.recordExistence(topic);
                partitions.reconcileSegments(topic, topic.listPartitionIndexes(), Change.ADDED_PARTITIONS, deadline);
                return topic;
            }
        }
        throw newTopicExists(name);
    }

    /** Changes nothing if a partition is held or suspended. If one becomes so meanwhile, the deleted topic stays {@code DELETING}. */
    public void deleteTopic(String name, Deadline deadline, Runnable checkRequest) {
        Optional<Topic> entry = entries.readEntry(name, deadline);
        if (entry.isEmpty() && entries.recordDeletionOfUnusedName(name, findOrCreateCatalog(deadline), deadline)) {
            throw newUnknownTopic(name);
        }
        Topic original = entry.filter(found -> found.isActive() && found.name().equals(name))
                .orElseGet(() -> requireTopic(name, deadline));
        Topic topic = original;
        while (original.isContinuedBy(topic)) {
            partitions.prepareDeletion(topic, deadline);
            checkRequest.run();
            Topic deleting = topic.withState(Topic.State.DELETING);
            topic = entries.replaceEntry(Optional.of(topic), deleting, deadline)
                    ? deleting
                    : entries.readEntry(name, deadline).orElseThrow(() -> newUnknownTopic(name));
        }
        if (topic.state() != Topic.State.DELETING) {
            return;
        }
        try {
            finishDeletion(topic, deadline);
        } catch (RequestException refusal) {
            if (refusal.getReason() != ErrorReason.SEGMENT_HELD
                    && refusal.getReason() != ErrorReason.SEGMENT_SUSPENDED) {
                throw refusal;
            }
            LOG.warn("The Kafka topic '{}' is deleted, but some segments remain: {}", name, refusal.getMessage());
        }
    }

    public void addPartitions(Topic topic, int partitionCount, Deadline deadline, Runnable checkRequest) {
        Topic extended = updateTopic(
                topic,
                entry -> entry.withPartitionCount(Math.max(partitionCount, entry.partitionCount())),
                deadline,
                checkRequest);
        partitions.reconcileSegments(
                extended,
                extended.listPartitionIndexes().subList(topic.partitionCount(), partitionCount),
                Change.ADDED_PARTITIONS,
                deadline);
    }

    public void changeConfig(Topic topic, UnaryOperator<TopicConfig> change, Deadline deadline, Runnable checkRequest) {
        Topic changed =
                updateTopic(topic, entry -> entry.withConfig(change.apply(entry.config())), deadline, checkRequest);
        boolean hasSameLimits =
                changed.config().toPolicy().equals(topic.config().toPolicy());
        partitions.reconcileSegments(
                changed,
                changed.listPartitionIndexes(),
                hasSameLimits ? Change.UNCHANGED_RETENTION : Change.CHANGED_RETENTION,
                deadline);
    }

    /** Makes one attempt. */
    void raiseLeaderEpoch(String name, int minEpoch, Deadline deadline) {
        Topic topic = requireTopic(name, deadline);
        if (topic.getLeaderEpoch() < minEpoch) {
            var _ = entries.raiseLeaderEpoch(topic, minEpoch, deadline);
        }
    }

    public TopicAges getAges() {
        return ages;
    }

    /** Creates the missing segments of the partitions {@code indexes}, and corrects their limits. */
    void reconcilePartitions(Topic topic, List<Integer> indexes, Deadline deadline) {
        partitions.reconcileSegments(topic, indexes, Change.NONE, deadline);
    }

    /** Returns false if a finished change has added partitions to {@code topic} or deleted it. It does not read the catalog. */
    boolean matchesSegments(Topic topic, Deadline deadline) {
        int count = topic.partitionCount();
        return segments.findSegment(topic.getSegmentName(count), deadline).isEmpty()
                && segments.findSegment(topic.getSegmentName(count - 1), deadline)
                        .isPresent();
    }

    CatalogEntries getEntries() {
        return entries;
    }

    public Topic requireTopic(String name, Deadline deadline) {
        return findTopic(name, deadline).orElseThrow(() -> newUnknownTopic(name));
    }

    public static UnknownTopicOrPartitionException newUnknownTopic(String name) {
        return new UnknownTopicOrPartitionException("topic '" + name + "' does not exist");
    }

    public static TopicExistsException newTopicExists(String name) {
        return new TopicExistsException("topic '" + name + "' already exists");
    }

    private Topic updateTopic(Topic topic, UnaryOperator<Topic> change, Deadline deadline, Runnable checkRequest) {
        Topic current = topic;
        while (true) {
            checkRequest.run();
            Topic changed = change.apply(current);
            if (entries.replaceEntry(Optional.of(current), changed, deadline)) {
                return changed;
            }
            current = findTopic(topic.name(), deadline)
                    .filter(topic::isContinuedBy)
                    .orElseThrow(() -> newUnknownTopic(topic.name()));
        }
    }

    private void finishDeletion(Topic deleting, Deadline deadline) {
        if (partitions.deleteSegments(deleting, deadline)) {
            var _ = entries.replaceEntry(Optional.of(deleting), deleting.withState(Topic.State.DELETED), deadline);
        }
    }

    /** Returns whether {@code entry} is active. Resumes its deletion in the background, since the node that began it may have failed. */
    private boolean checkActive(Topic entry) {
        if (entry.state() == Topic.State.DELETING && runningDeletions.add(entry.serial())) {
            Deadline deadline = Deadline.after(CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            Futures.addListener(
                    environment.scheduler().forkAction("kafka-cleanup", () -> finishDeletion(entry, deadline)),
                    () -> runningDeletions.remove(entry.serial()));
        }
        return entry.isActive();
    }

    /** Returns the id of the catalog's segment. An empty catalog must not replace a lost one, whose topics it would hide. */
    private long findOrCreateCatalog(Deadline deadline) {
        OptionalLong segmentId = entries.findSegmentId(deadline);
        while (segmentId.isEmpty()) {
            Optional<String> partition = segments.findWrittenPartition(deadline);
            segments.readNameVersion(KafkaSegments.CATALOG_NAME, deadline).ifPresent(version -> {
                if (partition.isPresent()) {
                    throw new PolicyViolationException(
                            ("the partition %1$s exists, but the list of topics does not; restore the segment %2$s from a backup,"
                                            + " or start without topics with 'epochstore segment create %2$s'")
                                    .formatted(partition.get(), KafkaSegments.CATALOG_NAME));
                }
                var _ = segments.createSegment(
                        KafkaSegments.CATALOG_NAME, RetentionLimits.getDefaultInstance(), version, deadline);
            });
            segmentId = entries.findSegmentId(deadline);
        }
        return segmentId.getAsLong();
    }
}
