package io.epochstore.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.cli.RunningCluster;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.protocol.Routing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The answers of one node that clients depend on, also while parts of its store are slow or unavailable. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaAnswersTest {
    private static final int CONTAINER_COUNT = 4;

    private static LocalCluster cluster;
    private static KafkaClients clients;

    @TempDir
    private static Path directory;

    @TempDir
    private static Path libraryDirectory;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startWithoutNodes(
                ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), 1, CONTAINER_COUNT));
        cluster.setNodeJvmOptions(List.of("-DZstdTempFolder=" + libraryDirectory));
        cluster.startNodes();
        clients = new KafkaClients(cluster.getNodeAddresses().getFirst());
    }

    @AfterAll
    static void stopCluster() {
        RunningCluster.closeProcesses(cluster);
    }

    /** The proof of the end outlasts the first fetch, and the partition then grows beyond the offset. */
    @Test
    void fetchWithRecordsReportsAnOffsetOutOfRangeInAnotherPartition() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("range", 2, Map.of());
        clients.produceRecords(partitions, 5);
        FetchRequestData fetch = new FetchRequestData()
                .setMinBytes(1)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(partitions.getFirst().topic())
                        .setPartitions(IntStream.range(0, 2)
                                .mapToObj(index -> new FetchRequestData.FetchPartition()
                                        .setPartition(index)
                                        .setFetchOffset(index == 0 ? 0 : 8)
                                        .setPartitionMaxBytes(1 << 20))
                                .toList())));
        try (var connection = connectToNode();
                var emulator = connectToEmulator()) {
            while (fetchErrors(connection, fetch).getLast() != Errors.OFFSET_OUT_OF_RANGE) {
                Thread.onSpinWait();
            }
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold()));
            try {
                while (fetchErrors(connection, fetch).getLast() != Errors.NONE) {
                    Thread.onSpinWait();
                }
            } finally {
                emulator.removeFault(holdId);
            }
            try (var consumer = clients.createConsumer(partitions, Map.of())) {
                assertThat(consumer.endOffsets(partitions).values()).containsOnly(5L);
            }
            clients.produceRecords(partitions, 5);
            assertThat(fetchErrors(connection, fetch)).containsExactly(Errors.NONE, Errors.OFFSET_OUT_OF_RANGE);
            assertThat(fetchErrors(connection, fetch)).containsOnly(Errors.NONE);
        }
    }

    @Test
    void outageOfTheCatalogFailsAWholeCommitAndLetsClientsRepeatOffsetFetch() throws Exception {
        int catalogContainerId = Routing.getContainerOfName(KafkaSegments.CATALOG_NAME, CONTAINER_COUNT);
        String groupId = IntStream.range(0, 100)
                .mapToObj(index -> "outage" + index)
                .filter(id -> Routing.getContainerOfName("kafka-internal/groups/" + id, CONTAINER_COUNT)
                        != catalogContainerId)
                .findFirst()
                .orElseThrow();
        TopicPartition cached = clients.createTopic("cached", 1, Map.of()).getFirst();
        clients.commitOffset(groupId, cached, 1);
        try (var connection = connectToNode();
                var fetcher = connectToNode();
                var emulator = connectToEmulator()) {
            assertThat(connection.createTopic("uncached")).isEqualTo(Errors.NONE);
            long faultId = emulator.addFault(
                    FaultRule.of(new FaultAction.Fail(503)).withKeyPattern("c" + catalogContainerId + "/"));
            try {
                while (readTopicError(connection, "missing") == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                    Thread.onSpinWait();
                }
                fetcher.sendBytes(fetcher.encodeRequest(
                        new OffsetFetchRequestData().setGroupId(groupId).setTopics(null), (short) 7));
                OffsetCommitRequestData commit = new OffsetCommitRequestData()
                        .setGroupId(groupId)
                        .setTopics(Stream.of(cached.topic(), "uncached")
                                .map(name -> new OffsetCommitRequestTopic()
                                        .setName(name)
                                        .setPartitions(
                                                List.of(new OffsetCommitRequestPartition().setCommittedOffset(2))))
                                .toList());
                assertThat(new OffsetCommitResponseData(sendRequest(connection, commit, 8), (short) 8).topics())
                        .flatExtracting(topic -> topic.partitions())
                        .extracting(partition -> Errors.forCode(partition.errorCode()))
                        .containsExactly(Errors.COORDINATOR_NOT_AVAILABLE, Errors.COORDINATOR_NOT_AVAILABLE);
                var offsets = new OffsetFetchResponseData(
                        fetcher.receiveResponse(ApiKeys.OFFSET_FETCH, (short) 7), (short) 7);
                assertThat(Errors.forCode(offsets.errorCode())).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

                // Only an empty list of brokers makes kafka-python repeat the request, and librdkafka would stop after
                // it.
                try (var python =
                        RawKafkaConnection.connect(cluster.getNodeAddresses().getFirst())) {
                    python.sendBytes(python.encodeRequest(createMetadataQuery("missing"), (short) 9));
                    assertThat(new MetadataResponseData(
                                            sendRequest(connection, createMetadataQuery("missing"), 9), (short) 9)
                                    .brokers())
                            .hasSize(1);
                    assertThat(new MetadataResponseData(python.receiveResponse(ApiKeys.METADATA, (short) 9), (short) 9)
                                    .brokers())
                            .isEmpty();
                }
            } finally {
                emulator.removeFault(faultId);
            }
        }
        assertThat(clients.readCommittedOffsets(groupId)).isEqualTo(Map.of(cached, 1L));
    }

    /** A group that has moved may have been assigned those partitions, and Kafka's assignor fails without them. */
    @Test
    void loadedGroupSeesThePartitionsThatWereAddedBeforeItsLoad() throws Exception {
        String topic = clients.createTopic("grown", 1, Map.of()).getFirst().topic();
        assertThat(joinGroup("early", topic)).containsExactly(0);
        try (Admin admin = clients.createAdmin()) {
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3)))
                    .all()
                    .get();
        }
        assertThat(joinGroup("late", topic)).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void descriptionsStateTheAuthorizedOperations() throws Exception {
        TopicPartition partition = clients.createTopic("described", 1, Map.of()).getFirst();
        clients.commitOffset("classic", partition, 0);
        assertThat(joinGroup("modern", partition.topic())).hasSize(1);
        try (Admin admin = clients.createAdmin()) {
            assertThat(admin.describeTopics(
                                    List.of(partition.topic()),
                                    new DescribeTopicsOptions().includeAuthorizedOperations(true))
                            .allTopicNames()
                            .get()
                            .values())
                    .singleElement()
                    .satisfies(topic -> assertThat(topic.authorizedOperations())
                            .contains(AclOperation.READ, AclOperation.WRITE, AclOperation.DELETE));
            assertThat(admin.describeConsumerGroups(
                                    List.of("classic", "modern"),
                                    new DescribeConsumerGroupsOptions().includeAuthorizedOperations(true))
                            .all()
                            .get()
                            .values())
                    .hasSize(2)
                    .allSatisfy(group -> assertThat(group.authorizedOperations())
                            .containsExactlyInAnyOrder(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DELETE));
            assertThat(admin.describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true))
                            .authorizedOperations()
                            .get())
                    .contains(AclOperation.DESCRIBE, AclOperation.CREATE);
        }
    }

    @Test
    void snappyLibraryUsesTheDirectoryOfTheZstdLibrary() throws Exception {
        TopicPartition partition = clients.createTopic("snappy", 1, Map.of()).getFirst();
        try (var producer = clients.createProducer(Map.of("compression.type", "snappy"))) {
            assertThat(producer.send(KafkaClients.createRecord(partition, "value"))
                            .get()
                            .offset())
                    .isZero();
        }
        try (Stream<Path> files = Files.list(libraryDirectory)) {
            assertThat(files).anyMatch(file -> file.getFileName().toString().startsWith("snappy"));
        }
    }

    /** Returns the first assignment of the group's first member. */
    private static List<Integer> joinGroup(String groupId, String topic) throws IOException {
        ConsumerGroupHeartbeatRequestData heartbeat = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(groupId)
                .setMemberId("member")
                .setRebalanceTimeoutMs(60_000)
                .setTopicPartitions(List.of())
                .setSubscribedTopicNames(List.of(topic));
        try (var connection = connectToNode()) {
            while (true) {
                var response = new ConsumerGroupHeartbeatResponseData(sendRequest(connection, heartbeat, 1), (short) 1);
                if (response.assignment() != null
                        && !response.assignment().topicPartitions().isEmpty()) {
                    return response.assignment().topicPartitions().getFirst().partitions();
                }
            }
        }
    }

    private static List<Errors> fetchErrors(RawKafkaConnection connection, FetchRequestData fetch) throws IOException {
        return new FetchResponseData(sendRequest(connection, fetch, 12), (short) 12)
                .responses().getFirst().partitions().stream()
                        .map(partition -> Errors.forCode(partition.errorCode()))
                        .toList();
    }

    private static MetadataRequestData createMetadataQuery(String name) {
        return new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(name)));
    }

    private static Errors readTopicError(RawKafkaConnection connection, String name) throws IOException {
        return Errors.forCode(new MetadataResponseData(sendRequest(connection, createMetadataQuery(name), 9), (short) 9)
                .topics()
                .find(name)
                .errorCode());
    }

    private static ByteBufferAccessor sendRequest(RawKafkaConnection connection, ApiMessage body, int version)
            throws IOException {
        connection.sendBytes(connection.encodeRequest(body, (short) version));
        return connection.receiveResponse(ApiKeys.forId(body.apiKey()), (short) version);
    }

    /** Sends a first request at once, as clients do. The node treats a silent connection as one of gRPC. */
    private static RawKafkaConnection connectToNode() throws IOException {
        var connection = RawKafkaConnection.connect(cluster.getNodeAddresses().getFirst());
        var _ = sendRequest(connection, new ApiVersionsRequestData(), 0);
        return connection;
    }

    private static EmulatorClient connectToEmulator() {
        return new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow());
    }
}
