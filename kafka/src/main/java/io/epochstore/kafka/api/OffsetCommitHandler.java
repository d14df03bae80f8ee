package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.kafka.group.Group;
import io.epochstore.kafka.group.MemberContext;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.wire.Request;
import io.epochstore.kafka.wire.Session;
import io.epochstore.runtime.Parallel;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;

/**
 * Serves {@code OffsetCommit}. It returns once the offsets are queued, so the commits of a connection overlap.
 *
 * <p>An offset is stored with the id of its topic, and is void for any other topic of that name. A cached id may be outdated, so the
 * catalog is read during the commit, and a commit with an outdated id is not acknowledged.
 */
record OffsetCommitHandler(BrokerContext context, Request request, GroupAccess access) {
    private static final Duration MAX_PERIODIC_COMMIT_INTERVAL = Duration.ofMinutes(1);

    OffsetCommitHandler(BrokerContext context, Request request) {
        this(context, request, new GroupAccess(context, request));
    }

    CompletableFuture<Optional<ApiMessage>> commitOffsets() {
        OffsetCommitRequestData body = request.parseBody(OffsetCommitRequestData::new);
        return access.answerRequest(
                () -> {
                    access.checkAccess(Permission.READ, body.groupId());
                    Optional<CompletableFuture<OffsetCommitResponseData>> result = tryCommit(body, Map.of());
                    while (result.isEmpty()) {
                        Map<TopicPartition, Uuid> replacedIds =
                                access.await(access.submitAction(body.groupId(), group -> findStoredIds(group, body)));
                        readTopics(body.topics().stream()
                                .map(OffsetCommitRequestTopic::name)
                                .filter(access::isVisibleTopic)
                                .distinct()
                                .toList());
                        result = tryCommit(body, replacedIds);
                    }
                    return result.get();
                },
                error -> OffsetCommitRequest.getErrorResponse(
                        body,
                        error.is(Errors.GROUP_MAX_SIZE_REACHED) ? Errors.INVALID_COMMIT_OFFSET_SIZE : error.error()));
    }

    /**
     * Returns empty if the commit would replace an offset of another topic id, which may be the current one.
     *
     * @param replacedIds the ids of stored offsets that precede the latest read of the catalog, and may therefore be replaced
     */
    private Optional<CompletableFuture<OffsetCommitResponseData>> tryCommit(
            OffsetCommitRequestData body, Map<TopicPartition, Uuid> replacedIds) {
        var resolver = new TopicResolver(
                context,
                request,
                Permission.READ,
                TopicResolver.findMaxPartitionIndexes(
                        body.topics(),
                        OffsetCommitRequestTopic::name,
                        topic -> topic.partitions().stream().mapToInt(OffsetCommitRequestPartition::partitionIndex)));
        Map<String, Topic> topics = new HashMap<>();
        Map<TopicPartition, Errors> errors = new HashMap<>();
        OffsetCommitRequestData accepted =
                body.duplicate().setRetentionTimeMs(OffsetCommitRequest.DEFAULT_RETENTION_TIME);
        for (OffsetCommitRequestTopic query : accepted.topics()) {
            query.partitions().removeIf(partition -> {
                try {
                    Topic topic = resolver.getTopic(query.name(), partition.partitionIndex());
                    topics.put(topic.name(), topic);
                    query.setTopicId(topic.getId());
                    return false;
                } catch (RuntimeException failure) {
                    errors.put(
                            new TopicPartition(query.name(), partition.partitionIndex()),
                            access.mapFailure(failure).error());
                    return true;
                }
            });
        }
        accepted.topics().removeIf(query -> query.partitions().isEmpty());
        if (topics.isEmpty()) {
            return Optional.of(CompletableFuture.completedFuture(createResponse(body, errors)));
        }
        MemberContext member = access.createMemberContext();
        Optional<CompletableFuture<OffsetCommitResponseData>> commit = access.await(access.submitAction(
                body.groupId(),
                access.chargeToCaller(group -> mayReplace(findStoredIds(group, accepted), topics, replacedIds)
                        ? Optional.of(startCommit(group, member, accepted))
                        : Optional.empty())));
        return commit.map(stored -> access.withTimeout(stored.thenCombine(startVerification(topics), (response, _) -> {
            response.topics()
                    .forEach(topic -> topic.partitions()
                            .forEach(partition -> errors.put(
                                    new TopicPartition(topic.name(), partition.partitionIndex()),
                                    Errors.forCode(partition.errorCode()))));
            return createResponse(body, errors);
        })));
    }

    private static boolean mayReplace(
            Map<TopicPartition, Uuid> storedIds, Map<String, Topic> topics, Map<TopicPartition, Uuid> replacedIds) {
        return storedIds.entrySet().stream()
                .allMatch(stored -> stored.getValue()
                                .equals(requireNonNull(
                                                topics.get(stored.getKey().topic()))
                                        .getId())
                        || stored.getValue().equals(replacedIds.get(stored.getKey())));
    }

    private CompletableFuture<OffsetCommitResponseData> startCommit(
            Group group, MemberContext member, OffsetCommitRequestData body) {
        Supplier<CompletableFuture<OffsetCommitResponseData>> commit =
                () -> group.execute(Group.Consistency.DURABLE, shard -> shard.commitOffset(member, body));
        return isReset(group, body) ? request.startAudited(describeOffsets(body), commit) : commit.get();
    }

    /**
     * A reset is a commit from outside the group. So are those of a consumer that assigns its own partitions, which differ only in that they
     * recur on one connection and lower no offset.
     */
    private boolean isReset(Group group, OffsetCommitRequestData body) {
        if (body.generationIdOrMemberEpoch() >= 0) {
            return false;
        }
        long nowNanos = context.environment().clock().nanoTime();
        Session.Commit previous =
                request.getSession().lastCommit().getAndSet(new Session.Commit(body.groupId(), nowNanos));
        return previous == null
                || !previous.groupId().equals(body.groupId())
                || nowNanos - previous.timeNanos() > MAX_PERIODIC_COMMIT_INTERVAL.toNanos()
                || body.topics().stream()
                        .anyMatch(topic -> topic.partitions().stream()
                                .anyMatch(partition -> group.findOffset(
                                                new TopicPartition(topic.name(), partition.partitionIndex()))
                                        .filter(stored -> stored.offset() > partition.committedOffset())
                                        .isPresent()));
    }

    private static String describeOffsets(OffsetCommitRequestData body) {
        return body.topics().stream()
                .map(topic -> topic.partitions().stream()
                        .map(partition -> partition.partitionIndex() + "=" + partition.committedOffset())
                        .collect(Collectors.joining(",", " " + topic.name() + ":", "")))
                .collect(Collectors.joining("", body.groupId(), ""));
    }

    /** Fails with a retriable error unless all {@code topics} are current. */
    private CompletableFuture<Void> startVerification(Map<String, Topic> topics) {
        request.chargeHeap(
                (long) Request.TASK_BYTES * (1 + Math.min(topics.size(), BrokerContext.MAX_CONCURRENT_ITEMS)));
        return context.environment().scheduler().forkAction("kafka-topic-check", () -> {
            Map<String, Uuid> currentIds = readTopics(List.copyOf(topics.keySet()));
            if (!topics.values().stream().allMatch(topic -> topic.getId().equals(currentIds.get(topic.name())))) {
                throw new CoordinatorLoadInProgressException("a topic of the commit has changed");
            }
        });
    }

    /** Updates the cache, and returns the ids of the topics that exist. */
    @CanIgnoreReturnValue
    private Map<String, Uuid> readTopics(List<String> names) {
        Deadline deadline = BrokerContext.createDeadline(TopicCache.LOOKUP_TIMEOUT);
        return Parallel.map(
                        context.environment().scheduler(),
                        "kafka-item",
                        BrokerContext.MAX_CONCURRENT_ITEMS,
                        names,
                        name -> context.topics().readTopic(name, deadline))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Topic::name, Topic::getId));
    }

    private static Map<TopicPartition, Uuid> findStoredIds(Group group, OffsetCommitRequestData body) {
        Map<TopicPartition, Uuid> ids = new HashMap<>();
        body.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(partition -> group.findOffset(
                                        new TopicPartition(topic.name(), partition.partitionIndex()))
                                .ifPresent(stored -> ids.put(stored.partition(), stored.topicId()))));
        return ids;
    }

    private static OffsetCommitResponseData createResponse(
            OffsetCommitRequestData body, Map<TopicPartition, Errors> errors) {
        OffsetCommitResponseData response = OffsetCommitRequest.getErrorResponse(body, Errors.NONE);
        response.topics()
                .forEach(topic -> topic.partitions()
                        .forEach(partition -> partition.setErrorCode(
                                requireNonNull(errors.get(new TopicPartition(topic.name(), partition.partitionIndex())))
                                        .code())));
        return response;
    }
}
