package io.epochstore.kafka.topic;

import static io.epochstore.kafka.topic.SimulatedTopics.NO_DEADLINE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.KafkaSegments;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.kafka.topic.SimulatedSegmentAccess.Transport;
import io.epochstore.kafka.topic.SimulatedTopics.SegmentCopy;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SeedRunner;
import io.epochstore.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.Test;

/**
 * Nodes create, extend, change and delete topics while an operator backs them up, recovers them and restores the cluster. Calls pause,
 * lose their responses, and apply after their timeouts. Producers use entries of any age.
 */
class CatalogSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 40);

    private enum Event {
        CREATION,
        GROWTH,
        CHANGE,
        DELETION,
        RECOVERY,
        SEGMENT_RESTORE,
        CHECKED_RECORD,
        EXPIRED_RECORD
    }

    private final Multiset<Event> events = ConcurrentHashMultiset.create();

    @Test
    void consumerGetsEveryAcknowledgedRecordThatTheReportedRetentionKeeps() {
        SeedRunner.assertNoFailures(SeedRunner.findFailures("seed", LongStream.rangeClosed(1, SEED_COUNT), seed -> {
            var simulation = new Simulation(seed, 20_000_000);
            simulation.run(environment -> new Run(simulation, environment).runScenario());
        }));

        assertThat(events.elementSet()).containsExactlyInAnyOrder(Event.values());
    }

    /** A record that a producer has sent. */
    private static final class SentRecord {
        final long id;
        final Topic topic;
        final int index;

        final long sendMillis;

        // The limits that the topic has reported since the record was sent.
        boolean hadSizeLimit;
        long minAgeLimitMillis = Long.MAX_VALUE;

        long offset;

        /** The position of its acknowledgement among all events. */
        long acknowledgementTick = Long.MAX_VALUE;

        SentRecord(long id, Topic topic, int index, long sendMillis) {
            this.sendMillis = sendMillis;
            this.id = id;
            this.topic = topic;
            this.index = index;
            recordLimits(topic);
        }

        void recordLimits(Topic entry) {
            RetentionPolicy policy = entry.config().toPolicy();
            hadSizeLimit |= policy.maxSizeBytes() > 0;
            if (policy.maxAgeMillis() > 0) {
                minAgeLimitMillis = Math.min(minAgeLimitMillis, policy.maxAgeMillis());
            }
        }

        /** The limit on the size has room for one record. */
        boolean mayHaveExpired(long nowMillis, boolean hasSuccessor) {
            return (hadSizeLimit && hasSuccessor) || nowMillis - sendMillis >= minAgeLimitMillis;
        }
    }

    /** {@code entries} are those at {@code startTick}. */
    private record Backup(long startTick, Map<Long, Topic> entries, Map<String, SegmentCopy> segments) {}

    private final class Run implements Transport {
        private static final List<String> NAMES = List.of("first", "l".repeat(249));
        private static final int NODE_COUNT = 3;
        private static final Duration HISTORY_DURATION = Duration.ofMinutes(4);

        private final Simulation simulation;
        private final Environment environment;
        private final Scheduler scheduler;
        private final RandomChoices choices;
        private final List<SentRecord> records = new ArrayList<>();
        private final List<Backup> backups = new ArrayList<>();
        private final Set<String> importedNames = new HashSet<>();
        private SimulatedTopics cluster;
        private boolean running;
        private long tick;

        Run(Simulation simulation, Environment environment) {
            this.simulation = simulation;
            this.environment = environment;
            scheduler = environment.scheduler();
            choices = new RandomChoices(environment.random());
            cluster = new SimulatedTopics(simulation, environment, 0, this);
        }

        void runScenario() {
            runHistory();
            restoreCluster(choices.drawElement(backups));
            runHistory();
        }

        @Override
        public <T> T sendRequest(String method, Supplier<T> call) {
            switch (running ? choices.random().nextInt(80) : -1) {
                case 0, 1 -> scheduler.sleep(choices.drawDuration(100, 30_000));
                case 2, 3 -> {
                    var _ = call.get();
                    scheduler.sleep(choices.drawDuration(10, 5000));
                }
                case 4 -> {
                    var _ = scheduler.fork("delayed-request", () -> {
                        scheduler.sleep(choices.drawDuration(1, 40_000));
                        return call.get();
                    });
                    throw new TimeoutException(method);
                }
                default -> {}
            }
            return call.get();
        }

        private void runHistory() {
            running = true;
            cluster.entryListener = entry -> records.stream()
                    .filter(record -> record.topic.serial() == entry.serial())
                    .forEach(record -> record.recordLimits(entry));
            List<CompletableFuture<?>> tasks = new ArrayList<>();
            for (int index = 0; index < NODE_COUNT; index++) {
                SimulatedTopics.Node node = cluster.addNode(this);
                if (index == 0) {
                    node.startMonitor();
                    // A real node that leads a partition has read the catalog for its clients.
                    tasks.add(startLoop(5000, () -> node.catalog.forEachTopic(NO_DEADLINE, _ -> {})));
                }
                tasks.add(startLoop(20_000, () -> administerTopic(node)));
                tasks.add(startLoop(1500, () -> produceRecord(node)));
            }
            tasks.add(startLoop(8000, this::returnTopic));
            tasks.add(startLoop(40_000, this::createBackup));
            tasks.add(startLoop(6000, this::checkRecords));
            scheduler.sleep(HISTORY_DURATION);
            running = false;
            tasks.forEach(scheduler::await);
            scheduler.sleep(Duration.ofMinutes(2));
            checkSegments();
            checkRecords();
            cluster.stopMonitors();
        }

        private CompletableFuture<?> startLoop(int maxDelayMillis, Runnable action) {
            return scheduler.forkAction("loop", () -> {
                while (running) {
                    try {
                        action.run();
                    } catch (RetriableException | TopicExistsException | ContainerException _) {
                        // The request has any outcome.
                    }
                    scheduler.sleep(choices.drawDuration(1, maxDelayMillis));
                }
            });
        }

        private void administerTopic(SimulatedTopics.Node node) {
            String name = choices.drawElement(NAMES);
            TopicConfig config = TopicConfig.DEFAULT
                    .withSetting("retention.bytes", choices.drawOneIn(3) ? "100" : "-1")
                    .withSetting("retention.ms", choices.drawOneIn(4) ? "60000" : "-1");
            Optional<Topic> topic = node.catalog.findTopic(name, NO_DEADLINE);
            int choice = choices.random().nextInt(6);
            if (topic.isEmpty()) {
                if (choice < 2) {
                    node.catalog.createTopic(name, 1 + choice, config, NO_DEADLINE);
                    events.add(Event.CREATION);
                } else if (choice == 2) {
                    node.catalog.deleteTopic(name, NO_DEADLINE, () -> {});
                }
            } else if (choice == 0) {
                node.catalog.addPartitions(topic.get(), topic.get().partitionCount() + 1, NO_DEADLINE, () -> {});
                events.add(Event.GROWTH);
            } else if (choice < 4) {
                node.catalog.changeConfig(topic.get(), _ -> config, NO_DEADLINE, () -> {});
                events.add(Event.CHANGE);
            } else {
                node.catalog.deleteTopic(name, NO_DEADLINE, () -> {});
                events.add(Event.DELETION);
            }
        }

        private void produceRecord(SimulatedTopics.Node node) {
            drawEntry(choices.drawOneIn(3) ? List.of(Topic.State.values()) : List.of(Topic.State.ACTIVE), topic -> {
                var record = new SentRecord(
                        tick++,
                        topic,
                        choices.random().nextInt(topic.partitionCount()),
                        environment.clock().currentTimeMillis());
                records.add(record);
                record.offset = node.getPartition(topic, record.index).produceRecord(record.id, new byte[20]);
                record.acknowledgementTick = tick++;
                assertThat(topic.state() == Topic.State.DELETED && topic.equals(cluster.entries.get(topic.serial())))
                        .as("a record was acknowledged into %s", topic)
                        .isFalse();
            });
        }

        /** Imports each missing partition from its grace period or from a backup, and may try the recovery too early. */
        private void returnTopic() {
            SimulatedTopics.Node command = cluster.addNode(this);
            drawEntry(List.of(Topic.State.DELETING, Topic.State.DELETED), topic -> {
                Optional<Backup> backup = Optional.of(backups)
                        .filter(all -> !all.isEmpty() && choices.drawOneIn(3))
                        .map(choices::drawElement);
                for (int index : topic.listPartitionIndexes()) {
                    String name = topic.getSegmentName(index);
                    if (cluster.listPartitions().stream()
                            .anyMatch(segment -> segment.name().equals(name))) {
                        continue;
                    }
                    Optional<SegmentCopy> restored =
                            backup.map(source -> source.segments().get(name));
                    restored.or(() -> cluster.copyRecoverable(name))
                            .ifPresent(copy -> cluster.importSegment(copy, () -> {
                                importedNames.add(name);
                                if (restored.isPresent()) {
                                    events.add(Event.SEGMENT_RESTORE);
                                    records.removeIf(record -> record.topic
                                                    .getSegmentName(record.index)
                                                    .equals(name)
                                            && record.acknowledgementTick
                                                    > backup.orElseThrow().startTick());
                                }
                                if (choices.drawOneIn(3)) {
                                    recoverTopic(command, topic);
                                }
                            }));
                }
                recoverTopic(command, topic);
            });
        }

        private void recoverTopic(SimulatedTopics.Node command, Topic topic) {
            try {
                if (command.recoverTopic(topic) instanceof TopicRecovery.Result.Recovered) {
                    events.add(Event.RECOVERY);
                }
            } catch (TimeoutException _) {
                // The operator repeats the command later.
            }
        }

        /** Captures each segment at another instant, and the catalog last. */
        private void createBackup() {
            var backup = new Backup(tick++, new TreeMap<>(cluster.entries), new TreeMap<>());
            List<String> names =
                    cluster.listPartitions().stream().map(SegmentInfo::name).collect(Collectors.toList());
            names.add(KafkaSegments.CATALOG_NAME);
            for (String name : names) {
                scheduler.sleep(choices.drawDuration(1, 4000));
                cluster.backUpSegment(name).ifPresent(copy -> backup.segments().put(name, copy));
            }
            if (backup.segments().containsKey(KafkaSegments.CATALOG_NAME)) {
                backups.add(backup);
            }
        }

        /** Only a topic that existed throughout the backup must have the records that were acknowledged before it. */
        private void restoreCluster(Backup backup) {
            cluster.listContainers().forEach(container -> container.close());
            cluster = new SimulatedTopics(simulation, environment, 1, this);
            cluster.setRetentionPaused(true);
            importedNames.addAll(backup.segments().keySet());
            backup.segments().values().forEach(copy -> cluster.importSegment(copy, () -> {}));
            new CatalogEntries(cluster.addNode(RELIABLE).segments, environment.clock())
                    .scanEntries(NO_DEADLINE)
                    .forEach(cluster::recordEntry);
            records.removeIf(record -> {
                Topic original = backup.entries().get(record.topic.serial());
                Topic restored = cluster.entries.get(record.topic.serial());
                return record.acknowledgementTick > backup.startTick()
                        || original == null
                        || restored == null
                        || !restored.isActive()
                        || !original.isActive()
                        || original.configVersion() >>> Integer.SIZE != restored.configVersion() >>> Integer.SIZE;
            });
            cluster.setRetentionPaused(false);
        }

        private void checkRecords() {
            for (Topic topic : List.copyOf(cluster.entries.values())) {
                IntStream.range(0, topic.isActive() ? topic.partitionCount() : 0)
                        .forEach(index -> checkPartition(topic, index));
            }
        }

        private void checkPartition(Topic topic, int index) {
            long startTick = tick++;
            SimulatedTopics.Node consumer = cluster.addNode(RELIABLE);
            CompletableFuture<Map<Long, Long>> consumed = scheduler.fork(
                    "consumer", () -> consumer.getPartition(topic, index).consumeRecords());
            scheduler.awaitCompletion(consumed);
            CompletableFuture<Long> endOffset = scheduler.fork(
                    "consumer", () -> consumer.getPartition(topic, index).findEndOffset());
            scheduler.awaitCompletion(endOffset);
            if (consumer.catalog
                            .findTopic(topic.name(), NO_DEADLINE)
                            .filter(topic::isContinuedBy)
                            .isEmpty()
                    || (consumed.isCompletedExceptionally()
                            && consumed.exceptionNow() instanceof OffsetOutOfRangeException)) {
                return;
            }
            assertThat(consumed).as("partition %d of %s", index, topic).isCompleted();
            for (SentRecord record : records) {
                if (record.topic.serial() == topic.serial()
                        && record.index == index
                        && record.acknowledgementTick < startTick) {
                    if (record.mayHaveExpired(
                                    environment.clock().currentTimeMillis(), record.offset + 1 < endOffset.resultNow())
                            && !consumed.resultNow().containsKey(record.offset)) {
                        events.add(Event.EXPIRED_RECORD);
                    } else {
                        assertThat(consumed.resultNow())
                                .as("partition %d of %s", index, topic)
                                .containsEntry(record.offset, record.id);
                        events.add(Event.CHECKED_RECORD);
                    }
                }
            }
        }

        /** Without further requests, every deletion ends, every partition exists with its topic's limits, and no change has left another segment. */
        private void checkSegments() {
            Map<String, SegmentInfo> segments =
                    cluster.listPartitions().stream().collect(Collectors.toMap(SegmentInfo::name, segment -> segment));
            for (Topic topic : cluster.entries.values()) {
                assertThat(topic.state()).as("%s", topic).isNotEqualTo(Topic.State.DELETING);
                for (int index = 0; topic.isActive() && index < topic.partitionCount(); index++) {
                    assertThat(segments).containsKey(topic.getSegmentName(index));
                    assertThat(requireNonNull(segments.get(topic.getSegmentName(index)))
                                    .retention())
                            .as("partition %d of %s", index, topic)
                            .isEqualTo(topic.config().toPolicy());
                    segments.remove(topic.getSegmentName(index));
                }
            }
            assertThat(segments.keySet())
                    .as("segments that no active topic lists")
                    .isSubsetOf(importedNames);
        }

        private void drawEntry(List<Topic.State> states, Consumer<Topic> action) {
            List<Topic> candidates = cluster.entries.values().stream()
                    .filter(topic -> states.contains(topic.state()))
                    .toList();
            if (!candidates.isEmpty()) {
                action.accept(choices.drawElement(candidates));
            }
        }
    }
}
