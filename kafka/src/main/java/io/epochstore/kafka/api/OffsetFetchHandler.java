package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.epochstore.kafka.group.CommittedOffset;
import io.epochstore.kafka.group.GroupNames;
import io.epochstore.kafka.partition.RemotePartitions;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.wire.ClientLibrary;
import io.epochstore.kafka.wire.ProtocolViolationException;
import io.epochstore.kafka.wire.Request;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.timeline.SnapshotRegistry;

/** Serves {@code OffsetFetch}. Its answers are linearizable. It blocks. */
record OffsetFetchHandler(BrokerContext context, Request request, GroupAccess access) {
    /** The heap of one offset of a response, without its metadata. */
    private static final int OFFSET_BYTES = 256;

    OffsetFetchHandler(BrokerContext context, Request request) {
        this(context, request, new GroupAccess(context, request));
    }

    OffsetFetchResponseData fetchOffsets() {
        OffsetFetchRequestData body = request.parseBody(OffsetFetchRequestData::new);
        List<OffsetFetchRequestGroup> queries = listQueries(body);
        int lookupCount =
                queries.size() == 1 ? BrokerContext.MAX_CONCURRENT_LOOKUPS : BrokerContext.MAX_CONCURRENT_ITEMS;
        List<OffsetFetchResponseGroup> groups = context.mapInParallel(request, queries, query -> {
            try {
                return fetchGroup(query, lookupCount);
            } catch (RuntimeException failure) {
                return OffsetFetchResponse.groupError(
                        query, mapFailure(query.groupId(), failure), request.getVersion());
            }
        });
        return new OffsetFetchResponse.Builder(groups)
                .build(request.getVersion())
                .data();
    }

    /**
     * librdkafka repeats this request only after {@code COORDINATOR_LOAD_IN_PROGRESS} or a disconnection, and finds another coordinator only
     * after the latter. After the other errors of a coordinator, its consumer never starts, and its admin client crashes.
     */
    private Errors mapFailure(String groupId, RuntimeException failure) {
        Errors error = access.mapFailure(failure).error();
        if (!(error.exception() instanceof RetriableException)) {
            return error;
        }
        if (!context.cluster().isAssignedToPeer(GroupNames.getSegmentName(groupId))) {
            return Errors.COORDINATOR_LOAD_IN_PROGRESS;
        }
        if (request.getLibrary() == ClientLibrary.LIBRDKAFKA) {
            throw new ProtocolViolationException(
                    "librdkafka has sent OffsetFetch for a group that another node coordinates");
        }
        return error;
    }

    private List<OffsetFetchRequestGroup> listQueries(OffsetFetchRequestData body) {
        if (request.getVersion() >= OffsetFetchRequest.BATCH_MIN_VERSION) {
            return body.groups();
        }
        return List.of(new OffsetFetchRequestGroup()
                .setGroupId(body.groupId())
                .setTopics(
                        body.topics() == null
                                ? null
                                : body.topics().stream()
                                        .map(topic -> new OffsetFetchRequestTopics()
                                                .setName(topic.name())
                                                .setPartitionIndexes(topic.partitionIndexes()))
                                        .toList()));
    }

    /** The offsets are read before their topics, so an offset with another topic's id is that of a deleted one. */
    private OffsetFetchResponseGroup fetchGroup(OffsetFetchRequestGroup query, int lookupCount) {
        access.checkAccess(Permission.DESCRIBE, query.groupId());
        Set<TopicPartition> partitions = new LinkedHashSet<>();
        requireNonNullElse(query.topics(), List.<OffsetFetchRequestTopics>of())
                .forEach(topic -> topic.partitionIndexes()
                        .forEach(index -> partitions.add(new TopicPartition(topic.name(), index))));
        // The state machine throws for an epoch without a member id, which would unload the group.
        String memberId = query.memberEpoch() < 0 ? query.memberId() : requireNonNullElse(query.memberId(), "");
        List<CommittedOffset> stored = access.await(access.submitOperation(query.groupId(), group -> {
            // The result is held while the query waits for its confirmation.
            request.chargeHeap(
                    (long) OFFSET_BYTES * (query.topics() == null ? group.getRecordCount() : partitions.size()));
            return group.executeQuery(shard -> {
                // This only validates the member's epoch.
                var _ = shard.fetchOffsets(
                        query.duplicate().setTopics(List.of()).setMemberId(memberId), SnapshotRegistry.LATEST_EPOCH);
                return query.topics() == null
                        ? group.listOffsets()
                        : partitions.stream()
                                .flatMap(partition -> group.findOffset(partition).stream())
                                .toList();
            });
        }));
        Map<TopicPartition, OffsetFetchResponsePartitions> answers = resolveOffsets(
                stored.stream()
                        .filter(offset ->
                                access.isVisibleTopic(offset.partition().topic()))
                        .toList(),
                lookupCount);
        Map<String, OffsetFetchResponseTopics> topics = new LinkedHashMap<>();
        for (TopicPartition partition : query.topics() == null ? answers.keySet() : partitions) {
            topics.computeIfAbsent(partition.topic(), name -> new OffsetFetchResponseTopics().setName(name))
                    .partitions()
                    .add(requireNonNullElseGet(answers.get(partition), () -> createAbsentOffset(partition)));
        }
        return new OffsetFetchResponseGroup().setGroupId(query.groupId()).setTopics(List.copyOf(topics.values()));
    }

    private Map<TopicPartition, OffsetFetchResponsePartitions> resolveOffsets(
            List<CommittedOffset> offsets, int lookupCount) {
        Deadline deadline = BrokerContext.createDeadline(TopicCache.LOOKUP_TIMEOUT);
        Map<String, Topic> topics = context
                .mapInParallel(
                        request,
                        offsets.stream()
                                .map(offset -> offset.partition().topic())
                                .distinct()
                                .toList(),
                        name -> context.topics().readTopic(name, deadline))
                .stream()
                .flatMap(Optional::stream)
                .collect(Collectors.toMap(Topic::name, topic -> topic));
        Function<String, Topic> getTopic = name -> requireNonNull(topics.get(name));
        List<CommittedOffset> current = offsets.stream()
                .map(offset -> offset.selectTopic(topics))
                .filter(offset -> topics.containsKey(offset.partition().topic())
                        && offset.belongsTo(getTopic.apply(offset.partition().topic())))
                .toList();
        Map<TopicPartition, Long> resumeOffsets = readResumeOffsets(current, getTopic, lookupCount);
        Map<TopicPartition, OffsetFetchResponsePartitions> answers = new LinkedHashMap<>();
        current.forEach(offset -> answers.put(
                offset.partition(),
                new OffsetFetchResponsePartitions()
                        .setPartitionIndex(offset.partition().partition())
                        .setCommittedOffset(resumeOffsets.getOrDefault(offset.partition(), offset.offset()))
                        .setCommittedLeaderEpoch(offset.getLeaderEpoch(
                                getTopic.apply(offset.partition().topic())))
                        .setMetadata(offset.metadata())));
        return answers;
    }

    /** Returns those of the partitions that may have diverged. A repair changes only a partition's segment, so each is looked up. */
    private Map<TopicPartition, Long> readResumeOffsets(
            List<CommittedOffset> offsets, Function<String, Topic> getTopic, int lookupCount) {
        RemotePartitions partitions = context.remotePartitions();
        Deadline deadline = BrokerContext.createDeadline(TopicCache.LOOKUP_TIMEOUT);
        Map<TopicPartition, SegmentDescription> segments = new HashMap<>();
        context.mapInParallel(
                        request,
                        lookupCount,
                        partitions.planQueries(Lists.transform(offsets, CommittedOffset::partition), getTopic),
                        query -> partitions.findSegments(query, deadline))
                .forEach(segments::putAll);
        List<CommittedOffset> uncertain = offsets.stream()
                .filter(offset -> {
                    Topic topic = getTopic.apply(offset.partition().topic());
                    SegmentDescription segment = segments.get(offset.partition());
                    if (segment == null && offset.precedesRestore(topic) && offset.offset() > 0) {
                        throw new CoordinatorNotAvailableException(
                                "the restored partition " + offset.partition() + " has no segment yet");
                    }
                    return segment != null && (offset.lineage().isEmpty() || offset.mayDiverge(topic, segment));
                })
                .toList();
        return ImmutableMap.copyOf(context.mapInParallel(
                request,
                lookupCount,
                uncertain,
                offset -> Map.entry(
                        offset.partition(),
                        offset.getResumeOffset(
                                getTopic.apply(offset.partition().topic()),
                                partitions.readEnd(requireNonNull(segments.get(offset.partition())), deadline)))));
    }

    private OffsetFetchResponsePartitions createAbsentOffset(TopicPartition partition) {
        return new OffsetFetchResponsePartitions()
                .setPartitionIndex(partition.partition())
                .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                .setMetadata("")
                .setErrorCode(
                        (access.isVisibleTopic(partition.topic()) ? Errors.NONE : Errors.TOPIC_AUTHORIZATION_FAILED)
                                .code());
    }
}
