package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.createRecord;
import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstore.cli.Main;
import io.epochstore.cli.RunningCluster;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.SegmentInfo;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.protocol.Routing;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Topics with a damaged partition, a lost partition or a repaired catalog, with real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaDamageTest {
    private static RunningCluster cluster;
    private static KafkaClients clients;
    private static String address;
    private static String inputFile;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException, IOException {
        inputFile = Files.write(directory.resolve("input"), new byte[100]).toString();
        cluster = RunningCluster.start(directory, 1);
        address = cluster.processes().getNodeAddresses().getFirst();
        clients = new KafkaClients(address);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    /** Version 0.3 accepted native appends to a partition. A copy that was extended under another name has the same content. */
    @Test
    void partitionRefusesBatchesAndStatesNoEndAfterForeignBytes() throws Exception {
        TopicPartition partition = clients.createTopic("foreign", 1, Map.of()).getFirst();
        clients.produceRecords(List.of(partition), 1);
        String name = listPartitions(partition.topic()).getFirst().name();
        runSegmentCommand(0, "delete", name, "--yes");
        runSegmentCommand(0, "recover", name, "--as=extended");
        runSegmentCommand(0, "append", "extended", inputFile);
        runSegmentCommand(0, "delete", "extended", "--yes");
        runSegmentCommand(0, "recover", "extended", "--as=" + name);

        try (var consumer = clients.createConsumer(List.of(partition), Map.of());
                var producer = clients.createProducer(Map.of());
                var connection = RawKafkaConnection.connect(address)) {
            assertThat(pollRecords(consumer, 1))
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(0L);
            // The leader refuses the first attempt as retriable, since its writer is of the replaced segment.
            assertThatThrownBy(producer.send(createRecord(partition, "second"))::get)
                    .cause()
                    .isInstanceOf(PolicyViolationException.class);
            assertThat(requestEndOffset(connection, partition)).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        }
    }

    @Test
    void recoveryOfAWholeTopicFailsWhileAPartitionIsLost() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("lost", 2, Map.of());
        String topic = partitions.getFirst().topic();
        clients.produceRecords(partitions, 1);
        String lostName = listPartitions(topic).getLast().name();
        try (Admin admin = clients.createAdmin()) {
            admin.deleteTopics(List.of(topic)).all().get();
            runSegmentCommand(0, "erase", lostName, "--yes");

            assertThat(runSegmentCommand(ExitCodes.CONFLICT, "recover", "--prefix=kafka/" + topic + "/"))
                    .contains(lostName, "stays deleted");
            assertThat(admin.listTopics().names().get()).doesNotContain(topic);

            runSegmentCommand(0, "create", lostName);
            runSegmentCommand(0, "recover", "--prefix=kafka/" + topic + "/");
            assertThat(admin.listTopics().names().get()).contains(topic);
        }
    }

    @Test
    void partitionKeepsItsLongerLimitUntilTheRepairOfTheCatalogIsReleased() throws Exception {
        String topic = clients.createTopic("repaired", 1, Map.of("retention.ms", "3600000"))
                .getFirst()
                .topic();
        String store = "--store=" + cluster.processes().getStoreUri();
        repairCatalogContainer(store);
        // The state after the loss of the entry that lengthened the limit.
        runSegmentCommand(0, "retention", listPartitions(topic).getFirst().name(), "--max-age=2h");

        changeOtherSetting(topic, "5000");
        assertThat(listPartitions(topic).getFirst().retention().maxAgeMillis()).isEqualTo(7_200_000);

        runCommand(0, "repair", "release", store);
        changeOtherSetting(topic, "6000");
        assertThat(listPartitions(topic).getFirst().retention().maxAgeMillis()).isEqualTo(3_600_000);
    }

    /** Repairs the loss of a chunk of another segment in that container. */
    private static void repairCatalogContainer(String store) throws IOException {
        int containerId = Routing.getContainerOfName(KafkaSegments.CATALOG_NAME, RunningCluster.CONTAINER_COUNT);
        String name = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "truck-" + index)
                .filter(candidate ->
                        Routing.getContainerOfName(candidate, RunningCluster.CONTAINER_COUNT) == containerId)
                .findFirst()
                .orElseThrow();
        // The first collection keeps the bytes of other tests out of the lost chunk.
        runCommand(0, "container", "collect", "--all", "--server=" + address);
        runSegmentCommand(0, "create", name);
        runSegmentCommand(0, "append", name, inputFile);
        runCommand(0, "container", "collect", "--all", "--server=" + address);
        String key = new ObjectMapper()
                .readTree(runCommand(0, "segment", "chunks", name, "--json", store))
                .get("key")
                .textValue();
        try (S3Stores stores = cluster.openStores()) {
            stores.getRetryingStore().delete(List.of(key));
        }
        runCommand(0, "repair", "--object", key, store);
    }

    /** The request returns once the partitions follow the topic's entry. */
    private static void changeOtherSetting(String topic, String maxMessageBytes) throws Exception {
        var change = new AlterConfigOp(new ConfigEntry("max.message.bytes", maxMessageBytes), AlterConfigOp.OpType.SET);
        try (Admin admin = clients.createAdmin()) {
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                    .all()
                    .get();
        }
    }

    private static Errors requestEndOffset(RawKafkaConnection connection, TopicPartition partition) throws IOException {
        short version = ApiKeys.LIST_OFFSETS.oldestVersion();
        var request = new ListOffsetsRequestData()
                .setReplicaId(ListOffsetsRequest.CONSUMER_REPLICA_ID)
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(new ListOffsetsPartition()
                                .setPartitionIndex(partition.partition())
                                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP)))));
        connection.sendBytes(connection.encodeRequest(request, version));
        var response = new ListOffsetsResponseData(connection.receiveResponse(ApiKeys.LIST_OFFSETS, version), version);
        return Errors.forCode(
                response.topics().getFirst().partitions().getFirst().errorCode());
    }

    private static List<SegmentInfo> listPartitions(String topic) {
        return cluster.client().listSegments("kafka/" + topic + "/").toList();
    }

    private static String runSegmentCommand(int expectedExitCode, String... arguments) {
        return runCommand(
                expectedExitCode,
                Stream.of(List.of("segment"), List.of(arguments), List.of("--server=" + address))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }

    /** Returns the standard output, which the standard error follows after a failure. */
    private static String runCommand(int expectedExitCode, String... arguments) {
        var output = new StringWriter();
        var error = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(error))
                .execute(arguments);
        assertThat(exitCode).as("%s%s", output, error).isEqualTo(expectedExitCode);
        return exitCode == 0 ? output.toString() : output.toString() + error;
    }
}
