package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.kafka.group.Group;
import io.epochstore.kafka.group.MemberContext;
import io.epochstore.kafka.group.OffsetCommit;
import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.partition.RemotePartitions;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.wire.ClientLibrary;
import io.epochstore.kafka.wire.Request;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.runtime.Parallel;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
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
 * catalog is read during the commit, and a commit with an outdated id is not acknowledged. The partitions' segments are
 * read during the commit too: see {@link OffsetCommit}.
 */
record OffsetCommitHandler(BrokerContext context, Request request, GroupAccess access) {

    /** Bounds how long an unavailable partition delays the acknowledgement of a commit. */
    private static final Duration LINEAGE_TIMEOUT = Duration.ofSeconds(2);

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
                } catch (UnknownTopicOrPartitionException
                        | InvalidTopicException
                        | TopicAuthorizationException refusal) {
                    // Any other failure fails the whole request, whose offsets are stored atomically.
                    errors.put(
                            new TopicPartition(query.name(), partition.partitionIndex()),
                            access.mapFailure(refusal).error());
                    return true;
                }
            });
        }
        accepted.topics().removeIf(query -> query.partitions().isEmpty());
        if (topics.isEmpty()) {
            return Optional.of(CompletableFuture.completedFuture(createResponse(body, errors)));
        }
        MemberContext member = access.createMemberContext();
        var commit = new OffsetCommit(
                request.getLibrary() == ClientLibrary.JAVA || request.getLibrary() == ClientLibrary.LIBRDKAFKA);
        Optional<CompletableFuture<OffsetCommitResponseData>> result = access.await(access.submitAction(
                body.groupId(),
                access.chargeToCaller(group -> mayReplace(findStoredIds(group, accepted), topics, replacedIds)
                        ? Optional.of(startCommit(commit, group, member, accepted))
                        : Optional.empty())));
        return result.map(stored -> access.withTimeout(stored.thenCombine(
                CompletableFuture.allOf(
                        startVerification(topics),
                        startLineageUpdate(body.groupId(), commit.listUnconfirmedOffsets(), topics)),
                (response, _) -> {
                    response.topics()
                            .forEach(topic -> topic.partitions()
                                    .forEach(partition -> errors.put(
                                            new TopicPartition(topic.name(), partition.partitionIndex()),
                                            Errors.forCode(partition.errorCode()))));
                    return createResponse(body, errors);
                })));
    }

    private CompletableFuture<Void> startLineageUpdate(
            String groupId, List<OffsetCommit.Unconfirmed> offsets, Map<String, Topic> topics) {
        if (offsets.isEmpty()) {
            return CompletableFuture.allOf();
        }
        request.chargeHeap(Request.TASK_BYTES);
        return context.environment()
                .scheduler()
                .fork("kafka-lineage-check", () -> readChangedEnds(offsets, topics))
                .thenCompose(ends -> (ends.isEmpty()
                                ? CompletableFuture.completedFuture(List.<OffsetCommit.Unconfirmed>of())
                                : access.submitOperation(groupId, group -> OffsetCommit.storeLineages(group, ends)))
                        .thenCompose(laterOffsets -> startLineageUpdate(groupId, laterOffsets, topics))
                        .thenRun(() -> OffsetCommit.checkConfirmations(offsets, ends.keySet())));
    }

    /** Returns the ends of the partitions whose segments the offsets do not name. Omits those whose leaders do not answer. */
    private Map<OffsetCommit.Unconfirmed, PartitionEnds.End> readChangedEnds(
            List<OffsetCommit.Unconfirmed> offsets, Map<String, Topic> topics) {
        RemotePartitions partitions = context.remotePartitions();
        Map<TopicPartition, OffsetCommit.Unconfirmed> offsetsByPartition = new HashMap<>();
        offsets.forEach(
                unconfirmed -> offsetsByPartition.put(unconfirmed.offset().partition(), unconfirmed));
        Map<OffsetCommit.Unconfirmed, SegmentDescription> changedSegments = new ConcurrentHashMap<>();
        tryLookups(
                partitions.planQueries(offsetsByPartition.keySet(), name -> requireNonNull(topics.get(name))),
                (query, deadline) -> partitions.findSegments(query, deadline).forEach((partition, segment) -> {
                    OffsetCommit.Unconfirmed unconfirmed = requireNonNull(offsetsByPartition.get(partition));
                    if (!unconfirmed.offset().refersTo(segment)) {
                        changedSegments.put(unconfirmed, segment);
                    }
                }));
        Map<OffsetCommit.Unconfirmed, PartitionEnds.End> ends = new ConcurrentHashMap<>();
        tryLookups(
                changedSegments.entrySet(),
                (changed, deadline) -> ends.put(
                        changed.getKey(),
                        partitions
                                .readEnd(changed.getValue(), deadline)
                                .withTopic(requireNonNull(topics.get(
                                        changed.getKey().offset().partition().topic())))));
        return ends;
    }

    private <T> void tryLookups(Collection<T> items, BiConsumer<T, Deadline> lookUp) {
        Deadline deadline = BrokerContext.createDeadline(LINEAGE_TIMEOUT);
        context.mapInParallel(request, BrokerContext.MAX_CONCURRENT_LOOKUPS, items, item -> {
            try {
                lookUp.accept(item, deadline);
            } catch (ApiException | RequestException _) {
                // The offset keeps the lineage of its predecessor, and the next commit repeats the lookup.
            }
            return item;
        });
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
            OffsetCommit commit, Group group, MemberContext member, OffsetCommitRequestData body) {
        Supplier<CompletableFuture<OffsetCommitResponseData>> store = () -> commit.storeOffsets(group, member, body);
        return isChangeWithoutMembership(group, body)
                ? request.startAudited(describeOffsets(body), store)
                : store.get();
    }

    /** A reset of offsets is such a commit. So is the progress of a consumer that assigns its own partitions, which sends the same request. */
    private static boolean isChangeWithoutMembership(Group group, OffsetCommitRequestData body) {
        return body.generationIdOrMemberEpoch() < 0
                && body.topics().stream()
                        .anyMatch(topic -> topic.partitions().stream()
                                .anyMatch(partition -> group.findOffset(
                                                new TopicPartition(topic.name(), partition.partitionIndex()))
                                        .filter(stored -> stored.offset() == partition.committedOffset()
                                                && stored.topicId().equals(topic.topicId()))
                                        .isEmpty()));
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
