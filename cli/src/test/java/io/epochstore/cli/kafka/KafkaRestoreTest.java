package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.cli.Main;
import io.epochstore.cli.RunningCluster;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.objectstore.s3.StoreUri;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Topics and groups after a restore, with real processes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaRestoreTest {
    /** Containers are captured at different instants, so a backup can have a commit without its records. */
    @Test
    void groupsAndProducersContinueAfterRestoreOfCluster(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            LocalCluster processes = cluster.processes();
            String address = processes.getNodeAddresses().getFirst();
            var clients = new KafkaClients(address);
            List<TopicPartition> partitions = clients.createTopic("restore", 2, Map.of());
            clients.produceRecords(partitions, 10);
            clients.commitOffset("group", partitions.get(0), 4);
            clients.commitOffset("group", partitions.get(1), 15);
            clients.commitOffset("idle", partitions.get(1), 15);
            TopicPartition idempotent =
                    clients.createTopic("idempotent", 1, Map.of()).getFirst();
            StoreUri store = StoreUri.parse(processes.getStoreUri());
            String repository = "--repository=" + store.appendPrefix("backups/");
            assertThat(produceBatches(clients, idempotent, 0)).containsExactly("0");
            runCommand("backup", "create", repository, "--store=" + store, "--server=" + address);

            processes.killNodes();
            runCommand("restore", repository, "--store=" + store.appendPrefix("restored/"));
            processes.getZooKeeper().restartEmpty();
            processes.setNodeStoreUri(store.appendPrefix("restored/").toString());
            processes.startNodes();

            assertThat(produceBatches(clients, idempotent, 5, 5)).containsExactly("NOT_ENOUGH_REPLICAS", "1");
            assertThat(produceBatches(clients, idempotent, 9, 9))
                    .containsExactly("NOT_ENOUGH_REPLICAS", "OUT_OF_ORDER_SEQUENCE_NUMBER");
            Map<TopicPartition, Long> expected = Map.of(partitions.get(0), 4L, partitions.get(1), 10L);
            assertThat(clients.readCommittedOffsets("group")).isEqualTo(expected);
            clients.produceRecords(partitions, 10);
            assertThat(clients.readCommittedOffsets("group")).isEqualTo(expected);
            String lagLine = "epochstore_kafka_group_lag_records{group=\"group\",topic=\"%s\"} 26.0"
                    .formatted(partitions.getFirst().topic());
            try (EpochstoreClient client = EpochstoreClient.connect(address)) {
                URL metrics = URI.create(
                                client.getAdmin().getNodeStatus(address).join().getStatusUrl())
                        .resolve("/metrics")
                        .toURL();
                while (!Resources.readLines(metrics, UTF_8).contains(lagLine)) {
                    Thread.sleep(200);
                }
            }
            try (var member = clients.createMember("group", "consumer", Map.of())) {
                member.subscribe(List.of(partitions.getFirst().topic()));
                assertThat(pollRecords(member, 26)).hasSize(26);
                member.commitSync();
            }
            assertThat(clients.readCommittedOffsets("group").values()).containsExactly(20L, 20L);

            Map<TopicPartition, Long> loweredOffsets = Map.of(partitions.get(1), 10L);
            assertThat(clients.readCommittedOffsets("idle")).isEqualTo(loweredOffsets);
            runCommand(
                    "backup",
                    "create",
                    "--take-over",
                    repository,
                    "--store=" + store.appendPrefix("restored/"),
                    "--server=" + address);
            processes.killNodes();
            runCommand("restore", repository, "--store=" + store.appendPrefix("second/"));
            processes.getZooKeeper().restartEmpty();
            processes.setNodeStoreUri(store.appendPrefix("second/").toString());
            processes.startNodes();
            Map<TopicPartition, Long> secondOffsets = clients.readCommittedOffsets("idle");
            assertThat(secondOffsets).isEqualTo(loweredOffsets);
        }
    }

    /** The backup has 5 records and the consumers' positions are 10, so the restored cluster reuses the offsets 5 to 9. */
    @Test
    void runningConsumerSkipsNoRecordAfterARestore(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            LocalCluster processes = cluster.processes();
            var clients = new KafkaClients(processes.getNodeAddresses().getFirst());
            List<TopicPartition> partitions = clients.createTopic("running", 1, Map.of());
            StoreUri store = StoreUri.parse(processes.getStoreUri());
            StoreUri restoredStore = store.appendPrefix("restored/");
            String repository = "--repository=" + store.appendPrefix("backups/");
            List<TopicPartition> emptyPartitions = clients.createTopic("empty", 1, Map.of());
            String unusedTopic =
                    clients.createTopic("unused", 1, Map.of()).getFirst().topic();
            clients.produceRecords(partitions, 5);
            runCommand("backup", "create", repository, "--store=" + store, "--server=" + clients.bootstrapServers());
            clients.produceRecords(partitions, 5);
            clients.produceRecords(emptyPartitions, 10);
            try (var consumer = clients.createMember("group", "classic", Map.of());
                    var idle = clients.createMember("idle", "classic", Map.of("auto.offset.reset", "latest"));
                    var emptied = clients.createMember("emptied", "classic", Map.of());
                    var strict = clients.createConsumer(partitions, Map.of())) {
                consumer.assign(partitions);
                assertThat(pollRecords(consumer, 10)).hasSize(10);
                assertThat(pollRecords(strict, 10)).hasSize(10);
                emptied.assign(emptyPartitions);
                assertThat(pollRecords(emptied, 10)).hasSize(10);
                idle.assign(partitions);
                assertThat(idle.position(partitions.getFirst())).isEqualTo(10);

                processes.killNodes();
                runCommand("restore", repository, "--store=" + restoredStore);
                processes.getZooKeeper().restartEmpty();
                processes.setNodeStoreUri(restoredStore.toString());
                processes.startNodes();
                assertThatThrownBy(() -> pollRecords(strict, 1)).isInstanceOf(LogTruncationException.class);
                clients.produceRecords(partitions, 10);

                try (var connection = RawKafkaConnection.connect(clients.bootstrapServers())) {
                    // An admin client keeps the epoch of its cached metadata.
                    var end = connection.requestEndOffset(partitions.getFirst(), /* leaderEpoch= */ 0);
                    assertThat(end.errorCode()).isZero();
                    assertThat(end.offset()).isEqualTo(15);
                    assertThat(end.leaderEpoch()).isEqualTo(-1);
                }
                assertThat(pollRecords(consumer, 1).getFirst().offset()).isEqualTo(5);
                clients.produceRecords(emptyPartitions, 15);
                assertThat(pollRecords(emptied, 1).getFirst().offset()).isZero();
                // Clients may have seen a later epoch than the backup has, also of a topic that it lacks.
                try (var connection = RawKafkaConnection.connect(clients.bootstrapServers())) {
                    assertThat(readLeaderEpoch(connection, "absent")).isPositive();
                    while (readLeaderEpoch(connection, unusedTopic) == 0) {
                        Thread.sleep(200);
                    }
                }

                // The client keeps no epoch for a position at which it has not read a record.
                long idleOffset = pollRecords(idle, 1).getFirst().offset();
                KnownBug.expectFailure(
                        "bug-kafka-running-consumer-skips-records",
                        () -> assertThat(idleOffset).isEqualTo(5));
            }
        }
    }

    @Test
    void restoredListKeepsOnlyTheLimitsThatItsPartitionsConfirm(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            var clients =
                    new KafkaClients(cluster.processes().getNodeAddresses().getFirst());
            String server = "--server=" + clients.bootstrapServers();
            Map<String, String> limit = Map.of("retention.ms", "3600000");
            String changed = clients.createTopic("changed", 2, limit).getFirst().topic();
            String unchanged =
                    clients.createTopic("unchanged", 2, limit).getFirst().topic();
            StoreUri store = StoreUri.parse(cluster.processes().getStoreUri());
            String repository = "--repository=" + store.appendPrefix("backups/");
            runCommand("backup", "create", repository, "--store=" + store, server);
            clients.changeSetting(changed, "retention.ms", "7200000");

            runCommand("segment", "delete", KafkaSegments.CATALOG_NAME, "--yes", server);
            runCommand("restore", repository, server, "--segment=" + KafkaSegments.CATALOG_NAME);

            assertThat(clients.readSetting(changed, "retention.ms")).isEqualTo("-1");
            assertThat(clients.readSetting(unchanged, "retention.ms")).isEqualTo("3600000");
        }
    }

    @Test
    void restoreAndRecoveryOfSegmentsBringBackDeletedTopicAndGroup(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            String address = cluster.processes().getNodeAddresses().getFirst();
            String server = "--server=" + address;
            var clients = new KafkaClients(address);
            List<TopicPartition> partitions = clients.createTopic("deleted", 2, Map.of("max.message.bytes", "5000"));
            String topic = partitions.getFirst().topic();
            clients.produceRecords(partitions, 3);
            clients.commitOffset("group", partitions.getLast(), 2);
            List<String> names = cluster.client()
                    .listSegments("kafka/")
                    .map(segment -> segment.name())
                    .toList();
            StoreUri store = StoreUri.parse(cluster.processes().getStoreUri());
            String repository = "--repository=" + store.appendPrefix("backups/");
            runCommand("backup", "create", repository, "--store=" + store, server);
            clients.produceRecords(partitions, 2);
            clients.commitOffset("ahead", partitions.getLast(), 5);

            try (Admin admin = clients.createAdmin()) {
                admin.deleteTopics(List.of(topic)).all().get();
                admin.deleteConsumerGroups(List.of("group")).all().get();
                runCommand("restore", repository, server, "--segment=" + names.getFirst());
                assertThat(admin.listTopics().names().get()).isEmpty();
                runCommand(
                        "restore",
                        repository,
                        server,
                        "--segment=" + names.getLast(),
                        "--segment=kafka-internal/groups/group");
                assertThat(admin.listTopics().names().get()).containsExactly(topic);
                admin.deleteTopics(List.of(topic)).all().get();
                runCommand("segment", "recover", "--prefix=kafka/" + topic + "/", server);
                assertThat(admin.listTopics().names().get()).containsExactly(topic);
                var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
                assertThat(admin.describeConfigs(List.of(resource))
                                .all()
                                .get()
                                .get(resource)
                                .get("max.message.bytes")
                                .value())
                        .isEqualTo("5000");
            }
            clients.produceRecords(partitions, 1);
            try (var consumer = clients.createConsumer(partitions, Map.of())) {
                assertThat(pollRecords(consumer, 8))
                        .extracting(ConsumerRecord::offset)
                        .containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 0L, 1L, 2L, 3L);
            }
            assertThat(clients.readCommittedOffsets("group")).isEqualTo(Map.of(partitions.getLast(), 2L));
            assertThat(clients.readCommittedOffsets("ahead")).isEqualTo(Map.of(partitions.getLast(), 3L));

            TopicPartition written = clients.createTopic("sparse", 2, Map.of()).getFirst();
            clients.produceRecords(List.of(written), 1);
            try (Admin admin = clients.createAdmin()) {
                admin.deleteTopics(List.of(written.topic())).all().get();
                runCommand("segment", "recover", "--prefix=kafka/" + written.topic() + "/", server);
                assertThat(admin.listTopics().names().get()).contains(written.topic());

                for (SegmentInfo segment : cluster.client()
                        .listSegments("kafka/" + written.topic() + "/")
                        .toList()) {
                    cluster.client()
                            .truncateSegment(segment.segmentId(), segment.length())
                            .join();
                }
                admin.deleteTopics(List.of(written.topic())).all().get();
                runCommand("segment", "recover", "--prefix=kafka/" + written.topic() + "/", server);
                assertThat(admin.listOffsets(Map.of(written, OffsetSpec.latest()))
                                .partitionResult(written)
                                .get()
                                .offset())
                        .isEqualTo(1);

                admin.deleteConsumerGroups(List.of("group")).all().get();
                runCommand("segment", "recover", "kafka-internal/groups/group", server);
            }
            assertThat(clients.readCommittedOffsets("group")).isEqualTo(Map.of(partitions.getLast(), 2L));
        }
    }

    @Test
    void recoveredTopicHasItsOffsetsAfterCommitsToALaterTopicOfItsName(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            var clients =
                    new KafkaClients(cluster.processes().getNodeAddresses().getFirst());
            TopicPartition partition =
                    clients.createTopic("deleted", 1, Map.of()).getFirst();
            clients.produceRecords(List.of(partition), 5);
            clients.commitOffset("group", partition, 3);
            String segmentName =
                    cluster.client().listSegments("kafka/").toList().getFirst().name();
            try (Admin admin = clients.createAdmin()) {
                admin.deleteTopics(List.of(partition.topic())).all().get();
                admin.createTopics(List.of(new NewTopic(partition.topic(), 1, (short) 1)))
                        .all()
                        .get();
                clients.commitOffset("group", partition, 0);
                assertThat(clients.readCommittedOffsets("group")).isEqualTo(Map.of(partition, 0L));
                admin.deleteTopics(List.of(partition.topic())).all().get();
            }

            runCommand("segment", "recover", segmentName, "--server=" + clients.bootstrapServers());

            assertThat(clients.readCommittedOffsets("group")).isEqualTo(Map.of(partition, 3L));
        }
    }

    @Test
    void runningConsumerOfALaterTopicSkipsNoRecordOfTheRecoveredOne(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            var clients =
                    new KafkaClients(cluster.processes().getNodeAddresses().getFirst());
            List<TopicPartition> partitions = clients.createTopic("deleted", 1, Map.of());
            String topic = partitions.getFirst().topic();
            clients.produceRecords(partitions, 5);
            clients.commitOffset("group", partitions.getFirst(), 1);
            String segmentName =
                    cluster.client().listSegments("kafka/").toList().getFirst().name();
            try (Admin admin = clients.createAdmin();
                    var consumer =
                            clients.createMember("group", "classic", Map.of("allow.auto.create.topics", false))) {
                admin.deleteTopics(List.of(topic)).all().get();
                admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1)))
                        .all()
                        .get();
                clients.produceRecords(partitions, 3);
                consumer.assign(partitions);
                assertThat(pollRecords(consumer, 3)).hasSize(3);
                admin.deleteTopics(List.of(topic)).all().get();
                runCommand("segment", "recover", segmentName, "--server=" + clients.bootstrapServers());

                long nextOffset = pollRecords(consumer, 1).getFirst().offset();

                KnownBug.expectFailure(
                        "bug-kafka-running-consumer-skips-records",
                        () -> assertThat(nextOffset).isLessThanOrEqualTo(1));
            }
        }
    }

    @Test
    void restoredTopicGetsItsLatestLimitsAndThePartitionsThatTheBackupLacks(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            String address = cluster.processes().getNodeAddresses().getFirst();
            String server = "--server=" + address;
            var clients = new KafkaClients(address);
            List<TopicPartition> partitions = clients.createTopic("grown", 1, Map.of("retention.ms", "3600000"));
            String topic = partitions.getFirst().topic();
            clients.produceRecords(partitions, 3);
            String name =
                    cluster.client().listSegments("kafka/").toList().getFirst().name();
            StoreUri store = StoreUri.parse(cluster.processes().getStoreUri());
            String repository = "--repository=" + store.appendPrefix("backups/");
            runCommand("backup", "create", repository, "--store=" + store, server);

            try (Admin admin = clients.createAdmin()) {
                var change = new AlterConfigOp(new ConfigEntry("retention.ms", "7200000"), AlterConfigOp.OpType.SET);
                admin.incrementalAlterConfigs(
                                Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                        .all()
                        .get();
                admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2)))
                        .all()
                        .get();
                admin.deleteTopics(List.of(topic)).all().get();
                runCommand("segment", "erase", "--prefix=kafka/" + topic + "/", "--yes", server);
                runCommand("restore", repository, server, "--segment=" + name);
            }

            var added = new TopicPartition(topic, 1);
            clients.produceRecords(List.of(added), 1);
            try (var consumer = clients.createConsumer(List.of(partitions.getFirst(), added), Map.of())) {
                assertThat(pollRecords(consumer, 4))
                        .extracting(ConsumerRecord::offset)
                        .containsExactlyInAnyOrder(0L, 1L, 2L, 0L);
            }
            assertThat(cluster.client().listSegments("kafka/"))
                    .hasSize(2)
                    .allMatch(segment -> segment.retention().maxAgeMillis() == 7_200_000);
        }
    }

    @Test
    void topicThatWasDeletedBeforeTheBackupReturnsWithItsLastPartition(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            String address = cluster.processes().getNodeAddresses().getFirst();
            String server = "--server=" + address;
            var clients = new KafkaClients(address);
            List<TopicPartition> partitions = clients.createTopic("deleted", 2, Map.of());
            String topic = partitions.getFirst().topic();
            clients.produceRecords(partitions, 3);
            var segments = cluster.client().listSegments("kafka/").toList();
            StoreUri store = StoreUri.parse(cluster.processes().getStoreUri());
            String repository = "--repository=" + store.appendPrefix("backups/");
            try (Admin admin = clients.createAdmin()) {
                admin.deleteTopics(List.of(topic)).all().get();
                runCommand("backup", "create", repository, "--store=" + store, server);
                runCommand("segment", "erase", "--prefix=kafka/" + topic + "/", "--yes", server);

                for (var segment : segments) {
                    String output = runCommand(
                            "restore",
                            repository,
                            server,
                            "--segment=" + segment.name(),
                            "--recoverable=" + segment.segmentId());
                    assertThat(output)
                            .contains(segment.equals(segments.getLast()) ? "exists again" : "1 more of its partitions");
                }
            }

            try (var consumer = clients.createConsumer(partitions, Map.of())) {
                assertThat(pollRecords(consumer, 6)).hasSize(6);
            }
        }
    }

    /** The restored records precede the commit, so no comparison of times reveals that the group has not read them. */
    @Test
    void groupResumesWhereItsRecordsDivergeFromTheRestoredOnes(@TempDir Path directory) throws Exception {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            String address = cluster.processes().getNodeAddresses().getFirst();
            String server = "--server=" + address;
            var clients = new KafkaClients(address);
            // Enough partitions for a listing of their segments.
            List<TopicPartition> partitions = clients.createTopic("diverged", 40, Map.of());
            StoreUri store = StoreUri.parse(cluster.processes().getStoreUri());
            List<String> repositories = List.of(
                    "--repository=" + store.appendPrefix("early/"), "--repository=" + store.appendPrefix("late/"));
            for (String repository : repositories) {
                clients.produceRecords(partitions, 10);
                runCommand("backup", "create", repository, "--store=" + store, server);
            }
            List<String> options = cluster.client()
                    .listSegments("kafka/")
                    .map(segment -> "--segment=" + segment.name())
                    .toList();
            try (Admin admin = clients.createAdmin()) {
                for (String repository : repositories) {
                    admin.deleteTopics(List.of(partitions.getFirst().topic()))
                            .all()
                            .get();
                    runCommand(Stream.concat(Stream.of("restore", repository, server), options.stream())
                            .toArray(String[]::new));
                    if (repository.equals(repositories.getFirst())) {
                        clients.produceRecords(partitions, 5);
                        admin.alterConsumerGroupOffsets("group", Maps.toMap(partitions, _ -> new OffsetAndMetadata(15)))
                                .all()
                                .get();
                        assertThat(clients.readCommittedOffsets("group")).isEqualTo(Maps.toMap(partitions, _ -> 15L));
                    }
                }
            }
            assertThat(clients.readCommittedOffsets("group")).isEqualTo(Maps.toMap(partitions, _ -> 10L));
        }
    }

    /** Sends one batch of one producer for each sequence, on one connection, and returns the results. */
    private static List<String> produceBatches(KafkaClients clients, TopicPartition partition, int... sequences)
            throws IOException {
        List<String> results = new ArrayList<>();
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            for (int sequence : sequences) {
                results.add(
                        connection.produceBatch(partition, RawKafkaConnection.createBatch(1, 0, sequence, "value")));
            }
        }
        return results;
    }

    /** Creates a missing topic. */
    private static int readLeaderEpoch(RawKafkaConnection connection, String topic) throws IOException {
        var query = new MetadataRequestData()
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
        MetadataResponseData.MetadataResponseTopic answer;
        do {
            answer = ((MetadataResponseData) connection.callApi(query)).topics().find(topic);
        } while (answer.partitions().isEmpty());
        return answer.partitions().getFirst().leaderEpoch();
    }

    /** Returns the standard output. */
    @CanIgnoreReturnValue
    private static String runCommand(String... arguments) {
        var output = new StringWriter();
        assertThat(Main.createCommandLine()
                        .setOut(new PrintWriter(output, true))
                        .execute(arguments))
                .isZero();
        return output.toString();
    }
}
