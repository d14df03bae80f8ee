package io.epochstore.kafka.api;

import io.epochstore.kafka.partition.PartitionReader;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.wire.Request;
import io.epochstore.server.security.Permission;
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
        var queries = new PartitionQueries(context, request, resolver);
        for (ListOffsetsTopic topic : body.topics()) {
            ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(topicResponse);
            for (ListOffsetsPartition query : topic.partitions()) {
                ListOffsetsPartitionResponse answer =
                        new ListOffsetsPartitionResponse().setPartitionIndex(query.partitionIndex());
                topicResponse.partitions().add(answer);
                queries.addQuery(
                        topic.name(),
                        query.partitionIndex(),
                        reader -> fillAnswer(reader, query, answer),
                        answer::setErrorCode);
            }
        }
        queries.runQueries();
        return response;
    }

    private static void fillAnswer(
            PartitionReader reader, ListOffsetsPartition query, ListOffsetsPartitionResponse answer) {
        long offset = findOffset(reader, query.timestamp(), answer).offset();
        if (query.currentLeaderEpoch() > LeaderEpochs.NONE && offset >= 0) {
            answer.setLeaderEpoch(reader.findEpoch(offset, query.currentLeaderEpoch()));
        }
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
