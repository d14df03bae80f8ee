package io.epochstore.kafka.api;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.kafka.group.GroupRegistry;
import io.epochstore.kafka.group.TopicImageCache;
import io.epochstore.kafka.partition.Partition;
import io.epochstore.kafka.partition.PartitionReader;
import io.epochstore.kafka.partition.Partitions;
import io.epochstore.kafka.partition.RemotePartitions;
import io.epochstore.kafka.topic.ClusterMap;
import io.epochstore.kafka.topic.LocalContainers;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.kafka.wire.Request;
import io.epochstore.kafka.wire.Session;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * What the handlers of one node share. Thread-safe.
 *
 * @param produceHeap the part of the budget for calls that produce requests may use
 * @param creationHeap the part that {@code CreateTopics} requests may use
 */
public record BrokerContext(
        String clusterId,
        Environment environment,
        ClusterMap cluster,
        TopicCatalog catalog,
        TopicCache topics,
        PauseDetector pauses,
        LocalContainers containers,
        MemoryBudget appendBudget,
        MemoryBudget produceHeap,
        MemoryBudget creationHeap,
        Partitions partitions,
        RemotePartitions remotePartitions,
        GroupRegistry groups,
        TopicImageCache topicImages,
        TopicListings listings,
        ErrorMapper errors) {
    /** Bounds the tasks of one request. */
    static final int MAX_CONCURRENT_ITEMS = 32;

    /** Most lookups in partitions only wait for a proof of ownership, which concurrent ones share. */
    static final int MAX_CONCURRENT_LOOKUPS = 256;

    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration MAX_TIMEOUT = Duration.ofMinutes(2);

    /** Throws an {@link ApiException} unless {@code name} is a valid topic name on which the caller has {@code permission}. */
    void checkAccess(Request request, Permission permission, String name) {
        if (!request.hasPermission(permission, Topic.getGrantPrefix(name))) {
            request.recordDenial();
            throw new TopicAuthorizationException("no grant of the caller permits this request on the topic");
        }
        if (!org.apache.kafka.common.internals.Topic.isValid(name)) {
            throw new InvalidTopicException(
                    "a topic name has 1 to 249 ASCII letters, digits, '.', '_' and '-', and is not '.' or '..'");
        }
    }

    /** Runs the blocking {@code function} for the items of a request in parallel. */
    <T, R> List<R> mapInParallel(Request request, Collection<T> items, Function<T, R> function) {
        return mapInParallel(request, MAX_CONCURRENT_ITEMS, items, function);
    }

    /** A single item runs on the calling task. */
    <T, R> List<R> mapInParallel(Request request, int maxConcurrency, Collection<T> items, Function<T, R> function) {
        request.chargeHeap(items.size() <= 1 ? 0 : (long) Math.min(items.size(), maxConcurrency) * Request.TASK_BYTES);
        return Parallel.map(environment.scheduler(), "kafka-item", maxConcurrency, List.copyOf(items), function);
    }

    PartitionReader openReader(Request request, Partition partition, Deadline deadline) {
        Session session = request.getSession();
        return new PartitionReader(
                partition,
                session.getTenant(),
                session.deliveries(),
                session.readAhead(),
                environment.scheduler(),
                deadline);
    }

    /** Converts the failure of a partition. It may come from an outdated topic, which is therefore read again. */
    ApiError mapPartitionFailure(Request request, String topicName, Throwable failure) {
        ApiError error = errors.mapFailure(request, failure);
        if (!(failure instanceof ApiException)
                && (error.is(Errors.NOT_LEADER_OR_FOLLOWER) || error.is(Errors.UNKNOWN_TOPIC_OR_PARTITION))) {
            topics.startRefresh(topicName);
        }
        return error;
    }

    static Duration clampTimeout(int timeoutMillis) {
        return Duration.ofMillis(Math.clamp(timeoutMillis, MIN_TIMEOUT.toMillis(), MAX_TIMEOUT.toMillis()));
    }

    static Deadline createDeadline(Duration timeout) {
        return Deadline.after(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
}
