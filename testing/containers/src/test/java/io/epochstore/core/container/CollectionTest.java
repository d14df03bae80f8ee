package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.bucket.SimulatedBuckets;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest.Operation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CollectionTest {
    private static final GcSettings DEFAULT = GcSettings.DEFAULT;

    /** Every checkpoint writes segment chunks directly, and marking and collection take several batches. */
    private static final ContainerConfig SMALL_BATCHES = ContainerConfig.DEFAULT
            .withCheckpoint(new CheckpointSettings(1000, 128, Duration.ofSeconds(15), 1, 8))
            .withGc(new GcSettings(
                    DEFAULT.interval(),
                    4,
                    DEFAULT.maxClockSkew(),
                    DEFAULT.fencedEpochAuditDelays(),
                    DEFAULT.auditRotationInterval()));

    @Test
    void chunkIsDeletedOnlyWhenItsLastByteIsTruncated() {
        runScenario(SMALL_BATCHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeChunks(cluster, container, 3);
            for (int offset : List.of(9, 10, 11, 19, 20, 29, 30)) {
                cluster.await(container.truncateSegment(writer.segmentId(), offset));
                cluster.await(container.collectNow());

                assertThat(cluster.findKeys("/segment/")).hasSize(3 - offset / 10);
                assertThat(cluster.readText(container, writer.segmentId(), offset, Long.MAX_VALUE))
                        .isEqualTo("0123456789".repeat(3).substring(offset));
                assertThat(container.getStatus().backlog().gc().garbageChunks()).isZero();
                assertThat(container.getStatus().backlog().gc().garbageBytes()).isZero();
            }
        });
    }

    @Test
    void requestedCollectionDeletesABacklogOfManyBatches() {
        runScenario(SMALL_BATCHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeChunks(cluster, container, 400);
            injectDeleteFault(cluster, new StoreFault.Fail(ObjectStoreException.Kind.TRANSIENT));
            cluster.await(container.deleteSegment(writer.segmentId()));
            cluster.sleepMillis(120_000);
            injectDeleteFault(cluster, new StoreFault.None());

            cluster.await(container.collectNow());

            assertThat(cluster.findKeys("/segment/")).isEmpty();
        });
    }

    @Test
    void deletionResumesAfterCrashesAndSparesTheRecreatedName() {
        runScenario(SMALL_BATCHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer deleted = writeChunks(cluster, container, 120);
            cluster.await(container.deleteSegment(deleted.segmentId()));
            Writer recreated = writeChunks(cluster, container, 1);

            int crashCount = 0;
            while (!cluster.findKeys("/segment/" + deleted.segmentId() + "/").isEmpty()) {
                assertThat(++crashCount).isLessThan(40);
                container.close();
                container = cluster.openContainer("node-" + crashCount);
                cluster.sleepMillis(1500);
            }

            assertThat(crashCount).isGreaterThan(1);
            assertThat(cluster.readAll(container, recreated)).isEqualTo("0123456789");
        });
    }

    @Test
    void statusReportsABacklogFromTheTruncationUntilTheDeletion() {
        runScenario(SMALL_BATCHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeChunks(cluster, container, 2);
            cluster.sleepMillis(60_000);
            cluster.await(container.truncateSegment(writer.segmentId(), 20));

            while (!cluster.findKeys("/segment/").isEmpty()) {
                assertThat(container.getStatus().backlog().gc())
                        .matches(status -> status.markingPending() || status.garbageChunks() > 0);
                cluster.sleepMillis(100);
            }
            assertThat(container.getStatus().backlog().gc().markingPending()).isFalse();
        });
    }

    @Test
    void nothingIsDeletedBeforeItsMarkIsDurable() {
        runScenario(SMALL_BATCHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeChunks(cluster, container, 2);
            cluster.sleepMillis(60_000);
            cluster.await(container.truncateSegment(writer.segmentId(), 20));
            cluster.await(container.checkpointNow());
            CompletableFuture<Void> release = cluster.holdCreates("a", "/journal/");

            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/segment/")).hasSize(2);
            release.complete(null);
            cluster.sleepMillis(60_000);
            assertThat(cluster.findKeys("/segment/")).isEmpty();
        });
    }

    @Test
    void throttledCollectorBacksOffAndKeepsPartialProgress() {
        runScenario(SMALL_BATCHES, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeChunks(cluster, container, 20);
            injectDeleteFault(cluster, new StoreFault.Fail(ObjectStoreException.Kind.THROTTLED));
            long initialCount = cluster.store.getRequestCount(Operation.DELETE);
            cluster.await(container.deleteSegment(writer.segmentId()));

            cluster.sleepMillis(120_000);
            assertThat(cluster.store.getRequestCount(Operation.DELETE) - initialCount)
                    .isBetween(5L, 20L);
            assertThat(container.getStatus().backlog().gc().oldestGarbageAgeMillis())
                    .isGreaterThan(60_000);

            injectDeleteFault(cluster, new StoreFault.PartialDelete());
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/segment/")).isEmpty();
            assertThat(container.getStatus().backlog().gc().garbageChunks()).isZero();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"TRANSIENT", "THROTTLED"})
    void failingDeletionsInOneBucketDoNotStopTheCollectionOfAnother(ObjectStoreException.Kind kind) {
        runScenario(SMALL_BATCHES, cluster -> {
            cluster.useBuckets(2, 0);
            Container container = cluster.openContainer("a");
            Writer writer = writeChunks(cluster, container, 60);
            cluster.injectFault(
                    request -> request.operation() == Operation.DELETE
                            && request.keys().stream().anyMatch(key -> key.endsWith(".b1")),
                    new StoreFault.Fail(kind));
            assertThat(cluster.findKeys("/segment/")).anyMatch(key -> key.endsWith(".b0"));

            cluster.await(container.deleteSegment(writer.segmentId()));
            // Two deletions in each batch are recorded with the next checkpoint, every 15 s.
            cluster.sleepMillis(600_000);
            assertThat(cluster.findKeys("/segment/")).isNotEmpty().allMatch(key -> key.endsWith(".b1"));

            cluster.clearFaults();
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/segment/")).isEmpty();
        });
    }

    @Test
    void failedCollectionRequestDoesNotStopTheContainer() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            injectDeleteFault(cluster, new StoreFault.Fail(ObjectStoreException.Kind.THROTTLED));
            Writer writer = writeChunks(cluster, container, 1);

            assertThat(cluster.assertFailure(ErrorCode.OVERLOADED, container.collectNow()))
                    .hasMessageContaining("THROTTLED");
            assertThat(cluster.append(container, writer.newAppend(2, "x"))).isEqualTo(10);
        });
    }

    @Test
    void auditDoesNotMarkTheBacklogAgain() {
        runScenario(SMALL_BATCHES, cluster -> {
            Container container = cluster.openContainer("a");
            int chunkCount = 100;
            Writer writer = writeChunks(cluster, container, chunkCount);
            injectDeleteFault(cluster, new StoreFault.Fail(ObjectStoreException.Kind.THROTTLED));
            cluster.await(container.deleteSegment(writer.segmentId()));
            cluster.sleepMillis(120_000);
            long initialCount = container.getStatus().backlog().gc().garbageChunks();

            cluster.sleepMillis(DEFAULT.auditRotationInterval().multipliedBy(20).toMillis());
            assertThat(initialCount).isGreaterThan(chunkCount);
            assertThat(container.getStatus().backlog().gc().garbageChunks() - initialCount)
                    .isLessThan(chunkCount);
        });
    }

    @Test
    void journalStaysBoundedWhileDeletionsFail() {
        runScenario(cluster -> {
            injectDeleteFault(cluster, new StoreFault.Fail(ObjectStoreException.Kind.REJECTED));
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "truck");
            int takeoverCount = 150;
            for (int sequence = 1; sequence <= takeoverCount; sequence++) {
                cluster.append(container, writer.newAppend(sequence, "x"));
                cluster.await(container.checkpointNow());
                container.close();
                container = cluster.openContainer("a");
            }

            Map<String, byte[]> objects = cluster.getObjects();
            assertThat(cluster.findKeys("/epoch/").stream()
                            .mapToInt(key -> objects.get(key).length)
                            .max()
                            .orElseThrow())
                    .as("size of the largest epoch record")
                    .isLessThan(4096);

            injectDeleteFault(cluster, new StoreFault.None());
            cluster.await(container.collectNow());
            assertThat(cluster.findKeys("/log/")).as("permanent log seals").hasSize(takeoverCount);
            assertThat(cluster.findKeys("/E1/journal/")).hasSize(3).contains("c3/E1/journal/O1");
            assertThat(cluster.readAll(container, writer)).isEqualTo("x".repeat(takeoverCount));
        });
    }

    @Test
    void idleContainerWritesOnlyTheAuditCursor() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = writeChunks(cluster, container, 20);
            cluster.await(container.truncateSegment(writer.segmentId(), 200));
            cluster.sleepMillis(120_000);
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.findKeys("/log/")).isEmpty();
            long initialCount = cluster.store.getRequestCount(Operation.CREATE);

            cluster.sleepMillis(120_000);
            assertThat(cluster.store.getRequestCount(Operation.CREATE)).isEqualTo(initialCount);

            int stepCount = 20;
            cluster.sleepMillis(
                    DEFAULT.auditRotationInterval().multipliedBy(stepCount).toMillis());
            assertThat(cluster.store.getRequestCount(Operation.CREATE) - initialCount)
                    .isBetween(2L * stepCount, 4L * stepCount);
        });
    }

    @Test
    void permanentObjectsContainNoSegmentName() {
        // With small table chunks, most merge outputs would start or end at a name.
        runScenario(ContainerConfig.DEFAULT.withTable(TableFixture.SMALL_SETTINGS), cluster -> {
            Container first = cluster.openContainer("a");
            for (int index = 0; index < 40; index++) {
                cluster.createSegment(first, index + "-personal-data");
                cluster.await(first.checkpointNow());
            }
            Container second = cluster.openContainer("b");

            for (String key : cluster.findKeys("/epoch/")) {
                assertThat(new String(cluster.getObjects().get(key), ISO_8859_1).contains("personal"))
                        .as("a name is in %s", key)
                        .isFalse();
            }
            assertThat(cluster.await(second.listSegments("", "", 100))).hasSize(40);
        });
    }

    private static void injectDeleteFault(TestCluster cluster, StoreFault fault) {
        cluster.store.setFaultInjector(
                request -> request.operation() == Operation.DELETE ? fault : new StoreFault.None());
    }

    /** Creates a segment with {@code extentCount} extents of ten bytes. */
    private static Writer writeChunks(TestCluster cluster, Container container, int extentCount) {
        Writer writer = cluster.createSegment(container, "truck");
        for (int sequence = 1; sequence <= extentCount; sequence++) {
            cluster.append(container, writer.newAppend(sequence, "0123456789"));
            cluster.await(container.checkpointNow());
        }
        return writer;
    }

    @Test
    void statusShowsADeletedSegmentWhoseBytesAreInASharedPack() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer deleted = cluster.createSegment(container, "deleted");
                    cluster.append(container, deleted.newAppend(1, "erased bytes"));
                    cluster.append(
                            container, cluster.createSegment(container, "kept").newAppend(1, "kept bytes"));
                    cluster.await(container.checkpointNow());
                    cluster.sleepMillis(15_000);
                    assertThat(container.getStatus().backlog().packCount()).isOne();
                    assertThat(getUnreferencedPackBytes(container)).isZero();

                    cluster.await(container.deleteSegment(deleted.segmentId()));
                    cluster.await(container.collectNow());

                    assertThat(isTextStored(cluster, "erased bytes")).isTrue();
                    assertThat(getUnreferencedPackBytes(container)).isBetween(12L, 32L);

                    cluster.await(container.compactNow());
                    cluster.await(container.collectNow());
                    assertThat(isTextStored(cluster, "erased bytes")).isFalse();
                    assertThat(getUnreferencedPackBytes(container)).isZero();
                });
    }

    @Test
    void requestedCollectionFailsWhileALogBucketKeepsDeletedBytes() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    SimulatedBuckets buckets = cluster.useBuckets(1, 3);
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "deleted");
                    cluster.append(container, writer.newAppend(1, "erased bytes"));
                    cluster.sleepMillis(1000);
                    buckets.loseBucket(1);
                    cluster.injectFault(request -> request.key().endsWith(".b1"), TestCluster.TRANSIENT_FAILURE);
                    cluster.sleepMillis(20_000);
                    cluster.await(container.deleteSegment(writer.segmentId()));

                    CompletableFuture<Void> collection = container.collectNow();
                    cluster.environment.scheduler().awaitCompletion(collection);

                    assertThat(isTextStored(cluster, "erased bytes")).isTrue();
                    assertThat(collection).isCompletedExceptionally();
                });
    }

    @Test
    void statusShowsTheTruncatedPartOfAPackedExtent() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = writeChunks(cluster, container, 1);
                    cluster.await(container.truncateSegment(writer.segmentId(), 9));
                    cluster.await(container.collectNow());

                    assertThat(isTextStored(cluster, "012345678")).isTrue();
                    assertThat(cluster.await(container.getRemovals().measureRemovedBytes())
                                    .unmarkedBytes())
                            .isEqualTo(9);
                });
    }

    @Test
    void statusCountsDeletedBytesUntilNoObjectHoldsThem() {
        runScenario(UndoTest.CONFIG, cluster -> {
            Container container = cluster.openContainer("a");
            Writer writer = cluster.createSegment(container, "deleted");
            cluster.append(container, writer.newAppend(1, "erased bytes"));
            HoldTest.createWithText(cluster, container, "neighbor");
            cluster.await(container.deleteSegment(writer.segmentId()));

            while (true) {
                RemovalStore.RemovedBytes removed =
                        cluster.await(container.getRemovals().measureRemovedBytes());
                if (!isTextStored(cluster, "erased bytes")) {
                    break;
                }
                assertThat(removed.recoverableBytes()
                                + removed.unmarkedBytes()
                                + removed.unreferencedPackBytes()
                                + removed.garbageBytes())
                        .isGreaterThanOrEqualTo(12);
                cluster.sleepMillis(2000);
            }
        });
    }

    private static long getUnreferencedPackBytes(Container container) {
        return container.getStatus().backlog().gc().unreferencedPackBytes();
    }

    private static boolean isTextStored(TestCluster cluster, String text) {
        return cluster.getObjects().values().stream()
                .anyMatch(object -> new String(object, StandardCharsets.ISO_8859_1).contains(text));
    }
}
