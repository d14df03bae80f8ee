package io.epochstore.kafka.topic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.Limits;
import io.epochstore.protocol.v1.AttributeChanges;
import io.epochstore.protocol.v1.AttributeCondition;
import io.epochstore.protocol.v1.AttributeInterval;
import io.epochstore.protocol.v1.AttributePut;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Parallel;
import io.epochstore.server.host.RequestException;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The topics of the cluster, as the attributes of one segment. Any node changes them, by compare-and-set. Methods block, and
 * throw as those of {@link ClusterSegments} do, or an {@link ApiException}. Thread-safe.
 *
 * <p>A partition's segment is created before the catalog lists it, and deleted while the entry is {@code DELETING}. A listed
 * partition therefore exists, and a topic is created again only after all its earlier segments are gone.
 */
public final class TopicCatalog {
    public static final String SEGMENT_NAME = "kafka-internal/topics";

    public static final long NAMESPACE = 1;

    /** The calls that all changes together run in addition to one each. */
    private static final int MAX_ADDITIONAL_CALLS = 256;

    private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);
    private static final long UNKNOWN_ID = -1;

    private final ClusterSegments segments;
    private final Environment environment;
    private final Set<Long> runningDeletions = ConcurrentHashMap.newKeySet();
    private final Semaphore additionalCalls = new Semaphore(MAX_ADDITIONAL_CALLS);
    private volatile long knownSegmentId = UNKNOWN_ID;

    public TopicCatalog(ClusterSegments segments, Environment environment) {
        this.segments = segments;
        this.environment = environment;
    }

    public Optional<Topic> findTopic(String name, Deadline deadline) {
        return findEntry(name, deadline).filter(this::checkActive);
    }

    /** Returns the latest topic of that name, even if it is deleted. */
    public Optional<Topic> findEntry(String name, Deadline deadline) {
        return readEntry(name, deadline).filter(entry -> entry.name().equals(name));
    }

    /** Passes every topic to {@code action}. The listing is not a snapshot. */
    public void forEachTopic(Deadline deadline, Consumer<Topic> action) {
        long lastIndex = Long.MAX_VALUE;
        while (true) {
            List<Topic> page = scanEntries(Long.MIN_VALUE, lastIndex, Limits.MAX_ATTRIBUTE_PAGE_SIZE, deadline);
            page.stream().filter(this::checkActive).forEach(action);
            if (page.size() < Limits.MAX_ATTRIBUTE_PAGE_SIZE) {
                return;
            }
            lastIndex = hashName(page.getLast().name()) - 1;
        }
    }

    /** A crash of this node can leave empty segments that no topic lists. */
    public Topic createTopic(String name, int partitionCount, TopicConfig config, Deadline deadline) {
        Optional<Topic> previous = readEntry(name, deadline);
        if (previous.isPresent() && previous.get().state() == Topic.State.DELETING) {
            previous = Optional.of(finishDeletion(previous.get(), deadline));
        }
        if (previous.filter(Topic::isActive).isPresent()) {
            throw newTopicExists(name);
        }
        if (findSegmentId(deadline).isEmpty()) {
            segments.createSegment(SEGMENT_NAME, RetentionLimits.getDefaultInstance(), deadline);
        }
        var topic = new Topic(
                name,
                environment.random().nextLong(),
                Topic.State.ACTIVE,
                partitionCount,
                config,
                /* configVersion= */ 0,
                findSegmentId(deadline).orElseThrow());
        try {
            forEachSegment(topic, 0, segment -> segments.createSegment(segment, config.toRetention(), deadline));
        } catch (RuntimeException failure) {
            startCleanup(topic, cleanupDeadline -> deleteSegments(topic, cleanupDeadline));
            throw failure;
        }
        if (!replaceEntry(previous, topic, deadline)
                && readEntry(name, deadline)
                        .filter(entry -> entry.serial() == topic.serial())
                        .isEmpty()) {
            deleteSegments(topic, deadline);
            throw newTopicExists(name);
        }
        return topic;
    }

    /** Changes nothing if a partition is held. A hold that is set meanwhile keeps the topic in the state {@code DELETING}. */
    public void deleteTopic(String name, Deadline deadline) {
        Topic topic = requireTopic(name, deadline);
        segments.checkNotHeld(
                IntStream.range(0, topic.partitionCount())
                        .mapToObj(topic::getSegmentName)
                        .toList(),
                deadline);
        while (!replaceEntry(Optional.of(topic), topic.withState(Topic.State.DELETING), deadline)) {
            Topic current = readEntry(name, deadline).orElseThrow();
            if (current.serial() != topic.serial() || current.state() == Topic.State.DELETED) {
                return;
            }
            topic = current;
        }
        finishDeletion(topic.withState(Topic.State.DELETING), deadline);
    }

    public void addPartitions(Topic topic, int partitionCount, Deadline deadline) {
        Topic extended = topic.withPartitionCount(partitionCount);
        forEachSegment(
                extended,
                topic.partitionCount(),
                segment -> segments.createSegment(segment, topic.config().toRetention(), deadline));
        Topic current = updateTopic(
                topic, entry -> entry.withPartitionCount(Math.max(partitionCount, entry.partitionCount())), deadline);
        // The segments may also remain from a failed call, with the retention of that time.
        applyRetention(current, topic.partitionCount(), deadline);
    }

    /** After a failure, partitions can keep their earlier retention until the call is repeated. */
    public void changeConfig(Topic topic, UnaryOperator<TopicConfig> change, Deadline deadline) {
        applyRetention(
                updateTopic(topic, entry -> entry.withConfig(change.apply(entry.config())), deadline), 0, deadline);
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

    private Topic updateTopic(Topic topic, UnaryOperator<Topic> change, Deadline deadline) {
        Topic current = topic;
        while (!replaceEntry(Optional.of(current), change.apply(current), deadline)) {
            current = rereadTopic(current, deadline);
        }
        return change.apply(current);
    }

    /** Repeats until the catalog is unchanged afterwards, so that the last of several concurrent calls leaves the latest limits. */
    private void applyRetention(Topic topic, int firstPartitionIndex, Deadline deadline) {
        RetentionLimits retention = topic.config().toRetention();
        forEachSegment(topic, firstPartitionIndex, segment -> segments.setRetention(segment, retention, deadline));
        Topic current = rereadTopic(topic, deadline);
        if (!current.config().toRetention().equals(retention)) {
            applyRetention(current, 0, deadline);
        }
    }

    private Topic rereadTopic(Topic topic, Deadline deadline) {
        return findTopic(topic.name(), deadline)
                .filter(current -> current.serial() == topic.serial())
                .orElseThrow(() -> newUnknownTopic(topic.name()));
    }

    /** Returns the entry that replaces {@code topic}. */
    @CanIgnoreReturnValue
    private Topic finishDeletion(Topic topic, Deadline deadline) {
        deleteSegments(topic, deadline);
        Topic tombstone = topic.withState(Topic.State.DELETED);
        var _ = replaceEntry(Optional.of(topic), tombstone, deadline);
        return tombstone;
    }

    /** Returns whether {@code entry} is active. Resumes its deletion in the background, since the node that began it may have failed. */
    private boolean checkActive(Topic entry) {
        if (entry.state() == Topic.State.DELETING) {
            startCleanup(entry, deadline -> finishDeletion(entry, deadline));
        }
        return entry.isActive();
    }

    private void startCleanup(Topic topic, Consumer<Deadline> cleanup) {
        if (runningDeletions.add(topic.serial())) {
            Deadline deadline = Deadline.after(CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            Futures.addListener(
                    environment.scheduler().forkAction("kafka-cleanup", () -> cleanup.accept(deadline)),
                    () -> runningDeletions.remove(topic.serial()));
        }
    }

    private void deleteSegments(Topic topic, Deadline deadline) {
        forEachSegment(topic, 0, segment -> segments.deleteSegment(segment, deadline));
    }

    private void forEachSegment(Topic topic, int firstPartitionIndex, Consumer<String> action) {
        List<Integer> indexes = IntStream.range(firstPartitionIndex, topic.partitionCount())
                .boxed()
                .toList();
        // Each page takes the permits that are free then, so a change that began with none does not stay serial.
        for (int startIndex = 0; startIndex < indexes.size(); ) {
            int permitCount = 0;
            while (startIndex + permitCount + 1 < indexes.size() && additionalCalls.tryAcquire()) {
                permitCount++;
            }
            List<Integer> page = indexes.subList(startIndex, startIndex + permitCount + 1);
            try {
                Parallel.forEach(
                        environment.scheduler(),
                        "kafka-segment",
                        page.size(),
                        page,
                        index -> action.accept(topic.getSegmentName(index)));
            } finally {
                additionalCalls.release(permitCount);
            }
            startIndex += page.size();
        }
    }

    /** Returns the entry at the hash of {@code name}, in any state. */
    private Optional<Topic> readEntry(String name, Deadline deadline) {
        return scanEntries(hashName(name), hashName(name), 1, deadline).stream().findFirst();
    }

    private List<Topic> scanEntries(long firstIndex, long lastIndex, int limit, Deadline deadline) {
        OptionalLong segmentId = findSegmentId(deadline);
        if (segmentId.isEmpty()) {
            return List.of();
        }
        ScanAttributesRequest request = ScanAttributesRequest.newBuilder()
                .setSegmentId(segmentId.getAsLong())
                .setInterval(AttributeInterval.newBuilder()
                        .setNamespaceId(NAMESPACE)
                        .setFirstIndex(firstIndex)
                        .setLastIndex(lastIndex))
                .setLimit(limit)
                .build();
        try {
            return segments.scanAttributes(SEGMENT_NAME, request, deadline).stream()
                    .map(entry -> Topic.decode(entry.getValue(), request.getSegmentId()))
                    .toList();
        } catch (RequestException refusal) {
            // A restore or a repair changes the id.
            knownSegmentId = UNKNOWN_ID;
            throw refusal;
        }
    }

    private boolean replaceEntry(Optional<Topic> expected, Topic replacement, Deadline deadline) {
        long index = hashName(replacement.name());
        AttributeCondition.Builder condition =
                AttributeCondition.newBuilder().setNamespaceId(NAMESPACE).setIndex(index);
        expected.ifPresent(entry -> condition.setExpectedValue(entry.encode()));
        UpdateAttributesRequest request = UpdateAttributesRequest.newBuilder()
                .setSegmentId(replacement.catalogSegmentId())
                .setChanges(AttributeChanges.newBuilder()
                        .addConditions(condition)
                        .addPuts(AttributePut.newBuilder()
                                .setNamespaceId(NAMESPACE)
                                .setIndex(index)
                                .setValue(replacement.encode())))
                .build();
        return segments.updateAttributes(SEGMENT_NAME, request, deadline);
    }

    /** The segment exists from the first creation of a topic on. */
    private OptionalLong findSegmentId(Deadline deadline) {
        long segmentId = knownSegmentId;
        if (segmentId != UNKNOWN_ID) {
            return OptionalLong.of(segmentId);
        }
        OptionalLong found = segments.findSegmentId(SEGMENT_NAME, deadline);
        knownSegmentId = found.orElse(UNKNOWN_ID);
        return found;
    }

    /** A name whose hash belongs to an active topic cannot be created. The result is above {@link Long#MIN_VALUE}. */
    public static long hashName(String name) {
        return Hashing.sha256().hashString(name, UTF_8).asLong() | 1;
    }
}
