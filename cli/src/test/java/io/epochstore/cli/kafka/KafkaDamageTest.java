package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.createRecord;
import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Sets;
import io.epochstore.cli.Main;
import io.epochstore.cli.RunningCluster;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.protocol.Routing;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.Errors;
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
            assertThat(Errors.forCode(connection.requestEndOffset(partition, -1).errorCode()))
                    .isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        }
    }

    @Test
    void runningConsumerSkipsNoRecordOfAPartitionThatStartsAgainEmpty() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("erased", 1, Map.of());
        clients.produceRecords(partitions, 10);
        try (var consumer = clients.createMember("erased", "classic", Map.of())) {
            consumer.assign(partitions);
            // This is the position after the records, without a pending fetch that would find the partition empty.
            consumer.seek(partitions.getFirst(), new OffsetAndMetadata(10, Optional.of(0), ""));
            assertThat(consumer.position(partitions.getFirst())).isEqualTo(10);

            runSegmentCommand(
                    0,
                    "erase",
                    listPartitions(partitions.getFirst().topic()).getFirst().name(),
                    "--yes");
            clients.produceRecords(partitions, 15);

            assertThat(pollRecords(consumer, 1).getFirst().offset()).isZero();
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
        List<TopicPartition> partitions = clients.createTopic("repaired", 1, Map.of("retention.ms", "7200000"));
        String topic = partitions.getFirst().topic();
        clients.produceRecords(partitions, 1);
        String store = "--store=" + cluster.processes().getStoreUri();
        String repository = "--repository="
                + StoreUri.parse(cluster.processes().getStoreUri()).appendPrefix("backups/");
        runCommand(0, "backup", "create", repository, store, "--server=" + address);
        clients.changeSetting(topic, "retention.ms", "3600000");
        repairCatalogContainer(store);
        // The copy has the longer limit, as after the loss of the entry that lengthened it.
        String name = listPartitions(topic).getFirst().name();
        runSegmentCommand(0, "delete", name, "--yes");
        runCommand(0, "restore", repository, "--segment=" + name, "--server=" + address);

        clients.changeSetting(topic, "max.message.bytes", "5000");
        assertThat(listPartitions(topic).getFirst().retention().maxAgeMillis()).isEqualTo(7_200_000);

        // A copy without a limit stays so too.
        runSegmentCommand(0, "delete", name, "--yes");
        runSegmentCommand(0, "recover", name);
        clients.changeSetting(topic, "max.message.bytes", "5500");
        assertThat(listPartitions(topic).getFirst().retention().maxAgeMillis()).isZero();

        runCommand(0, "repair", "release", store);
        clients.changeSetting(topic, "max.message.bytes", "6000");
        assertThat(listPartitions(topic).getFirst().retention().maxAgeMillis()).isEqualTo(3_600_000);
    }

    /** The topic's settings replace the policy of a partition, so a successful change would not last. */
    @Test
    void nativeRetentionChangeOfAPartitionIsRefused() throws Exception {
        String topic = clients.createTopic("retention", 1, Map.of("retention.ms", "3600000"))
                .getFirst()
                .topic();
        SegmentInfo segment = listPartitions(topic).getFirst();

        assertThatThrownBy(cluster.client().setRetention(segment.segmentId(), RetentionPolicy.KEEP_ALL)::join)
                .hasMessageContaining("change retention.ms or retention.bytes of the topic");

        assertThat(listPartitions(topic)).containsExactly(segment);
    }

    /** The request of the first connection arrives after its client has repeated the deletion and created the topic again. */
    @Test
    void delayedDeletionDoesNotDeleteALaterTopic() throws Exception {
        TopicPartition partition = clients.createTopic("delayed", 1, Map.of()).getFirst();
        try (var delayedConnection = RawKafkaConnection.connectToLeader(clients, partition);
                Admin admin = clients.createAdmin()) {
            clients.recreateTopics(List.of(partition.topic()));
            clients.produceRecords(List.of(partition), 1);

            assertThat(delayedConnection.deleteTopic(partition.topic())).isEqualTo(Errors.THROTTLING_QUOTA_EXCEEDED);

            assertThat(admin.listTopics().names().get()).contains(partition.topic());
            assertThat(delayedConnection.deleteTopic(partition.topic())).isEqualTo(Errors.NONE);
        }
    }

    /** The client has repeated the deletion of an absent topic on another connection, and has then created it. */
    @Test
    void delayedDeletionDoesNotDeleteTheFirstTopicOfItsName() throws Exception {
        String topic = "first" + UUID.randomUUID();
        try (var delayedConnection = RawKafkaConnection.connect(address);
                var connection = RawKafkaConnection.connect(address)) {
            delayedConnection.declareSoftware("librdkafka");
            assertThat(connection.deleteTopic(topic)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
            assertThat(connection.createTopic(topic)).isEqualTo(Errors.NONE);

            assertThat(delayedConnection.deleteTopic(topic)).isEqualTo(Errors.THROTTLING_QUOTA_EXCEEDED);
            assertThat(listPartitions(topic)).hasSize(1);
        }
    }

    /** A test's cleanup is ordinary use, and librdkafka and kafka-python would report a demand for a repetition as a failure. */
    @Test
    void timelyDeletionAfterThatOfAnUnusedNameNeedsNoRepetition() throws Exception {
        String topic = "timely" + UUID.randomUUID();
        try (var connection = RawKafkaConnection.connect(address);
                var creator = RawKafkaConnection.connect(address)) {
            assertThat(connection.deleteTopic(topic)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
            assertThat(creator.createTopic(topic)).isEqualTo(Errors.NONE);
            assertThat(connection.deleteTopic(topic)).isEqualTo(Errors.NONE);
        }
    }
    /** The client has given up without a repetition, so no node has seen a deletion before the creation. */
    @Test
    void abandonedDeletionDoesNotDeleteTheFirstTopicOfItsName() throws Exception {
        try (var javaConnection = RawKafkaConnection.connect(address);
                var otherConnection = RawKafkaConnection.connect(address)) {
            javaConnection.declareSoftware("apache-kafka-java");
            otherConnection.declareSoftware("librdkafka");
            String topic = clients.createTopic("first", 1, Map.of()).getFirst().topic();

            assertThat(javaConnection.deleteTopic(topic)).isEqualTo(Errors.NOT_CONTROLLER);
            assertThat(listPartitions(topic)).hasSize(1);

            var _ = otherConnection.deleteTopic(topic);
            List<SegmentInfo> partitions = listPartitions(topic);
            KnownBug.expectFailure(
                    "bug-kafka-delayed-deletion-deletes-later-topic",
                    () -> assertThat(partitions).isNotEmpty());
        }
    }

    @Test
    void idleAdminClientChangesATopicThatAnotherHasCreatedAgain() throws Exception {
        List<String> names =
                List.of(clients.createTopic("idle", 1, Map.of()).getFirst().topic());
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, names.getFirst());
        var change = new AlterConfigOp(new ConfigEntry("retention.ms", "5000"), AlterConfigOp.OpType.SET);
        try (Admin admin = clients.createAdmin()) {
            assertThat(admin.listTopics().names().get()).containsAll(names);

            clients.recreateTopics(names);
            admin.incrementalAlterConfigs(Map.of(resource, List.of(change)))
                    .all()
                    .get();
            assertThat(clients.readSetting(names.getFirst(), "retention.ms")).isEqualTo("5000");
            clients.recreateTopics(names);
            admin.createPartitions(Map.of(names.getFirst(), NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            assertThat(listPartitions(names.getFirst())).hasSize(2);
            clients.recreateTopics(names);
            admin.deleteTopics(names).all().get();
            assertThat(listPartitions(names.getFirst())).isEmpty();
        }
    }

    /** The lost log chunk has the change that lengthened the limit. No checkpoint succeeds before the loss. */
    @Test
    @Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void resolvedListShortensNoLimitAfterItsRelease(@TempDir Path directory) throws Exception {
        try (RunningCluster own = RunningCluster.start(directory, 1);
                S3Stores stores = own.openStores();
                var emulator =
                        new EmulatorClient(own.processes().getEmulatorEndpoint().orElseThrow())) {
            var ownClients = new KafkaClients(own.processes().getNodeAddresses().getFirst());
            String store = "--store=" + own.processes().getStoreUri();
            String prefix = ChunkKey.formatContainerPrefix(
                    Routing.getContainerOfName(KafkaSegments.CATALOG_NAME, RunningCluster.CONTAINER_COUNT));
            Supplier<Set<String>> listLogKeys = () -> stores.getRetryingStore().list(prefix, null).objects().stream()
                    .map(ListPage.Entry::key)
                    .filter(key -> key.contains("/log/"))
                    .collect(Collectors.toSet());
            long faultId =
                    emulator.addFault(FaultRule.of(new FaultAction.Fail(500)).withKeyPattern("/table/"));
            String topic = ownClients
                    .createTopic("outdated", 1, Map.of("retention.ms", "3600000"))
                    .getFirst()
                    .topic();
            Set<String> earlierKeys = listLogKeys.get();
            ownClients.changeSetting(topic, "retention.ms", "7200000");
            List<String> lostKeys = List.copyOf(Sets.difference(listLogKeys.get(), earlierKeys));
            var _ = ownClients.createTopic("later", 1, Map.of());
            own.processes().killNodes();
            emulator.removeFault(faultId);
            stores.getRetryingStore().delete(lostKeys);
            runCommand(0, "repair", store);
            own.processes().startNodes();
            assertThat(ownClients.readSetting(topic, "retention.ms")).isEqualTo("3600000");

            assertThat(runCommand(0, "repair", "resolve", "--reopen", "--all", store))
                    .contains(topic, "retention.ms=3600000");
            runCommand(0, "repair", "release", store);

            assertThat(ownClients.readSetting(topic, "retention.ms")).isEqualTo("-1");
        }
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
