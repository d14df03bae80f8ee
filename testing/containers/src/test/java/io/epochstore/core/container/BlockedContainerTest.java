package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.core.state.epoch.DamageRegistry;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that cannot finish must be reported, and must not stop other work. */
class BlockedContainerTest {
    private static final BucketLayout LAYOUT = BucketLayout.of(3);
    private static final int FAILED_BUCKET = 2;
    private static final int CONTAINER_COUNT = 32;

    /** Admits one takeover at a time. */
    private static final ContainerConfig CONFIG = ContainerConfig.DEFAULT.withMemory(new MemorySettings(
            1 << 30, 1 << 28, 1 << 24, 1 << 24, 1 << 24, 1 << 20, 1 << 20, 1 << 24, /* takeoverBytes= */ 200_000));

    /** Takes all containers over during a bucket outage, and returns their states by whether they use that bucket. */
    private static ListMultimap<Boolean, ContainerStatus.State> takeOverDuringOutage(TestCluster cluster) {
        SimulatedBuckets buckets = cluster.useBuckets(3, 0);
        cluster.containerCount = CONTAINER_COUNT;
        List<TakeoverHint> hints = new ArrayList<>();
        List<Boolean> usesBucket = new ArrayList<>();
        for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
            Container owner = cluster.createContainer("a", containerId);
            cluster.await(owner.open(TakeoverHint.NONE));
            cluster.createSegment(owner, "truck");
            hints.add(owner.getStatus().hint());
            owner.close();
            usesBucket.add(Stream.concat(
                            cluster.findKeys(ChunkKey.formatContainerPrefix(containerId)).stream(),
                            Stream.of(new EpochKey(containerId, 2).format()))
                    .anyMatch(key -> LAYOUT.locate(key) == FAILED_BUCKET));
        }
        List<Container> successors = IntStream.range(0, CONTAINER_COUNT)
                .mapToObj(containerId -> cluster.createContainer("b", containerId))
                .toList();
        cluster.sleepMillis(1000);
        buckets.loseBucket(FAILED_BUCKET);
        cluster.injectFault(request -> LAYOUT.locate(request.key()) == FAILED_BUCKET, TestCluster.TRANSIENT_FAILURE);
        for (int containerId = 0; containerId < CONTAINER_COUNT; containerId++) {
            var _ = successors.get(containerId).open(hints.get(containerId));
        }
        cluster.sleepMillis(90_000);
        ListMultimap<Boolean, ContainerStatus.State> states = ArrayListMultimap.create();
        Streams.forEachPair(
                usesBucket.stream(),
                successors.stream().map(successor -> successor.getStatus().state()),
                states::put);
        return states;
    }

    @Test
    void bucketOutageStopsNoTakeoverOfAContainerInOtherBuckets() {
        runScenario(
                CONFIG,
                2,
                cluster -> assertThat(takeOverDuringOutage(cluster).get(false))
                        .containsOnly(ContainerStatus.State.SERVING));
    }

    @Test
    void bucketOutageStopsNoTakeoverOfAContainerInThatBucket() {
        runScenario(CONFIG, 1, cluster -> {
            List<ContainerStatus.State> states = takeOverDuringOutage(cluster).get(true);
            KnownBug.expectFailure(
                    "bug-bucket-outage-stops-takeovers",
                    () -> assertThat(states).containsOnly(ContainerStatus.State.SERVING));
        });
    }

    @Test
    void lostLogBucketSuspendsNoTakeover() {
        runScenario(CONFIG, 1, cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            ObjectStore objects = cluster.store.connect("a", cluster.environment, cluster.allocator);
            BucketDirectory directory = buckets.openDirectory(objects, cluster.environment);
            var takeoverObjects = new TakeoverObjectStore(objects, directory, cluster.environment.clock());
            String key = new LogKey(CONTAINER_ID, 1, 0, FAILED_BUCKET).format();
            var release = new CompletableFuture<Void>();
            cluster.sleepMillis(1000);
            buckets.loseBucket(FAILED_BUCKET);
            cluster.injectFault(request -> request.key().equals(key), new StoreFault.Hold(release));
            CompletableFuture<Boolean> read =
                    cluster.environment.scheduler().fork("recheck", () -> takeoverObjects.exists(key));
            cluster.sleepMillis(60_000);

            assertThat(directory.isReachable(FAILED_BUCKET)).isFalse();
            assertThat(takeoverObjects.findBlockingBucket()).isEmpty();
            release.complete(null);
            cluster.await(read);
        });
    }

    /** The budget holds at most two of the three large logs, so they take turns until their checkpoints succeed. */
    @Test
    void inheritedLogsThatCannotCheckpointStopNoOtherTakeover() {
        runScenario(CONFIG, 1, cluster -> {
            cluster.containerCount = CONTAINER_COUNT;
            CompletableFuture<Void> release = cluster.holdCreates("b", "/pack/");
            List<Container> large = new ArrayList<>();
            List<CompletableFuture<ContainerStatus>> largeTakeovers = new ArrayList<>();
            for (int containerId = 0; containerId < CONTAINER_ID; containerId++) {
                writeLog(cluster, containerId, /* appendCount= */ 5000);
                large.add(cluster.createContainer("b", containerId));
                largeTakeovers.add(large.getLast().open(TakeoverHint.NONE));
            }
            cluster.sleepMillis(5000);
            Container small = cluster.createContainer("a", CONTAINER_ID + 1);
            cluster.await(small.open(TakeoverHint.NONE));
            TestCluster.Writer smallWriter = cluster.createSegment(small, "truck");
            LongStream.rangeClosed(1, 40)
                    .forEach(sequence -> cluster.append(small, smallWriter.newAppend(sequence, "x")));
            small.close();
            List<Container> others = IntStream.range(CONTAINER_ID, CONTAINER_COUNT)
                    .mapToObj(containerId -> cluster.createContainer("b", containerId))
                    .toList();
            List<CompletableFuture<ContainerStatus>> opened = others.stream()
                    .map(container -> container.open(TakeoverHint.NONE))
                    .toList();
            cluster.sleepMillis(60_000);

            assertThat(opened).allSatisfy(takeover -> assertThat(takeover).isCompleted());
            assertThat(cluster.readAll(others.get(1), smallWriter)).isEqualTo("x".repeat(40));
            assertThat(large).anyMatch(container -> container.getStatus().state() == ContainerStatus.State.OPENING);
            release.complete(null);
            largeTakeovers.forEach(cluster::await);
        });
    }

    @Test
    void largeLogIsTakenOverWhileOthersCannotCheckpoint() {
        runScenario(CONFIG, 1, cluster -> {
            writeLog(cluster, CONTAINER_ID, /* appendCount= */ 5000);
            exhaustTakeoverBudget(cluster, /* failingKeyPattern= */ "c[01]/.*/pack/.*");

            var takeover = cluster.createContainer("b", CONTAINER_ID).open(TakeoverHint.NONE);

            assertTakeoverEndsDuringFaults(cluster, takeover);
        });
    }

    @Test
    void takeoverWhosePutsFailReleasesItsMemory() {
        runScenario(CONFIG, 1, cluster -> {
            exhaustTakeoverBudget(cluster, /* failingKeyPattern= */ "c[01]/.*/pack/.*|c2/.*");
            var failingTakeover = cluster.createContainer("b", 2).open(TakeoverHint.NONE);
            cluster.sleepMillis(5000);

            var takeover = cluster.createContainer("b", CONTAINER_ID).open(TakeoverHint.NONE);

            cluster.sleepMillis(10_000);
            assertThat(takeover).isCompleted();
            cluster.clearFaults();
            cluster.await(failingTakeover);
        });
    }

    @Test
    void repeatedlyFailingTakeoversDoNotPrecedeANewOne() {
        runScenario(CONFIG, 1, cluster -> {
            cluster.containerCount = CONTAINER_COUNT;
            exhaustTakeoverBudget(cluster, /* failingKeyPattern= */ "c[01]/.*/pack/.*|c1[0-9]/.*");
            List<CompletableFuture<ContainerStatus>> failingTakeovers = startTenTakeovers(cluster);
            cluster.sleepMillis(600_000);

            var takeover = cluster.createContainer("b", CONTAINER_ID).open(TakeoverHint.NONE);

            cluster.sleepMillis(10_000);
            assertThat(takeover).isCompleted();
            cluster.clearFaults();
            failingTakeovers.forEach(cluster::await);
        });
    }

    @Test
    void takeoversWithSlowPutsAllComplete() {
        runScenario(CONFIG, 2, cluster -> {
            cluster.containerCount = CONTAINER_COUNT;
            exhaustTakeoverBudget(cluster, /* failingKeyPattern= */ "c[01]/.*/pack/.*");
            cluster.store.setFaultInjector(request -> {
                if (request.operation() != StoreRequest.Operation.CREATE) {
                    return new StoreFault.None();
                }
                return request.key().contains("/pack/")
                        ? TestCluster.TRANSIENT_FAILURE
                        : new StoreFault.Delay(Duration.ofSeconds(5));
            });

            List<CompletableFuture<ContainerStatus>> takeovers = startTenTakeovers(cluster);

            cluster.sleepMillis(5000);
            assertThat(takeovers).noneMatch(CompletableFuture::isDone);
            cluster.sleepMillis(55_000);
            assertThat(takeovers).allSatisfy(takeover -> assertThat(takeover).isCompleted());
            cluster.clearFaults();
        });
    }

    @Test
    void stalledCheckpointsOfOneInheritedLogLeaveRecoveryMemory() {
        assertThat(canCheckpointBesideStalledInheritedLogs(/* stalledCount= */ 1))
                .isTrue();
    }

    @Test
    void stalledCheckpointsOfSeveralInheritedLogsLeaveRecoveryMemory() {
        boolean checkpointed = canCheckpointBesideStalledInheritedLogs(/* stalledCount= */ 2);

        assertThat(checkpointed).isTrue();
    }

    /** Each log needs four checkpoints, of which the recovery budget holds two, as with 240 MB by default. */
    private static boolean canCheckpointBesideStalledInheritedLogs(int stalledCount) {
        ContainerConfig config = ContainerConfig.DEFAULT
                .withMemory(new MemorySettings(
                        1 << 30, 1 << 28, /* recoveryBytes= */ 250_000, 1 << 24, 1 << 24, 1 << 20, 1 << 20, 1 << 24))
                .withCheckpoint(
                        new CheckpointSettings(/* logBytes= */ 120_000, 192, Duration.ofSeconds(15), 36_000_000, 8));
        var checkpointed = new AtomicBoolean();
        runScenario(config, 1, cluster -> {
            cluster.injectFault(
                    request -> request.key().contains("/pack/")
                            && !request.key().startsWith(ChunkKey.formatEpochPrefix(stalledCount, 2)),
                    TestCluster.TRANSIENT_FAILURE);
            List<CompletableFuture<Void>> checkpoints = new ArrayList<>();
            for (int containerId = 0; containerId <= stalledCount; containerId++) {
                Container owner = cluster.createContainer("a", containerId);
                cluster.await(owner.open(TakeoverHint.NONE));
                TestCluster.Writer writer = cluster.createSegment(owner, "truck");
                LongStream.rangeClosed(1, 4)
                        .forEach(sequence -> cluster.append(owner, writer.newAppend(sequence, "x".repeat(100_000))));
                owner.close();
                Container successor = cluster.createContainer("b", containerId);
                cluster.await(successor.open(TakeoverHint.NONE));
                checkpoints.add(successor.checkpointNow());
                cluster.sleepMillis(30_000);
            }

            checkpointed.set(checkpoints.getLast().isDone());
            cluster.clearFaults();
            checkpoints.forEach(cluster::await);
        });
        return checkpointed.get();
    }

    /** Opens containers 10 to 19 on node b. */
    private static List<CompletableFuture<ContainerStatus>> startTenTakeovers(TestCluster cluster) {
        return IntStream.range(10, 20)
                .mapToObj(
                        containerId -> cluster.createContainer("b", containerId).open(TakeoverHint.NONE))
                .toList();
    }

    /** Makes node b inherit large logs of containers 0 and 1, while its PUTs of keys that match {@code failingKeyPattern} fail. */
    private static void exhaustTakeoverBudget(TestCluster cluster, String failingKeyPattern) {
        cluster.injectFault(
                request -> request.operation() == StoreRequest.Operation.CREATE
                        && request.clientName().equals("b")
                        && request.key().matches(failingKeyPattern),
                TestCluster.TRANSIENT_FAILURE);
        for (int containerId = 0; containerId < 2; containerId++) {
            writeLog(cluster, containerId, /* appendCount= */ 5000);
            cluster.await(cluster.createContainer("b", containerId).open(TakeoverHint.NONE));
        }
    }

    private static void assertTakeoverEndsDuringFaults(
            TestCluster cluster, CompletableFuture<ContainerStatus> takeover) {
        cluster.sleepMillis(120_000);
        assertThat(takeover).isDone();
        cluster.clearFaults();
        cluster.await(takeover);
    }

    /** The budget admits a takeover but cannot grant its log reads until the large log is evicted. */
    @Test
    void admissionsDoNotPostponeAnEviction() {
        ContainerConfig config = ContainerConfig.DEFAULT.withMemory(new MemorySettings(
                1 << 30, 1 << 28, 1 << 24, 1 << 24, 1 << 24, 1 << 20, 1 << 20, 1 << 24, /* takeoverBytes= */ 270_000));
        runScenario(config, 1, cluster -> {
            cluster.containerCount = CONTAINER_COUNT;
            writeLog(cluster, 0, /* appendCount= */ 10_000);
            IntStream.range(1, CONTAINER_COUNT)
                    .forEach(containerId -> writeLog(cluster, containerId, /* appendCount= */ 0));
            CompletableFuture<Void> release = cluster.holdCreates("b", "/pack/");
            CompletableFuture<ContainerStatus> largeTakeover =
                    cluster.createContainer("b", 0).open(TakeoverHint.NONE);
            List<CompletableFuture<ContainerStatus>> takeovers = new ArrayList<>();
            for (int containerId = 1; containerId < CONTAINER_COUNT; containerId++) {
                // The eviction timers must expire in the order of admission.
                cluster.sleepMillis(1);
                takeovers.add(cluster.createContainer("b", containerId).open(TakeoverHint.NONE));
            }
            cluster.await(largeTakeover);
            cluster.sleepMillis(1900);
            assertThat(takeovers).as("takeovers before the stall timeout").noneMatch(CompletableFuture::isDone);

            // A takeover needs about 0.5 s. One for each stall timeout of 3 s would take over 90 s.
            cluster.sleepMillis(25_000);

            assertThat(takeovers).allSatisfy(takeover -> assertThat(takeover).isCompleted());
            release.complete(null);
        });
    }

    /** Leaves an epoch whose live log has one segment and {@code appendCount} appends. */
    private static void writeLog(TestCluster cluster, int containerId, int appendCount) {
        Container owner = cluster.createContainer("a", containerId);
        cluster.await(owner.open(TakeoverHint.NONE));
        TestCluster.Writer writer = cluster.createSegment(owner, "truck");
        LongStream.rangeClosed(1, appendCount)
                .mapToObj(sequence -> cluster.startAppend(owner, writer.newAppend(sequence, "x")))
                .toList()
                .forEach(cluster::await);
        owner.close();
    }

    @Test
    void ownerServesWhileAJournalRecordDelaysItsRenewal() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(2, 0);
            Container owner = cluster.openContainer("a");
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            CompletableFuture<Void> release = cluster.holdCreates("a", "/E1/journal/");
            cluster.sleepMillis(20_000);
            buckets.addChunkBucket();
            cluster.sleepMillis(10_000);

            cluster.append(owner, writer.newAppend(1, "served"));
            assertThat(cluster.readAll(owner, writer)).isEqualTo("served");

            release.complete(null);
            cluster.sleepMillis(20_000);
            assertThat(owner.getStatus().epoch()).isGreaterThan(1);
        });
    }

    @Test
    void ownerServesIfItsJournalBucketFailsDuringTheRenewalOfAFullJournal() {
        runScenario(ContainerConfig.DEFAULT.withJournalRecordsPerEpoch(16), cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("a");
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            var releaseLog = new CompletableFuture<Void>();
            var releaseLastCopy = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() != StoreRequest.Operation.CREATE) {
                    return new StoreFault.None();
                }
                if (request.key().contains("/log/")) {
                    return new StoreFault.Hold(request.key().endsWith(".b3") ? releaseLastCopy : releaseLog);
                }
                return releaseLog.isDone() ? TestCluster.TRANSIENT_FAILURE : new StoreFault.None();
            });
            CompletableFuture<Long> first = cluster.startAppend(owner, writer.newAppend(1, "x"));
            while (owner.getStatus().hint().journalOffset() <= 16) {
                var _ = owner.auditNow(Format.FIRST_EPOCH);
                cluster.sleepMillis(1000);
            }
            cluster.sleepMillis(1000);
            CompletableFuture<Long> second = cluster.startAppend(owner, writer.newAppend(2, "y"));

            // A slot whose last copy is late starts a journal record.
            buckets.loseBucket(0);
            releaseLog.complete(null);
            cluster.sleepMillis(1000);
            releaseLastCopy.complete(null);
            cluster.sleepMillis(5000);
            assertThat(first).isCompletedWithValue(0L);
            assertThat(second).isCompletedWithValue(1L);
            assertThat(owner.getStatus().epoch()).isEqualTo(1);

            buckets.restoreBucket();
            cluster.clearFaults();
            cluster.sleepMillis(20_000);
            assertThat(owner.getStatus().epoch()).isGreaterThan(1);
            assertThat(cluster.readAll(owner, writer)).isEqualTo("xy");
        });
    }

    /** The 40 appends exceed the log's window, so that the renewal finds an open chunk. */
    @ParameterizedTest
    @ValueSource(ints = {1, 40})
    void ownerServesIfItsJournalBucketFailsAfterItsRenewalHasStoppedTheEpoch(int pendingCount) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("a");
            TestCluster.Writer writer = cluster.createSegment(owner, "truck");
            var releaseLog = new CompletableFuture<Void>();
            var releaseLastCopy = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request -> {
                if (request.operation() != StoreRequest.Operation.CREATE) {
                    return new StoreFault.None();
                }
                if (request.key().contains("/log/")) {
                    return new StoreFault.Hold(request.key().endsWith(".b3") ? releaseLastCopy : releaseLog);
                }
                return releaseLog.isDone() ? TestCluster.TRANSIENT_FAILURE : new StoreFault.None();
            });
            List<CompletableFuture<Long>> appends = new ArrayList<>();
            while (appends.size() < pendingCount) {
                appends.add(cluster.startAppend(owner, writer.newAppend(appends.size() + 1, "x")));
                cluster.sleepMillis(300);
            }
            buckets.addChunkBucket();
            cluster.sleepMillis(8000);
            appends.add(cluster.startAppend(owner, writer.newAppend(pendingCount + 1, "y")));
            CompletableFuture<?> query = owner.getSegmentInfo("truck");
            cluster.sleepMillis(1000);
            assertThat(query).as("queued by the renewal").isNotDone();
            assertThat(appends).noneMatch(CompletableFuture::isDone);

            // A slot whose last copy is late starts a journal record.
            buckets.loseBucket(0);
            releaseLog.complete(null);
            cluster.sleepMillis(1000);
            releaseLastCopy.complete(null);
            cluster.sleepMillis(5000);
            assertThat(appends).allMatch(CompletableFuture::isDone);
            assertThat(query).isCompleted();
            assertThat(appends.getLast()).isCompletedWithValue((long) pendingCount);

            buckets.restoreBucket();
            cluster.clearFaults();
            cluster.sleepMillis(20_000);
            assertThat(owner.getStatus().epoch()).isGreaterThan(1);
            owner.close();
            assertThat(cluster.readAll(cluster.openContainer("b"), writer)).isEqualTo("x".repeat(pendingCount) + "y");
        });
    }

    @Test
    void stalledRenewalIsReportedAsAWait() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(2, 0);
            Container owner = cluster.openContainer("a");
            var _ = cluster.holdCreates("a", "/epoch/");
            buckets.addChunkBucket();
            cluster.sleepMillis(10_000);

            assertThat(owner.getStatus().commitPending()).isTrue();
        });
    }

    @Test
    void deniedDeletionFailsARequestedCollectionPermanently() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("a");
            cluster.createSegment(owner, "truck");
            cluster.injectFault(request -> request.operation() == StoreRequest.Operation.DELETE, TestCluster.REJECTION);

            cluster.assertFailure(ErrorCode.INTERNAL, owner.collectNow());
        });
    }

    @Test
    void requestedCompactionFailsWhileBytesRemainInALogChunk() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            cluster.append(first, cluster.createSegment(first, "truck").newAppend(1, "payload"));
            first.close();
            byte[] chunk = requireNonNull(cluster.getObjects().get("c3/E1/log/O2"));
            chunk[chunk.length - 1] ^= 1;

            cluster.assertFailure(
                    ErrorCode.DATA_CORRUPTED, cluster.openContainer("b").compactNow());
        });
    }

    @Test
    void compactionAvoidsTheDamagedRangesThatTheRegistryDrops() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            var damage = new DamageRegistry(CONTAINER_ID, cluster.environment.clock());
            var pack = new PackKey(CONTAINER_ID, 1, 0);
            LongStream.range(0, 1500)
                    .forEach(segmentId -> damage.addFailure(new UnreadableRangeException(
                            new CorruptObjectException(pack, "CRC32C mismatch"), segmentId, 0, 1)));

            assertThat(LongStream.range(0, 1500)).allMatch(segmentId -> damage.overlapsDamage(pack, segmentId, 0, 1));
        });
    }
}
