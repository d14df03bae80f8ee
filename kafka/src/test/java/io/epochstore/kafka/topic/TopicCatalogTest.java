package io.epochstore.kafka.topic;

import static io.epochstore.kafka.topic.SimulatedTopics.NO_DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.SegmentRule;
import io.epochstore.kafka.partition.PartitionClient;
import io.epochstore.kafka.partition.SegmentAppender;
import io.epochstore.kafka.topic.SimulatedSegmentAccess.Transport;
import io.epochstore.kafka.topic.SimulatedTopics.Node;
import io.epochstore.kafka.topic.TopicRecovery.Result;
import io.epochstore.runtime.Clock;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single interleavings of changes to topics, on real containers in the deterministic simulator. */
class TopicCatalogTest {
    private static final String NAME = "trucks";
    private static final TopicConfig LIMITED = TopicConfig.DEFAULT.withSetting("retention.bytes", "1");
    private static final Duration MONITOR_WAIT = Duration.ofMinutes(3);
    private static final byte[] VALUE = new byte[20];

    @Test
    void leaderEpochOfANameNeverDecreases() {
        runScenario((cluster, node) -> {
            Topic first = createTopic(node, NAME, TopicConfig.DEFAULT);
            deleteTopic(node);
            var _ = createTopic(node, NAME, TopicConfig.DEFAULT);
            node.catalog.raiseLeaderEpoch(NAME, LeaderEpochs.MIN_LATER_EPOCH, NO_DEADLINE);
            int epoch = node.catalog.requireTopic(NAME, NO_DEADLINE).getLeaderEpoch();
            deleteTopic(node);

            assertThat(createTopic(node, NAME, TopicConfig.DEFAULT).getLeaderEpoch())
                    .isEqualTo(epoch)
                    .isPositive();

            deleteTopic(node);
            cluster.recoverSegment(first.getSegmentName(0));
            assertThat(node.recoverTopic(first)).isInstanceOf(Result.Recovered.class);
            assertThat(node.catalog.requireTopic(NAME, NO_DEADLINE).getLeaderEpoch())
                    .isEqualTo(epoch);
        });
    }

    @Test
    void reuseOfANameIsDetectedByANodeWhoseClockIsBehind() {
        runScenario((cluster, node) -> {
            Clock clock = cluster.environment.clock();
            var lateClock = new Clock() {
                @Override
                public long nanoTime() {
                    return clock.nanoTime();
                }

                @Override
                public long currentTimeMillis() {
                    return clock.currentTimeMillis() - Duration.ofHours(1).toMillis();
                }
            };
            var ages = new TopicAges(node.catalog.getEntries(), lateClock);
            long sendNanos = clock.nanoTime();
            var _ = createTopic(node, NAME, TopicConfig.DEFAULT);
            deleteTopic(node);
            var _ = createTopic(node, NAME, TopicConfig.DEFAULT);

            assertThat(ages.mayBeLaterReuse(NAME, sendNanos, NO_DEADLINE)).isTrue();
            assertThat(ages.mayBeLaterReuse(NAME, sendNanos, NO_DEADLINE))
                    .as("a second delayed copy")
                    .isTrue();
            assertThat(ages.mayBeLaterReuse(NAME, clock.nanoTime(), NO_DEADLINE))
                    .as("the repetition")
                    .isFalse();
        });
    }

    @Test
    void pausedDeletionSparesTheRecoveredTopic() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            var paused = new PausedNode(cluster, "deleteSegment", TopicCatalogTest::deleteTopic);
            deleteSegment(cluster, topic.getSegmentName(0));
            // This node has confirmed the deletion after the copy was made, and another then finishes without seeing
            // the copy.
            var finisher =
                    new PausedNode(cluster, "updateAttributes", other -> other.catalog.findTopic(NAME, NO_DEADLINE));
            cluster.recoverSegment(topic.getSegmentName(0));
            var pausedWithCopy =
                    new PausedNode(cluster, "deleteSegment", other -> other.catalog.findTopic(NAME, NO_DEADLINE));
            finisher.finishRequest();
            cluster.scheduler.sleep(MONITOR_WAIT);
            assertThat(node.recoverTopic(topic)).isInstanceOf(Result.Recovered.class);
            assertThat(cluster.addNode(Transport.RELIABLE)
                            .getPartition(topic, 0)
                            .produceRecord(2, VALUE))
                    .isEqualTo(1);

            paused.finishRequest();
            pausedWithCopy.finishRequest();
            cluster.scheduler.sleep(MONITOR_WAIT);

            assertThat(cluster.listPartitions()).hasSize(1);
            assertThat(consumeRecords(cluster, topic)).isEqualTo(Map.of(0L, 1L, 1L, 2L));
        });
    }

    @Test
    void pausedDeletionDoesNotBeginAfterTheTopicHasReturned() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            var paused = new PausedNode(cluster, "updateAttributes", TopicCatalogTest::deleteTopic);
            deleteTopic(node);
            cluster.recoverSegment(topic.getSegmentName(0));
            assertThat(node.recoverTopic(topic)).isInstanceOf(Result.Recovered.class);

            paused.finishRequest();

            assertThat(consumeRecords(cluster, topic)).hasSize(1);
        });
    }

    @Test
    void pausedChangeOfRetentionDoesNotOverrideALaterOne() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            var paused = new PausedNode(
                    cluster,
                    "setRetention",
                    other -> other.catalog.changeConfig(topic, _ -> LIMITED, NO_DEADLINE, () -> {}));
            node.catalog.changeConfig(topic, _ -> TopicConfig.DEFAULT, NO_DEADLINE, () -> {});

            paused.finishRequest();

            assertThat(getSegment(cluster, topic.getSegmentName(0)).retention()).isEqualTo(RetentionPolicy.KEEP_ALL);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 249})
    void retentionKeepsWhatTheEntryKeepsAndTheMonitorCompletesAChange(int nameLength) {
        runScenario((cluster, node) -> {
            Topic topic = node.catalog.createTopic("t".repeat(nameLength), 1, LIMITED, NO_DEADLINE);
            var _ = new PausedNode(
                    cluster,
                    "setRetention",
                    other -> other.catalog.changeConfig(topic, _ -> TopicConfig.DEFAULT, NO_DEADLINE, () -> {}));
            for (int id = 0; id < 3; id++) {
                node.getPartition(topic, 0).produceRecord(id, VALUE);
            }
            cluster.scheduler.sleep(MONITOR_WAIT);
            assertThat(consumeRecords(cluster, topic)).hasSize(3);

            cluster.addNode(Transport.RELIABLE).startMonitor();
            cluster.scheduler.sleep(MONITOR_WAIT);
            assertThat(getSegment(cluster, topic.getSegmentName(0)).retention()).isEqualTo(RetentionPolicy.KEEP_ALL);

            var _ = new PausedNode(
                    cluster,
                    "setRetention",
                    other -> other.catalog.changeConfig(topic, _ -> LIMITED, NO_DEADLINE, () -> {}));
            cluster.scheduler.sleep(MONITOR_WAIT);
            assertThat(consumeRecords(cluster, topic)).hasSizeLessThan(3);
        });
    }

    @Test
    void copyOfAReplacedTopicAcceptsNoRecordUntilItsTopicReturns() {
        runScenario((cluster, node) -> {
            Topic first = createTopic(node, NAME, TopicConfig.DEFAULT.withSetting("retention.ms", "86400000"));
            deleteTopic(node);
            var _ = createTopic(node, NAME, TopicConfig.DEFAULT);
            cluster.recoverSegment(first.getSegmentName(0));

            assertThat(node.recoverTopic(first)).isEqualTo(new Result.NameInUse(NAME));
            assertThatThrownBy(() -> cluster.addNode(Transport.RELIABLE)
                            .getPartition(first, 0)
                            .produceRecord(2, VALUE))
                    .isInstanceOf(NotLeaderOrFollowerException.class);

            deleteTopic(node);
            assertThat(node.recoverTopic(first)).isInstanceOf(Result.Recovered.class);
            assertThat(node.catalog.requireTopic(NAME, NO_DEADLINE).config()).isEqualTo(first.config());
            assertThat(getSegment(cluster, first.getSegmentName(0)).retention())
                    .isEqualTo(first.config().toPolicy());
            assertThat(node.getPartition(first, 0).consumeRecords()).isEqualTo(Map.of(0L, 1L));
        });
    }

    @Test
    void unfinishedCopyDoesNotBringItsTopicBack() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            String name = topic.getSegmentName(0);
            deleteTopic(node);

            cluster.importSegment(
                    cluster.copyRecoverable(name).orElseThrow(),
                    () -> assertThat(node.recoverTopic(topic)).isEqualTo(new Result.Incomplete(NAME, List.of(name))));

            assertThat(node.recoverTopic(topic)).isInstanceOf(Result.Recovered.class);
        });
    }

    @Test
    void deletedPartitionOfAnActiveTopicWaitsForItsWholeCopy() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            String name = topic.getSegmentName(0);
            deleteSegment(cluster, name);
            node.startMonitor();
            Runnable assertUnavailable = () -> {
                cluster.scheduler.sleep(MONITOR_WAIT);
                assertThatThrownBy(() -> consumeRecords(cluster, topic)).isInstanceOf(KafkaStorageException.class);
            };
            assertUnavailable.run();

            cluster.importSegment(cluster.copyRecoverable(name).orElseThrow(), assertUnavailable);

            assertThat(cluster.addNode(Transport.RELIABLE)
                            .getPartition(topic, 0)
                            .produceRecord(2, VALUE))
                    .isEqualTo(1);
        });
    }

    @Test
    void leaderCreatesAListedPartitionThatHasNoSegment() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            var paused = new PausedNode(
                    cluster, "createSegment", other -> other.catalog.addPartitions(topic, 2, NO_DEADLINE, () -> {}));
            assertThat(node.getPartition(topic, 1).produceRecord(2, VALUE)).isZero();
            deleteTopic(node);

            paused.finishRequest();

            assertThat(cluster.listPartitions()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topicThatIsDeletedDuringItsGrowthCanBeRecovered(boolean deletionBeginsFirst) {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            Runnable finishDeletion = deletionBeginsFirst
                    ? new PausedNode(cluster, "updateAttributes", TopicCatalogTest::deleteTopic)::finishRequest
                    : () -> deleteTopic(node);
            var _ = new PausedNode(
                    cluster, "createSegment", other -> other.catalog.addPartitions(topic, 3, NO_DEADLINE, () -> {}));
            finishDeletion.run();

            for (int index = 0; index < 3; index++) {
                cluster.copyRecoverable(topic.getSegmentName(index))
                        .ifPresent(copy -> cluster.importSegment(copy, () -> {}));
            }

            assertThat(node.recoverTopic(topic)).isInstanceOf(Result.Recovered.class);
            assertThat(node.catalog.requireTopic(NAME, NO_DEADLINE).partitionCount())
                    .isEqualTo(3);
            assertThat(consumeRecords(cluster, topic)).isEqualTo(Map.of(0L, 1L));
        });
    }

    @Test
    void monitorShortensNoLimitUntilTheRepairOfTheCatalogIsReleased() {
        runScenario((cluster, node) -> {
            Topic topic = node.catalog.createTopic(NAME, 1, LIMITED, NO_DEADLINE);
            String name = topic.getSegmentName(0);
            // The state after the loss of the entry that removed the limit.
            assertThat(node.segments.setRetention(
                            node.segments.findSegment(name, NO_DEADLINE).orElseThrow(),
                            TopicConfig.DEFAULT.toRetention(),
                            NO_DEADLINE))
                    .isTrue();
            cluster.repairPinnedNames.add(KafkaSegments.CATALOG_NAME);
            for (int id = 0; id < 3; id++) {
                node.getPartition(topic, 0).produceRecord(id, VALUE);
            }
            node.startMonitor();

            cluster.scheduler.sleep(MONITOR_WAIT);
            assertThat(consumeRecords(cluster, topic)).hasSize(3);

            cluster.repairPinnedNames.clear();
            cluster.scheduler.sleep(MONITOR_WAIT);
            assertThat(consumeRecords(cluster, topic)).hasSizeLessThan(3);
        });
    }

    @Test
    void concurrentCreationsUnderAHoldLeaveOneTopic() {
        runScenario((cluster, _) -> {
            setHold(cluster, "kafka/");
            List<CompletableFuture<Topic>> results = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                results.add(cluster.scheduler.fork(
                        "creation",
                        () -> cluster.addNode(Transport.RELIABLE)
                                .catalog
                                .createTopic(NAME, 3, TopicConfig.DEFAULT, NO_DEADLINE)));
            }
            results.forEach(cluster.scheduler::awaitCompletion);

            assertThat(results)
                    .filteredOn(result -> result.state() == Future.State.FAILED)
                    .hasSize(3)
                    .allMatch(result -> result.exceptionNow() instanceof TopicExistsException);
            assertThat(cluster.listPartitions()).hasSize(3);
        });
    }

    @Test
    void largeCreationsDoNotMakeASmallerOneSerial() {
        runScenario((cluster, _) -> {
            Node node = cluster.addNode(new Transport() {
                @Override
                public <T> T sendRequest(String method, Supplier<T> call) {
                    cluster.scheduler.sleep(Duration.ofMillis(100));
                    return call.get();
                }
            });
            var large = cluster.scheduler.fork(
                    "creation", () -> node.catalog.createTopic("large", 4096, TopicConfig.DEFAULT, NO_DEADLINE));
            while (cluster.listPartitions().isEmpty()) {
                cluster.scheduler.sleep(Duration.ofMillis(100));
            }

            var _ = node.catalog.createTopic(NAME, 100, TopicConfig.DEFAULT, NO_DEADLINE);

            assertThat(large).isNotDone();
            cluster.await(large);
        });
    }

    @Test
    void holdOnALongTopicNameSelectsItsPartitions() {
        runScenario((cluster, node) -> {
            String name = "t".repeat(240);
            Topic held = createTopic(node, name, TopicConfig.DEFAULT);
            Topic other = createTopic(node, "u" + name, TopicConfig.DEFAULT);
            setHold(cluster, Topic.getGrantPrefix(name));

            assertThatThrownBy(() -> node.catalog.deleteTopic(name, NO_DEADLINE, () -> {}))
                    .isInstanceOf(PolicyViolationException.class);
            assertThatThrownBy(() -> deleteSegment(cluster, held.getSegmentName(0)))
                    .hasMessageContaining("under the hold");
            deleteSegment(cluster, other.getSegmentName(0));
        });
    }

    @Test
    void deletionThatALaterHoldInterruptsIsNotReportedAsRefused() {
        runScenario((cluster, node) -> {
            var _ = createTopic(node, NAME, TopicConfig.DEFAULT);
            var paused = new PausedNode(cluster, "deleteSegment", TopicCatalogTest::deleteTopic);
            setHold(cluster, "kafka/");

            paused.finishRequest();

            assertThat(node.catalog.findTopic(NAME, NO_DEADLINE)).isEmpty();
            assertThat(cluster.listPartitions()).hasSize(1);
        });
    }

    @Test
    void suspendedPartitionRefusesTheDeletionBeforeAnyChange() {
        runScenario((cluster, node) -> {
            Topic topic = node.catalog.createTopic(NAME, 3, TopicConfig.DEFAULT, NO_DEADLINE);
            NodeSegmentAccess suspending = Reflection.newProxy(
                    NodeSegmentAccess.class,
                    (_, method, arguments) ->
                            method.getName().equals("findSegment") && arguments[0].equals(topic.getSegmentName(2))
                                    ? node.segments
                                            .findSegment(topic.getSegmentName(2), NO_DEADLINE)
                                            .map(segment -> segment.toBuilder()
                                                    .setSuspended(true)
                                                    .build())
                                    : method.invoke(node.segments, arguments));

            assertThatThrownBy(() ->
                            new TopicCatalog(suspending, cluster.environment).deleteTopic(NAME, NO_DEADLINE, () -> {}))
                    .isInstanceOf(PolicyViolationException.class);

            assertThat(node.catalog.findTopic(NAME, NO_DEADLINE)).contains(topic);
            assertThat(cluster.listPartitions()).hasSize(3);
        });
    }

    @Test
    void lostCatalogIsNotReplacedByAnEmptyOne() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            deleteSegment(cluster, KafkaSegments.CATALOG_NAME);
            assertThatThrownBy(() -> node.catalog.findTopic(NAME, NO_DEADLINE)).hasMessageContaining("segment recover");

            cluster.recoverSegment(KafkaSegments.CATALOG_NAME);
            assertThat(node.catalog.requireTopic(NAME, NO_DEADLINE).serial()).isEqualTo(topic.serial());

            deleteSegment(cluster, KafkaSegments.CATALOG_NAME);
            while (cluster.findRecoverable(KafkaSegments.CATALOG_NAME).isPresent()) {
                cluster.await(cluster.getContainer(KafkaSegments.CATALOG_NAME)
                        .getRemovals()
                        .discardSegment(cluster.findRecoverable(KafkaSegments.CATALOG_NAME)
                                .orElseThrow()
                                .segmentId()));
            }
            assertThatThrownBy(() -> createTopic(node, NAME, TopicConfig.DEFAULT))
                    .isInstanceOf(PolicyViolationException.class);
        });
    }

    @Test
    void cacheServesAnExpiredEntryOnlyWhileTheCatalogIsUnavailable() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            Set<String> failingMethods = new HashSet<>();
            TopicCache cache = cluster.addNode(createFailingTransport(failingMethods)).topics;
            assertThat(cache.findLatest(NAME, NO_DEADLINE)).contains(topic);
            cluster.scheduler.sleep(Duration.ofSeconds(11));
            assertThat(cache.findCached(NAME, 0)).isEmpty();

            failingMethods.addAll(List.of("scanAttributes", "findSegment"));
            assertThat(cache.findLatest(NAME, 0, NO_DEADLINE)).contains(topic);
            assertThat(cache.findCached(NAME, 0)).contains(topic);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cacheStatesNoReplacedPartitionCountWhileTheCatalogIsUnavailable(boolean deletesTopic) {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            Set<String> failingMethods = new HashSet<>();
            TopicCache cache = cluster.addNode(createFailingTransport(failingMethods)).topics;
            assertThat(cache.findLatest(NAME, NO_DEADLINE)).contains(topic);
            failingMethods.add("scanAttributes");
            cluster.scheduler.sleep(Duration.ofMinutes(1));
            assertThat(cache.findLatest(NAME, NO_DEADLINE)).contains(topic);

            if (deletesTopic) {
                deleteTopic(node);
            } else {
                node.catalog.addPartitions(topic, 2, NO_DEADLINE, () -> {});
            }

            assertThatThrownBy(() -> cache.findLatest(NAME, NO_DEADLINE)).isInstanceOf(TimeoutException.class);
            assertThatThrownBy(() -> cache.findLatest(NAME, 1, NO_DEADLINE)).isInstanceOf(TimeoutException.class);
            failingMethods.add("findSegment");
            assertThatThrownBy(() -> cache.findLatest(NAME, NO_DEADLINE)).isInstanceOf(TimeoutException.class);
        });
    }

    @Test
    void cacheStatesNoRecentPartitionCountThatItCannotConfirm() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            Set<String> failingMethods = new HashSet<>();
            TopicCache cache = cluster.addNode(createFailingTransport(failingMethods)).topics;
            assertThat(cache.findLatest(NAME, NO_DEADLINE)).contains(topic);
            node.catalog.addPartitions(topic, 2, NO_DEADLINE, () -> {});

            failingMethods.addAll(List.of("scanAttributes", "findSegment"));

            assertThatThrownBy(() -> cache.findLatest(NAME, NO_DEADLINE)).isInstanceOf(TimeoutException.class);
        });
    }

    @Test
    void nativeRequestsCannotDamageAPartition() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            String name = topic.getSegmentName(0);
            Container container = cluster.getContainer(name);
            long segmentId = getSegment(cluster, name).segmentId();
            List<Long> boundaries = new ArrayList<>();
            // Each value is itself a batch, with the base offset 0.
            byte[] value = PartitionClient.createBatch(0, new byte[50_000]);
            for (int id = 2; id < 8; id++) {
                boundaries.add(getSegment(cluster, name).length());
                node.getPartition(topic, 0).produceRecord(id, value);
            }
            var put = new AttributeUpdate.Put(new AttributeKey(1, 0), AttributeValue.ofLongs(0));

            assertThat(List.<CompletableFuture<?>>of(
                            SegmentAppender.open(container, segmentId, Runnable::run),
                            container.sealSegment(segmentId),
                            container.setRetention(segmentId, LIMITED.toPolicy(), OptionalLong.empty()),
                            container.updateAttributes(segmentId, AttributeUpdate.ofPuts(List.of(put))),
                            container.truncateSegment(segmentId, 1),
                            container.truncateSegment(segmentId, boundaries.get(1) - value.length - 1)))
                    .allSatisfy(request -> assertThatThrownBy(() -> cluster.await(request))
                            .isInstanceOf(ContainerException.class)
                            .hasMessageContaining("partition of a Kafka topic"));
            for (int index : List.of(1, 4, 5)) {
                cluster.await(container.truncateSegment(segmentId, boundaries.get(index)));
                assertThat(consumeRecords(cluster, topic)).hasSize(boundaries.size() - index);
            }
            assertThat(node.getPartition(topic, 0).produceRecord(8, VALUE)).isEqualTo(7);
        });
    }

    /** Version 0.3 accepted such appends. */
    @Test
    void partitionRefusesBatchesAndStatesNoEndAfterForeignBytes() {
        runScenario((cluster, node) -> {
            Topic topic = createTopic(node, NAME, TopicConfig.DEFAULT);
            SegmentInfo segment = getSegment(cluster, topic.getSegmentName(0));
            cluster.appendBytes(
                    cluster.getContainer(segment.name()).withScope(NameScope.KAFKA),
                    segment.segmentId(),
                    segment.length(),
                    ByteString.copyFrom(new byte[100]));
            PartitionClient partition = cluster.addNode(Transport.RELIABLE).getPartition(topic, 0);

            assertThatThrownBy(() -> partition.produceRecord(2, VALUE)).isInstanceOf(PolicyViolationException.class);
            assertThat(partition.consumeRecords()).isEqualTo(Map.of(0L, 1L));
            assertThatThrownBy(partition::findEndOffset).isInstanceOf(PolicyViolationException.class);
        });
    }

    /** Format 10 has added this attribute. */
    @Test
    void reuseTimeKeepsItsStoredEncoding() {
        runScenario((cluster, node) -> {
            createTopic(node, NAME, TopicConfig.DEFAULT);
            deleteTopic(node);
            long startMillis = cluster.environment.clock().currentTimeMillis();
            createTopic(node, NAME, TopicConfig.DEFAULT);

            long catalogId = getSegment(cluster, KafkaSegments.CATALOG_NAME).segmentId();
            assertThat(cluster.await(cluster.getContainer(KafkaSegments.CATALOG_NAME)
                                    .scanAttributes(
                                            catalogId, new AttributeKey(3, CatalogEntries.hashName(NAME)).toRange(), 1))
                            .attributes())
                    .singleElement()
                    .satisfies(attribute -> assertThat(
                                    Longs.fromByteArray(attribute.value().toByteArray()))
                            .isBetween(startMillis, cluster.environment.clock().currentTimeMillis()));
        });
    }

    private static void runScenario(BiConsumer<SimulatedTopics, Node> scenario) {
        var simulation = new Simulation(1);
        simulation.run(environment -> {
            var cluster = new SimulatedTopics(simulation, environment, 0, Transport.RELIABLE);
            scenario.accept(cluster, cluster.addNode(Transport.RELIABLE));
        });
    }

    private static Topic createTopic(Node node, String name, TopicConfig config) {
        Topic topic = node.catalog.createTopic(name, 1, config, NO_DEADLINE);
        assertThat(node.getPartition(topic, 0).produceRecord(1, VALUE)).isZero();
        return topic;
    }

    private static Transport createFailingTransport(Set<String> failingMethods) {
        return new Transport() {
            @Override
            public <T> T sendRequest(String method, Supplier<T> call) {
                if (failingMethods.contains(method)) {
                    throw new TimeoutException(method);
                }
                return call.get();
            }
        };
    }

    private static void deleteTopic(Node node) {
        node.catalog.deleteTopic(NAME, NO_DEADLINE, () -> {});
    }

    private static Map<Long, Long> consumeRecords(SimulatedTopics cluster, Topic topic) {
        return cluster.addNode(Transport.RELIABLE).getPartition(topic, 0).consumeRecords();
    }

    private static SegmentInfo getSegment(SimulatedTopics cluster, String name) {
        return cluster.await(cluster.getContainer(name).getSegmentInfo(name));
    }

    private static void deleteSegment(SimulatedTopics cluster, String name) {
        cluster.await(cluster.getContainer(name)
                .deleteSegment(getSegment(cluster, name).segmentId()));
    }

    private static void setHold(SimulatedTopics cluster, String prefix) {
        var hold = new SegmentRule.Hold(new SegmentRule.Key("case", prefix, /* isPrefix= */ true), "reason");
        cluster.listContainers()
                .forEach(container -> cluster.await(
                        container.getRules().changeRules(List.of(hold), List.of(), OptionalLong.empty())));
    }

    /** Holds the first call of one method. */
    private static final class PausedNode implements Transport {
        private final SimulatedTopics cluster;
        private final String pausedMethod;
        private final CompletableFuture<Void> pause = new CompletableFuture<>();
        private final CompletableFuture<Void> resumption = new CompletableFuture<>();
        private final CompletableFuture<Void> result;

        /** Returns once {@code request} has reached the call. */
        PausedNode(SimulatedTopics cluster, String pausedMethod, Consumer<Node> request) {
            this.cluster = cluster;
            this.pausedMethod = pausedMethod;
            result = cluster.scheduler.forkAction("paused-node", () -> request.accept(cluster.addNode(this)));
            cluster.await(pause);
        }

        @Override
        public <T> T sendRequest(String method, Supplier<T> call) {
            if (method.equals(pausedMethod) && pause.complete(null)) {
                cluster.await(resumption);
            }
            return call.get();
        }

        void finishRequest() {
            resumption.complete(null);
            cluster.await(result);
        }
    }
}
