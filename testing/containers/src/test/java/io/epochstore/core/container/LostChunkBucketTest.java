package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.CLUSTER;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.TRANSIENT_FAILURE;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.simulator.SimulatedProcess;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The recovery from the loss of an added chunk bucket. */
class LostChunkBucketTest {
    @ParameterizedTest
    @CsvSource({
        "0, 0, true, false",
        "0, 1, true, false",
        "0, 6, true, false",
        "1, 0, true, false",
        "1, 1, true, false",
        "1, 6, true, false",
        "3, 0, true, false",
        "3, 6, true, false",
        "0, 1, false, false",
        "0, 6, false, false",
        "3, 6, false, false",
        "1, 0, true, true",
        "1, 1, true, true",
        "1, 2, true, true",
        "3, 1, true, true",
        "3, 3, true, true"
    })
    void repairKeepsTheOtherBucketsAndReusesNoOffset(
            int logBucketCount, int checkpointCount, boolean losesJournal, boolean collectsLog) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, logBucketCount);
            int lostBucket = logBucketCount + 1;
            String suffix = ".b" + lostBucket;
            Container owner = cluster.openContainer("first");
            Writer writer = cluster.createSegment(owner, "a");
            Writer lastWriter = cluster.createSegment(owner, "b");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.append(owner, lastWriter.newAppend(1, "first"));
            cluster.await(owner.checkpointNow());
            buckets.addChunkBucket();
            int nodeCount = 0;
            do {
                owner.close();
                owner = cluster.createContainer("owner" + nodeCount++, CONTAINER_ID);
                cluster.sleepMillis(5000);
                cluster.await(owner.open(TakeoverHint.NONE));
            } while ((cluster.createInspector()
                                    .getVersion()
                                    .journal()
                                    .placement()
                                    .journalBucket()
                            == lostBucket)
                    != losesJournal);
            for (int index = 0; index < checkpointCount; index++) {
                cluster.append(owner, writer.newAppend(index + 2, "x"));
                cluster.await(owner.checkpointNow());
                cluster.await(owner.collectNow());
            }
            cluster.append(owner, lastWriter.newAppend(2, "last"));
            if (collectsLog) {
                cluster.await(owner.collectNow());
            }
            cluster.sleepMillis(1000);

            cluster.getObjects().keySet().removeIf(key -> key.endsWith(suffix));
            boolean keepsNames = !cluster.findKeys("c3/E1/table/").isEmpty();
            CompletableFuture<Void> paused = denyBucketAndHoldCreates(cluster, suffix, "owner" + (nodeCount - 1));
            CompletableFuture<Long> pending = cluster.startAppend(owner, lastWriter.newAppend(3, "paused"));
            buckets.retireLostChunkBucket(lostBucket);
            if (losesJournal) {
                Container blocked = cluster.createContainer("blocked", CONTAINER_ID);
                cluster.sleepMillis(5000);
                var _ = blocked.open(TakeoverHint.NONE);
                cluster.sleepMillis(10_000);
                assertThat(blocked.getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
                blocked.close();
            }
            cluster.repairContainer(buckets);
            cluster.adoptLostAndFound(buckets);
            paused.complete(null);
            cluster.sleepMillis(10_000);

            // A repair fences nobody if the bucket held no object of the container.
            boolean isAcknowledged = pending.state() == Future.State.SUCCESS;
            assertThat(isAcknowledged && losesJournal).isFalse();
            owner.close();
            Container next = cluster.openContainer("next");
            assertThat(cluster.readText(next, writer.segmentId(), 0, 3)).isEqualTo("one");
            assertCompleteOrSuspended(cluster, next, writer, 3 + checkpointCount);
            assertCompleteOrSuspended(cluster, next, lastWriter, isAcknowledged ? 15 : 9);
            if (losesJournal) {
                // No object shows how many checkpoints the journal had.
                assertThat(cluster.await(next.getSegmentInfo(writer.segmentId()))
                                .suspended())
                        .isTrue();
            }
            if (keepsNames) {
                assertThat(cluster.openStoredSegment("a").getSegment().segmentId())
                        .isEqualTo(writer.segmentId());
            }
            if (!collectsLog && (logBucketCount > 0 || !losesJournal)) {
                assertThat(cluster.readAll(next, lastWriter))
                        .isEqualTo(isAcknowledged ? "firstlastpaused" : "firstlast");
            }
            Writer later = cluster.createSegment(next, "c");
            assertThat(later.segmentId()).isGreaterThan(lastWriter.segmentId());
            assertThat(cluster.append(next, later.newAppend(1, "new"))).isZero();
            // The paused owner may have created a chunk after the repair.
            cluster.await(next.auditNow(0));
            assertThat(runFsck(cluster, buckets).problems()).isEmpty();
        });
    }

    /** The operator has not denied PUTs to the bucket, and no node has taken over since the repair. */
    @Test
    void pausedOwnerAcknowledgesNothingInARetiredBucketAfterTheRepair() {
        runScenario(cluster -> {
            cluster.useWitness();
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            buckets.addChunkBucket();
            SimulatedProcess node = cluster.simulation.startProcess("paused");
            Container owner = cluster.openContainer(node);
            while (cluster.createInspector().getVersion().journal().placement().journalBucket() != 1) {
                owner.close();
                cluster.sleepMillis(5000);
                owner = cluster.openContainer(node);
            }
            Writer writer = cluster.createSegment(owner, "a");
            cluster.await(owner.collectNow());
            cluster.sleepMillis(2000);
            node.pause();
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            buckets.retireLostChunkBucket(1);
            cluster.repairContainer(buckets);
            cluster.sleepMillis(2000);

            CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(1, "x"));
            node.resume();
            cluster.sleepMillis(10_000);

            assertThat(append.state()).isEqualTo(Future.State.FAILED);
        });
    }

    /** The marks of the compaction's inputs are lost with the journal, and their DELETE is already on its way. */
    @ParameterizedTest
    @CsvSource({"/pack/, false", "/pack/, true", "/segment/, false", "/segment/, true"})
    void delayedDeletionRemovesNoChunkThatTheRepairUses(String inputKind, boolean losesRows) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container first = cluster.openContainer("first");
            Writer writer = cluster.createSegment(first, "a");
            for (int sequence = 1; sequence <= 4; sequence++) {
                cluster.append(first, writer.newAppend(sequence, "x"));
                cluster.await(first.collectNow());
                if (inputKind.equals("/segment/")) {
                    cluster.await(first.compactNow());
                    cluster.await(first.collectNow());
                }
            }
            first.close();
            buckets.addChunkBucket();
            Container owner = openWithJournalIn(cluster, bucket -> bucket == 1);
            List<String> inputKeys = cluster.findKeys("c3/E1" + inputKind);
            cluster.append(owner, writer.newAppend(5, "y"));
            CompletableFuture<Void> release = holdDeletions(cluster);
            var _ = owner.compactNow().thenCompose(_ -> owner.collectNow());
            cluster.sleepMillis(5000);
            owner.close();
            // The compaction's chunks may all be in the lost bucket.
            cluster.getObjects()
                    .keySet()
                    .removeIf(key -> key.endsWith(".b1")
                            || key.matches("c3/E(?!1/).*/(table|segment|pack)/.*")
                            || (losesRows && key.contains("/table/")));
            buckets.retireLostChunkBucket(1);
            cluster.repairContainer(buckets);
            assertThat(runFsck(cluster, buckets).problems()).isEmpty();
            List<String> repairedKeys = cluster.findKeys("/epoch/");
            cluster.repairContainer(buckets);
            assertThat(cluster.findKeys("/epoch/")).isEqualTo(repairedKeys);

            release.complete(null);
            cluster.sleepMillis(1000);

            assertThat(inputKeys).isNotEmpty().noneMatch(cluster.getObjects()::containsKey);
            assertThat(runFsck(cluster, buckets).problems()).isEmpty();
            cluster.adoptLostAndFound(buckets);
            assertThat(runFsck(cluster, buckets).problems()).isEmpty();
            assertThat(cluster.readText(cluster.openContainer("next"), writer.segmentId(), 0, 4))
                    .isEqualTo("xxxx");
        });
    }

    /** The truncation is lost with the journal, so the repair revives the bytes of a chunk that it does not copy. */
    @Test
    void delayedDeletionOfALargeTruncatedChunkDamagesNoRepairedSegment() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    SimulatedBuckets buckets = cluster.useBuckets(1, 0);
                    Container first = cluster.openContainer("first");
                    Writer writer = cluster.createSegment(first, "a");
                    int length = CompactionSettings.DEFAULT.smallChunkBytes();
                    cluster.append(first, writer.newAppend(1, "x".repeat(length)));
                    cluster.await(first.checkpointNow());
                    cluster.await(first.compactNow());
                    cluster.await(first.collectNow());
                    first.close();
                    buckets.addChunkBucket();
                    Container owner = openWithJournalIn(cluster, bucket -> bucket == 1);
                    CompletableFuture<Void> release = holdDeletions(cluster);
                    var _ = owner.truncateSegment(writer.segmentId(), length).thenCompose(_ -> owner.collectNow());
                    cluster.sleepMillis(5000);
                    owner.close();
                    cluster.getObjects()
                            .keySet()
                            .removeIf(key -> key.endsWith(".b1") || key.matches("c3/E(?!1/).*/(table|log)/.*"));
                    buckets.retireLostChunkBucket(1);
                    cluster.repairContainer(buckets);
                    cluster.adoptLostAndFound(buckets);
                    assertThat(runFsck(cluster, buckets).problems()).isEmpty();
                    assertThat(cluster.findKeys("c3/E1/segment/")).hasSize(1);

                    release.complete(null);
                    cluster.sleepMillis(1000);

                    assertThat(cluster.findKeys("c3/E1/segment/")).isEmpty();
                    FsckReport report = runFsck(cluster, buckets);
                    KnownBug.expectFailure(
                            "bug-delayed-deletion-after-repair",
                            () -> assertThat(report.problems()).isEmpty());
                });
    }

    /** The terminal record hides the lost journal from the check of the second attempt. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void repeatedRepairSuspendsTheSegmentsOfALostJournal(int logBucketCount) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, logBucketCount);
            buckets.addChunkBucket();
            int lostBucket = logBucketCount + 1;
            Container owner = openWithJournalIn(cluster, bucket -> bucket == lostBucket);
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            owner.close();
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b" + lostBucket));
            buckets.retireLostChunkBucket(lostBucket);

            cluster.interruptRepair(buckets);
            cluster.repairContainer(buckets);

            Container next = cluster.openContainer("next");
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
            assertThat(cluster.await(next.getSegmentInfo(writer.segmentId())).suspended())
                    .isTrue();
        });
    }

    @Test
    void repairKeepsTheIntactChunksOfABucketThatLostOnlyItsIdentity() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.await(owner.checkpointNow());
            buckets.addChunkBucket();
            cluster.sleepMillis(60_000);
            int appendCount = 0;
            do {
                cluster.append(owner, writer.newAppend(++appendCount, "x"));
                cluster.await(owner.checkpointNow());
            } while (cluster.findKeys("/pack/").stream().noneMatch(key -> key.endsWith(".b1")));
            cluster.await(owner.collectNow());
            String expectedText = "x".repeat(appendCount);
            assertThat(cluster.readAll(owner, writer)).isEqualTo(expectedText);
            owner.close();

            buckets.retireLostChunkBucket(1);
            cluster.repairContainer(buckets);

            Container next = cluster.openContainer("next");
            CompletableFuture<String> read =
                    cluster.environment.scheduler().fork("read", () -> cluster.readAll(next, writer));
            cluster.sleepMillis(30_000);
            assertThat(read).isCompletedWithValue(expectedText);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, true, false",
        "0, 1, true, false",
        "0, 6, true, false",
        "0, 6, true, true",
        "0, 20, true, true",
        "0, 0, false, false",
        "0, 6, false, true",
        "1, 6, true, true",
        "3, 6, false, true"
    })
    void repairCopiesEveryAcknowledgedByteOutOfARetiredBucket(
            int logBucketCount, int checkpointCount, boolean losesJournal, boolean collectsLog) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, logBucketCount);
            buckets.addChunkBucket();
            int lostBucket = logBucketCount + 1;
            String suffix = ".b" + lostBucket;
            Container owner = openWithJournalIn(cluster, bucket -> bucket == lostBucket);
            Writer writer = cluster.createSegment(owner, "a");
            var expectedText = new StringBuilder();
            for (int index = 0; index < checkpointCount + 3; index++) {
                cluster.append(owner, writer.newAppend(index + 1, index + ","));
                expectedText.append(index).append(',');
                if (index < checkpointCount) {
                    cluster.await(owner.checkpointNow());
                    if (collectsLog) {
                        cluster.await(owner.collectNow());
                    }
                }
            }
            owner.close();
            if (!losesJournal) {
                openWithJournalIn(cluster, bucket -> bucket != lostBucket).close();
            }
            cluster.sleepMillis(1000);
            List<String> expectedKeys = cluster.findKeys(suffix);

            buckets.retireLostChunkBucket(lostBucket);
            cluster.repairContainer(buckets);

            assertThat(cluster.findKeys(suffix)).isEqualTo(expectedKeys);
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(suffix));
            Container next = cluster.openContainer("next");
            assertThat(cluster.readAll(next, writer)).isEqualTo(expectedText.toString());
            assertThat(cluster.openStoredSegment("a").getSegment().segmentId()).isEqualTo(writer.segmentId());
            // The bucket may have lost its last slots together with its identity.
            assertThat(cluster.await(next.getSegmentInfo(writer.segmentId())).suspended())
                    .isEqualTo(losesJournal);
            assertThat(runFsck(cluster, buckets).problems()).isEmpty();
        });
    }

    /** An owner has recorded the append as a damaged extent, because it could not read the log chunk. */
    @Test
    void repairCopiesTheLogChunkOfADamagedExtentOutOfARetiredBucket() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            buckets.addChunkBucket();
            Container first = openWithJournalIn(cluster, bucket -> bucket == 1);
            Writer writer = cluster.createSegment(first, "a");
            cluster.append(first, writer.newAppend(1, "one"));
            first.close();
            String logKey = cluster.findKeys("/log/").stream()
                    .filter(key ->
                            new String(requireNonNull(cluster.getObjects().get(key)), ISO_8859_1).contains("one"))
                    .findFirst()
                    .orElseThrow();
            assertThat(logKey).endsWith(".b1");
            byte[] logChunk = requireNonNull(cluster.getObjects().get(logKey));
            cluster.getObjects()
                    .put(
                            logKey,
                            new String(logChunk, ISO_8859_1)
                                    .replace("one", "###")
                                    .getBytes(ISO_8859_1));
            Container owner = openWithJournalIn(cluster, bucket -> bucket != 1);
            cluster.await(owner.checkpointNow());
            owner.close();
            openWithJournalIn(cluster, bucket -> bucket != 1).close();
            cluster.getObjects().put(logKey, logChunk);
            List<ExtentRow> extents = cluster.createInspector()
                    .runQuery(version -> version.metadata().scanAllExtents().toList());
            assertThat(extents).singleElement().matches(ExtentRow::isInLog);
            buckets.retireLostChunkBucket(1);

            cluster.repairContainer(buckets);

            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b1"));
            FsckReport report = runFsck(cluster, buckets);
            assertThat(report.lostRanges()).isEmpty();
            assertThat(report.problems()).isEmpty();
            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @Test
    void repairCopiesThePacksOfARetiredBucketWhoseRowsAreLost() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    SimulatedBuckets buckets = cluster.useBuckets(1, 1);
                    buckets.addChunkBucket();
                    Container owner = openWithJournalIn(cluster, bucket -> bucket != 2);
                    Writer writer = cluster.createSegment(owner, "a");
                    int appendCount = 0;
                    List<String> tableKeys;
                    do {
                        cluster.append(owner, writer.newAppend(++appendCount, "x"));
                        cluster.await(owner.collectNow());
                        cluster.sleepMillis(1000);
                        tableKeys = cluster.createInspector().getVersion().journal().tables().stream()
                                .map(table -> table.key().format())
                                .toList();
                        assertThat(appendCount).isLessThan(100);
                    } while (tableKeys.stream().anyMatch(key -> key.endsWith(".b2"))
                            || cluster.findKeys("/pack/").stream().noneMatch(key -> key.endsWith(".b2")));
                    owner.close();
                    tableKeys.forEach(cluster.getObjects()::remove);
                    buckets.retireLostChunkBucket(2);

                    cluster.repairContainer(buckets);
                    cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b2"));
                    cluster.adoptLostAndFound(buckets);

                    Container next = cluster.openContainer("next");
                    CompletableFuture<String> read =
                            cluster.environment.scheduler().fork("read", () -> cluster.readAll(next, writer));
                    cluster.sleepMillis(30_000);
                    String expectedText = "x".repeat(appendCount);
                    assertThat(read).isCompletedWithValue(expectedText);
                });
    }

    /** The bucket's obsolete tables bind the name that the first repair has replaced. */
    @Test
    void retiredBucketThatAnswersOnlyAfterARepairCostsNoSegmentInTheNext() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 1);
            buckets.addChunkBucket();
            Container owner = openWithJournalIn(cluster, bucket -> bucket != 2);
            Writer writer = cluster.createSegment(owner, "a");
            for (int sequence = 1; sequence <= 6; sequence++) {
                cluster.append(owner, writer.newAppend(sequence, "x"));
                cluster.await(owner.checkpointNow());
            }
            cluster.append(owner, writer.newAppend(7, "y"));
            owner.close();
            cluster.sleepMillis(1000);
            Map<String, byte[]> retiredObjects =
                    Map.copyOf(Maps.filterKeys(cluster.getObjects(), key -> key.endsWith(".b2")));
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b2") || key.contains("/table/"));
            buckets.retireLostChunkBucket(2);
            cluster.repairContainer(buckets);
            cluster.getObjects().putAll(retiredObjects);
            TableKey tableKey = cluster.createInspector().getVersion().journal().tables().stream()
                    .filter(table -> Table.ofKey(table.firstKey()) == Table.COUNTERS && table.level() > 0)
                    .findFirst()
                    .orElseThrow()
                    .key();
            cluster.getObjects().remove(tableKey.format());

            cluster.repairContainer(buckets);
            cluster.getObjects().keySet().removeIf(key -> key.endsWith(".b2"));
            cluster.adoptLostAndFound(buckets);

            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("xxxxxxy");
        });
    }

    @Test
    void repairCommitsNothingWhileAChunkOfAnAnsweringBucketFails() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            buckets.addChunkBucket();
            Container owner = openWithJournalIn(cluster, bucket -> bucket == 1);
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            owner.close();
            buckets.retireLostChunkBucket(1);
            cluster.store.setFaultInjector(
                    request -> request.key().endsWith(".b1") ? TRANSIENT_FAILURE : new StoreFault.None());

            assertThatThrownBy(() -> cluster.repairContainer(buckets)).hasMessageContaining("the retired bucket 1");

            cluster.store.setFaultInjector(_ -> new StoreFault.None());
            cluster.repairContainer(buckets);
            assertThat(cluster.readAll(cluster.openContainer("next"), writer)).isEqualTo("one");
        });
    }

    @Test
    void repairGivesUpARetiredBucketThatDoesNotAnswer() {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(1, 0);
            Container first = cluster.openContainer("first");
            Writer writer = cluster.createSegment(first, "a");
            cluster.append(first, writer.newAppend(1, "one"));
            cluster.await(first.checkpointNow());
            first.close();
            buckets.addChunkBucket();
            Container owner = openWithJournalIn(cluster, bucket -> bucket == 1);
            cluster.append(owner, writer.newAppend(2, "two"));
            owner.close();
            buckets.retireLostChunkBucket(1);
            buckets.loseBucket(1);

            cluster.repairContainer(buckets);

            Container next = cluster.openContainer("next");
            assertThat(cluster.readAll(next, writer)).isEqualTo("one");
            assertCompleteOrSuspended(cluster, next, writer, 6);
        });
    }

    private static Container openWithJournalIn(TestCluster cluster, IntPredicate isExpectedBucket) {
        while (true) {
            Container owner = cluster.createContainer(
                    "owner" + cluster.findKeys("/epoch/").size(), CONTAINER_ID);
            cluster.sleepMillis(5000);
            cluster.await(owner.open(TakeoverHint.NONE));
            if (isExpectedBucket.test(
                    cluster.createInspector().getVersion().journal().placement().journalBucket())) {
                return owner;
            }
            owner.close();
        }
    }

    /** Delays each DELETE of a pack or segment chunk of the first epoch until the result is completed. */
    private static CompletableFuture<Void> holdDeletions(TestCluster cluster) {
        var release = new CompletableFuture<Void>();
        cluster.store.setFaultInjector(request -> request.operation() == StoreRequest.Operation.DELETE
                        && request.keys().stream().anyMatch(key -> key.matches("c3/E1/(pack|segment)/.*"))
                ? new StoreFault.Hold(release)
                : new StoreFault.None());
        return release;
    }

    private static CompletableFuture<Void> denyBucketAndHoldCreates(TestCluster cluster, String suffix, String nodeId) {
        var release = new CompletableFuture<Void>();
        cluster.store.setFaultInjector(request -> {
            if (request.operation() != StoreRequest.Operation.CREATE) {
                return new StoreFault.None();
            }
            if (request.key().endsWith(suffix)) {
                return TRANSIENT_FAILURE;
            }
            return request.clientName().equals(nodeId) ? new StoreFault.Hold(release) : new StoreFault.None();
        });
        return release;
    }

    private static void assertCompleteOrSuspended(
            TestCluster cluster, Container container, Writer writer, long length) {
        var row = cluster.await(container.getSegmentInfo(writer.segmentId()));
        if (!row.suspended()) {
            assertThat(row.length()).isEqualTo(length);
        }
    }

    private static FsckReport runFsck(TestCluster cluster, SimulatedBuckets buckets) {
        ObjectStore objects = cluster.store.connect("fsck", cluster.environment, cluster.allocator);
        BucketDirectory directory = buckets.openDirectory(objects, cluster.environment);
        cluster.sleepMillis(1000);
        return new Fsck(objects, directory, CLUSTER, cluster.environment, FsckOptions.FULL).run();
    }
}
