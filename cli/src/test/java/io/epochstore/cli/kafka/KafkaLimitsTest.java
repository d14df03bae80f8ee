package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.RawKafkaConnection.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka requests at the limits of a node with the default memory. A node that runs out of heap exits. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaLimitsTest {
    private static final String CALLS_BYTES = "epochstore_client_memory_used_bytes.*calls";

    private static LocalCluster cluster;
    private static KafkaClients clients;
    private static URI metricsUri;

    private final List<RawKafkaConnection> connections = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster =
                LocalCluster.startWithoutNodes(ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), 1, 1));
        cluster.startNodes();
        String address = cluster.getNodeAddresses().getFirst();
        clients = new KafkaClients(address);
        metricsUri = KafkaMemoryTest.findMetricsUri(address);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void waitUntilChargesAreReleased() throws Exception {
        for (RawKafkaConnection connection : connections) {
            connection.close();
        }
        assertThat(cluster.describeUnexpectedExits()).isEmpty();
        while (readMetric(CALLS_BYTES) > 100_000) {
            Thread.sleep(50);
        }
    }

    @Test
    void patternWithNestedRepetitionsIsRefused() throws Exception {
        RawKafkaConnection connection = sendRequest(
                new ConsumerGroupHeartbeatRequestData()
                        .setGroupId("pattern")
                        .setMemberId("member")
                        .setRebalanceTimeoutMs(1000)
                        .setTopicPartitions(List.of())
                        .setSubscribedTopicRegex("^((a{1000}){1000}){1000}"),
                1);

        assertThat(new ConsumerGroupHeartbeatResponseData(
                                connection.receiveResponse(ApiKeys.CONSUMER_GROUP_HEARTBEAT, (short) 1), (short) 1)
                        .errorCode())
                .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
    }

    /** Each request holds about 0.7 MB while the log is held, so together they exceed the budget for calls. */
    @Test
    void concurrentTopicCreationsLeaveMemoryForOtherRequests() throws Exception {
        String requestSeries = "epochstore_kafka_requests_total.*CreateTopics";
        String refusalSeries = "epochstore_client_memory_refusals_total.*calls";
        double requestCount = readMetric(requestSeries);
        double refusalCount = readMetric(refusalSeries);
        CreateTopicsRequestData creation = new CreateTopicsRequestData().setTimeoutMs(120_000);
        for (int count = 0; count < 500; count++) {
            creation.topics()
                    .add(new CreateTopicsRequestData.CreatableTopic()
                            .setName("c".repeat(200))
                            .setNumPartitions(1)
                            .setReplicationFactor((short) 1));
        }
        try (var emulator = new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow())) {
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold()).withKeyPattern("/log/"));
            try {
                for (int count = 1; count <= 200; count++) {
                    var _ = sendRequest(creation, 5);
                    while (readMetric(requestSeries) < requestCount + count) {
                        Thread.sleep(10);
                    }
                }
                assertThat(openConnection().callApi(new DescribeClusterRequestData()))
                        .isNotNull();
                assertThat(readMetric(refusalSeries)).isEqualTo(refusalCount);
                for (RawKafkaConnection connection : connections) {
                    connection.close();
                }
            } finally {
                emulator.removeFault(holdId);
            }
        }
    }

    /** Together the requests exceed the heap. Each waits behind a commit, with its member ids in its response. */
    @Test
    void abandonedGroupRequestsStayCharged() throws Exception {
        TopicPartition partition = clients.createTopic("abandoned", 1, Map.of()).getFirst();
        assertThat(openConnection().commitOffset("abandoned", partition, 0)).isEqualTo(Errors.NONE);
        LeaveGroupRequestData leave = new LeaveGroupRequestData()
                .setGroupId("abandoned")
                .setMembers(Collections.nCopies(
                        500, new LeaveGroupRequestData.MemberIdentity().setMemberId("m".repeat(30_000))));
        try (var emulator = new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow())) {
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold()).withKeyPattern("/log/"));
            try {
                var _ = sendRequest(
                        new ConsumerGroupHeartbeatRequestData()
                                .setGroupId("abandoned")
                                .setMemberId("member")
                                .setRebalanceTimeoutMs(1000)
                                .setTopicPartitions(List.of())
                                .setSubscribedTopicNames(List.of()),
                        1);
                for (int count = 1; count <= 50; count++) {
                    try (RawKafkaConnection _ = sendRequest(leave, 3)) {
                        while (readMetric("epochstore_kafka_requests_total.*LeaveGroup") < count) {
                            Thread.sleep(10);
                        }
                    }
                }
            } finally {
                emulator.removeFault(holdId);
            }
        }
        assertThat(openConnection().commitOffset("other", partition, 1)).isEqualTo(Errors.NONE);
    }

    /** The responses together need ten times the budget for calls. */
    @Test
    void simultaneousListingsAreAllAnswered() throws Exception {
        List<NewTopic> topics = IntStream.range(0, 1500)
                .mapToObj(index -> new NewTopic("listed-" + index, 1, (short) 1))
                .toList();
        try (Admin admin = clients.createAdmin()) {
            for (List<NewTopic> part : Lists.partition(topics, 250)) {
                admin.createTopics(part).all().get();
            }
        }
        for (int count = 0; count < 400; count++) {
            var _ = sendRequest(new MetadataRequestData().setTopics(null), 4);
        }

        for (RawKafkaConnection connection : connections) {
            assertThat(new MetadataResponseData(connection.receiveResponse(ApiKeys.METADATA, (short) 4), (short) 4)
                            .topics())
                    .filteredOn(topic -> topic.name().startsWith("listed-"))
                    .hasSameSizeAs(topics);
        }
    }

    /** The default of {@code max-connections} is 10,000, and those must leave most of the 77 MiB to requests. */
    @Test
    void idleConnectionsHoldLittleOfTheBudgetForCalls() throws Exception {
        for (int count = 0; count < 500; count++) {
            var _ = sendRequest(new DescribeClusterRequestData(), 0)
                    .receiveResponse(ApiKeys.DESCRIBE_CLUSTER, (short) 0);
        }

        assertThat(readMetric(CALLS_BYTES) / 500 * 10_000).isLessThan(26 << 20);
    }

    @Test
    void budgetBeforeAuthenticationHolds1000Connections() throws Exception {
        for (int count = 0; count < 1000; count++) {
            var _ = sendRequest(new ApiVersionsRequestData(), 0).receiveResponse(ApiKeys.API_VERSIONS, (short) 0);
        }

        assertThat(readMetric("epochstore_client_memory_evictions_total.*anonymous"))
                .isZero();
    }

    /** A frame that stayed in the budget for requests would count as stalled, and be evicted for any producer. */
    @Test
    void longPollHoldsNoFrame() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("poll", 1, Map.of());
        double fetchCount = readMetric("epochstore_kafka_requests_total.*\"Fetch");
        RawKafkaConnection consumer = sendRequest(createFetch(partitions, 100_000), 12);
        while (readMetric("epochstore_kafka_requests_total.*\"Fetch") == fetchCount
                || readMetric("epochstore_client_memory_used_bytes.*requests") > 0) {
            Thread.sleep(10);
        }

        assertThat(openConnection().produceBatch(partitions.getFirst(), createBatch(1, 0, 0, "value")))
                .isEqualTo("0");
        assertThat(receiveFetchSizes(consumer)).doesNotContain(0);
    }

    @Test
    void fetchOmitsThePartitionsThatDoNotFitAfterAnOversizedBatch() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("sizes", 4, Map.of());
        RawKafkaConnection producer = openConnection();
        for (TopicPartition partition : partitions) {
            String value = "x".repeat(partition.partition() == 0 ? 350_000 : 90_000);
            assertThat(producer.produceBatch(partition, createBatch(1, 0, 0, value)))
                    .isEqualTo("0");
        }

        assertThat(receiveFetchSizes(
                        sendRequest(createFetch(partitions, 100_000).setMaxBytes(450_000), 12)))
                .map(sizeBytes -> sizeBytes / 10_000)
                .containsExactly(35, 9, 0, 0);
    }

    /** Each fetch ends after a second, but none of its loads can. */
    @Test
    void fetchesOfManyPartitionsDoNotAccumulateLoadsWhileTheStoreStalls() throws Exception {
        List<TopicPartition> partitions = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            partitions.addAll(clients.createTopic("wide", 4000, Map.of()));
        }
        // An offset beyond the end needs a linearizable read for each fetch.
        FetchRequestData fetch = createFetch(partitions, 100_000).setMaxWaitMs(0);
        fetch.topics().forEach(topic -> topic.partitions().forEach(partition -> partition.setFetchOffset(1)));
        try (var emulator = new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow())) {
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold()));
            try {
                for (int round = 0; round < 6; round++) {
                    for (RawKafkaConnection connection :
                            List.of(sendRequest(fetch, 12), sendRequest(fetch, 12), sendRequest(fetch, 12))) {
                        assertThat(receiveFetchSizes(connection))
                                .hasSameSizeAs(partitions)
                                .containsOnly(0);
                    }
                }
            } finally {
                emulator.removeFault(holdId);
            }
        }
        try (var consumer = clients.createConsumer(partitions, Map.of())) {
            assertThat(consumer.endOffsets(partitions).values()).containsOnly(0L);
        }
    }

    private static FetchRequestData createFetch(List<TopicPartition> partitions, int partitionMaxBytes) {
        FetchRequestData fetch = new FetchRequestData().setMaxWaitMs(60_000).setMinBytes(1);
        Multimaps.index(partitions, TopicPartition::topic)
                .asMap()
                .forEach((topic, topicPartitions) -> fetch.topics()
                        .add(new FetchRequestData.FetchTopic()
                                .setTopic(topic)
                                .setPartitions(topicPartitions.stream()
                                        .map(partition -> new FetchRequestData.FetchPartition()
                                                .setPartition(partition.partition())
                                                .setPartitionMaxBytes(partitionMaxBytes))
                                        .toList())));
        return fetch;
    }

    private static List<Integer> receiveFetchSizes(RawKafkaConnection connection) throws IOException {
        return new FetchResponseData(connection.receiveResponse(ApiKeys.FETCH, (short) 12), (short) 12)
                .responses().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .map(partition -> partition.records().sizeInBytes())
                        .toList();
    }

    /** Returns the new connection on which it has sent {@code body}. */
    private RawKafkaConnection sendRequest(ApiMessage body, int version) throws IOException {
        RawKafkaConnection connection = openConnection();
        connection.sendBytes(connection.encodeRequest(body, (short) version));
        return connection;
    }

    private RawKafkaConnection openConnection() throws IOException {
        connections.add(RawKafkaConnection.connect(cluster.getNodeAddresses().getFirst()));
        return connections.getLast();
    }

    private static double readMetric(String seriesPattern) throws IOException {
        return KafkaMemoryTest.sumMetrics(metricsUri, seriesPattern);
    }
}
