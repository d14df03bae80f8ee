package io.epochstore.kafka.api;

import io.epochstore.kafka.partition.PartitionEpochs;
import io.epochstore.kafka.partition.PartitionReader;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;

/** Serves {@code OffsetForLeaderEpoch}, with which a consumer validates its position. Its answers are linearizable. It blocks. */
record EpochEndHandler(BrokerContext context) {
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
        var queries = new PartitionQueries(context, request, resolver);
        for (OffsetForLeaderTopic topic : body.topics()) {
            OffsetForLeaderTopicResult result = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(result);
            for (OffsetForLeaderPartition query : topic.partitions()) {
                EpochEndOffset answer = new EpochEndOffset().setPartition(query.partition());
                result.partitions().add(answer);
                queries.addQuery(
                        topic.topic(),
                        query.partition(),
                        reader -> fillAnswer(reader, query, answer),
                        answer::setErrorCode);
            }
        }
        queries.runQueries();
        return response;
    }

    private static void fillAnswer(PartitionReader reader, OffsetForLeaderPartition query, EpochEndOffset answer) {
        PartitionEpochs.End end = reader.findEpochEnd(query.leaderEpoch(), query.currentLeaderEpoch());
        answer.setLeaderEpoch(end.epoch()).setEndOffset(end.endOffset());
    }
}
