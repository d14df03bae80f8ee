package io.epochstore.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Assumptions;

/** Creates unmodified Kafka clients for one cluster. */
record KafkaClients(String bootstrapServers, Map<String, Object> commonSettings) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    KafkaClients(String bootstrapServers) {
        this(bootstrapServers, Map.of());
    }

    Admin createAdmin() {
        return Admin.create(mergeSettings(Map.of()));
    }

    KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
        return new KafkaProducer<>(mergeSettings(settings), new StringSerializer(), new StringSerializer());
    }

    /** Returns a consumer of {@code partitions} that fails for an offset out of range. */
    KafkaConsumer<String, String> createConsumer(List<TopicPartition> partitions, Map<String, Object> settings) {
        Map<String, Object> merged = mergeSettings(settings);
        merged.put("auto.offset.reset", "none");
        var consumer = new KafkaConsumer<>(merged, new StringDeserializer(), new StringDeserializer());
        consumer.assign(partitions);
        consumer.seekToBeginning(partitions);
        return consumer;
    }

    /** Returns a consumer of the group that commits only on request, and starts at the beginning without a committed offset. */
    KafkaConsumer<String, String> createMember(String groupId, String protocol, Map<String, Object> settings) {
        Map<String, Object> merged = mergeSettings(Map.of(
                "group.id",
                groupId,
                "group.protocol",
                protocol,
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                "earliest"));
        if (protocol.equals("classic")) {
            merged.put("heartbeat.interval.ms", 300);
        }
        merged.putAll(settings);
        return new KafkaConsumer<>(merged, new StringDeserializer(), new StringDeserializer());
    }

    /** Stores {@code count} records in each partition. */
    void produceRecords(List<TopicPartition> partitions, int count) throws Exception {
        try (var producer = createProducer(Map.of())) {
            List<Future<RecordMetadata>> results = partitions.stream()
                    .flatMap(partition -> IntStream.range(0, count)
                            .mapToObj(index -> producer.send(createRecord(partition, "v" + index))))
                    .toList();
            for (Future<RecordMetadata> result : results) {
                result.get();
            }
        }
    }

    Map<TopicPartition, Long> readCommittedOffsets(String groupId) throws Exception {
        try (Admin admin = createAdmin()) {
            return Map.copyOf(Maps.transformValues(
                    admin.listConsumerGroupOffsets(groupId)
                            .partitionsToOffsetAndMetadata()
                            .get(),
                    OffsetAndMetadata::offset));
        }
    }

    void commitOffset(String groupId, TopicPartition partition, long offset) throws Exception {
        try (Admin admin = createAdmin()) {
            admin.alterConsumerGroupOffsets(groupId, Map.of(partition, new OffsetAndMetadata(offset)))
                    .all()
                    .get();
        }
    }

    /** Creates a topic with a new name, and returns its partitions once each has a leader. */
    List<TopicPartition> createTopic(String namePrefix, int partitionCount, Map<String, String> config)
            throws Exception {
        String name = namePrefix + UUID.randomUUID();
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(name, index))
                .toList();
        try (Admin admin = createAdmin()) {
            admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(config)))
                    .all()
                    .get();
        }
        try (var consumer = createConsumer(partitions, Map.of("allow.auto.create.topics", false))) {
            assertThat(consumer.endOffsets(partitions).values()).containsOnly(0L);
        }
        return partitions;
    }

    void changeSetting(String topic, String name, String value) throws Exception {
        var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        try (Admin admin = createAdmin()) {
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                    .all()
                    .get();
        }
    }

    String readSetting(String topic, String name) throws Exception {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = createAdmin()) {
            return admin.describeConfigs(List.of(resource))
                    .all()
                    .get()
                    .get(resource)
                    .get(name)
                    .value();
        }
    }

    /** Deletes topics, and creates them again with one partition. */
    void recreateTopics(List<String> names) throws Exception {
        try (Admin admin = createAdmin()) {
            admin.deleteTopics(names).all().get();
            admin.createTopics(names.stream()
                            .map(name -> new NewTopic(name, 1, (short) 1))
                            .toList())
                    .all()
                    .get();
        }
    }

    @CanIgnoreReturnValue
    static List<ConsumerRecord<String, String>> pollRecords(KafkaConsumer<String, String> consumer, int minCount) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        while (records.size() < minCount) {
            consumer.poll(POLL_TIMEOUT).forEach(records::add);
        }
        return records;
    }

    static ProducerRecord<String, String> createRecord(TopicPartition partition, String value) {
        return new ProducerRecord<>(partition.topic(), partition.partition(), null, value);
    }

    /** Starts {@code kcat}. Skips the test if that is not installed. */
    Process startKcat(ProcessBuilder.Redirect output, String... arguments) {
        List<String> command = new ArrayList<>(List.of("kcat", "-q", "-b", bootstrapServers));
        command.addAll(List.of(arguments));
        try {
            return new ProcessBuilder(command)
                    .redirectOutput(output)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        } catch (IOException failure) {
            return Assumptions.abort("kcat is not installed: " + failure.getMessage());
        }
    }

    /** Returns the output lines of a successful {@code kcat}. */
    @CanIgnoreReturnValue
    List<String> runKcat(List<String> inputLines, String... arguments) throws IOException, InterruptedException {
        Process process = startKcat(ProcessBuilder.Redirect.PIPE, arguments);
        try {
            try (var input = process.outputWriter(UTF_8)) {
                for (String line : inputLines) {
                    input.write(line + "\n");
                }
            }
            List<String> lines = process.inputReader(UTF_8).lines().toList();
            assertThat(process.waitFor()).as("exit code of kcat").isZero();
            return lines;
        } finally {
            process.destroyForcibly();
        }
    }

    private Map<String, Object> mergeSettings(Map<String, Object> settings) {
        Map<String, Object> merged = new HashMap<>(commonSettings);
        merged.put("bootstrap.servers", bootstrapServers);
        merged.putAll(settings);
        return merged;
    }
}
