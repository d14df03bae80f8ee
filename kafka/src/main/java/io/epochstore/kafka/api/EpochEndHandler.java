package io.epochstore.kafka.api;

import io.epochstore.kafka.partition.Partition;
import io.epochstore.kafka.partition.PartitionEpochs;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;

/** Serves {@code OffsetForLeaderEpoch}, with which a consumer validates its position. Its answers are linearizable. It blocks. */
record EpochEndHandler(BrokerContext context) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private record Item(String topicName, OffsetForLeaderPartition query, EpochEndOffset answer) {}

    OffsetForLeaderEpochResponseData handleRequest(Request request) {
        OffsetForLeaderEpochRequestData body = request.parseBody(OffsetForLeaderEpochRequestData::new);
        var resolver = new TopicResolver(
                context,
                request,
                Permission.READ,
                TopicResolver.findMaxPartitionIndexes(
                        body.topics(),
                        OffsetForLeaderTopic::topic,
                        topic -> topic.partitions().stream().mapToInt(OffsetForLeaderPartition::partition)));
        var response = new OffsetForLeaderEpochResponseData();
        List<Item> items = new ArrayList<>();
        for (OffsetForLeaderTopic topic : body.topics()) {
            OffsetForLeaderTopicResult result = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(result);
            for (OffsetForLeaderPartition query : topic.partitions()) {
                result.partitions().add(new EpochEndOffset().setPartition(query.partition()));
                items.add(new Item(topic.topic(), query, result.partitions().getLast()));
            }
        }
        Deadline deadline = BrokerContext.createDeadline(TIMEOUT);
        context.mapInParallel(request, BrokerContext.MAX_CONCURRENT_LOOKUPS, items, item -> {
            try {
                Partition partition =
                        resolver.getPartition(item.topicName(), item.query().partition());
                PartitionEpochs.End end = context.openReader(request, partition, deadline)
                        .findEpochEnd(item.query().leaderEpoch(), item.query().currentLeaderEpoch());
                return item.answer().setLeaderEpoch(end.epoch()).setEndOffset(end.endOffset());
            } catch (RuntimeException failure) {
                return item.answer()
                        .setErrorCode(context.mapPartitionFailure(request, item.topicName(), failure)
                                .error()
                                .code());
            }
        });
        return response;
    }
}
