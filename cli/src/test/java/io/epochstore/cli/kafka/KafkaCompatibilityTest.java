package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.createRecord;
import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static io.epochstore.cli.kafka.RawKafkaConnection.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochstore.cli.RunningCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.assertj.core.api.Assertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Behaviour that Epochstore shares with Apache Kafka. With {@code -Dkafka.bootstrap=HOST:PORT}, these tests run against that
 * broker instead of a local cluster.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaCompatibilityTest {
    private static @Nullable RunningCluster cluster;
    private static KafkaClients clients;
    private static Admin admin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        String bootstrapServers = System.getProperty("kafka.bootstrap");
        if (bootstrapServers == null) {
            cluster = RunningCluster.start(directory, 2);
            bootstrapServers = cluster.processes().getNodeAddresses().getFirst();
        }
        clients = new KafkaClients(bootstrapServers);
        admin = clients.createAdmin();
    }

    @AfterAll
    static void stopCluster() {
        admin.close(Duration.ZERO);
        if (cluster != null) {
            cluster.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void javaClientAndKcatReadEachOthersRecords(String compression) throws Exception {
        TopicPartition partition = clients.createTopic("codec", 1, Map.of()).getFirst();
        List<String> values = IntStream.range(0, 2000)
                .mapToObj(index -> index + "-" + "x".repeat(index % 300))
                .toList();
        try (var producer = clients.createProducer(Map.of("compression.type", compression, "batch.size", 200_000))) {
            values.subList(0, 1000).forEach(value -> sendRecord(producer, createRecord(partition, value)));
        }
        clients.runKcat(
                values.subList(1000, 2000),
                "-P",
                "-t",
                partition.topic(),
                "-z",
                compression,
                "-X",
                "enable.idempotence=true");

        try (var consumer = clients.createConsumer(List.of(partition), Map.of())) {
            List<ConsumerRecord<String, String>> records = pollRecords(consumer, values.size());
            assertThat(records).extracting(ConsumerRecord::value).isEqualTo(values);
            assertThat(records.getLast().offset()).isEqualTo(values.size() - 1);
        }
        assertThat(clients.runKcat(List.of(), "-C", "-e", "-t", partition.topic(), "-X", "check.crcs=true"))
                .isEqualTo(values);
    }

    @Test
    void keepsKeysHeadersTimestampsAndNullValues() throws Exception {
        TopicPartition partition = clients.createTopic("fields", 1, Map.of()).getFirst();
        var sent = new ProducerRecord<String, String>(partition.topic(), 0, 1234L, "key", null);
        sent.headers().add("name", new byte[] {1, 2}).add("empty", null);
        try (var producer = clients.createProducer(Map.of());
                var consumer =
                        clients.createConsumer(List.of(partition), Map.of("isolation.level", "read_committed"))) {
            assertThat(producer.send(sent).get().offset()).isZero();

            ConsumerRecord<String, String> received = pollRecords(consumer, 1).getFirst();
            assertThat(received.key()).isEqualTo("key");
            assertThat(received.value()).isNull();
            assertThat(received.timestamp()).isEqualTo(1234);
            assertThat(received.headers()).containsExactlyElementsOf(sent.headers());
        }
    }

    @Test
    void seeksToEveryOffsetAndTimeWithSmallFetchLimits() throws Exception {
        TopicPartition partition =
                clients.createTopic("seek", 1, Map.of("retention.ms", "-1")).getFirst();
        var random = new Random(1);
        List<Long> timestamps = LongStream.range(0, 3000)
                .map(index -> 1000 + 10 * index + random.nextInt(500))
                .boxed()
                .toList();
        try (var producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < timestamps.size(); index++) {
                sendRecord(
                        producer,
                        new ProducerRecord<>(
                                partition.topic(), 0, timestamps.get(index), null, index + " ".repeat(500)));
            }
        }
        Map<String, Object> settings =
                Map.of("max.partition.fetch.bytes", 100, "fetch.max.bytes", 100, "fetch.max.wait.ms", 10);
        try (var consumer = clients.createConsumer(List.of(partition), settings)) {
            for (int round = 0; round < 30; round++) {
                long timestamp = random.nextInt(30_000);
                int expectedOffset = Iterables.indexOf(timestamps, candidate -> candidate >= timestamp);
                OffsetAndTimestamp found =
                        consumer.offsetsForTimes(Map.of(partition, timestamp)).get(partition);
                assertThat(found.offset()).isEqualTo(expectedOffset);
                assertThat(found.timestamp()).isEqualTo(timestamps.get(expectedOffset));

                consumer.seek(partition, expectedOffset);
                assertThat(pollRecords(consumer, 1).getFirst().value().strip())
                        .isEqualTo(Integer.toString(expectedOffset));
            }
            assertThat(consumer.offsetsForTimes(Map.of(partition, 40_000L)).get(partition))
                    .isNull();
            assertThat(consumer.endOffsets(List.of(partition))).containsValue(3000L);

            consumer.seek(partition, 3001);
            assertThatThrownBy(() -> pollRecords(consumer, 1))
                    .isInstanceOf(org.apache.kafka.clients.consumer.OffsetOutOfRangeException.class);
        }
    }

    @Test
    void longPollEndsWhenARecordArrives() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("poll", 1, Map.of());
        Map<String, Object> settings = Map.of("fetch.max.wait.ms", 50_000, "request.timeout.ms", 60_000);
        try (var producer = clients.createProducer(Map.of())) {
            var consumer = clients.createConsumer(partitions, settings);
            assertThat(consumer.poll(Duration.ofSeconds(1))).isEmpty();
            sendRecord(producer, createRecord(partitions.getFirst(), "value"));

            assertThat(consumer.poll(Duration.ofSeconds(25))).hasSize(1);
            assertThat(consumer.metrics().entrySet())
                    .filteredOn(metric -> metric.getKey().name().equals("fetch-total"))
                    .extracting(metric -> metric.getValue().metricValue())
                    .containsExactly(1.0);
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    @Test
    void changesListsAndReplacesAllSettings() throws Exception {
        TopicPartition partition = clients.createTopic("settings", 1, Map.of("segment.ms", "99999"))
                .getFirst();
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, partition.topic());
        admin.incrementalAlterConfigs(Map.of(
                        resource,
                        List.of(new AlterConfigOp(
                                new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.APPEND))))
                .all()
                .get();
        waitForOverrides(resource, Map.of("segment.ms", "99999", "cleanup.policy", "delete,compact"));
        admin.incrementalAlterConfigs(Map.of(
                        resource,
                        List.of(new AlterConfigOp(
                                new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SUBTRACT))))
                .all()
                .get();
        waitForOverrides(resource, Map.of("segment.ms", "99999", "cleanup.policy", "compact"));

        var request = new AlterConfigsRequest.Builder(
                Map.of(
                        resource,
                        new AlterConfigsRequest.Config(
                                List.of(new AlterConfigsRequest.ConfigEntry("retention.ms", "5000")))),
                false);
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            connection.sendBytes(
                    connection.encodeRequest(request.build((short) 0).data(), (short) 0));
            waitForOverrides(resource, Map.of("retention.ms", "5000"));
        }
    }

    /** Apache Kafka applies a change in the background. */
    private static void waitForOverrides(ConfigResource resource, Map<String, String> expected) throws Exception {
        while (!admin.describeConfigs(List.of(resource)).all().get().get(resource).entries().stream()
                .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value))
                .equals(expected)) {
            Thread.sleep(50);
        }
    }

    /** Its sequence is then above 0, and librdkafka treats the refusal of that as fatal. */
    @Test
    void idempotentKcatContinuesAfterItsTopicIsCreatedAgain() throws Exception {
        TopicPartition partition = clients.createTopic("again", 1, Map.of()).getFirst();
        Process producer = clients.startKcat(
                ProcessBuilder.Redirect.DISCARD,
                "-P",
                "-t",
                partition.topic(),
                "-X",
                "enable.idempotence=true",
                "-X",
                "batch.num.messages=5");
        // kcat reads its input in blocks of 1,024 bytes.
        List<String> lines =
                IntStream.range(0, 120).mapToObj("%01023d"::formatted).toList();
        try {
            try (var input = producer.outputWriter(UTF_8)) {
                input.write(String.join("\n", lines.subList(0, 20)) + "\n");
                input.flush();
                try (var consumer = clients.createConsumer(List.of(partition), Map.of())) {
                    pollRecords(consumer, 20);
                }
                clients.recreateTopics(List.of(partition.topic()));
                input.write(String.join("\n", lines.subList(20, 120)) + "\n");
            }
            assertThat(producer.waitFor()).isZero();
        } finally {
            producer.destroyForcibly();
        }

        assertThat(clients.runKcat(List.of(), "-C", "-e", "-t", partition.topic()))
                .isEqualTo(lines.subList(20, 120));
    }

    @Test
    void recognizesRetriesAndRefusesGapsAndOldEpochs() throws Exception {
        TopicPartition partition = clients.createTopic("retry", 1, Map.of()).getFirst();
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            for (int round = 0; round < 2; round++) {
                for (int batch = 0; batch < 5; batch++) {
                    connection.sendProduce(partition, createBatch(77, 0, 2 * batch, "a", "b"));
                }
            }
            for (int index = 0; index < 10; index++) {
                assertThat(connection.receiveProduceResult()).isEqualTo(Integer.toString(2 * (index % 5)));
            }
            assertThat(connection.produceBatchWithRetry(partition, createBatch(77, 0, 11, "c")))
                    .isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
            assertThat(connection.produceBatchWithRetry(partition, createBatch(77, 1, 10, "c")))
                    .isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
            assertThat(connection.produceBatch(partition, createBatch(77, 1, 0, "c")))
                    .isEqualTo("10");
            assertThat(connection.produceBatch(partition, createBatch(77, 0, 10, "d")))
                    .isEqualTo("INVALID_PRODUCER_EPOCH");
            assertThat(connection.produceBatch(partition, createBatch(78, 0, 0, "e")))
                    .isEqualTo("11");
        }
    }

    @Test
    void refusesCorruptAndOversizedBatches() throws Exception {
        TopicPartition partition = clients.createTopic("invalid", 1, Map.of("max.message.bytes", "1000"))
                .getFirst();
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            MemoryRecords corrupt = createBatch(1, 0, 0, "value");
            corrupt.buffer().put(corrupt.sizeInBytes() - 2, (byte) 'X');

            assertThat(connection.produceBatch(partition, corrupt)).isEqualTo("CORRUPT_MESSAGE");
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 0, "x".repeat(1000))))
                    .isEqualTo("MESSAGE_TOO_LARGE");
            assertThat(connection.produceBatch(new TopicPartition(partition.topic(), 1), createBatch(1, 0, 0, "x")))
                    .isEqualTo("UNKNOWN_TOPIC_OR_PARTITION");
            assertThat(connection.produceBatch(partition, createBatch(1, 0, 0, "value")))
                    .isEqualTo("0");
        }
    }

    @Test
    void storesRecordsOfProducerThatAwaitsNoAcknowledgementInAutomaticallyCreatedTopic() throws Exception {
        var partition = new TopicPartition("automatic-" + UUID.randomUUID(), 0);
        try (var producer = clients.createProducer(Map.of())) {
            sendRecord(producer, createRecord(partition, "first"));
        }
        try (var producer = clients.createProducer(Map.of("acks", "0", "batch.size", 0))) {
            IntStream.range(0, 300)
                    .forEach(index -> sendRecord(producer, createRecord(partition, Integer.toString(index))));
        }
        try (var consumer = clients.createConsumer(List.of(partition), Map.of())) {
            assertThat(pollRecords(consumer, 301).getLast().value()).isEqualTo("299");
        }
    }

    @Test
    void logAppendTimeReplacesTheTimestampOfTheProducer() throws Exception {
        List<TopicPartition> partitions =
                clients.createTopic("time", 1, Map.of("message.timestamp.type", "LogAppendTime"));
        try (var producer = clients.createProducer(Map.of());
                var consumer = clients.createConsumer(partitions, Map.of())) {
            long timestamp = producer.send(
                            new ProducerRecord<>(partitions.getFirst().topic(), 0, 5L, null, "value"))
                    .get()
                    .timestamp();

            assertThat(timestamp).isCloseTo(System.currentTimeMillis(), Assertions.within(60_000L));
            assertThat(pollRecords(consumer, 1).getFirst().timestamp()).isEqualTo(timestamp);
            assertThat(consumer.offsetsForTimes(Map.of(partitions.getFirst(), 6L))
                            .get(partitions.getFirst())
                            .offset())
                    .isZero();
        }
    }

    @Test
    void administersTopics() throws Exception {
        String name = clients.createTopic("a".repeat(213), 3, Map.of("cleanup.policy", "compact"))
                .getFirst()
                .topic();
        Uuid firstId = describeTopic(name).topicId();
        assertThat(admin.listTopics().names().get()).contains(name);
        assertThat(admin.describeTopics(TopicCollection.ofTopicIds(List.of(firstId)))
                        .allTopicIds()
                        .get()
                        .get(firstId)
                        .name())
                .isEqualTo(name);
        assertThat(admin.describeCluster().nodes().get())
                .contains(describeTopic(name).partitions().getFirst().leader());
        assertFailure(TopicExistsException.class, createTopic(name, Map.of()));
        assertFailure(InvalidTopicException.class, createTopic("a/b", Map.of()));
        assertFailure(InvalidConfigurationException.class, createTopic("other", Map.of("retention.ms", "soon")));
        assertFailure(InvalidConfigurationException.class, createTopic("other", Map.of("no.such.setting", "1")));

        admin.createPartitions(Map.of(name, NewPartitions.increaseTo(5))).all().get();
        assertFailure(
                InvalidPartitionsException.class,
                admin.createPartitions(Map.of(name, NewPartitions.increaseTo(4)))
                        .all());
        setTopicSetting(name, "retention.ms", "7000000");
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        Config config;
        do {
            config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
        } while (!config.get("retention.ms").value().equals("7000000"));
        assertThat(config.get("cleanup.policy").value()).isEqualTo("compact");
        assertThat(describeTopic(name).partitions()).hasSize(5);

        admin.deleteTopics(List.of(name)).all().get();
        assertFailure(
                UnknownTopicOrPartitionException.class,
                admin.deleteTopics(List.of(name)).all());
        assertThat(admin.createTopics(List.of(new NewTopic(name, 1, (short) 1)))
                        .topicId(name)
                        .get())
                .isNotEqualTo(firstId);
    }

    @Test
    void topicThatIsCreatedAgainIsEmptyOnEveryNode() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("again", 8, Map.of());
        for (int round = 0; round < 3; round++) {
            try (var producer = clients.createProducer(Map.of())) {
                for (TopicPartition partition : partitions) {
                    assertThat(producer.send(createRecord(partition, "value"))
                                    .get()
                                    .offset())
                            .isZero();
                }
            }
            admin.deleteTopics(List.of(partitions.getFirst().topic())).all().get();
            admin.createTopics(List.of(new NewTopic(partitions.getFirst().topic(), 8, (short) 1)))
                    .all()
                    .get();
        }
    }

    private static void setTopicSetting(String topic, String name, String value) throws Exception {
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        List.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    private static Future<Void> createTopic(String name, Map<String, String> config) {
        return admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(config)))
                .all();
    }

    private static TopicDescription describeTopic(String name) throws Exception {
        return admin.describeTopics(List.of(name)).allTopicNames().get().get(name);
    }

    /** The reads that follow show whether it was stored. */
    private static void sendRecord(KafkaProducer<String, String> producer, ProducerRecord<String, String> record) {
        var _ = producer.send(record);
    }

    private static void assertFailure(Class<? extends Throwable> expectedType, Future<?> result) {
        assertThatThrownBy(result::get).cause().isInstanceOf(expectedType);
    }
}
