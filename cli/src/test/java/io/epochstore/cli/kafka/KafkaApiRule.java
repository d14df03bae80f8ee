package io.epochstore.cli.kafka;

import io.epochstore.kafka.wire.SupportedApi;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * The guards of one Kafka API, and a request for {@link #TOPIC} or {@link #GROUP} that shows them. Two rules are common to all: none
 * removes held records, and none has receipts, for which the protocol has no field.
 */
record KafkaApiRule(Access access, boolean isAudited, ApiMessage request) {
    static final String TOPIC = "enumerated";
    static final String GROUP = "payroll";

    private static final byte TOPIC_RESOURCE = ConfigResource.Type.TOPIC.id();

    /** What a principal gets that has no grant for the topic or the group. */
    enum Access {
        TOPIC_DENIED,
        GROUP_DENIED,
        /** A response that names neither. */
        OMITTED,
        /** The request precedes authentication. */
        HANDSHAKE
    }

    /** A new API does not compile until it has a rule. */
    static KafkaApiRule forApi(SupportedApi api) {
        return switch (api) {
            case PRODUCE -> {
                ProduceRequestData request =
                        new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
                request.topicData()
                        .add(new ProduceRequestData.TopicProduceData()
                                .setName(TOPIC)
                                .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                        .setRecords(RawKafkaConnection.createBatch(1, 0, 0, "value")))));
                yield new KafkaApiRule(Access.TOPIC_DENIED, false, request);
            }
            case FETCH ->
                new KafkaApiRule(
                        Access.TOPIC_DENIED,
                        false,
                        new FetchRequestData()
                                .setTopics(List.of(new FetchRequestData.FetchTopic()
                                        .setTopic(TOPIC)
                                        .setPartitions(List.of(new FetchRequestData.FetchPartition())))));
            case LIST_OFFSETS ->
                new KafkaApiRule(
                        Access.TOPIC_DENIED,
                        false,
                        new ListOffsetsRequestData()
                                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                                        .setName(TOPIC)
                                        .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition())))));
            case OFFSET_FOR_LEADER_EPOCH -> {
                var request = new OffsetForLeaderEpochRequestData();
                request.topics()
                        .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                                .setTopic(TOPIC)
                                .setPartitions(
                                        List.of(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition())));
                yield new KafkaApiRule(Access.TOPIC_DENIED, false, request);
            }
            // Only the creation of a topic is audited.
            case METADATA ->
                new KafkaApiRule(
                        Access.TOPIC_DENIED,
                        false,
                        new MetadataRequestData()
                                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(TOPIC))));
            case DESCRIBE_CONFIGS ->
                new KafkaApiRule(
                        Access.TOPIC_DENIED,
                        false,
                        new DescribeConfigsRequestData()
                                .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                                        .setResourceType(TOPIC_RESOURCE)
                                        .setResourceName(TOPIC))));
            case CREATE_TOPICS -> {
                var request = new CreateTopicsRequestData();
                request.topics()
                        .add(new CreateTopicsRequestData.CreatableTopic()
                                .setName(TOPIC)
                                .setNumPartitions(1)
                                .setReplicationFactor((short) 1));
                yield new KafkaApiRule(Access.TOPIC_DENIED, true, request);
            }
            case DELETE_TOPICS ->
                new KafkaApiRule(
                        Access.TOPIC_DENIED, true, new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)));
            case CREATE_PARTITIONS -> {
                var request = new CreatePartitionsRequestData();
                request.topics()
                        .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                                .setName(TOPIC)
                                .setCount(2)
                                .setAssignments(null));
                yield new KafkaApiRule(Access.TOPIC_DENIED, true, request);
            }
            case ALTER_CONFIGS -> {
                var request = new AlterConfigsRequestData();
                request.resources()
                        .add(new AlterConfigsRequestData.AlterConfigsResource()
                                .setResourceType(TOPIC_RESOURCE)
                                .setResourceName(TOPIC));
                yield new KafkaApiRule(Access.TOPIC_DENIED, true, request);
            }
            case INCREMENTAL_ALTER_CONFIGS -> {
                var request = new IncrementalAlterConfigsRequestData();
                request.resources()
                        .add(new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                                .setResourceType(TOPIC_RESOURCE)
                                .setResourceName(TOPIC));
                yield new KafkaApiRule(Access.TOPIC_DENIED, true, request);
            }
            case FIND_COORDINATOR ->
                new KafkaApiRule(
                        Access.GROUP_DENIED,
                        false,
                        new FindCoordinatorRequestData().setCoordinatorKeys(List.of(GROUP)));
            case JOIN_GROUP ->
                new KafkaApiRule(Access.GROUP_DENIED, false, new JoinGroupRequestData().setGroupId(GROUP));
            case SYNC_GROUP ->
                new KafkaApiRule(Access.GROUP_DENIED, false, new SyncGroupRequestData().setGroupId(GROUP));
            case HEARTBEAT ->
                new KafkaApiRule(Access.GROUP_DENIED, false, new HeartbeatRequestData().setGroupId(GROUP));
            case LEAVE_GROUP ->
                new KafkaApiRule(Access.GROUP_DENIED, false, new LeaveGroupRequestData().setGroupId(GROUP));
            case CONSUMER_GROUP_HEARTBEAT ->
                new KafkaApiRule(
                        Access.GROUP_DENIED,
                        false,
                        new ConsumerGroupHeartbeatRequestData()
                                .setGroupId(GROUP)
                                .setMemberId("member")
                                .setMemberEpoch(1));
            case OFFSET_COMMIT ->
                new KafkaApiRule(
                        Access.GROUP_DENIED,
                        true,
                        new OffsetCommitRequestData()
                                .setGroupId(GROUP)
                                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                        .setName(TOPIC)
                                        .setPartitions(
                                                List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition())))));
            case OFFSET_FETCH ->
                new KafkaApiRule(
                        Access.GROUP_DENIED,
                        false,
                        new OffsetFetchRequestData()
                                .setGroups(List.of(
                                        new OffsetFetchRequestData.OffsetFetchRequestGroup().setGroupId(GROUP))));
            case OFFSET_DELETE ->
                new KafkaApiRule(Access.GROUP_DENIED, true, new OffsetDeleteRequestData().setGroupId(GROUP));
            case DESCRIBE_GROUPS ->
                new KafkaApiRule(Access.GROUP_DENIED, false, new DescribeGroupsRequestData().setGroups(List.of(GROUP)));
            case CONSUMER_GROUP_DESCRIBE ->
                new KafkaApiRule(
                        Access.GROUP_DENIED, false, new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP)));
            case DELETE_GROUPS ->
                new KafkaApiRule(
                        Access.GROUP_DENIED, true, new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)));
            case LIST_GROUPS -> new KafkaApiRule(Access.OMITTED, false, new ListGroupsRequestData());
            case DESCRIBE_CLUSTER -> new KafkaApiRule(Access.OMITTED, false, new DescribeClusterRequestData());
            case INIT_PRODUCER_ID ->
                new KafkaApiRule(Access.OMITTED, false, new InitProducerIdRequestData().setTransactionalId(null));
            case API_VERSIONS, SASL_HANDSHAKE, SASL_AUTHENTICATE ->
                new KafkaApiRule(Access.HANDSHAKE, false, new ApiVersionsRequestData());
        };
    }
}
