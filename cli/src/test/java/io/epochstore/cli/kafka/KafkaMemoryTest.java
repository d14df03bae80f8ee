package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.RawKafkaConnection.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.epochstore.cli.RunningCluster;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka requests on a node whose budgets are full. Its budgets {@code requests} and {@code deliveries} have 48 MiB each. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaMemoryTest {
    private static final short FETCH_VERSION = 12;
    private static final Map<String, String> LARGE_BATCHES = Map.of("max.message.bytes", "16000000");
    private static final String VALUE = "x".repeat(3_900_000);

    /** Longer than the time after which a connection's complete frames count as stalled. */
    private static final Duration STALL_DURATION = Duration.ofSeconds(4);

    private final List<RawKafkaConnection> connections = new ArrayList<>();
    private LocalCluster cluster;
    private KafkaClients clients;
    private URI metricsUri;

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        cluster =
                LocalCluster.startWithoutNodes(ClusterSpec.of(directory, new StoreSpec.Emulated("none", false), 1, 1));
        cluster.setNodeJvmOptions(List.of("-XX:MaxDirectMemorySize=288m"));
        cluster.startNodes();
        String address = cluster.getNodeAddresses().getFirst();
        clients = new KafkaClients(address);
        metricsUri = findMetricsUri(address);
    }

    @AfterEach
    void stopCluster() throws IOException {
        for (RawKafkaConnection connection : connections) {
            connection.close();
        }
        RunningCluster.closeProcesses(cluster);
    }

    /** Each unread response keeps its charge until its connection is evicted. */
    @Test
    void fetchOmitsPartitionsAndThenWaitsForMemory() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("fetch", 4, LARGE_BATCHES);
        RawKafkaConnection reader = openConnection();
        for (TopicPartition partition : partitions) {
            assertThat(reader.produceBatch(partition, createBatch(1, 0, 0, VALUE)))
                    .isEqualTo("0");
        }
        sendFetch(openConnection(), partitions);
        sendFetch(openConnection(), partitions);
        waitUntilMetricExceeds("epochstore_client_memory_used_bytes.*deliveries", 8 * VALUE.length());

        sendFetch(reader, partitions);
        assertThat(receiveFetch(reader))
                .allMatch(answer -> answer.errorCode() == 0 && answer.highWatermark() == 1)
                .filteredOn(answer -> answer.records().sizeInBytes() > 0)
                .isNotEmpty()
                .allSatisfy(KafkaMemoryTest::assertHasValue);

        for (int count = 0; count < 3; count++) {
            sendFetch(openConnection(), partitions);
        }
        waitUntilMetricExceeds("epochstore_client_memory_used_bytes.*deliveries", 10 * VALUE.length());
        sendFetch(reader, partitions.subList(0, 1));
        assertThat(receiveFetch(reader)).singleElement().satisfies(KafkaMemoryTest::assertHasValue);
        assertThat(readMetric("epochstore_kafka_errors_total")).isZero();
    }

    /** The producers send twice the node's memory while the store is stalled. */
    @Test
    void producersWaitForTheBudgetsAndKeepTheirConnections() throws Exception {
        TopicPartition partition =
                clients.createTopic("produce", 1, LARGE_BATCHES).getFirst();
        assertThat(openConnection().produceBatch(partition, createBatch(1, 0, 0, "first")))
                .isEqualTo("0");
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(VALUE.getBytes(UTF_8)));
        List<Future<List<String>>> producers = new ArrayList<>();
        try (var emulator = new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow());
                ExecutorService threads = Executors.newCachedThreadPool()) {
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold()).withKeyPattern("/log/"));
            for (int count = 0; count < 30; count++) {
                RawKafkaConnection connection = openConnection();
                producers.add(threads.submit(() -> produceWindow(connection, partition, batch)));
            }
            waitUntilMetricExceeds("epochstore_client_memory_refusals_total.*requests", 0);
            Thread.sleep(STALL_DURATION);
            emulator.removeFault(holdId);
        }

        List<String> results = new ArrayList<>();
        for (Future<List<String>> producer : producers) {
            results.addAll(producer.get());
        }
        assertThat(results)
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 150)
                        .mapToObj(Integer::toString)
                        .toList());
        try (var consumer = clients.createConsumer(List.of(partition), Map.of())) {
            assertThat(consumer.endOffsets(List.of(partition))).containsEntry(partition, results.size() + 1L);
        }
    }

    /** The heap of all requests is twice the budget {@code calls}, and their appends would be charged far more than the append budget. */
    @Test
    void producersOfTinyBatchesWaitForTheBudgetsAndKeepTheirConnections() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("tiny", 500, Map.of());
        RawKafkaConnection first = openConnection();
        first.sendProduce(partitions, createBatch(0, 0, 0, "first"));
        assertThat(first.receiveProduceResults()).containsOnly("0");
        List<RawKafkaConnection> producers = new ArrayList<>();
        try (var emulator = new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow())) {
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold()).withKeyPattern("/log/"));
            for (int producerId = 1; producerId <= 200; producerId++) {
                producers.add(openConnection());
                producers.getLast().sendProduce(partitions, createBatch(producerId, 0, 0, "value"));
            }
            waitUntilMetricExceeds("epochstore_kafka_requests_total.*Produce", producers.size());
            emulator.removeFault(holdId);
        }

        List<String> results = new ArrayList<>();
        for (RawKafkaConnection producer : producers) {
            results.addAll(producer.receiveProduceResults());
        }
        assertThat(results.stream().collect(Collectors.groupingBy(result -> result, Collectors.counting())))
                .containsOnlyKeys(IntStream.rangeClosed(1, 200)
                        .mapToObj(Integer::toString)
                        .toList())
                .allSatisfy((_, count) -> assertThat(count).isEqualTo(partitions.size()));
    }

    private static List<String> produceWindow(
            RawKafkaConnection connection, TopicPartition partition, MemoryRecords batch) throws IOException {
        for (int count = 0; count < 5; count++) {
            connection.sendProduce(partition, batch);
        }
        List<String> results = new ArrayList<>();
        while (results.size() < 5) {
            results.add(connection.receiveProduceResult());
        }
        return results;
    }

    private RawKafkaConnection openConnection() throws IOException {
        connections.add(RawKafkaConnection.connect(cluster.getNodeAddresses().getFirst()));
        return connections.getLast();
    }

    private static void sendFetch(RawKafkaConnection connection, List<TopicPartition> partitions) throws IOException {
        FetchRequestData request = new FetchRequestData()
                .setMaxWaitMs(60_000)
                .setMinBytes(1)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopic(partitions.getFirst().topic())
                        .setPartitions(partitions.stream()
                                .map(partition -> new FetchRequestData.FetchPartition()
                                        .setPartition(partition.partition())
                                        .setPartitionMaxBytes(4 << 20))
                                .toList())));
        connection.sendBytes(connection.encodeRequest(request, FETCH_VERSION));
    }

    private static List<FetchResponseData.PartitionData> receiveFetch(RawKafkaConnection connection)
            throws IOException {
        return new FetchResponseData(connection.receiveResponse(ApiKeys.FETCH, FETCH_VERSION), FETCH_VERSION)
                .responses()
                .getFirst()
                .partitions();
    }

    private static void assertHasValue(FetchResponseData.PartitionData answer) {
        assertThat(answer.errorCode()).isZero();
        assertThat(((MemoryRecords) answer.records()).records())
                .singleElement()
                .matches(record -> record.offset() == 0
                        && UTF_8.decode(record.value()).toString().equals(VALUE));
    }

    private void waitUntilMetricExceeds(String seriesPattern, double minValue) throws Exception {
        while (readMetric(seriesPattern) <= minValue) {
            Thread.sleep(10);
        }
    }

    private double readMetric(String seriesPattern) throws IOException {
        return sumMetrics(metricsUri, seriesPattern);
    }

    static URI findMetricsUri(String address) {
        try (EpochstoreClient client = EpochstoreClient.connect(address)) {
            return URI.create(client.getAdmin().getNodeStatus(address).join().getStatusUrl())
                    .resolve("/metrics");
        }
    }

    static double sumMetrics(URI metricsUri, String seriesPattern) throws IOException {
        return Resources.readLines(metricsUri.toURL(), UTF_8).stream()
                .filter(line -> line.matches(seriesPattern + ".*"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
