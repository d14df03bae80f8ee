package io.epochstore.kafka.group;

import static io.epochstore.kafka.group.SimulatedCoordinators.MEMBER;
import static io.epochstore.kafka.group.SimulatedCoordinators.PRINCIPAL;
import static io.epochstore.kafka.group.SimulatedCoordinators.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.kafka.group.SimulatedCoordinators.Node;
import io.epochstore.kafka.partition.PartitionEnds;
import io.epochstore.kafka.partition.PartitionOrigin;
import io.epochstore.kafka.topic.LeaderEpochs;
import io.epochstore.kafka.topic.Topic;
import io.epochstore.kafka.topic.TopicConfig;
import io.epochstore.protocol.v1.ForkDescription;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SeedRunner;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.StoreFault;
import io.grpc.Deadline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Groups on real containers in the deterministic simulator. */
class GroupSimulationTest {
    private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 40);
    private static final long CAPACITY_BYTES = 8 << 20;
    private static final String GROUP = "group";

    /** Old owners keep running and get requests, and appends are refused in the middle of a pipeline. */
    @Test
    void fetchReturnsLatestAcknowledgedCommitThroughTakeovers() {
        SeedRunner.assertNoFailures(SeedRunner.findFailures(
                "seed",
                LongStream.rangeClosed(1, SEED_COUNT),
                seed -> runScenario(seed, (cluster, environment) -> {
                    var choices = new RandomChoices(environment.random());
                    Scheduler scheduler = environment.scheduler();
                    cluster.takeOver();
                    cluster.refusesAppend = () -> choices.drawOneIn(25);
                    cluster.store.setFaultInjector(_ -> choices.drawOneIn(20)
                            ? new StoreFault.Delay(choices.drawDuration(10, 1500))
                            : new StoreFault.None());
                    CompletableFuture<Void> clients = CompletableFuture.allOf(IntStream.range(0, 3)
                            .mapToObj(index -> scheduler.forkAction(
                                    "client", () -> runClient(cluster, GROUP + index, choices, scheduler)))
                            .toArray(CompletableFuture<?>[]::new));
                    while (!scheduler.awaitCompletion(clients, choices.drawDuration(1000, 8000))) {
                        if (choices.drawOneIn(3)) {
                            cluster.nodes.getLast().container().close();
                        }
                        cluster.takeOver();
                    }
                    scheduler.await(clients);
                })));
    }

    @Test
    void staleCoordinatorNeitherCommitsNorAnswers() {
        for (boolean commits : List.of(false, true)) {
            runScenario(1, (cluster, _) -> {
                Node stale = cluster.takeOver();
                stale.commitOffset(GROUP, 1, 1);
                Node current = cluster.takeOver();
                current.commitOffset(GROUP, 1, 2);

                assertThatThrownBy(commits ? () -> stale.commitOffset(GROUP, 1, 3) : () -> stale.fetchOffsets(GROUP))
                        .isInstanceOf(NotCoordinatorException.class);
                assertThat(cluster.takeOver().fetchOffsets(GROUP)).containsExactly(2L);
            });
        }
    }

    /** An unloaded instance can have an append in flight, which the next instance in the same container has not read. */
    @Test
    void instanceThatMissedAnAppendStoresNothing() {
        runScenario(1, (cluster, environment) -> {
            Node first = cluster.takeOver();
            first.commitOffset(GROUP, 1, 1);
            var second = new Node(
                    first.container(),
                    new GroupRegistry(_ -> first.container(), environment, CAPACITY_BYTES),
                    first.scheduler());
            assertThat(second.fetchOffsets(GROUP)).containsExactly(1L);
            first.commitOffset(GROUP, 2, 2);

            assertThatThrownBy(() -> second.commitOffset(GROUP, 1, 3)).isInstanceOf(NotCoordinatorException.class);
            assertThat(second.fetchOffsets(GROUP)).containsExactly(2L, 2L);
        });
    }

    @Test
    void segmentStaysBoundedOverManyCommits() {
        runScenario(1, (cluster, environment) -> {
            Node node = cluster.takeOver();
            node.commitOffset(GROUP, 100, 0);
            for (int round = 0; round < 100; round++) {
                long base = round * 100L;
                IntStream.rangeClosed(1, 100)
                        .mapToObj(index -> node.startCommit(GROUP, 10, base + index))
                        .toList()
                        .forEach(environment.scheduler()::await);
            }
            environment.scheduler().sleep(Duration.ofSeconds(1));

            SegmentInfo segment = node.listSegments().getFirst();
            assertThat(segment.length()).isGreaterThan(5_000_000);
            assertThat(segment.length() - segment.startOffset()).isLessThan(300_000);
            assertThat(cluster.takeOver().fetchOffsets(GROUP))
                    .hasSize(100)
                    .startsWith(10_000L)
                    .endsWith(0L);
        });
    }

    @Test
    void memberKeepsItsAssignmentAfterTakeoverAndExpiresWithoutHeartbeats() {
        runScenario(1, (cluster, environment) -> {
            Scheduler scheduler = environment.scheduler();
            Node first = cluster.takeOver();
            String memberId = scheduler.await(startJoin(first, GROUP, "", 0)).memberId();
            int generation =
                    scheduler.await(startJoin(first, GROUP, memberId, 0)).generationId();
            SyncGroupRequestData sync = new SyncGroupRequestData()
                    .setGroupId(GROUP)
                    .setMemberId(memberId)
                    .setGenerationId(generation)
                    .setAssignments(List.of(new SyncGroupRequestAssignment()
                            .setMemberId(memberId)
                            .setAssignment(new byte[] {7})));
            assertThat(scheduler
                            .await(first.groups()
                                    .submitOperation(GROUP, PRINCIPAL, group -> group.syncMember(MEMBER, sync)))
                            .assignment())
                    .containsExactly(7);
            first.container().close();

            Node second = cluster.takeOver();
            Supplier<SyncGroupResponseData> syncAgain = () -> scheduler.await(second.groups()
                    .submitOperation(
                            GROUP,
                            PRINCIPAL,
                            group -> group.syncMember(MEMBER, sync.duplicate().setAssignments(List.of()))));
            assertThat(syncAgain.get().assignment()).containsExactly(7);
            scheduler.sleep(Duration.ofSeconds(11));
            assertThat(syncAgain.get().errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
        });
    }

    @Test
    void idleGroupsAreEvictedAndOversizedOnesRefused() {
        runScenario(1, (cluster, environment) -> {
            Node node = cluster.takeOver();
            for (int index = 0; index < 10; index++) {
                node.commitOffset(GROUP + index, 4096, index);
                assertThat(node.groups().getUsedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
            }
            assertThat(node.fetchOffsets(GROUP + 0)).hasSize(4096).containsOnly(0L);
            List<String> groupIds = new ArrayList<>();
            node.groups().forEachStoredGroup(node.container(), _ -> true, listing -> groupIds.add(listing.groupId()));
            assertThat(groupIds).hasSize(10);

            assertThatThrownBy(() -> node.commitOffset(GROUP + 1, 20_000, 99))
                    .isInstanceOf(GroupMaxSizeReachedException.class);
            String memberId = environment
                    .scheduler()
                    .await(startJoin(node, GROUP + 1, "", 0))
                    .memberId();
            assertThatThrownBy(() -> environment.scheduler().await(startJoin(node, GROUP + 1, memberId, 3 << 20)))
                    .isInstanceOf(GroupMaxSizeReachedException.class);
            assertThat(node.fetchOffsets(GROUP + 1)).hasSize(4096).containsOnly(1L);
        });
    }

    @Test
    void principalAtItsShareLeavesHeapForAnother() {
        runScenario(1, (cluster, _) -> {
            Node node = cluster.takeOver();

            assertThat(countJoinsUntilRefusal(node, "heavy")).isGreaterThan(20);
            assertThat(node.groups().getUsedBytes()).isBetween(CAPACITY_BYTES * 2 / 3, CAPACITY_BYTES * 7 / 8);
            assertThat(countJoinsUntilRefusal(node, "light")).isGreaterThanOrEqualTo(3);
            assertThat(node.groups().getUsedBytes()).isLessThan(CAPACITY_BYTES);
        });
    }

    @Test
    void monitorReportsLagWithoutRequestsAndRemovesWhatIsObsolete() {
        runScenario(1, (cluster, environment) -> {
            Scheduler scheduler = environment.scheduler();
            Node first = cluster.takeOver();
            first.commitOffset(GROUP, 3, 40);
            long oldCommitMillis =
                    environment.clock().currentTimeMillis() - Duration.ofDays(8).toMillis();
            CoordinatorRecord oldCommit = GroupCoordinatorRecordHelpers.newOffsetCommitRecord(
                    "old",
                    TOPIC.name(),
                    0,
                    new OffsetAndMetadata(
                            1, OptionalInt.empty(), "", oldCommitMillis, OptionalLong.empty(), TOPIC.getId()));
            scheduler.await(first.groups()
                    .submitOperation(
                            "old",
                            PRINCIPAL,
                            group -> group.execute(
                                    Group.Consistency.DURABLE, _ -> new CoordinatorResult<>(List.of(oldCommit)))));
            Node node = cluster.takeOver();
            var topic = new AtomicReference<>(Optional.of(TOPIC));
            var metrics = new SimpleMeterRegistry();
            var reader = new GroupMonitor.ClusterReader(
                    () -> List.of(node.container()), (_, _) -> topic.get(), new FixedEnds(0, 100));
            try (var monitor = new GroupMonitor(node.groups(), reader, metrics)) {
                monitor.start();
                scheduler.sleep(Duration.ofHours(1));
                assertThat(metrics.get("epochstore.kafka.group.lag")
                                .tags("group", GROUP, "topic", TOPIC.name())
                                .gauge()
                                .value())
                        .isEqualTo(180);
                assertThat(node.fetchOffsets("old")).containsExactly(1L);

                topic.set(Optional.of(
                        new Topic(TOPIC.name(), TOPIC.serial() + 1, Topic.State.ACTIVE, 3, TopicConfig.DEFAULT, 0, 2)));
                scheduler.sleep(Duration.ofHours(1));
                assertThat(metrics.find("epochstore.kafka.group.lag").gauges()).isEmpty();
                assertThat(node.fetchOffsets(GROUP)).hasSize(3);
                assertThat(node.listSegments())
                        .extracting(SegmentInfo::name)
                        .containsExactly(GroupNames.getSegmentName(GROUP));
            }
        });
    }

    @ParameterizedTest
    @CsvSource({
        // Committed offset, its catalog's id, its time, first offset after the restore, expected result.
        "90, 2, 1000, 50, 90",
        "90, 3, 1000, 50, 50",
        "40, 3, 1000, 50, 40",
        "90, 3, 3000, 50, 90",
        "120, 3, 1000, , 100"
    })
    void groupResumesWhereRestoredRecordsEnd(
            long offset, long catalogId, long timeMillis, @Nullable Long firstOffset, long expected) {
        var committed = new CommittedOffset(
                new TopicPartition(TOPIC.name(), 0),
                new Uuid(TOPIC.serial(), catalogId),
                offset,
                -1,
                "",
                timeMillis,
                Optional.empty(),
                List.of());
        var end = new PartitionEnds.End(
                SegmentDescription.getDefaultInstance(),
                100,
                Optional.ofNullable(firstOffset).map(first -> new PartitionOrigin(9, first, 2000)).stream()
                        .toList());
        assertThat(committed.getResumeOffset(TOPIC, end)).isEqualTo(expected);
    }

    /** The restore has kept 50 records and no offset of the group. The partition has {@code endOffset} records at the commit. */
    @ParameterizedTest
    @CsvSource({
        "100, -1, true, 50, 50",
        "100, -1, true, 70, 50",
        "100, 0, true, 150, 50",
        "40, 0, true, 150, 40",
        "100, 0, false, 150, 100",
        "100, 16777216, true, 150, 100"
    })
    void positionAmongLostRecordsIsLoweredIfItIsCommittedAfterTheRestore(
            long offset, int leaderEpoch, boolean hasExactEpoch, long endOffset, long expectedOffset) {
        runScenario(1, (cluster, environment) -> {
            var first = new PartitionOrigin(7, 0, 0);
            var second = new PartitionOrigin(8, 50, 0);
            PartitionEnds.End end = endOffset == 50 ? createEnd(8, 50, first) : createEnd(8, endOffset, second, first);
            for (int count = 0; count < 2; count++) {
                commitWithLineage(
                        cluster.takeOver(), environment, new OffsetCommit(hasExactEpoch), offset, leaderEpoch, end);

                assertThat(readFirstOffset(cluster.takeOver(), environment)
                                .getResumeOffset(TOPIC, createEnd(8, 200, second, first)))
                        .isEqualTo(expectedOffset);
            }
        });
    }

    /** The restore has kept 50 records, and the partition has 150 by now. All commits are within one second. */
    @ParameterizedTest
    @CsvSource({"20, 0, 100, 0, 50", "20, 0, 100, 16777216, 100", "70, 16777216, 100, 0, 50", "20, 0, 50, 0, 50"})
    void positionAmongLostRecordsIsLoweredAfterAValidCommit(
            long validOffset, int validEpoch, long offset, int leaderEpoch, long expectedOffset) {
        runScenario(1, (cluster, environment) -> {
            PartitionEnds.End end = createEnd(8, 150, new PartitionOrigin(8, 50, 0), new PartitionOrigin(7, 0, 0));
            Node node = cluster.takeOver();
            commitWithLineage(
                    node, environment, new OffsetCommit(/* hasExactEpochs= */ true), validOffset, validEpoch, end);

            var commit = new OffsetCommit(/* hasExactEpochs= */ true);
            environment.scheduler().await(node.startCommit(commit, GROUP, 1, offset, leaderEpoch));
            assertThat(readFirstOffset(node, environment).getResumeOffset(TOPIC, end))
                    .as("offset before the leader has answered")
                    .isEqualTo(50);
            storeLineages(node, environment, commit, end);

            assertThat(readFirstOffset(cluster.takeOver(), environment).getResumeOffset(TOPIC, end))
                    .isEqualTo(expectedOffset);
        });
    }

    @Test
    void confirmationOfAValidOffsetDoesNotCoverALaterOneAmongLostRecords() {
        runScenario(1, (cluster, environment) -> {
            var first = new PartitionOrigin(7, 0, 0);
            Node node = cluster.takeOver();
            var commit = new OffsetCommit(/* hasExactEpochs= */ true);
            environment.scheduler().await(node.startCommit(commit, GROUP, 1, 46, LeaderEpochs.NONE));
            node.commitOffset(GROUP, 1, 55);

            storeLineages(node, environment, commit, createEnd(8, 50, first));

            assertThat(readFirstOffset(node, environment)
                            .getResumeOffset(TOPIC, createEnd(8, 150, new PartitionOrigin(8, 50, 0), first)))
                    .isEqualTo(50);
        });
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void laterOffsetBeyondAnEarlierEndIsConfirmedAgain(boolean hasLineageBeforeTheRepair) {
        runScenario(1, (cluster, environment) -> {
            var first = new PartitionOrigin(7, 0, 0);
            var second = new PartitionOrigin(8, 50, 0);
            Node node = cluster.takeOver();
            if (hasLineageBeforeTheRepair) {
                commitWithLineage(node, environment, 40, createEnd(7, 100, first));
                environment.scheduler().sleep(Duration.ofSeconds(1));
            }
            var commit = new OffsetCommit(/* hasExactEpochs= */ true);
            environment.scheduler().await(node.startCommit(commit, GROUP, 1, 60, LeaderEpochs.NONE));
            node.commitOffset(GROUP, 1, 70);

            List<OffsetCommit.Unconfirmed> offsets = commit.listUnconfirmedOffsets();
            for (long endOffset : List.of(60L, 70L)) {
                assertThat(offsets).hasSize(1);
                var ends = Maps.toMap(offsets, _ -> createEnd(8, endOffset, second, first));
                offsets = environment
                        .scheduler()
                        .await(node.groups()
                                .submitOperation(GROUP, PRINCIPAL, group -> OffsetCommit.storeLineages(group, ends)));
            }

            assertThat(offsets).isEmpty();
            assertThat(readFirstOffset(node, environment).getResumeOffset(TOPIC, createEnd(8, 70, second, first)))
                    .isEqualTo(70);
        });
    }

    @Test
    void commitBeyondTheForkAndItsRepetitionFailWithoutAConfirmation() {
        runScenario(1, (cluster, environment) -> {
            PartitionEnds.End end = createEnd(8, 150, new PartitionOrigin(8, 50, 0), new PartitionOrigin(7, 0, 0));
            Node node = cluster.takeOver();
            commitWithLineage(node, environment, 50, end);
            for (int count = 0; count < 2; count++) {
                var commit = new OffsetCommit(/* hasExactEpochs= */ true);
                environment.scheduler().await(node.startCommit(commit, GROUP, 1, 100, LeaderEpochs.NONE));
                assertThatThrownBy(() -> OffsetCommit.checkConfirmations(commit.listUnconfirmedOffsets(), Set.of()))
                        .isInstanceOf(CoordinatorLoadInProgressException.class);
            }
            commitWithLineage(node, environment, 100, end);

            var later = new OffsetCommit(/* hasExactEpochs= */ true);
            environment.scheduler().await(node.startCommit(later, GROUP, 1, 120, LeaderEpochs.NONE));
            OffsetCommit.checkConfirmations(later.listUnconfirmedOffsets(), Set.of());
            assertThat(readFirstOffset(node, environment).getResumeOffset(TOPIC, end))
                    .isEqualTo(120);
        });
    }

    @Test
    void replacedOffsetsDoNotMakeAGroupExceedItsSizeLimit() {
        runScenario(1, (cluster, _) -> {
            Node node = cluster.takeOver();
            for (int serial = 1; serial <= 9; serial++) {
                var topic = new Topic(TOPIC.name(), serial, Topic.State.ACTIVE, 4096, TopicConfig.DEFAULT, 0, 2);
                node.commitOffset(GROUP, topic, 4000, serial);
            }
            assertThat(node.fetchOffsets(GROUP)).hasSize(4000).containsOnly(9L);
        });
    }

    @Test
    void offsetOfARecoveredTopicOutlastsThatOfItsDeletedSuccessor() {
        runScenario(1, (cluster, environment) -> {
            var successor =
                    new Topic(TOPIC.name(), TOPIC.serial() + 1, Topic.State.ACTIVE, 1, TopicConfig.DEFAULT, 0, 2);
            Node first = cluster.takeOver();
            commitWithLineage(first, environment, 40, createEnd(0, 100));
            first.commitOffset(GROUP, successor, 1, 1);
            first.commitOffset(GROUP, successor, 1, 2);
            first.container().close();
            environment.scheduler().sleep(Duration.ofDays(8));
            Node node = cluster.takeOver();
            var metrics = new SimpleMeterRegistry();
            var reader = new GroupMonitor.ClusterReader(
                    () -> List.of(node.container()), (_, _) -> Optional.of(TOPIC), new FixedEnds(0, 100));
            try (var monitor = new GroupMonitor(node.groups(), reader, metrics)) {
                monitor.start();
                environment.scheduler().sleep(Duration.ofMinutes(1));
                assertThat(metrics.find("epochstore.kafka.group.lag").gauges())
                        .singleElement()
                        .satisfies(gauge -> assertThat(gauge.value()).isEqualTo(60));
            }
            CommittedOffset recovered = readFirstOffset(node, environment).selectTopic(TOPIC.serial());
            assertThat(recovered.offset()).isEqualTo(40);
            assertThat(recovered.lineage()).isPresent();

            node.commitOffset(GROUP, 1, 41);
            assertThat(readFirstOffset(node, environment).lineage()).isEqualTo(recovered.lineage());
            assertThat(readFirstOffset(node, environment).replacedOffsets()).isEmpty();
        });
    }

    @Test
    void onlyOldOffsetsThatRetentionHasPassedExpire() {
        runScenario(1, (cluster, environment) -> {
            Node first = cluster.takeOver();
            first.commitOffset("passed", 1, 89);
            first.commitOffset(GROUP, 2, 89);
            first.commitOffset(GROUP, 1, 90);
            first.container().close();
            environment.scheduler().sleep(Duration.ofDays(7));
            Node node = cluster.takeOver();
            node.commitOffset("recent", 1, 89);
            var reader = new GroupMonitor.ClusterReader(
                    () -> List.of(node.container()), (_, _) -> Optional.of(TOPIC), new FixedEnds(90, 100));
            try (var monitor = new GroupMonitor(node.groups(), reader, new SimpleMeterRegistry())) {
                monitor.start();
                environment.scheduler().sleep(Duration.ofMinutes(15));
            }

            assertThat(node.listSegments()).hasSize(2);
            assertThat(node.fetchOffsets(GROUP)).containsExactly(90L);
            assertThat(node.fetchOffsets("recent")).containsExactly(89L);
        });
    }

    @Test
    void lagExcludesRemovedRecords() {
        runScenario(1, (cluster, environment) -> {
            Node node = cluster.takeOver();
            node.commitOffset(GROUP, 3, 40);
            var metrics = new SimpleMeterRegistry();
            var reader = new GroupMonitor.ClusterReader(
                    () -> List.of(node.container()), (_, _) -> Optional.of(TOPIC), new FixedEnds(90, 100));
            try (var monitor = new GroupMonitor(node.groups(), reader, metrics)) {
                monitor.start();
                environment.scheduler().sleep(Duration.ofMinutes(1));
                assertThat(metrics.get("epochstore.kafka.group.lag").gauge().value())
                        .isEqualTo(30);
            }
        });
    }

    @Test
    void monitorAddsTheLineageThatRevealsAReplacedPartition() {
        runScenario(1, (cluster, environment) -> {
            Node node = cluster.takeOver();
            node.commitOffset(GROUP, 1, 40);
            var reader = new GroupMonitor.ClusterReader(
                    () -> List.of(node.container()), (_, _) -> Optional.of(TOPIC), new FixedEnds(0, 100));
            try (var monitor = new GroupMonitor(node.groups(), reader, new SimpleMeterRegistry())) {
                monitor.start();
                environment.scheduler().sleep(Duration.ofMinutes(1));
            }

            CommittedOffset stored = readFirstOffset(cluster.takeOver(), environment);
            assertThat(stored.getResumeOffset(TOPIC, createEnd(0, 100))).isEqualTo(40);
            assertThat(stored.getResumeOffset(TOPIC, createEnd(8, 100, new PartitionOrigin(8, 0, 0))))
                    .isZero();
        });
    }

    /** The topic keeps its id in a repair, and the clock of the first append after it is far behind. */
    @Test
    void storedLineageLowersAnOffsetAfterARepair() {
        runScenario(1, (cluster, environment) -> {
            var first = new PartitionOrigin(7, 0, 0);
            PartitionEnds.End before = createEnd(7, 100, first);
            PartitionEnds.End repaired = createEnd(8, 50, first);
            PartitionEnds.End extended = createEnd(8, 150, new PartitionOrigin(8, 50, 0), first);
            commitWithLineage(cluster.takeOver(), environment, 100, before);
            Node node = cluster.takeOver();
            assertThat(Stream.of(before, repaired, extended))
                    .map(end -> readFirstOffset(node, environment).getResumeOffset(TOPIC, end))
                    .containsExactly(100L, 50L, 50L);

            commitWithLineage(node, environment, 100, repaired);
            assertThat(readFirstOffset(node, environment).getResumeOffset(TOPIC, extended))
                    .as("offset that a consumer has repeated since before the repair")
                    .isEqualTo(50);
            commitWithLineage(node, environment, 100, extended);
            assertThat(readFirstOffset(cluster.takeOver(), environment).getResumeOffset(TOPIC, extended))
                    .isEqualTo(100);
        });
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "-1, 37"})
    void consumersOffsetInAnEarlierTopicOfTheNameIsLowered(int leaderEpoch, long expectedOffset) {
        runScenario(1, (cluster, environment) -> {
            var returned = new Topic(
                    TOPIC.name(),
                    TOPIC.serial(),
                    TOPIC.state(),
                    TOPIC.partitionCount(),
                    TOPIC.config(),
                    /* configVersion= */ 1L << Integer.SIZE,
                    TOPIC.catalogSegmentId());
            PartitionEnds.End empty = createEnd(8, 0).withTopic(returned);

            commitWithLineage(
                    cluster.takeOver(),
                    environment,
                    new OffsetCommit(/* hasExactEpochs= */ false),
                    37,
                    leaderEpoch,
                    empty);

            assertThat(readFirstOffset(cluster.takeOver(), environment)
                            .getResumeOffset(TOPIC, createEnd(8, 100, new PartitionOrigin(8, 0, 0))))
                    .isEqualTo(expectedOffset);
        });
    }

    @Test
    void offsetWithoutLineageIsLoweredAfterARepair() {
        var committed = new CommittedOffset(
                new TopicPartition(TOPIC.name(), 0), TOPIC.getId(), 100, -1, "", 1000, Optional.empty(), List.of());
        SegmentDescription.Builder segment = SegmentDescription.newBuilder();
        var suspended = new PartitionEnds.End(segment.setSuspended(true).build(), 50, List.of());
        var reopened = new PartitionEnds.End(
                segment.clear().setFork(ForkDescription.getDefaultInstance()).build(),
                150,
                List.of(new PartitionOrigin(8, 50, 2000), new PartitionOrigin(7, 0, 500)));
        assertThat(committed.getResumeOffset(TOPIC, suspended)).isEqualTo(50);
        assertThat(committed.getResumeOffset(TOPIC, reopened)).isEqualTo(50);
    }

    private static PartitionEnds.End createEnd(long segmentId, long endOffset, PartitionOrigin... origins) {
        return new PartitionEnds.End(
                SegmentDescription.newBuilder().setSegmentId(segmentId).build(), endOffset, List.of(origins));
    }

    private static void commitWithLineage(Node node, Environment environment, long offset, PartitionEnds.End end) {
        commitWithLineage(
                node, environment, new OffsetCommit(/* hasExactEpochs= */ true), offset, LeaderEpochs.NONE, end);
    }

    private static void commitWithLineage(
            Node node,
            Environment environment,
            OffsetCommit commit,
            long offset,
            int leaderEpoch,
            PartitionEnds.End end) {
        environment.scheduler().sleep(Duration.ofSeconds(1));
        environment.scheduler().await(node.startCommit(commit, GROUP, 1, offset, leaderEpoch));
        storeLineages(node, environment, commit, end);
    }

    private static void storeLineages(Node node, Environment environment, OffsetCommit commit, PartitionEnds.End end) {
        environment
                .scheduler()
                .await(node.groups()
                        .submitOperation(
                                GROUP,
                                PRINCIPAL,
                                group -> OffsetCommit.storeLineages(
                                        group, Maps.toMap(commit.listUnconfirmedOffsets(), _ -> end))));
    }

    private static CommittedOffset readFirstOffset(Node node, Environment environment) {
        return environment
                .scheduler()
                .await(node.groups().submitAction(GROUP, PRINCIPAL, Group::listOffsets))
                .getFirst();
    }

    private record FixedEnds(long startOffset, long endOffset) implements PartitionEnds {
        @Override
        public End readEnd(Topic topic, int partitionIndex, Deadline deadline) {
            return new End(SegmentDescription.getDefaultInstance(), endOffset, List.of());
        }

        @Override
        public long readStartOffset(End end, Deadline deadline) {
            return startOffset;
        }
    }

    private static void runScenario(long seed, BiConsumer<SimulatedCoordinators, Environment> scenario) {
        var simulation = new Simulation(seed, 20_000_000);
        simulation.run(environment -> {
            var cluster = new SimulatedCoordinators(simulation, environment, CAPACITY_BYTES);
            scenario.accept(cluster, environment);
            cluster.closeAndAssertNoLeaks();
        });
    }

    private static CompletableFuture<JoinGroupResponseData> startJoin(
            Node node, String groupId, String memberId, int metadataBytes) {
        return startJoin(node, PRINCIPAL, groupId, memberId, metadataBytes);
    }

    /** Returns the number of new groups that {@code principal} can fill with one member each. Their rebalances stay pending. */
    private static int countJoinsUntilRefusal(Node node, String principal) {
        for (int count = 0; ; count++) {
            String groupId = principal + count;
            try {
                String memberId = node.scheduler()
                        .await(startJoin(node, principal, groupId, "", 0))
                        .memberId();
                CompletableFuture<?> join = startJoin(node, principal, groupId, memberId, 100_000);
                if (node.scheduler().awaitCompletion(join, Duration.ofMillis(1))) {
                    node.scheduler().await(join);
                }
            } catch (CoordinatorNotAvailableException _) {
                return count;
            }
        }
    }

    private static CompletableFuture<JoinGroupResponseData> startJoin(
            Node node, String principal, String groupId, String memberId, int metadataBytes) {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(groupId)
                .setMemberId(memberId)
                .setProtocolType("test")
                .setSessionTimeoutMs(10_000)
                .setRebalanceTimeoutMs(10_000);
        request.protocols()
                .add(new JoinGroupRequestProtocol().setName("protocol").setMetadata(new byte[metadataBytes]));
        return node.groups().submitOperation(groupId, principal, group -> group.joinMember(MEMBER, request));
    }

    /** Each commit sets a prefix of the partitions to a higher offset, so any state that is the result of whole commits is descending. */
    private static void runClient(
            SimulatedCoordinators cluster, String groupId, RandomChoices choices, Scheduler scheduler) {
        long[] minOffsets = new long[20];
        long nextOffset = 1;
        int answerCount = 0;
        while (answerCount < 15) {
            Node node = choices.drawOneIn(3)
                    ? cluster.nodes.get(Math.max(0, cluster.nodes.size() - 2))
                    : cluster.nodes.getLast();
            List<CompletableFuture<?>> commits = new ArrayList<>();
            for (int count = choices.random().nextInt(6); count > 0; count--) {
                int partitionCount = choices.drawOneIn(5)
                        ? minOffsets.length
                        : 1 + choices.random().nextInt(3);
                long offset = nextOffset++;
                commits.add(node.startCommit(groupId, partitionCount, offset)
                        .thenRun(() -> IntStream.range(0, partitionCount)
                                .forEach(index -> minOffsets[index] = Math.max(minOffsets[index], offset))));
            }
            if (choices.drawOneIn(2)) {
                commits.forEach(scheduler::awaitCompletion);
            }
            long[] expected = minOffsets.clone();
            try {
                List<Long> offsets = node.fetchOffsets(groupId);
                assertThat(offsets).isSortedAccordingTo(Comparator.reverseOrder());
                for (int index = 0; index < expected.length; index++) {
                    long offset = index < offsets.size() ? offsets.get(index) : 0;
                    assertThat(offset).as("offset of partition %d", index).isBetween(expected[index], nextOffset - 1);
                    minOffsets[index] = Math.max(minOffsets[index], offset);
                }
                answerCount++;
            } catch (NotCoordinatorException | CoordinatorLoadInProgressException | ContainerException _) {
                scheduler.sleep(Duration.ofMillis(100));
            }
            commits.forEach(scheduler::awaitCompletion);
        }
    }
}
