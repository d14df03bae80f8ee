package io.epochstore.kafka.api;

import io.epochstore.kafka.partition.Partition;
import io.epochstore.kafka.partition.PartitionReader;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;

/** Serves {@code ListOffsets}. Its answers are linearizable. It blocks. */
record ListOffsetsHandler(BrokerContext context) {
    private static final long LATEST = -1;
    private static final long EARLIEST = -2;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private record Item(String topicName, ListOffsetsPartition query, ListOffsetsPartitionResponse answer) {}

    ListOffsetsResponseData handleRequest(Request request) {
        ListOffsetsRequestData body = request.parseBody(ListOffsetsRequestData::new);
        var resolver = new TopicResolver(
                context,
                request,
                Permission.READ,
                TopicResolver.findMaxPartitionIndexes(
                        body.topics(),
                        ListOffsetsTopic::name,
                        topic -> topic.partitions().stream().mapToInt(ListOffsetsPartition::partitionIndex)));
        var response = new ListOffsetsResponseData();
        List<Item> items = new ArrayList<>();
        for (ListOffsetsTopic topic : body.topics()) {
            ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(topicResponse);
            for (ListOffsetsPartition query : topic.partitions()) {
                topicResponse
                        .partitions()
                        .add(new ListOffsetsPartitionResponse().setPartitionIndex(query.partitionIndex()));
                items.add(
                        new Item(topic.name(), query, topicResponse.partitions().getLast()));
            }
        }
        Deadline deadline = BrokerContext.createDeadline(TIMEOUT);
        context.mapInParallel(request, BrokerContext.MAX_CONCURRENT_LOOKUPS, items, item -> {
            try {
                Partition partition =
                        resolver.getPartition(item.topicName(), item.query().partitionIndex());
                PartitionReader reader = context.openReader(request, partition, deadline);
                ListOffsetsPartitionResponse answer =
                        findOffset(reader, item.query().timestamp(), item.answer());
                int clientEpoch = item.query().currentLeaderEpoch();
                return clientEpoch <= LeaderEpochs.NONE || answer.offset() < 0
                        ? answer
                        : answer.setLeaderEpoch(reader.findEpoch(answer.offset(), clientEpoch));
            } catch (RuntimeException failure) {
                return item.answer()
                        .setErrorCode(context.mapPartitionFailure(request, item.topicName(), failure)
                                .error()
                                .code());
            }
        });
        return response;
    }

    private static ListOffsetsPartitionResponse findOffset(
            PartitionReader reader, long timestamp, ListOffsetsPartitionResponse answer) {
        if (timestamp == LATEST) {
            return answer.setOffset(reader.findEndOffset());
        }
        if (timestamp == EARLIEST) {
            return answer.setOffset(reader.findStartOffset());
        }
        if (timestamp < 0) {
            throw new UnsupportedVersionException("the special timestamp " + timestamp + " is not supported");
        }
        reader.findOffsetByTime(timestamp)
                .ifPresent(found -> answer.setOffset(found.offset()).setTimestamp(found.timestamp()));
        return answer;
    }
}
