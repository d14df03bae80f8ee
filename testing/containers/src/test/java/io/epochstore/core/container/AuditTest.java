package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.AuditStatus;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTest {
    private static final String FIRST_ORPHAN = "c3/E1/segment/700/O0-0";
    private static final String LAST_ORPHAN = "c3/E1/segment/900/O0-0";
    private static final long TOKEN = 7;

    @ParameterizedTest
    @ValueSource(strings = {"/pack/", "/table/", "/segment/"})
    void chunkThatAFencedOwnerFinishesLateIsDeletedWithoutAnOperator(String keyPart) {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            CompletableFuture<Void> release = cluster.holdCreates("a", keyPart);
            var _ = first.compactNow();
            cluster.sleepMillis(2000);
            cluster.openContainer("b").close();
            Container third = cluster.openContainer("c");
            cluster.sleepMillis(30_000);
            assertThat(cluster.store.getRequestCount(Operation.LIST)).isZero();

            List<String> earlierKeys = cluster.findKeys("E1" + keyPart);
            release.complete(null);
            cluster.sleepMillis(1000);
            List<String> lateKeys = cluster.findKeys("E1" + keyPart).stream()
                    .filter(key -> !earlierKeys.contains(key))
                    .toList();
            assertThat(lateKeys).isNotEmpty();
            cluster.sleepMillis(60_000);

            assertThat(cluster.findKeys("")).doesNotContainAnyElementsOf(lateKeys);
            assertThat(cluster.readAll(third, writer)).isEqualTo("data");
        });
    }

    @Test
    void failingListingsOfOneLogBucketDoNotStopTheAuditOfTheOthers() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    SimulatedBuckets buckets = cluster.useBuckets(1, 3);
                    cluster.openContainer("a").close();
                    cluster.await(cluster.openContainer("b").collectNow());
                    buckets.setDeniedListings(Set.of(1));
                    cluster.getObjects().put(FIRST_ORPHAN, new byte[1]);

                    cluster.sleepMillis(1_800_000);
                    assertThat(cluster.findKeys(FIRST_ORPHAN)).isEmpty();

                    buckets.setDeniedListings(Set.of());
                    cluster.sleepMillis(1_800_000);
                    assertThat(cluster.findKeys(FIRST_ORPHAN)).isEmpty();
                });
    }

    @ParameterizedTest
    @ValueSource(strings = {"REJECTED", "TRANSIENT"})
    void auditPassesBucketsWhoseListingsFailAndReturnsToThem(ObjectStoreException.Kind failureKind) {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    SimulatedBuckets buckets = cluster.useBuckets(1, 3);
                    cluster.openContainer("a").close();
                    Container owner = cluster.openContainer("b");
                    cluster.await(owner.collectNow());
                    buckets.setFailingListings(Set.of(0, 2), failureKind);
                    addObjects(cluster, List.of("c3/E1/log/O100.b1", "c3/E1/log/O100.b2", "c3/E1/log/O100.b3"));

                    CompletableFuture<Void> requested = owner.auditNow(1, TOKEN);
                    cluster.sleepMillis(1_500_000);
                    assertThat(cluster.findKeys("log/O100")).containsExactly("c3/E1/log/O100.b2");
                    assertThat(requested).isCompletedExceptionally();

                    buckets.setFailingListings(Set.of(), failureKind);
                    cluster.sleepMillis(60_000);
                    assertThat(cluster.findKeys("log/O100")).isEmpty();
                });
    }

    @Test
    void concurrentClassificationsShareTheReadOfAnEpochRecord() {
        runScenario(cluster -> {
            cluster.openContainer("a").close();
            Container second = cluster.openContainer("b");
            cluster.await(second.collectNow());
            IntStream.range(100, 200).forEach(offset -> cluster.getObjects().put("c3/E1/log/O" + offset, new byte[1]));
            var readCount = new AtomicInteger();
            cluster.store.addObserver(
                    request -> readCount.addAndGet(request.key().equals("c3/epoch/E2") ? 1 : 0));

            cluster.await(second.auditNow(1, TOKEN));

            assertThat(readCount).hasValueBetween(1, 10);
        });
    }

    @Test
    void auditNowDeletesOrphansAndNothingElse() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "data"));
            cluster.await(first.compactNow());
            first.close();
            Container second = cluster.openContainer("b");
            cluster.await(second.collectNow());
            List<String> seals = findSlots(cluster, 1);
            assertThat(seals).hasSize(4).contains("c3/E1/journal/O1");
            List<String> orphans = List.of(
                    "c3/E1/log/O0",
                    "c3/E1/log/O900",
                    "c3/E1/journal/O2",
                    "c3/E1/pack/O900",
                    "c3/E1/table/O900",
                    "c3/E1/segment/" + writer.segmentId() + "/O0-900",
                    "c3/E1/segment/900/O0-0");
            List<String> foreignKeys = List.of("c3/notes.txt", "c3/E1/pack/O007", "c3/E3/pack/O0");
            addObjects(cluster, orphans);
            addObjects(cluster, foreignKeys);

            cluster.await(second.auditNow(2));
            assertThat(cluster.findKeys("")).containsAll(orphans);
            cluster.await(second.auditNow(0));

            assertThat(cluster.findKeys(""))
                    .doesNotContainAnyElementsOf(orphans)
                    .containsAll(foreignKeys)
                    .containsAll(seals)
                    .contains("c3/epoch/E1", "c3/epoch/E2");
            assertThat(cluster.readAll(second, writer)).isEqualTo("data");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void auditDeletesOrphansInFormatLogAndAddedBuckets(boolean requested) {
        runScenario(cluster -> {
            SimulatedBuckets buckets = cluster.useBuckets(/* formatBucketCount= */ 2, /* logBucketCount= */ 3);
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.await(container.compactNow());
            cluster.await(container.collectNow());
            buckets.addChunkBucket();
            cluster.sleepMillis(60_000);
            List<String> orphans = Stream.of(
                            IntStream.range(0, 8).mapToObj(serial -> "c3/E1/segment/900/O0-" + serial),
                            IntStream.of(0, 1, 5).mapToObj(bucket -> "c3/E1/segment/900/O0-0.b" + bucket),
                            IntStream.of(2, 3, 4).mapToObj(bucket -> "c3/E1/log/O0.b" + bucket))
                    .flatMap(keys -> keys)
                    .toList();
            assertThat(cluster.findKeys("")).doesNotContainAnyElementsOf(orphans);
            addObjects(cluster, orphans);

            if (requested) {
                cluster.await(container.auditNow(0));
            } else {
                // A step of the rotation lists two pages, and each of the six buckets has at least one.
                cluster.sleepMillis(
                        4 * GcSettings.DEFAULT.auditRotationInterval().toMillis());
            }

            assertThat(cluster.findKeys("")).doesNotContainAnyElementsOf(orphans);
            assertThat(cluster.readAll(container, writer)).isEqualTo("data");
        });
    }

    @Test
    void stalledListingsHoldAtMostAThirdOfTheConnectionsOfANode() {
        int containerCount = TestCluster.CLUSTER.containerCount();
        int epochCount = 8;
        int maxConnections = 48;
        ContainerConfig defaults = ContainerConfig.DEFAULT;
        var config = new ContainerConfig(
                defaults.memory(),
                defaults.commit(),
                defaults.checkpoint(),
                defaults.table(),
                defaults.read(),
                defaults.compaction(),
                defaults.segmentChunks(),
                defaults.gc(),
                defaults.journalRecordsPerEpoch(),
                new SchedulerSettings(maxConnections, null));
        runScenario(
                config,
                /* seedCount= */ 1,
                cluster -> {
                    Map<Integer, Container> containers = new TreeMap<>();
                    for (int index = 0; index < epochCount * containerCount; index++) {
                        Container container = cluster.createContainer("a", index % containerCount);
                        Optional.ofNullable(containers.put(index % containerCount, container))
                                .ifPresent(Container::close);
                        cluster.await(container.open(TakeoverHint.NONE));
                    }
                    var release = new CompletableFuture<Void>();
                    cluster.injectFault(request -> request.operation() == Operation.LIST, new StoreFault.Hold(release));
                    long initialListCount = cluster.store.getRequestCount(Operation.LIST);

                    // An audit that omits the first epoch lists the other seven concurrently.
                    List<CompletableFuture<Void>> audits = containers.values().stream()
                            .map(container -> container.auditNow(2))
                            .toList();
                    cluster.sleepMillis(2000);

                    assertThat(cluster.store.getRequestCount(Operation.LIST) - initialListCount)
                            .isEqualTo(maxConnections / 3);
                    for (Container container : containers.values()) {
                        assertThat(cluster.append(
                                        container,
                                        cluster.createSegment(container, "truck")
                                                .newAppend(1, "data")))
                                .isZero();
                    }
                    release.complete(null);
                    audits.forEach(cluster::await);
                });
    }

    @Test
    void auditSparesUnpublishedOutputsAndTheInheritedLog() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("a");
            Writer writer = cluster.createSegment(first, "truck");
            cluster.append(first, writer.newAppend(1, "one"));
            first.close();
            var release = new CompletableFuture<Void>();
            cluster.store.setFaultInjector(request ->
                    request.key().contains("/pack/") ? new StoreFault.HoldResponse(release) : new StoreFault.None());
            Container second = cluster.openContainer("b");
            cluster.append(second, writer.newAppend(2, "two"));
            cluster.sleepMillis(2000);

            cluster.await(second.auditNow(0));

            assertThat(cluster.findKeys(""))
                    .contains("c3/E1/log/O0", "c3/E2/log/O0", "c3/E2/journal/O1", "c3/E2/pack/O0");
            release.complete(null);
            cluster.await(second.checkpointNow());
            assertThat(cluster.readAll(cluster.openContainer("c"), writer)).isEqualTo("onetwo");
        });
    }

    @Test
    void auditSparesAChunkThatIsPublishedDuringTheListing() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.store.setFaultInjector(request -> request.operation() == Operation.LIST
                    ? new StoreFault.Delay(Duration.ofSeconds(2))
                    : new StoreFault.None());
            CompletableFuture<Void> audit = container.auditNow(0);
            for (int sequence = 1; sequence <= 40; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "x"));
                cluster.await(container.checkpointNow());
                cluster.sleepMillis(1500);
            }
            cluster.await(audit);

            assertThat(cluster.readAll(cluster.openContainer("b"), writer)).isEqualTo("x".repeat(40));
        });
    }

    private static ContainerConfig createRotationOnlyConfig() {
        GcSettings defaults = GcSettings.DEFAULT;
        return ContainerConfig.DEFAULT.withGc(new GcSettings(
                defaults.interval(),
                defaults.batchSize(),
                defaults.maxClockSkew(),
                List.of(),
                defaults.auditRotationInterval()));
    }

    @Test
    void onlyAnUnsavedRotationStepIsRepeated() {
        runScenario(createRotationOnlyConfig(), cluster -> {
            Container first = cluster.openContainer("a");
            cluster.sleepMillis(30_000);
            var release = cluster.holdCreates("a", "/table/");
            cluster.sleepMillis(GcSettings.DEFAULT.auditRotationInterval().toMillis());
            assertThat(cluster.store.getRequestCount(Operation.LIST)).isEqualTo(4 + 1);
            first.close();
            release.complete(null);

            for (int epoch = 2; epoch <= 5; epoch++) {
                Container successor = cluster.openContainer("b");
                cluster.sleepMillis(30_000);
                successor.close();
                assertThat(cluster.store.getRequestCount(Operation.LIST))
                        .as("LISTs after epoch %d, with one repeated page", epoch)
                        .isEqualTo(4 + 1 + 1);
            }
        });
    }

    @Test
    void rotationFindsAnOldOrphanAlthoughEveryEpochIsShorterThanItsInterval() {
        runScenario(createRotationOnlyConfig(), cluster -> {
            String orphan = "c3/E1/segment/900/O0-0";
            for (int epoch = 1; epoch <= 20; epoch++) {
                if (epoch == 12) {
                    addObjects(cluster, List.of(orphan));
                }
                Container container = cluster.openContainer("a");
                cluster.sleepMillis(
                        GcSettings.DEFAULT.auditRotationInterval().dividedBy(4).toMillis());
                // A step falls due near the end of every fourth epoch, and the successor rightly repeats an unsaved
                // one.
                long listCount;
                do {
                    listCount = cluster.store.getRequestCount(Operation.LIST);
                    cluster.sleepMillis(2000);
                } while (cluster.store.getRequestCount(Operation.LIST) > listCount);
                container.close();
            }
            assertThat(cluster.findKeys(orphan)).isEmpty();
            // Each of the five steps lists four system segments and one or two pages of the rotation, eight in all.
            assertThat(cluster.store.getRequestCount(Operation.LIST)).isEqualTo(5 * 4 + 8);
        });
    }

    @Test
    void lateDuplicateInTheOwnEpochDoesNotWaitForTheRotation() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            cluster.append(container, writer.newAppend(1, "data"));
            cluster.await(container.compactNow());
            cluster.await(container.collectNow());
            // These sort first, and occupy the rotation for several steps.
            addObjects(
                    cluster,
                    IntStream.range(0, 10_000).mapToObj(index -> "c3/A" + index).toList());
            List<String> duplicates = List.of("c3/E1/log/O0", "c3/E1/pack/O0");
            assertThat(cluster.findKeys("/E1/")).doesNotContainAnyElementsOf(duplicates);
            addObjects(cluster, duplicates);

            cluster.sleepMillis(
                    GcSettings.DEFAULT.auditRotationInterval().plusMinutes(1).toMillis());

            assertThat(cluster.findKeys("/E1/")).doesNotContainAnyElementsOf(duplicates);
            assertThat(cluster.readAll(container, writer)).isEqualTo("data");
        });
    }

    @Test
    void requestedAuditContinuesUnderLaterOwnersAndItsRetryListsNothing() {
        runScenario(cluster -> {
            Container container = openWithSlowListing(cluster);
            addObjects(cluster, List.of(LAST_ORPHAN));
            CompletableFuture<Void> audit = container.auditNow(0, TOKEN);
            long listedKeyCount = 0;
            for (int move = 0; move < 3; move++) {
                cluster.sleepMillis(8000);
                AuditStatus status = container.getStatus().backlog().gc().audit();
                assertThat(status.requestKeyCount()).isGreaterThan(listedKeyCount);
                listedKeyCount = status.requestKeyCount();
                container.close();
                container = cluster.openContainer("node-" + move);
            }
            cluster.assertFailure(ErrorCode.NOT_OWNER, audit);
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys(LAST_ORPHAN)).isEmpty();

            long listCount = cluster.store.getRequestCount(Operation.LIST);
            cluster.await(container.auditNow(0, TOKEN));
            assertThat(cluster.store.getRequestCount(Operation.LIST)).isEqualTo(listCount);
        });
    }

    @Test
    void laterRequestFindsAnOrphanThatTheRunningAuditHasPassed() {
        runScenario(cluster -> {
            Container container = openWithSlowListing(cluster);
            CompletableFuture<Void> running = container.auditNow(0);
            cluster.sleepMillis(10_000);
            addObjects(cluster, List.of(FIRST_ORPHAN));
            CompletableFuture<Void> queued = container.auditNow(0);
            // This narrower request shares the queued audit, and must not narrow it.
            CompletableFuture<Void> narrower = container.auditNow(2);

            List.of(running, queued, narrower).forEach(cluster::await);
            assertThat(cluster.findKeys(FIRST_ORPHAN)).isEmpty();
        });
    }

    /** Opens a container whose listing has about 40 pages between the two orphans, each of which takes a second. */
    private static Container openWithSlowListing(TestCluster cluster) {
        Container container = cluster.openContainer("a");
        addObjects(
                cluster,
                IntStream.range(0, 2000)
                        .mapToObj(index -> "c3/E1/segment/8" + index)
                        .toList());
        cluster.injectFault(
                request -> request.operation() == Operation.LIST, new StoreFault.Delay(Duration.ofSeconds(1)));
        return container;
    }

    private static List<String> findSlots(TestCluster cluster, long epoch) {
        return Stream.of("/log/", "/journal/")
                .flatMap(kind -> cluster.findKeys("/E" + epoch + kind).stream())
                .toList();
    }

    private static void addObjects(TestCluster cluster, List<String> keys) {
        keys.forEach(key -> cluster.getObjects().put(key, new byte[1]));
    }
}
