package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNull;

import io.epochstore.kafka.partition.Partition;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.topic.TopicCatalog;
import io.epochstore.kafka.wire.Request;
import io.epochstore.runtime.Futures;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Finds the partitions of one request. It looks each topic up once, so that a missing one costs one read of the catalog. */
final class TopicResolver {
    private final BrokerContext context;
    private final Request request;
    private final Map<String, CompletableFuture<Topic>> topics = new HashMap<>();

    /**
     * Checks {@code permission} on each topic, and looks it up. Blocks.
     *
     * @param maxPartitionIndexes the highest partition of each topic that the request names
     */
    TopicResolver(
            BrokerContext context, Request request, Permission permission, Map<String, Integer> maxPartitionIndexes) {
        this.context = context;
        this.request = request;
        List<String> uncachedNames = new ArrayList<>();
        maxPartitionIndexes.forEach((name, maxIndex) -> {
            var topic = new CompletableFuture<Topic>();
            topics.put(name, topic);
            try {
                context.checkAccess(request, permission, name);
                context.topics()
                        .findCached(name, maxIndex)
                        .ifPresentOrElse(topic::complete, () -> uncachedNames.add(name));
            } catch (ApiException refusal) {
                topic.completeExceptionally(refusal);
            }
        });
        Deadline deadline = BrokerContext.createDeadline(TopicCache.LOOKUP_TIMEOUT);
        context.mapInParallel(request, uncachedNames, name -> {
            CompletableFuture<Topic> topic = requireNonNull(topics.get(name));
            try {
                return topic.complete(context.topics()
                        .findLatest(name, requireNonNull(maxPartitionIndexes.get(name)), deadline)
                        .orElseThrow(() -> TopicCatalog.newUnknownTopic(name)));
            } catch (RuntimeException failure) {
                return topic.completeExceptionally(failure);
            }
        });
    }

    /** Returns the argument of the constructor for the {@code topics} of a request. */
    static <T> Map<String, Integer> findMaxPartitionIndexes(
            Collection<T> topics, Function<T, String> getName, Function<T, IntStream> getIndexes) {
        return topics.stream()
                .collect(Collectors.toMap(
                        getName, topic -> getIndexes.apply(topic).max().orElse(0), Math::max));
    }

    Topic getTopic(String name) {
        return Futures.getCompleted(requireNonNull(topics.get(name)));
    }

    /** Throws if the topic has no partition {@code index}. */
    Topic getTopic(String name, int index) {
        Topic topic = getTopic(name);
        if (index < 0 || index >= topic.partitionCount()) {
            throw new UnknownTopicOrPartitionException("topic '" + name + "' has no partition " + index);
        }
        return topic;
    }

    /** Throws if the partition does not exist, is not accessible or has another leader. */
    Partition getPartition(String name, int index) {
        return context.partitions().getPartition(getTopic(name, index), index, request::chargeHeap);
    }
}
