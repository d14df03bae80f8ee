package io.epochstore.kafka.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.ImmutableMap;
import io.epochstore.kafka.group.CommittedOffset;
import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicCache;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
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
        List<OffsetFetchResponseGroup> groups = context.mapInParallel(request, listQueries(body), query -> {
            try {
                return fetchGroup(query);
            } catch (RuntimeException failure) {
                return OffsetFetchResponse.groupError(
                        query, access.mapFailure(failure).error(), request.getVersion());
            }
        });
        return new OffsetFetchResponse.Builder(groups)
                .build(request.getVersion())
                .data();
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
    private OffsetFetchResponseGroup fetchGroup(OffsetFetchRequestGroup query) {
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
        Map<TopicPartition, OffsetFetchResponsePartitions> answers = resolveOffsets(stored.stream()
                .filter(offset -> access.isVisibleTopic(offset.partition().topic()))
                .toList());
        Map<String, OffsetFetchResponseTopics> topics = new LinkedHashMap<>();
        for (TopicPartition partition : query.topics() == null ? answers.keySet() : partitions) {
            topics.computeIfAbsent(partition.topic(), name -> new OffsetFetchResponseTopics().setName(name))
                    .partitions()
                    .add(requireNonNullElseGet(answers.get(partition), () -> createAbsentOffset(partition)));
        }
        return new OffsetFetchResponseGroup().setGroupId(query.groupId()).setTopics(List.copyOf(topics.values()));
    }

    private Map<TopicPartition, OffsetFetchResponsePartitions> resolveOffsets(List<CommittedOffset> offsets) {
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
        Function<CommittedOffset, Topic> getTopic =
                offset -> requireNonNull(topics.get(offset.partition().topic()));
        List<CommittedOffset> current = offsets.stream()
                .filter(offset ->
                        topics.containsKey(offset.partition().topic()) && offset.belongsTo(getTopic.apply(offset)))
                .toList();
        Map<TopicPartition, PartitionEnds.End> ends = ImmutableMap.copyOf(context.mapInParallel(
                request,
                BrokerContext.MAX_CONCURRENT_LOOKUPS,
                current.stream()
                        .filter(offset -> offset.precedesRestore(getTopic.apply(offset)))
                        .toList(),
                offset -> Map.entry(
                        offset.partition(),
                        context.partitionEnds()
                                .readEnd(
                                        getTopic.apply(offset),
                                        offset.partition().partition(),
                                        deadline))));
        Map<TopicPartition, OffsetFetchResponsePartitions> answers = new LinkedHashMap<>();
        current.forEach(offset -> answers.put(
                offset.partition(),
                new OffsetFetchResponsePartitions()
                        .setPartitionIndex(offset.partition().partition())
                        .setCommittedOffset(offset.getResumeOffset(
                                getTopic.apply(offset), () -> requireNonNull(ends.get(offset.partition()))))
                        .setCommittedLeaderEpoch(offset.leaderEpoch())
                        .setMetadata(offset.metadata())));
        return answers;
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
