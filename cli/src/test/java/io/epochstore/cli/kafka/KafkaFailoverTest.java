package io.epochstore.cli.kafka;

import static io.epochstore.cli.kafka.KafkaClients.createRecord;
import static io.epochstore.cli.kafka.KafkaClients.pollRecords;
import static io.epochstore.cli.kafka.RawKafkaConnection.createBatch;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.Operation;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.localcluster.StoreSpec;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka clients on real processes with the latency of S3, while nodes fail. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaFailoverTest {
    /** A Kafka client leaves a paused leader only after this timeout, which is 30 s by default. */
    private static final int REQUEST_TIMEOUT_MILLIS = Integer.getInteger("kafka.requestTimeoutMillis", 3000);

    private static LocalCluster cluster;
    private static KafkaClients clients;

    @TempDir
    private static Path directory;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(ClusterSpec.of(directory, new StoreSpec.Emulated("s3-standard", false), 3, 6));
        clients = new KafkaClients(String.join(",", cluster.getNodeAddresses()));
    }

    @AfterAll
    static void stopCluster() {
        List<String> unexpectedExits = cluster.describeUnexpectedExits();
        cluster.close();
        assertThat(unexpectedExits).isEmpty();
    }

    @Test
    void eachRecordArrivesOnceAndInOrderThroughKillAndPause() throws Exception {
        List<TopicPartition> partitions = clients.createTopic("failover", 12, Map.of());
        String topic = partitions.getFirst().topic();
        Path kcatOutput = directory.resolve("kcat.out");
        String socketTimeout = "socket.timeout.ms=" + REQUEST_TIMEOUT_MILLIS;
        Process kcatProducer = clients.startKcat(
                ProcessBuilder.Redirect.DISCARD,
                "-P",
                "-E",
                "-t",
                topic,
                "-X",
                "enable.idempotence=true",
                "-X",
                socketTimeout);
        Process kcatConsumer = clients.startKcat(
                ProcessBuilder.Redirect.to(kcatOutput.toFile()),
                "-C",
                "-E",
                "-u",
                "-t",
                topic,
                "-o",
                "beginning",
                "-f",
                "%p %o %s\\n",
                "-X",
                socketTimeout);
        Map<String, Object> settings = Map.of("request.timeout.ms", REQUEST_TIMEOUT_MILLIS);
        try (var producer = clients.createProducer(settings);
                var consumer = clients.createConsumer(partitions, settings);
                ExecutorService faultThread = Executors.newSingleThreadExecutor()) {
            var acknowledgements = new AtomicReferenceArray<Long>(new Long[partitions.size()]);
            var sentCount = new AtomicLong();
            Future<?> faults = faultThread.submit(() -> {
                // kcat exits if its first metadata request takes 5 s, which a fault can cause.
                waitForLines(kcatConsumer, kcatOutput, 1);
                injectFaults(() -> waitForProgress(acknowledgements, sentCount.get()));
                return null;
            });
            List<Future<RecordMetadata>> results = new ArrayList<>();
            List<ConsumerRecord<String, String>> received = new ArrayList<>();
            try (var kcatInput = kcatProducer.outputWriter(UTF_8)) {
                while (!faults.isDone()) {
                    long index = sentCount.getAndIncrement();
                    TopicPartition partition = partitions.get((int) (index % partitions.size()));
                    results.add(producer.send(
                            createRecord(partition, "java " + index),
                            (_, _) -> acknowledgements.set(partition.partition(), index)));
                    kcatInput.write("kcat " + index + "\n");
                    kcatInput.flush();
                    consumer.poll(Duration.ofMillis(1)).forEach(received::add);
                }
            }
            faults.get();
            assertThat(kcatProducer.waitFor())
                    .as("exit code of the kcat producer")
                    .isZero();
            received.addAll(pollRecords(consumer, 2 * results.size() - received.size()));

            List<String> lines = received.stream()
                    .map(record -> record.partition() + " " + record.offset() + " " + record.value())
                    .toList();
            assertExactlyOnceAndOrdered(received, results.size());
            Set<String> distinctLines = Set.copyOf(lines);
            for (int index = 0; index < results.size(); index++) {
                RecordMetadata result = results.get(index).get();
                assertThat(distinctLines.contains(result.partition() + " " + result.offset() + " java " + index))
                        .as("record %d is at %s", index, result)
                        .isTrue();
            }
            assertThat(consumer.endOffsets(partitions).values().stream()
                            .mapToLong(Long::longValue)
                            .sum())
                    .isEqualTo(lines.size());
            waitForLines(kcatConsumer, kcatOutput, lines.size());
            assertThat(Files.readAllLines(kcatOutput).stream().sorted().toList())
                    .isEqualTo(lines.stream().sorted().toList());
        } finally {
            kcatProducer.destroyForcibly();
            kcatConsumer.destroyForcibly();
        }
    }

    /** The Java client sends later batches to a new leader while a stored one still waits for the response of the paused leader. */
    @Test
    void retryIsRecognizedAfterLaterBatchesAtTheNextLeader() throws Exception {
        TopicPartition partition = clients.createTopic("overtaken", 1, Map.of()).getFirst();
        List<TopicPartition> otherPartitions = clients.createTopic("connections", 24, Map.of());
        Map<String, Object> settings = Map.of(
                "reconnect.backoff.ms",
                1000,
                "metadata.max.age.ms",
                500,
                "request.timeout.ms",
                15_000,
                "delivery.timeout.ms",
                45_000);
        try (var producer = clients.createProducer(settings);
                var emulator = new EmulatorClient(cluster.getEmulatorEndpoint().orElseThrow())) {
            // The client requests metadata only from the nodes to which it is connected, while there are any.
            for (TopicPartition other : otherPartitions) {
                producer.send(createRecord(other, "connect")).get();
            }
            producer.send(createRecord(partition, "first")).get();
            Supplier<Node> getLeader =
                    () -> producer.partitionsFor(partition.topic()).getFirst().leader();
            Node firstLeader = getLeader.get();
            LocalNode paused = findNode(firstLeader);
            long holdId = emulator.addFault(FaultRule.of(new FaultAction.Hold())
                    .withClients(List.of(paused.getId()))
                    .withOperations(Operation.PUT)
                    .withKeyPattern("/log/"));
            Future<RecordMetadata> unanswered = producer.send(createRecord(partition, "unanswered"));
            while (emulator.getMatchCount(holdId) == 0) {
                Thread.sleep(10);
            }
            paused.pause();
            try {
                emulator.removeFault(holdId);
                while (getLeader.get() == null || firstLeader.equals(getLeader.get())) {
                    Thread.sleep(10);
                }
                for (int offset = 2; offset < 10; offset++) {
                    assertThat(producer.send(createRecord(partition, "later"))
                                    .get()
                                    .offset())
                            .isEqualTo(offset);
                }

                assertThat(unanswered.get().offset()).isEqualTo(1);
                assertThat(producer.send(createRecord(partition, "last")).get().offset())
                        .isEqualTo(10);
            } finally {
                paused.resume();
            }
        }
    }

    /** After {@code NOT_COORDINATOR}, a consumer of librdkafka would never start, and its admin client would crash. */
    @Test
    void otherNodeThanTheCoordinatorDisconnectsLibrdkafkaAtItsOffsetFetch() throws Exception {
        short version = 7;
        OffsetFetchRequestData query =
                new OffsetFetchRequestData().setGroupId("moved").setTopics(null);
        int refusalCount = 0;
        while (refusalCount == 0) {
            for (String address : cluster.getNodeAddresses()) {
                try (var java = RawKafkaConnection.connect(address);
                        var librdkafka = RawKafkaConnection.connect(address)) {
                    java.declareSoftware("apache-kafka-java");
                    librdkafka.declareSoftware("confluent-kafka-python");
                    java.sendBytes(java.encodeRequest(query, version));
                    librdkafka.sendBytes(librdkafka.encodeRequest(query, version));
                    if (readOffsetFetchError(java, version) == Errors.NOT_COORDINATOR) {
                        try {
                            // The container may have moved to this node meanwhile.
                            assertThat(readOffsetFetchError(librdkafka, version))
                                    .isNotEqualTo(Errors.NOT_COORDINATOR);
                        } catch (EOFException | SocketException _) {
                            refusalCount++;
                        }
                    }
                }
            }
        }
    }

    private static Errors readOffsetFetchError(RawKafkaConnection connection, short version) throws IOException {
        return Errors.forCode(
                new OffsetFetchResponseData(connection.receiveResponse(ApiKeys.OFFSET_FETCH, version), version)
                        .errorCode());
    }

    /** The producer must have seen one refresh of its metadata. Another is due before its request times out, and has the longer backoff. */
    @Test
    void producerOfOnePartitionLeavesAPausedLeaderWhileARefreshIsDue() throws Exception {
        TopicPartition partition = clients.createTopic("refresh", 1, Map.of()).getFirst();
        try (var producer = clients.createProducer(Map.of(
                "request.timeout.ms",
                5000,
                "metadata.max.age.ms",
                2000,
                "reconnect.backoff.max.ms",
                50,
                "delivery.timeout.ms",
                90_000))) {
            producer.send(createRecord(partition, "first")).get();
            while (countAnsweringBrokers(producer) < 2) {
                Thread.sleep(100);
            }
            LocalNode paused = findNode(
                    producer.partitionsFor(partition.topic()).getFirst().leader());
            paused.pause();
            try {
                assertThat(producer.send(createRecord(partition, "second"))
                                .get()
                                .offset())
                        .isEqualTo(1);
            } finally {
                paused.resume();
            }
        }
    }

    /** With the default {@code reconnect.backoff.ms}, it can reconnect to the paused node each time before it asks another for metadata. */
    @Test
    void producerOfOnePartitionLeavesAPausedLeaderWithTheSuggestedSettings() throws Exception {
        TopicPartition partition = clients.createTopic("single", 1, Map.of()).getFirst();
        try (var producer = clients.createProducer(
                Map.of("request.timeout.ms", 5000, "reconnect.backoff.ms", 1000, "delivery.timeout.ms", 60_000))) {
            producer.send(createRecord(partition, "first")).get();
            LocalNode paused = findNode(
                    producer.partitionsFor(partition.topic()).getFirst().leader());
            paused.pause();
            try {
                assertThat(producer.send(createRecord(partition, "second"))
                                .get()
                                .offset())
                        .isEqualTo(1);
            } finally {
                paused.resume();
            }
        }
    }

    /**
     * The request for another topic makes the first refresh due after the pause, on a machine of any speed. The first producer has the
     * suggested {@code reconnect.backoff.ms}, and the others the default. Each gets at least four request timeouts, as with the defaults.
     */
    @Test
    void producersLeaveALeaderThatIsPausedAtTheirFirstRefresh() throws Exception {
        TopicPartition partition =
                clients.createTopic("first-refresh", 1, Map.of()).getFirst();
        String otherTopic = clients.createTopic("other", 1, Map.of()).getFirst().topic();
        int requestTimeoutMillis = 3000;
        List<KafkaProducer<String, String>> producers = new ArrayList<>();
        try {
            for (int reconnectBackoffMillis : new int[] {1000, 50, 50, 50, 50, 50}) {
                producers.add(createProducerWithOneConnection(partition, requestTimeoutMillis, reconnectBackoffMillis));
            }
            LocalNode paused = findNode(producers
                    .getFirst()
                    .partitionsFor(partition.topic())
                    .getFirst()
                    .leader());
            paused.pause();
            try {
                List<Future<RecordMetadata>> results = new ArrayList<>();
                for (KafkaProducer<String, String> producer : producers) {
                    assertThat(tryGetMetadata(producer, otherTopic)).isFalse();
                    results.add(producer.send(createRecord(partition, "second")));
                }
                results.getFirst().get();
                Thread.sleep(3L * requestTimeoutMillis);

                KnownBug.expectFailure(
                        "bug-kafka-java-producer-stays-at-paused-node",
                        () -> assertThat(results).allMatch(Future::isDone));
            } finally {
                paused.resume();
            }
        } finally {
            producers.forEach(producer -> producer.close(Duration.ZERO));
        }
    }

    /**
     * Returns a producer that has sent one record. A new one asks a random node for metadata, so about every third has only one connection.
     * With one request in flight, a record waits behind a refresh. Otherwise both are retried, and the jitter of their backoffs orders them.
     */
    private static KafkaProducer<String, String> createProducerWithOneConnection(
            TopicPartition partition, int requestTimeoutMillis, int reconnectBackoffMillis) throws Exception {
        while (true) {
            var producer = clients.createProducer(Map.of(
                    "request.timeout.ms", requestTimeoutMillis,
                    "reconnect.backoff.ms", reconnectBackoffMillis,
                    "reconnect.backoff.max.ms", reconnectBackoffMillis,
                    "max.in.flight.requests.per.connection", 1,
                    "max.block.ms", 0));
            while (!tryGetMetadata(producer, partition.topic())) {
                Thread.sleep(20);
            }
            producer.send(createRecord(partition, "first")).get();
            if (countAnsweringBrokers(producer) == 1) {
                return producer;
            }
            producer.close();
        }
    }

    /** Starts a refresh and returns false if {@code producer} lacks the metadata of {@code topic}. */
    private static boolean tryGetMetadata(KafkaProducer<String, String> producer, String topic) {
        try {
            return !producer.partitionsFor(topic).isEmpty();
        } catch (TimeoutException _) {
            return false;
        }
    }

    @Test
    void abandonedDeletionSparesTheNextTopicOfItsName() throws Exception {
        String topic = clients.createTopic("abandoned", 1, Map.of()).getFirst().topic();
        String barrier = clients.createTopic("barrier", 1, Map.of()).getFirst().topic();
        LocalNode paused = cluster.getNodes().getFirst();
        String pausedAddress = cluster.getNodeAddresses().getFirst();
        try (var other = RawKafkaConnection.connect(cluster.getNodeAddresses().getLast())) {
            try (var abandoned = RawKafkaConnection.connect(pausedAddress)) {
                assertThat(abandoned.deleteTopic("absent")).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
                paused.pause();
                abandoned.sendTopicDeletion(topic);
            }
            assertThat(other.deleteTopic(topic)).isEqualTo(Errors.NONE);
            assertThat(other.createTopic(topic)).isEqualTo(Errors.NONE);
        } finally {
            paused.resume();
        }

        try (var later = RawKafkaConnection.connect(pausedAddress)) {
            // This request starts after the abandoned one, and takes the same steps.
            assertThat(later.deleteTopic(barrier)).isEqualTo(Errors.NONE);
            assertThat(later.createTopic(topic)).isEqualTo(Errors.TOPIC_ALREADY_EXISTS);
        }
    }

    @Test
    void retryIsRecognizedAndOffsetIsKeptAfterLossOfAllNodesAndZooKeeper() throws Exception {
        TopicPartition partition = clients.createTopic("restart", 1, Map.of()).getFirst();
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            assertThat(connection.produceBatch(partition, createBatch(5, 0, 0, "a", "b")))
                    .isEqualTo("0");
            assertThat(connection.produceBatch(partition, createBatch(5, 0, 2, "c")))
                    .isEqualTo("2");
        }
        clients.commitOffset("restart", partition, 2);

        cluster.killNodes();
        cluster.getZooKeeper().restartEmpty();
        cluster.startNodes();

        assertThat(produceAtLeader(partition, createBatch(5, 0, 2, "c"))).isEqualTo("2");
        assertThat(produceAtLeader(partition, createBatch(5, 0, 0, "a", "b"))).isEqualTo("0");
        assertThat(produceAtLeader(partition, createBatch(5, 0, 3, "d"))).isEqualTo("3");
        assertThat(produceAtLeader(partition, createBatch(6, 0, 1, "e"))).isEqualTo("NOT_ENOUGH_REPLICAS");
        try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
            assertThat(connection.produceBatchWithRetry(partition, createBatch(5, 0, 5, "e")))
                    .isEqualTo("OUT_OF_ORDER_SEQUENCE_NUMBER");
        }
        assertThat(clients.readCommittedOffsets("restart")).isEqualTo(Map.of(partition, 2L));
    }

    /** A bootstrap connection has a negative id. */
    private static long countAnsweringBrokers(KafkaProducer<String, String> producer) {
        return producer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("response-total")
                        && metric.metricName()
                                .tags()
                                .getOrDefault("node-id", "")
                                .matches("node-\\d+")
                        && (double) metric.metricValue() > 0)
                .count();
    }

    private static LocalNode findNode(Node broker) {
        return cluster.getNodes().stream()
                .filter(node -> node.getAddress().endsWith(":" + broker.port()))
                .findFirst()
                .orElseThrow();
    }

    /** Follows a partition that is still moving. */
    private static String produceAtLeader(TopicPartition partition, MemoryRecords batch) throws IOException {
        while (true) {
            try (var connection = RawKafkaConnection.connectToLeader(clients, partition)) {
                String result = connection.produceBatch(partition, batch);
                if (!Set.of("NOT_LEADER_OR_FOLLOWER", "REQUEST_TIMED_OUT").contains(result)) {
                    return result;
                }
            }
        }
    }

    private static void waitForLines(Process kcat, Path output, int lineCount)
            throws IOException, InterruptedException {
        while (Files.readAllLines(output).size() < lineCount) {
            assertThat(kcat.isAlive()).as("the kcat consumer runs").isTrue();
            Thread.sleep(100);
        }
    }

    /** Every fault lasts until each partition has acknowledged a record that was sent after it began. */
    private static void injectFaults(Runnable waitForProgress) {
        List<LocalNode> nodes = cluster.getNodes();
        waitForProgress.run();
        nodes.get(0).kill();
        waitForProgress.run();
        nodes.get(0).start();
        nodes.get(1).pause();
        waitForProgress.run();
        nodes.get(1).resume();
        waitForProgress.run();
        nodes.get(2).stop();
        waitForProgress.run();
        nodes.get(2).start();
    }

    private static void waitForProgress(AtomicReferenceArray<Long> acknowledgements, long minIndex) {
        while (IntStream.range(0, acknowledgements.length())
                .mapToObj(acknowledgements::get)
                .anyMatch(index -> index == null || index < minIndex + 100)) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }
    }

    private static void assertExactlyOnceAndOrdered(
            List<ConsumerRecord<String, String>> records, int countPerProducer) {
        Map<Integer, Long> nextOffsets = new HashMap<>();
        Map<String, Long> lastIndexes = new HashMap<>();
        for (ConsumerRecord<String, String> record : records) {
            assertThat(record.offset()).isEqualTo(nextOffsets.merge(record.partition(), 1L, Long::sum) - 1);
            List<String> fields = Splitter.on(' ').splitToList(record.value());
            long index = Long.parseLong(fields.getLast());
            Long previousIndex = lastIndexes.put(fields.getFirst() + record.partition(), index);
            assertThat(index)
                    .isGreaterThan(previousIndex == null ? -1 : previousIndex)
                    .isLessThan(countPerProducer);
        }
        assertThat(records).hasSize(2 * countPerProducer);
        assertThat(records.stream().map(ConsumerRecord::value).distinct().count())
                .isEqualTo(2L * countPerProducer);
    }
}
