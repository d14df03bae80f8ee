package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.createRecord;
import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static io.epochstore.cli.kafka.RawKafkaConnection.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.io.Resources;
import io.epochstore.cli.RunningCluster;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node does differently from a Kafka broker, and how topics map to segments. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaNodeTest {
    private static final Duration COMMIT_INTERVAL = Duration.ofMillis(200);

    private static LocalCluster cluster;
    private static EpochstoreClient segments;
    private static KafkaClients clients;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster =
                LocalCluster.startWithoutNodes(ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), 1, 2));
        cluster.setNodeOptions(List.of("--commit-interval", COMMIT_INTERVAL.toMillis() + "ms"));
        cluster.startNodes();
        segments = EpochstoreClient.connect(cluster.getNodeAddresses().getFirst());
        clients = new KafkaClients(cluster.getNodeAddresses().getFirst());
    }

    @AfterAll
    static void stopCluster() {
        segments.abort();
        RunningCluster.closeProcesses(cluster);
    }

    /** One commit for each request would take 50 commit intervals. */
    @Test
    void requestsOfOneConnectionShareCommits() throws Exception {
        TopicPartition partition = clients.createTopic("overlap", 1, Map.of()).getFirst();
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 0, "first")))
                    .isEqualTo("0");
            Stopwatch stopwatch = Stopwatch.createStarted();
            for (int sequence = 1; sequence <= 50; sequence++) {
                connection.sendProduce(partition, createBatch(1, 0, sequence, "value"));
            }
            for (int sequence = 1; sequence <= 50; sequence++) {
                assertThat(connection.receiveProduceResult()).isEqualTo(Integer.toString(sequence));
            }
            assertThat(stopwatch.elapsed()).isLessThan(COMMIT_INTERVAL.multipliedBy(25));
        }
    }

    /** kcat asks for each partition's offset in a request of its own, and each answer waits for the next commit. */
    @Test
    void lookupsOfOneConnectionOverlap() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("wide", 300, Map.of());
        try (var producer = clients.createProducer(Map.of());
                ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor()) {
            List<TopicPartition> busyPartitions = clients.createTopic("busy", 16, Map.of());
            var _ = sender.scheduleWithFixedDelay(
                    () -> busyPartitions.forEach(partition -> {
                        var _ = producer.send(createRecord(partition, "value"));
                    }),
                    0,
                    20,
                    TimeUnit.MILLISECONDS);
            Stopwatch stopwatch = Stopwatch.createStarted();

            assertThat(clients.runKcat(
                            List.of(), "-C", "-e", "-t", partitions.getFirst().topic()))
                    .isEmpty();
            assertThat(stopwatch.elapsed()).isLessThan(COMMIT_INTERVAL.multipliedBy(partitions.size() / 3));
        }
    }

    @Test
    void retentionRemovesWholeBatchesAndKeepsProducerSequences() throws Exception {
        TopicPartition partition = clients.createTopic("retention", 1, Map.of("retention.bytes", "300000"))
                .getFirst();
        String value = "x".repeat(20_000);
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition);
                var consumer = clients.createConsumer(List.of(partition), Map.of("fetch.max.wait.ms", 10))) {
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 0, "a", "b", "c")))
                    .isEqualTo("0");
            for (int batch = 0; batch < 12; batch++) {
                assertThat(connection.produceBatch(partition, createBatch(2, 0, 3 * batch, value, value, value)))
                        .isEqualTo(Integer.toString(3 + 3 * batch));
            }
            long startOffset;
            while ((startOffset = consumer.beginningOffsets(List.of(partition)).get(partition)) == 0) {
                Thread.sleep(200);
            }

            assertThat(startOffset % 3).isZero();
            consumer.seekToBeginning(List.of(partition));
            List<ConsumerRecord<String, String>> records = pollRecords(consumer, 15);
            assertThat(records.getFirst().offset()).isGreaterThanOrEqualTo(startOffset);
            assertThat(records.getLast().offset()).isEqualTo(38);
            assertThat(consumer.offsetsForTimes(Map.of(partition, 0L))
                            .get(partition)
                            .offset())
                    .isGreaterThanOrEqualTo(startOffset);
            for (long truncatedOffset : List.of(0L, startOffset - 1)) {
                consumer.seek(partition, truncatedOffset);
                assertThatThrownBy(() -> pollRecords(consumer, 1))
                        .isInstanceOf(org.apache.kafka.clients.consumer.OffsetOutOfRangeException.class);
            }
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 0, "a", "b", "c")))
                    .isEqualTo("0");
        }
    }

    @Test
    void settingsAndDeletionReachTheSegments() throws Exception {
        String topic = clients.createTopic("segments", 3, Map.of("retention.ms", "60000", "cleanup.policy", "compact"))
                .getFirst()
                .topic();
        assertThat(listSegments(topic))
                .hasSize(3)
                .allMatch(segment -> segment.retention().equals(RetentionPolicy.KEEP_ALL));
        try (Admin admin = clients.createAdmin()) {
            var change = new AlterConfigOp(new ConfigEntry("cleanup.policy", null), AlterConfigOp.OpType.DELETE);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                    .all()
                    .get();
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(4)))
                    .all()
                    .get();
            assertThat(listSegments(topic))
                    .hasSize(4)
                    .allMatch(segment -> segment.retention().maxAgeMillis() == 60_000);

            admin.deleteTopics(List.of(topic)).all().get();
            assertThat(listSegments(topic)).isEmpty();
        }
    }

    @Test
    void concurrentCreationsLeaveOneTopic() throws Exception {
        List<Admin> admins = Stream.generate(clients::createAdmin).limit(4).toList();
        List<CompletableFuture<Boolean>> results = admins.stream()
                .map(admin -> admin.createTopics(List.of(new NewTopic("contended", 2, (short) 3)))
                        .all()
                        .toCompletionStage()
                        .handle((_, failure) -> failure == null)
                        .toCompletableFuture())
                .toList();

        assertThat(results).map(CompletableFuture::join).containsOnlyOnce(true);
        assertThat(listSegments("contended")).hasSize(2);
        admins.forEach(Admin::close);
    }

    @Test
    void nativeRequestsCannotDamageAPartition() throws Exception {
        TopicPartition partition = clients.createTopic("native", 1, Map.of()).getFirst();
        try (var producer = clients.createProducer(Map.of());
                var consumer = clients.createConsumer(List.of(partition), Map.of())) {
            producer.send(createRecord(partition, "first")).get();
            SegmentInfo segment = listSegments(partition.topic()).getFirst();
            producer.send(createRecord(partition, "second")).get();

            assertThat(List.<CompletableFuture<?>>of(
                            segments.openWriter(segment.segmentId()),
                            segments.sealSegment(segment.segmentId()),
                            segments.truncateSegment(segment.segmentId(), segment.length() + 1)))
                    .allSatisfy(request ->
                            assertThatThrownBy(request::join).hasMessageContaining("partition of a Kafka topic"));
            segments.truncateSegment(segment.segmentId(), segment.length()).join();

            assertThat(producer.send(createRecord(partition, "third")).get().offset())
                    .isEqualTo(2);
            assertThat(pollRecords(consumer, 2))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("second", "third");
        }
    }

    @Test
    void refusesTransactionsAtOnce() {
        try (var producer = clients.createProducer(Map.of("transactional.id", "id"))) {
            assertThatThrownBy(producer::initTransactions).isInstanceOf(TransactionalIdAuthorizationException.class);
        }
    }

    /** The producer's oldest batch fails before it reaches the partition, so only the connection knows of it. */
    @Test
    void unknownProducerContinuesOnlyWithItsOldestBatch() throws Exception {
        TopicPartition partition = clients.createTopic("oldest", 1, Map.of("max.message.bytes", "200"))
                .getFirst();
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            for (int round = 0; round < 3; round++) {
                assertThat(connection.produceBatch(partition, createBatch(1, 0, 7, "x".repeat(200))))
                        .isEqualTo("MESSAGE_TOO_LARGE");
                assertThat(connection.produceBatch(partition, createBatch(1, 0, 8, "b")))
                        .isEqualTo("NOT_ENOUGH_REPLICAS");
            }
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 7, "a")))
                    .isEqualTo("0");
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 8, "b")))
                    .isEqualTo("1");
        }
    }

    /** The Java client's {@code poll} throws for {@code COORDINATOR_LOAD_IN_PROGRESS} in this response. */
    @Test
    void syncGroupIsRetriableDuringTheDeletionOfItsGroup() throws Exception {
        TopicPartition partition = clients.createTopic("deletion", 1, Map.of()).getFirst();
        clients.commitOffset("deletion", partition, 0);
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition);
                var emulator = new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow());
                Admin admin = clients.createAdmin()) {
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold()).withKeyPattern("/log/"));
            Errors error;
            try {
                var _ = admin.deleteConsumerGroups(List.of("deletion"));
                do {
                    short version = 5;
                    connection.sendBytes(connection.encodeRequest(
                            new SyncGroupRequestData().setGroupId("deletion").setMemberId("evicted"), version));
                    error = Errors.forCode(
                            new SyncGroupResponseData(connection.receiveResponse(ApiKeys.SYNC_GROUP, version), version)
                                    .errorCode());
                } while (error == Errors.UNKNOWN_MEMBER_ID);
            } finally {
                emulator.removeFault(holdId);
            }

            assertThat(error).isIn(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE);
        }
    }

    /** Each version has its own fields, and a response with a field of another version could not be encoded. */
    @Test
    void answersEveryVersionOfEachGroupRequest() throws Exception {
        TopicPartition partition = clients.createTopic("versions", 1, Map.of()).getFirst();
        clients.commitOffset("versions", partition, 1);
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            connection.sendBytes(connection.encodeRequest(new ApiVersionsRequestData(), (short) 0));
            var versions =
                    new ApiVersionsResponseData(connection.receiveResponse(ApiKeys.API_VERSIONS, (short) 0), (short) 0);
            for (String groupId : List.of("versions", "unknown", "")) {
                for (Function<Short, ApiMessage> createRequest : listGroupRequests(groupId, partition)) {
                    ApiKeys api = ApiKeys.forId(createRequest.apply((short) 0).apiKey());
                    for (short version = api.oldestVersion();
                            version <= versions.apiKeys().find(api.id).maxVersion();
                            version++) {
                        connection.sendBytes(connection.encodeRequest(createRequest.apply(version), version));
                        assertThat(AbstractResponse.parseResponse(
                                                api, connection.receiveResponse(api, version), version)
                                        .errorCounts())
                                .as("version %d of %s for group '%s'", version, api, groupId)
                                .doesNotContainKey(Errors.UNKNOWN_SERVER_ERROR);
                    }
                }
            }
        }
    }

    private static List<Function<Short, ApiMessage>> listGroupRequests(String groupId, TopicPartition partition) {
        return List.of(
                _ -> new JoinGroupRequestData()
                        .setGroupId(groupId)
                        .setMemberId("unknown")
                        .setSessionTimeoutMs(10_000),
                _ -> new SyncGroupRequestData().setGroupId(groupId),
                _ -> new HeartbeatRequestData().setGroupId(groupId),
                version -> version < 3
                        ? new LeaveGroupRequestData().setGroupId(groupId).setMemberId("unknown")
                        : new LeaveGroupRequestData()
                                .setGroupId(groupId)
                                .setMembers(List.of(new LeaveGroupRequestData.MemberIdentity())),
                _ -> new ConsumerGroupHeartbeatRequestData()
                        .setGroupId(groupId)
                        .setMemberId("unknown")
                        .setMemberEpoch(1),
                _ -> new OffsetCommitRequestData()
                        .setGroupId(groupId)
                        .setGenerationIdOrMemberEpoch(1)
                        .setTopics(List.of(new OffsetCommitRequestTopic()
                                .setName(partition.topic())
                                .setPartitions(List.of(
                                        new OffsetCommitRequestPartition(),
                                        new OffsetCommitRequestPartition().setPartitionIndex(9))))),
                version -> OffsetFetchRequest.Builder.forTopicNames(
                                new OffsetFetchRequestData()
                                        .setGroups(List.of(new OffsetFetchRequestGroup()
                                                .setGroupId(groupId)
                                                .setTopics(List.of(new OffsetFetchRequestTopics()
                                                        .setName(partition.topic())
                                                        .setPartitionIndexes(List.of(0, 1)))))),
                                false)
                        .build((short) Math.max(1, version))
                        .data(),
                _ -> new ListGroupsRequestData(),
                _ -> new DescribeGroupsRequestData().setGroups(List.of(groupId)),
                _ -> new ConsumerGroupDescribeRequestData().setGroupIds(List.of(groupId)),
                _ -> new OffsetDeleteRequestData().setGroupId(groupId),
                _ -> new DeleteGroupsRequestData().setGroupsNames(List.of(groupId)));
    }

    /** A node that has run out of heap exits, which the end of the test class detects. */
    @Test
    void malformedAndOversizedRequestsEndOnlyTheirConnections() throws Exception {
        TopicPartition partition = clients.createTopic("malformed", 1, Map.of()).getFirst();
        var random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            try (var connection =
                    RawKafkaConnection.connect(cluster.getNodeAddresses().getFirst())) {
                ApiKeys api = List.of(
                                ApiKeys.FETCH,
                                ApiKeys.LIST_OFFSETS,
                                ApiKeys.CREATE_PARTITIONS,
                                ApiKeys.DESCRIBE_CONFIGS,
                                ApiKeys.SASL_AUTHENTICATE)
                        .get(round % 5);
                byte[] request = Arrays.copyOf(
                        connection.encodeRequest(
                                api.messageType.newRequest(), (short) (api.oldestVersion() + random.nextInt(3))),
                        200);
                ByteBuffer.wrap(request).putInt(request.length - Integer.BYTES);
                random.ints(6, 12, 60).forEach(index -> request[index] = (byte) random.nextInt());
                connection.sendBytes(request);
            }
        }
        var manyTopics = new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(Collections.nCopies(3_000_000, new MetadataRequestData.MetadataRequestTopic().setName("")));
        for (boolean statesExcessiveSize : List.of(false, true)) {
            try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
                connection.sendBytes(
                        statesExcessiveSize
                                ? ByteBuffer.allocate(12)
                                        .putInt(18 << 20)
                                        .putShort(ApiKeys.PRODUCE.id)
                                        .putShort((short) 9)
                                        .array()
                                : connection.encodeRequest(manyTopics, (short) 4));
                assertThat(connection.isClosedByPeer()).isTrue();
            }
        }
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 0, "value")))
                    .isEqualTo("0");
        }
    }

    /** Together they would hold four times the budget for calls, which native queries need too. */
    @Test
    void longPollsLeaveMemoryForOtherClients() throws Exception {
        TopicPartition partition = clients.createTopic("polls", 1, Map.of()).getFirst();
        List<RawKafkaConnection> connections = new ArrayList<>();
        try {
            for (int partitionCount = 16_384; partitionCount >= 16; partitionCount /= 2) {
                var fetch = new FetchRequestData()
                        .setMaxWaitMs(60_000)
                        .setMinBytes(1)
                        .setTopics(List.of(new FetchRequestData.FetchTopic()
                                .setTopic(partition.topic())
                                .setPartitions(
                                        Collections.nCopies(partitionCount, new FetchRequestData.FetchPartition()))));
                for (int count = 0; count < 20; count++) {
                    connections.add(RawKafkaConnection.connect(
                            cluster.getNodeAddresses().getFirst()));
                    connections.getLast().sendBytes(connections.getLast().encodeRequest(fetch, (short) 4));
                }
                // Its reply follows the parsing of most of these requests.
                segments.createSegment("polls/" + partitionCount).join();
            }

            assertThat(segments.listSegments("polls/")).hasSize(11);
            assertThat(readMetrics("epochstore_client_memory_used_bytes.*calls.*"))
                    .singleElement()
                    .satisfies(line -> assertThat(Double.parseDouble(line.substring(line.indexOf(' '))))
                            .isBetween(10e6, 60e6));
        } finally {
            for (RawKafkaConnection connection : connections) {
                connection.close();
            }
        }
    }

    /** Every other test has closed its connections, some of them in the middle of a request. */
    @AfterEach
    void waitUntilBudgetsAreReleased() throws Exception {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (true) {
            List<String> charges =
                    readMetrics("epochstore_client_memory_used_bytes.*(requests|responses|deliveries).*");
            assertThat(charges).hasSize(3);
            if (charges.stream().allMatch(line -> line.endsWith(" 0.0"))) {
                return;
            }
            assertThat(stopwatch.elapsed())
                    .as("time until %s are released", charges)
                    .isLessThan(Duration.ofSeconds(90));
            Thread.sleep(100);
        }
    }

    private static List<SegmentInfo> listSegments(String topic) {
        return segments.listSegments("kafka/" + topic + "/").toList();
    }

    private static List<String> readMetrics(String linePattern) throws IOException {
        String statusUrl = segments.getAdmin()
                .getNodeStatus(cluster.getNodeAddresses().getFirst())
                .join()
                .getStatusUrl();
        return Resources.readLines(URI.create(statusUrl).resolve("/metrics").toURL(), UTF_8).stream()
                .filter(line -> line.matches(linePattern))
                .toList();
    }
}
