package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CLUSTER;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.REJECTION;
import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.read.range.ExtentReader;
import io.epochstore.core.tools.inspect.RetirementCheck;
import io.epochstore.core.tools.inspect.StoredSegment;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage and races in a cluster of several buckets, where the copies of a slot differ. */
class LogCopyDamageTest {
    private static final String SECOND_RECORD = "c3/epoch/E2";

    @Test
    void lostLatestEpochRecordIsDetectedInAnyFormatBucket() {
        runScenario(cluster -> {
            cluster.useBuckets(3, 0);
            Writer writer = cluster.createSegment(cluster.openContainer("first"), "a");
            appendAndStop(cluster, cluster.openContainer("second"), writer);
            byte[] lostRecord = cluster.getObjects().remove(SECOND_RECORD);

            Container next = cluster.createContainer("next", CONTAINER_ID);
            CompletableFuture<ContainerStatus> opened = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(10_000);

            assertThat(cluster.findKeys(SECOND_RECORD)).isEmpty();
            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
            cluster.getObjects().put(SECOND_RECORD, lostRecord);
            cluster.await(opened);
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void takeoverWaitsForTheUnreachableBucketOfTheOnlyCopy(int bucket) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            appendAndStop(cluster, owner, writer);
            String suffix = ".b" + bucket;
            cluster.getObjects().keySet().removeIf(key -> key.startsWith("c3/E1/log/O0.") && !key.endsWith(suffix));
            buckets.loseBucket(bucket);
            cluster.injectFault(request -> request.key().endsWith(suffix), TRANSIENT_FAILURE);

            Container next = cluster.createContainer("next", CONTAINER_ID);
            CompletableFuture<ContainerStatus> opened = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(60_000);
            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.OPENING);

            buckets.restoreBucket();
            cluster.clearFaults();
            cluster.await(opened);
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
        });
    }

    /** A late contender seals the copy that was never written, and the one that its bucket has lost. */
    @Test
    void inheritedSlotIsReadFromItsOnlyCopyBesideTwoSeals() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            appendAndStop(cluster, owner, writer);
            cluster.openContainer("successor").close();
            for (int bucket : List.of(1, 2)) {
                var copy = new LogKey(CONTAINER_ID, 1, 2, bucket);
                assertThat(cluster.getObjects().put(copy.format(), Envelope.encodeSeal(CLUSTER.clusterId(), copy)))
                        .isNotNull();
            }

            Container next = cluster.createContainer("next", CONTAINER_ID);
            var _ = next.open(TakeoverHint.NONE);
            cluster.sleepMillis(10_000);

            assertThat(next.getStatus().state()).isEqualTo(ContainerStatus.State.SERVING);
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void corruptCopiesBesideAnUnreachableOneAreReportedAsCorrupt() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            appendAndStop(cluster, owner, writer);
            cluster.findKeys("c3/E1/log/O2.").forEach(key -> corruptPayload(cluster, key));
            Container next = cluster.openContainer("next");
            cluster.await(next.checkpointNow());
            buckets.loseBucket(1);
            cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);
            cluster.sleepMillis(20_000);

            assertThatThrownBy(() -> cluster.readAll(next, writer))
                    .hasMessageFindingMatch("c3/E1/log/O2.b[23] is corrupt");
            cluster.clearFaults();
        });
    }

    /** The next epoch's record does not list such a chunk, but a damaged extent may still name it. */
    @Test
    void copiesOfAChunkThatItsOwnEpochCheckpointedAreListedInAllLogBuckets() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.await(owner.checkpointNow());
            cluster.openContainer("next");
            ObjectStore objects = cluster.store.connect("command", cluster.environment, cluster.allocator);
            MonitoredBuckets directory = buckets.openDirectory(objects, cluster.environment);
            var store = new ContainerStore(objects, directory, CLUSTER.clusterId(), CONTAINER_ID, Rereader.NONE);
            cluster.sleepMillis(1000);
            var key = new LogKey(CONTAINER_ID, 1, 0, 3);

            List<LogKey> copies = ExtentReader.listCopies(store, key);

            assertThat(copies).startsWith(key).containsAll(key.listCopies(List.of(1, 2, 3)));
        });
    }

    @Test
    void damagedExtentIsCompactedWithoutTheBucketThatItNames() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            appendAndStop(cluster, owner, writer);
            Container next = checkpointDamagedExtent(cluster, () -> {
                buckets.loseBucket(1);
                cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);
                cluster.sleepMillis(20_000);
            });

            cluster.await(next.compactNow());

            cluster.getObjects().keySet().removeIf(key -> key.startsWith("c3/E1/log/O2."));
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
            cluster.clearFaults();
        });
    }

    /** A batch holds its part of the node's compaction memory until it ends. */
    @Test
    void compactionOfADamagedExtentEndsWhileTheContainersGetsFailInTheLogBuckets() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            appendAndStop(cluster, owner, writer);
            Container next = checkpointDamagedExtent(cluster, () -> {});
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.READ
                            && request.key().matches("c3/.*\\.b[123]"),
                    TRANSIENT_FAILURE);

            var compaction = next.compactNow();
            cluster.sleepMillis(600_000);

            assertThat(compaction).isDone();
            cluster.clearFaults();
            cluster.sleepMillis(60_000);
            cluster.await(next.compactNow());
            cluster.getObjects().keySet().removeIf(key -> key.startsWith("c3/E1/log/O2."));
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
        });
    }

    @Test
    void fsckReadsADamagedExtentWithoutTheBucketThatItNames() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            appendAndStop(cluster, owner, cluster.createSegment(owner, "a"));
            checkpointDamagedExtent(cluster, () -> {
                        buckets.loseBucket(1);
                        cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);
                        cluster.sleepMillis(20_000);
                    })
                    .close();
            ObjectStore objects = cluster.store.connect("fsck", cluster.environment, cluster.allocator);
            BucketDirectory directory = buckets.openDirectory(objects, cluster.environment);
            cluster.sleepMillis(20_000);

            FsckReport report =
                    new Fsck(objects, directory, TestCluster.CLUSTER, cluster.environment, FsckOptions.FULL).run();

            assertThat(report.problems()).isEmpty();
            assertThat(report.verifiedBytes()).isEqualTo("one".length());
            cluster.clearFaults();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void compactionOrDeletionOfADamagedExtentReleasesAllCopies(boolean deletesSegment) {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            appendAndStop(cluster, owner, writer);
            Container next = checkpointDamagedExtent(cluster, () -> {});
            assertThat(cluster.findKeys("c3/E1/log/O2.")).hasSize(3);

            CompletableFuture<?> release = deletesSegment ? next.deleteSegment(writer.segmentId()) : next.compactNow();
            cluster.await(release);
            cluster.await(next.collectNow());

            assertThat(cluster.findKeys("c3/E1/log/O2.")).isEmpty();
        });
    }

    /** Returns a successor whose checkpoint found every copy of slot 2 corrupt, and named that in bucket 1. The copies are intact again. */
    private static Container checkpointDamagedExtent(TestCluster cluster, Runnable beforeRestore) {
        Map<String, byte[]> intactCopies = new HashMap<>();
        for (String key : cluster.findKeys("c3/E1/log/O2.")) {
            intactCopies.put(key, requireNonNull(cluster.getObjects().get(key)).clone());
            corruptPayload(cluster, key);
        }
        assertThat(intactCopies).hasSize(3);
        cluster.injectFault(
                request -> request.key().matches("c3/E1/log/O2.b[23]"), new StoreFault.Delay(Duration.ofMillis(500)));
        Container next = cluster.openContainer("next");
        cluster.await(next.checkpointNow());
        cluster.clearFaults();
        beforeRestore.run();
        cluster.getObjects().putAll(intactCopies);
        return next;
    }

    @Test
    void repairUsesAnIntactCopy() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            appendAndStop(cluster, owner, writer);
            corruptPayload(cluster, "c3/E1/log/O2.b1");

            cluster.repairContainer(buckets);

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @Test
    void fsckReportsEachCorruptCopyAndExportUsesTheIntactOne() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            appendAndStop(cluster, owner, cluster.createSegment(owner, "a"));
            corruptPayload(cluster, "c3/E1/log/O2.b1");
            corruptPayload(cluster, "c3/E1/log/O2.b2");

            assertThat(cluster.runFsck().problems())
                    .extracting(Problem::subject)
                    .containsExactlyInAnyOrder("c3/E1/log/O2.b1", "c3/E1/log/O2.b2");
            assertThat(exportText(cluster.openStoredSegment("a"))).isEqualTo("one");
        });
    }

    @Test
    void repairOmitsAFencedCopyBesideTwoSeals() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container fenced = cluster.openContainer("fenced");
            Writer writer = cluster.createSegment(fenced, "a");
            storeOnlyFirstCopy(cluster, fenced, writer);
            cluster.injectFault(request -> request.key().endsWith("E1/log/O2.b1"), TRANSIENT_FAILURE);
            Container owner = cluster.openContainer("owner");
            cluster.append(owner, writer.newAppend(1, "one"));
            owner.close();
            cluster.sleepMillis(1000);
            cluster.clearFaults();
            // Any surviving record of the successor would state where the log ends.
            cluster.getObjects()
                    .keySet()
                    .removeIf(key -> key.equals(SECOND_RECORD) || key.startsWith("c3/E2/journal/"));

            cluster.injectFault(request -> request.key().endsWith("E1/log/O2.b3"), TRANSIENT_FAILURE);
            assertThatThrownBy(() -> cluster.repairContainer(buckets)).hasMessageContaining("does not answer");
            cluster.clearFaults();
            cluster.repairContainer(buckets);

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @Test
    void checkpointKeepsTheIntactCopyInABucketThatRefusesReads() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.injectFault(request -> request.key().endsWith(".b3"), TRANSIENT_FAILURE);
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.sleepMillis(1000);
            cluster.clearFaults();
            cluster.append(owner, writer.newAppend(2, "two"));
            owner.close();
            corruptPayload(cluster, "c3/E1/log/O2.b1");
            cluster.injectFault(request -> request.key().equals("c3/E1/log/O2.b2"), REJECTION);

            Container next = cluster.openContainer("next");
            CompletableFuture<?> checkpoint = next.checkpointNow();
            cluster.sleepMillis(20_000);
            cluster.clearFaults();
            cluster.await(checkpoint);

            assertThat(cluster.readAll(next, writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void readOnlyRecoveryOmitsASingleCopyAboveSlotsThatWereJustCollected() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            var release = new CompletableFuture<Void>();
            cluster.injectFault(
                    request -> request.clientName().equals("export")
                            && request.key().contains("/E1/log/"),
                    new StoreFault.Hold(release));
            CompletableFuture<StoredSegment> segment =
                    cluster.environment.scheduler().fork("export", () -> cluster.openStoredSegment("a"));
            cluster.sleepMillis(1000);
            cluster.await(owner.checkpointNow());
            cluster.await(owner.collectNow());
            storeOnlyFirstCopy(cluster, owner, writer);

            release.complete(null);

            assertThat(cluster.await(segment).getSegment().length()).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairRecoversTheCheckpointAfterTheLossOfTheOnlyLogBucket(boolean ownerRuns) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.await(owner.checkpointNow());
            cluster.append(owner, writer.newAppend(2, "two"));
            buckets.loseBucket(1);
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().endsWith(".b1"),
                    TRANSIENT_FAILURE);
            CompletableFuture<Long> pending = cluster.startAppend(owner, writer.newAppend(3, "three"));
            if (!ownerRuns) {
                owner.close();
            }

            buckets.replaceLostBucket();
            Container blocked = cluster.createContainer("blocked", CONTAINER_ID);
            cluster.sleepMillis(5000);
            var _ = blocked.open(TakeoverHint.NONE);
            cluster.sleepMillis(10_000);
            assertThat(blocked.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
            blocked.close();
            cluster.repairContainer(buckets);

            Container next = cluster.openContainer("next");
            assertThat(cluster.readAll(next, writer)).isIn(ownerRuns ? List.of("one", "onetwo") : List.of("one"));
            assertThat(pending.state()).isNotEqualTo(Future.State.SUCCESS);
            assertThat(cluster.openStoredSegment("a").getSegment().suspended()).isTrue();
            Writer later = cluster.createSegment(next, "b");
            assertThat(cluster.append(next, later.newAppend(1, "new"))).isZero();
        });
    }

    @Test
    void idleOwnerCheckpointsFromMemoryBeforeItLeavesALostLogBucket() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            buckets.loseBucket(1);
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));

            buckets.replaceLostBucket();
            cluster.sleepMillis(30_000);

            assertThat(cluster.append(owner, writer.newAppend(2, "two"))).isEqualTo(3);
            owner.close();
            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void ownerKeepsItsLogIfItsLostLogBucketRejectsAPut() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = appendAndLoseLogBucket(cluster, buckets, owner);
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.CREATE
                            && request.key().endsWith(".b1"),
                    REJECTION);
            var _ = cluster.startAppend(owner, writer.newAppend(2, "two"));
            cluster.sleepMillis(1000);

            buckets.replaceLostBucket();
            cluster.sleepMillis(30_000);
            if (owner.getTermination().isDone()) {
                cluster.assertFailedWith(owner, ObjectStoreException.class);
            }
            owner.close();
            cluster.repairContainer(buckets);

            String text = cluster.readAll(cluster.openContainer("next"), writer);
            assertThat(text).startsWith("one");
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/journal/", "/pack/", "/table/"})
    void ownerKeepsTheLogOfALostBucketWhileItsCheckpointIsRejected(String rejectedKeyPart) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = appendAndLoseLogBucket(cluster, buckets, owner);
            // The first failures are transient, until the owner has noticed the loss.
            for (StoreFault fault : List.of(TRANSIENT_FAILURE, REJECTION)) {
                cluster.clearFaults();
                cluster.injectFault(
                        request -> request.operation() == StoreRequest.Operation.CREATE
                                && request.key().contains(rejectedKeyPart),
                        fault);
                cluster.sleepMillis(20_000);
            }

            cluster.clearFaults();
            buckets.replaceLostBucket();
            cluster.sleepMillis(30_000);
            assertThat(owner.getTermination()).isNotDone();
            owner.close();
            cluster.repairContainer(buckets);

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerKeepsItsLogIfACheckpointIsRejectedBeforeItNoticesTheLoss(boolean isBucketReachable) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = appendAndLoseLogBucket(cluster, buckets, owner);
            if (isBucketReachable) {
                buckets.restoreBucket();
            }
            cluster.injectFault(request -> request.operation() == StoreRequest.Operation.CREATE, REJECTION);

            CompletableFuture<Void> checkpoint = owner.checkpointNow();
            cluster.sleepMillis(20_000);

            assertThat(owner.getTermination()).isNotDone();
            cluster.clearFaults();
            cluster.await(checkpoint);
            assertThat(cluster.readAll(owner, writer)).isEqualTo("one");
        });
    }

    @Test
    void ownerKeepsItsLogIfAnEmptiedBucketHasOnlyItsLaterSlots() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = appendAndLoseLogBucket(cluster, buckets, owner);
            buckets.restoreBucket();
            cluster.append(owner, writer.newAppend(2, "two"));
            cluster.injectFault(request -> request.operation() == StoreRequest.Operation.CREATE, REJECTION);

            CompletableFuture<Void> checkpoint = owner.checkpointNow();
            cluster.sleepMillis(20_000);

            assertThat(owner.getTermination()).isNotDone();
            cluster.clearFaults();
            cluster.await(checkpoint);
            assertThat(cluster.readAll(owner, writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void rejectedCheckpointEndsTheEpochIfTheOnlyLogBucketHasTheLog() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            cluster.append(owner, cluster.createSegment(owner, "a").newAppend(1, "one"));
            cluster.injectFault(request -> request.operation() == StoreRequest.Operation.CREATE, REJECTION);

            var _ = owner.checkpointNow();
            cluster.sleepMillis(2000);

            assertThat(owner.getTermination()).isDone();
            cluster.assertFailedWith(owner, ObjectStoreException.class);
        });
    }

    /** Leaves the append "one" only in the memory of {@code owner}. */
    private static Writer appendAndLoseLogBucket(TestCluster cluster, SimulatedBuckets buckets, Container owner) {
        Writer writer = cluster.createSegment(owner, "a");
        cluster.await(owner.checkpointNow());
        cluster.append(owner, writer.newAppend(1, "one"));
        buckets.loseBucket(1);
        cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
        return writer;
    }

    @Test
    void ownerKeepsItsLogWhileItsPutReachesARetiredBucket() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = appendAndLoseLogBucket(cluster, buckets, owner);
            cluster.injectFault(
                    request -> request.key().endsWith(".b1") || request.key().contains("/pack/"), TRANSIENT_FAILURE);
            CompletableFuture<Long> pending = cluster.startAppend(owner, writer.newAppend(2, "two"));
            cluster.sleepMillis(1000);
            buckets.replaceLostBucket();
            cluster.sleepMillis(200_000);

            cluster.clearFaults();
            cluster.sleepMillis(200_000);
            cluster.assertFailedWith(owner, CorruptObjectException.class);
            cluster.repairContainer(buckets);

            Container next = cluster.openContainer("next");
            assertThatCode(() -> cluster.readAll(next, writer)).doesNotThrowAnyException();
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
            assertThat(pending.state()).isNotEqualTo(Future.State.SUCCESS);
        });
    }

    @Test
    void handoffDirectlyAfterTheLossOfTheOnlyLogBucketKeepsTheLog() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = appendAndLoseLogBucket(cluster, buckets, owner);
            cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);

            var _ = owner.handOff();
            cluster.sleepMillis(30_000);
            owner.close();
            buckets.replaceLostBucket();
            cluster.clearFaults();
            cluster.repairContainer(buckets);

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @Test
    void ownerCheckpointsBeforeALostLogBucketCausesItsFailover() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = appendAndLoseLogBucket(cluster, buckets, owner);
            cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);
            var _ = cluster.startAppend(owner, writer.newAppend(2, "two"));
            cluster.sleepMillis(5500);
            owner.close();

            buckets.replaceLostBucket();
            cluster.clearFaults();
            cluster.repairContainer(buckets);

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @Test
    void rejectedLogPutIsRepeatedWhileItsCheckpointIsStalled() {
        runScenario(cluster -> {
            cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            var isRejected = new AtomicBoolean();
            cluster.store.setFaultInjector(request -> {
                if (request.key().contains("/log/") && !isRejected.getAndSet(true)) {
                    return REJECTION;
                }
                return request.key().contains("/pack/") ? TRANSIENT_FAILURE : new StoreFault.None();
            });

            assertThat(cluster.append(owner, writer.newAppend(2, "two"))).isEqualTo(3);
            assertThat(isRejected).isTrue();
        });
    }

    @Test
    void retentionDoesNotKeepAnOwnerInALostLogBucket() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, new RetentionPolicy(30_000, 0));
            cluster.append(owner, writer.newAppend(1, "one"));
            buckets.loseBucket(1);
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);
            cluster.sleepMillis(120_000);
            assertThat(owner.getStatus().commitPending()).isFalse();

            buckets.replaceLostBucket();
            cluster.sleepMillis(60_000);

            assertThat(cluster.getStartOffset(owner, writer)).isEqualTo(3);
            assertThat(cluster.append(owner, writer.newAppend(2, "two"))).isEqualTo(3);
        });
    }

    @Test
    void rejectedLogPutEndsAHandoffThatHasStoppedTheCheckpoints() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.injectFault(request -> request.key().contains("/log/"), TRANSIENT_FAILURE);
            var _ = cluster.startAppend(owner, writer.newAppend(1, "one"));
            cluster.sleepMillis(1000);
            var _ = owner.handOff();
            cluster.sleepMillis(100);

            cluster.injectFault(request -> request.key().contains("/log/"), REJECTION);

            cluster.assertFailedWith(owner, ObjectStoreException.class);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lostBucketIsNeededOnlyWhileItIsOneOfThreeInTheLatestEpoch(int logBucketCount) {
        runScenario(cluster -> {
            cluster.useBuckets(1, logBucketCount);
            cluster.openContainer("owner").close();
            cluster.injectFault(request -> request.key().endsWith(".b1"), TRANSIENT_FAILURE);
            ContainerStore store = openStore(cluster);
            assertThat(RetirementCheck.canLeaveWithoutRepair(store, cluster.environment, List.of(1)))
                    .isEqualTo(logBucketCount == 3);
            assertThat(RetirementCheck.canLeaveWithoutRepair(store, cluster.environment, List.of(4)))
                    .isFalse();

            corruptPayload(cluster, new EpochKey(CONTAINER_ID, Format.FIRST_EPOCH).format());
            assertThat(RetirementCheck.canLeaveWithoutRepair(store, cluster.environment, List.of(1)))
                    .isFalse();
        });
    }

    /** The journal of an epoch of format 3 records no commit. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
    void repairRecoversTheSurvivingCopiesAfterTheLossOfTwoLogBuckets(int survivingBucket, boolean commitRecorded) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.await(owner.checkpointNow());
            cluster.append(owner, writer.newAppend(2, "two"));
            cluster.sleepMillis(1000);
            cluster.injectFault(request -> request.key().endsWith(".b" + survivingBucket), TRANSIENT_FAILURE);
            List<String> journalKeys = cluster.findKeys("c3/E1/journal/");
            cluster.append(owner, writer.newAppend(3, "three"));
            if (!commitRecorded) {
                assertThat(cluster.getObjects()
                                .keySet()
                                .removeIf(key -> key.startsWith("c3/E1/journal/") && !journalKeys.contains(key)))
                        .isTrue();
            }
            List<Integer> lostBuckets =
                    Stream.of(1, 2, 3).filter(index -> index != survivingBucket).toList();
            assertThat(RetirementCheck.canLeaveWithoutRepair(openStore(cluster), cluster.environment, lostBuckets))
                    .isFalse();

            Container next = retireAndRepair(cluster, buckets, owner, lostBuckets);

            assertThat(cluster.readAll(next, writer)).isEqualTo("onetwo");
            assertThat(cluster.openStoredSegment("a").getSegment().suspended()).isTrue();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void oneRetiredBucketOfThreeHidesNoCommittedSlot(int bucketWithoutCopy) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 3);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.injectFault(request -> request.key().endsWith(".b" + bucketWithoutCopy), TRANSIENT_FAILURE);
            cluster.append(owner, writer.newAppend(1, "one"));

            Container next = retireAndRepair(cluster, buckets, owner, List.of(1));

            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
        });
    }

    @Test
    void repairRecoversTheCheckpointAfterTheLossOfAFormerOnlyLogBucket() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            Container first = cluster.openContainer("first");
            Writer writer = cluster.createSegment(first, "a");
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.await(first.checkpointNow());
            cluster.append(first, writer.newAppend(2, "two"));
            first.close();
            buckets.addLogBuckets(2);
            Container second = cluster.createContainer("second", CONTAINER_ID);
            cluster.sleepMillis(5000);
            cluster.await(second.open(TakeoverHint.NONE));
            ContainerStore store = openStore(cluster);
            assertThat(RetirementCheck.canLeaveWithoutRepair(store, cluster.environment, List.of(2)))
                    .isTrue();
            assertThat(RetirementCheck.canLeaveWithoutRepair(store, cluster.environment, List.of(1)))
                    .isFalse();

            Container next = retireAndRepair(cluster, buckets, second, List.of(1));

            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
            assertThat(cluster.openStoredSegment("a").getSegment().suspended()).isTrue();
        });
    }

    /** Stops {@code owner}, verifies that only a repair opens the container without {@code lostBuckets}, and returns its next owner. */
    private static Container retireAndRepair(
            TestCluster cluster, SimulatedBuckets buckets, Container owner, List<Integer> lostBuckets) {
        owner.close();
        cluster.sleepMillis(1000);
        cluster.clearFaults();
        lostBuckets.forEach(index -> cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b" + index)));
        buckets.replaceLostBuckets(lostBuckets);
        Container blocked = cluster.createContainer("blocked", CONTAINER_ID);
        cluster.sleepMillis(5000);
        var _ = blocked.open(TakeoverHint.NONE);
        cluster.sleepMillis(10_000);
        assertThat(blocked.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
        blocked.close();
        cluster.repairContainer(buckets);
        Container next = cluster.openContainer("next");
        assertThat(cluster.append(next, cluster.createSegment(next, "b").newAppend(1, "new")))
                .isZero();
        return next;
    }

    private static ContainerStore openStore(TestCluster cluster) {
        return new ContainerStore(
                cluster.store.connect("command", cluster.environment, cluster.allocator),
                CLUSTER.clusterId(),
                CONTAINER_ID);
    }

    private static void appendAndStop(TestCluster cluster, Container owner, Writer writer) {
        cluster.append(owner, writer.newAppend(1, "one"));
        cluster.sleepMillis(1000);
        owner.close();
    }

    /** Stops {@code owner} with an unacknowledged append in the first log bucket. */
    private static void storeOnlyFirstCopy(TestCluster cluster, Container owner, Writer writer) {
        cluster.injectFault(request -> request.key().matches(".*\\.b[23]"), TRANSIENT_FAILURE);
        CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(1, "uncommitted"));
        cluster.sleepMillis(1000);
        assertThat(append).isNotDone();
        owner.close();
        cluster.sleepMillis(1000);
        cluster.clearFaults();
    }

    private static void corruptPayload(TestCluster cluster, String key) {
        byte[] bytes = cluster.getObjects().get(key);
        bytes[bytes.length - 1]++;
    }

    private static String exportText(StoredSegment segment) {
        var output = new ByteArrayOutputStream();
        try {
            segment.exportBytes(0, Long.MAX_VALUE, output);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return output.toString(UTF_8);
    }
}
