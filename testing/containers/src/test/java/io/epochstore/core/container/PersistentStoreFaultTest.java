package io.epochstore.core.container;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Futures;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the store that outlast the retries of a request. */
class PersistentStoreFaultTest {
    @Test
    void objectWhoseGetsAlwaysFailIsReportedAsDamaged() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    String key = cluster.findKeys("/segment/").getFirst();
                    cluster.injectFault(PersistentStoreFaultTest::isSegmentChunkRead, TestCluster.TRANSIENT_FAILURE);

                    CompletableFuture<String> read = startRead(cluster, container, writer);
                    for (int sequence = 2; sequence < 12; sequence++) {
                        cluster.append(container, writer.newAppend(sequence, "y"));
                        cluster.sleepMillis(30_000);
                    }

                    assertThat(container.getStatus().damage().objects())
                            .extracting(Damage.DamagedObject::key)
                            .containsExactly(key);
                    assertThat(read).isDone();
                    cluster.assertFailure(ErrorCode.UNAVAILABLE, read);

                    cluster.clearFaults();
                    assertThat(cluster.readAll(container, writer)).isEqualTo("x" + "y".repeat(10));
                    cluster.sleepMillis(10_000);
                    assertThat(container.getStatus().damage().objects()).isEmpty();
                });
    }

    @Test
    void ownerAwaitsTheGetsThatVerifyItsOwnLogSlot() {
        TestCluster.runScenario(cluster -> {
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            var isResponseLost = new AtomicBoolean();
            cluster.store.setFaultInjector(request -> {
                if (!request.key().contains("/log/")) {
                    return new StoreFault.None();
                }
                if (request.operation() == StoreRequest.Operation.READ) {
                    return TestCluster.TRANSIENT_FAILURE;
                }
                return isResponseLost.getAndSet(true) ? new StoreFault.None() : new StoreFault.LoseResponse();
            });
            CompletableFuture<Long> append = cluster.startAppend(owner, writer.newAppend(1, "one"));
            cluster.sleepMillis(300_000);
            assertThat(append).isNotDone();

            cluster.clearFaults();

            assertThat(cluster.await(append)).isZero();
            assertThat(owner.getStatus().damage().objects()).isEmpty();
        });
    }

    @Test
    void inheritedLogChunkWhoseGetsAlwaysFailIsReportedAsDamaged() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container owner = cluster.openContainer("owner");
                    Writer writer = cluster.createSegment(owner, "a");
                    cluster.append(owner, writer.newAppend(1, "x".repeat(1 << 20)));
                    owner.close();
                    List<String> keys = cluster.findKeys("/E1/log/");
                    Container next = cluster.openContainer("next");
                    cluster.injectFault(request -> keys.contains(request.key()), TestCluster.TRANSIENT_FAILURE);
                    CompletableFuture<String> read = startRead(cluster, next, writer);
                    cluster.sleepMillis(300_000);
                    Damage damage = next.getStatus().damage();
                    assertThat(read.state()).isNotEqualTo(Future.State.SUCCESS);
                    cluster.clearFaults();
                    cluster.sleepMillis(60_000);

                    assertThat(damage.objects()).isNotEmpty();
                    cluster.assertFailure(ErrorCode.UNAVAILABLE, read);
                    assertThat(next.getStatus().damage().objects()).isEmpty();
                    cluster.await(next.compactNow());
                    cluster.await(next.collectNow());
                    assertThat(cluster.readAll(next, writer)).isEqualTo("x".repeat(1 << 20));
                    assertThat(cluster.runFsck().problems()).isEmpty();
                });
    }

    @Test
    void readOutlastsAnOutageOfItsContainersPrefix() {
        TestCluster.runScenario(cluster -> {
            Container owner = cluster.openContainer("owner");
            Writer writer = cluster.createSegment(owner, "a");
            cluster.append(owner, writer.newAppend(1, "one"));
            cluster.await(owner.collectNow());
            Container next = cluster.openContainer("next");
            long endMillis = cluster.simulation.getTimeMillis() + 60_000;
            cluster.injectFault(
                    request -> request.key().startsWith("c3/") && cluster.simulation.getTimeMillis() < endMillis,
                    TestCluster.TRANSIENT_FAILURE);
            CompletableFuture<String> read =
                    cluster.environment.scheduler().fork("read", () -> cluster.readAll(next, writer));
            cluster.sleepMillis(50_000);

            assertThat(next.getStatus().damage().objects()).isEmpty();
            assertThat(cluster.await(read)).isEqualTo("one");
        });
    }

    @Test
    void compactionEndsWhileAllGetsOfAnEarlierEpochFail() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 2,
                cluster -> {
                    Container owner = cluster.openContainer("owner");
                    cluster.append(owner, cluster.createSegment(owner, "truck").newAppend(1, "x"));
                    cluster.await(owner.checkpointNow());
                    String key = cluster.findKeys("c3/E1/pack/").getFirst();
                    Container next = cluster.openContainer("next");
                    cluster.await(next.collectNow());
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().startsWith("c3/E1/"),
                            TestCluster.TRANSIENT_FAILURE);

                    var compaction = next.compactNow();
                    cluster.sleepMillis(600_000);

                    assertThat(compaction).isDone();
                    assertThat(next.getStatus().damage().objects())
                            .extracting(Damage.DamagedObject::key)
                            .contains(key);
                    cluster.clearFaults();
                });
    }

    @Test
    void failingGetsOfOneContainerStopNoCompactionOfAnother() {
        // Two batches exceed the compaction budget, including the idle part of the append budget.
        ContainerConfig config = ContainerConfig.DEFAULT.withMemory(new MemorySettings(
                1 << 30,
                /* appendBytes= */ 350_000,
                1 << 24,
                1 << 24,
                /* compactionBytes= */ 1 << 16,
                1 << 20,
                1 << 20,
                1 << 24));
        TestCluster.runScenario(config, 12, cluster -> {
            Container unreachable = cluster.openContainer("a");
            Container healthy = cluster.createContainer("a", TestCluster.CONTAINER_ID + 1);
            cluster.await(healthy.open(TakeoverHint.NONE));
            for (Container container : List.of(unreachable, healthy)) {
                cluster.append(
                        container, cluster.createSegment(container, "truck").newAppend(1, "x".repeat(200_000)));
                cluster.await(container.checkpointNow());
            }
            assertThat(cluster.findKeys("/pack/")).hasSize(2);
            // The outage begins with the first GET of a pack, whose batch is already charged.
            var outageStarted = new AtomicBoolean();
            cluster.injectFault(
                    request -> {
                        boolean isRead = request.operation() == StoreRequest.Operation.READ;
                        if (isRead && request.key().startsWith("c3/E1/pack/")) {
                            outageStarted.set(true);
                        }
                        return outageStarted.get() && isRead && request.key().startsWith("c3/");
                    },
                    TestCluster.TRANSIENT_FAILURE);
            var blockedCompaction = unreachable.compactNow();
            cluster.sleepMillis(5000);

            var compaction = healthy.compactNow();
            cluster.sleepMillis(600_000);

            assertThat(compaction).isDone();
            cluster.clearFaults();
            cluster.await(compaction);
            // The request ends with a retryable refusal if its next scan needs no GET. A client then repeats it.
            cluster.environment.scheduler().awaitCompletion(blockedCompaction);
            if (blockedCompaction.isCompletedExceptionally()) {
                cluster.assertFailure(ErrorCode.OVERLOADED, blockedCompaction);
                cluster.sleepMillis(60_000);
                cluster.await(unreachable.compactNow());
            }
            assertThat(cluster.findKeys("/segment/")).hasSize(2);
        });
    }

    @Test
    void objectStaysReportedWhileOnlyGetsOfItsStartFail() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    cluster.decorateBucket(bucket -> new ForwardingObjectStore(bucket) {
                        @Override
                        public Optional<ObjectContent> read(String key, ByteRange range) {
                            if (key.contains("/segment/") && range.getStartOffset(Long.MAX_VALUE) < 1000) {
                                throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, "short response");
                            }
                            return super.read(key, range);
                        }
                    });
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x".repeat(1 << 20));

                    cluster.assertFailure(ErrorCode.UNAVAILABLE, startRead(cluster, container, writer));
                    cluster.sleepMillis(60_000);

                    assertThat(container.getStatus().damage().objects()).hasSize(1);
                });
    }

    @Test
    void outageOfAllGetsIsNotReportedAsDamage() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 2,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ,
                            TestCluster.TRANSIENT_FAILURE);

                    CompletableFuture<String> read = startRead(cluster, container, writer);
                    cluster.sleepMillis(300_000);

                    assertThat(container.getStatus().damage().objects()).isEmpty();
                    cluster.clearFaults();
                    assertThat(cluster.await(read)).isEqualTo("x");
                });
    }

    @Test
    void compactionKeepsAPackWhoseGetsAlwaysFail() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 2,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    cluster.append(container, writer.newAppend(1, "x"));
                    cluster.await(container.checkpointNow());
                    String key = cluster.findKeys("/pack/").getFirst();
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().equals(key),
                            TestCluster.TRANSIENT_FAILURE);

                    var compaction = container.compactNow();
                    cluster.sleepMillis(600_000);

                    assertThat(compaction).isDone();
                    assertThat(container.getStatus().damage().objects())
                            .extracting(Damage.DamagedObject::key)
                            .containsExactly(key);
                    cluster.await(container.collectNow());
                    cluster.clearFaults();
                    assertThat(cluster.readAll(container, writer)).isEqualTo("x");
                    assertThat(cluster.runFsck().problems()).isEmpty();
                });
    }

    /** The transport fails a slow response within 20 s. */
    @Test
    void largeReadOutlastsOneSlowResponse() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x".repeat(4 << 20));
                    var delayed = new AtomicBoolean();
                    var outcome = new CompletableFuture<StoreFault>();
                    cluster.injectFault(
                            request -> isSegmentChunkRead(request) && delayed.compareAndSet(false, true),
                            new StoreFault.Defer(outcome));

                    CompletableFuture<String> read = startRead(cluster, container, writer);
                    cluster.sleepMillis(20_000);
                    outcome.complete(TestCluster.TRANSIENT_FAILURE);
                    cluster.sleepMillis(10_000);

                    assertThat(delayed).isTrue();
                    assertThat(read).isCompleted();
                });
    }

    @Test
    void deletionFreesAStoreThatRefusesEveryPut() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.CREATE,
                            TestCluster.TRANSIENT_FAILURE);

                    var deletion = container.deleteSegment(writer.segmentId());
                    cluster.sleepMillis(300_000);

                    KnownBug.expectFailure(
                            "bug-full-store-cannot-be-freed",
                            () -> assertThat(cluster.findKeys("/segment/")).isEmpty());
                    cluster.clearFaults();
                    cluster.await(deletion);
                });
    }

    @Test
    void readOutlastsThirtySecondsOfWrongAbsences() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    cluster.injectFault(PersistentStoreFaultTest::isSegmentChunkRead, new StoreFault.ReportAbsent());

                    CompletableFuture<String> read = startRead(cluster, container, writer);
                    cluster.sleepMillis(30_000);
                    cluster.clearFaults();

                    boolean isCorrupted = cluster.await(read.handle((_, failure) -> failure != null
                            && Futures.unwrap(failure) instanceof ContainerException error
                            && error.getCode() == ErrorCode.DATA_CORRUPTED));
                    assertThat(cluster.readAll(container, writer)).isEqualTo("x");
                    assertThat(isCorrupted).isFalse();
                });
    }

    @Test
    void absenceIsRetryableUntilAListingConfirmsIt() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 2,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    cluster.findKeys("/segment/").forEach(cluster.getObjects()::remove);
                    var release = new CompletableFuture<Void>();
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.LIST,
                            new StoreFault.Hold(release));

                    cluster.assertFailure(ErrorCode.UNAVAILABLE, startRead(cluster, container, writer));
                    cluster.assertFailure(ErrorCode.UNAVAILABLE, startRead(cluster, container, writer));
                    assertThat(container.getStatus().damage().objects()).hasSize(1);
                    release.complete(null);

                    cluster.assertFailure(ErrorCode.DATA_CORRUPTED, startRead(cluster, container, writer));
                    assertThat(cluster.store.getRequestCount(StoreRequest.Operation.LIST))
                            .isOne();
                });
    }

    @Test
    void objectThatIsLostAfterWrongAbsencesIsReportedAsCorrupted() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 2,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, container, "x");
                    cluster.injectFault(PersistentStoreFaultTest::isSegmentChunkRead, new StoreFault.ReportAbsent());
                    cluster.assertFailure(ErrorCode.UNAVAILABLE, startRead(cluster, container, writer));

                    cluster.findKeys("/segment/").forEach(cluster.getObjects()::remove);
                    cluster.sleepMillis(11_000);

                    cluster.assertFailure(ErrorCode.DATA_CORRUPTED, startRead(cluster, container, writer));
                });
    }

    @Test
    void queryOutlastsWrongAbsencesDuringATakeoverWithoutAHint() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, first, "x");
                    hideFromGets(
                            cluster,
                            "c3/E1/journal/O" + (cluster.await(first.handOff()).journalOffset() - 1));
                    Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
                    var takeover = second.open(TakeoverHint.NONE);
                    cluster.sleepMillis(30_000);

                    cluster.assertFailure(ErrorCode.UNAVAILABLE, second.getSegmentInfo(writer.segmentId()));
                    cluster.clearFaults();
                    cluster.await(takeover);
                });
    }

    @ParameterizedTest
    @ValueSource(strings = {"/epoch/", "/journal/", "/log/"})
    void requestsOutlastWrongAbsencesDuringATakeover(String keyPart) {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, first, "x");
                    cluster.append(first, writer.newAppend(2, "y"));
                    TakeoverHint hint = cluster.await(first.handOff());
                    hideFromGets(cluster, keyPart);
                    Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
                    var takeover = second.open(hint);

                    cluster.assertFailure(ErrorCode.UNAVAILABLE, second.getSegmentInfo(writer.segmentId()));
                    cluster.sleepMillis(120_000);
                    cluster.assertFailure(ErrorCode.UNAVAILABLE, second.getSegmentInfo(writer.segmentId()));
                    cluster.assertFailure(ErrorCode.UNAVAILABLE, second.sealSegment(writer.segmentId()));

                    cluster.clearFaults();
                    cluster.await(takeover);
                    assertThat(cluster.readAll(second, writer)).isEqualTo("xy");
                });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void inheritedLogIsCorruptedOnlyIfNoCopyIsListed(int logBucketCount) {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    var _ = cluster.useBuckets(1, logBucketCount);
                    Container first = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(first, "truck");
                    cluster.append(first, writer.newAppend(1, "x"));
                    String slot = "/E1/log/O" + (first.getStatus().hint().logOffset() - 1);
                    first.close();
                    Container second = cluster.openContainer("b");
                    hideFromGets(cluster, slot);
                    List<String> copies = cluster.findKeys(slot);
                    copies.subList(0, copies.size() - 1).forEach(cluster.getObjects()::remove);

                    cluster.assertFailure(ErrorCode.UNAVAILABLE, startRead(cluster, second, writer));
                    cluster.await(second.checkpointNow());
                    cluster.sleepMillis(11_000);
                    cluster.assertFailure(ErrorCode.UNAVAILABLE, startRead(cluster, second, writer));

                    byte[] content = cluster.getObjects().remove(copies.getLast());
                    cluster.sleepMillis(11_000);
                    cluster.assertFailure(ErrorCode.DATA_CORRUPTED, startRead(cluster, second, writer));

                    cluster.getObjects().put(copies.getLast(), content);
                    cluster.clearFaults();
                    assertThat(cluster.readAll(second, writer)).isEqualTo("x");
                });
    }

    @Test
    void journalRecordWhoseGetsAlwaysFailIsReportedAsDamaged() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    long segmentId = storeSegmentChunk(cluster, first, "x").segmentId();
                    String key =
                            "c3/E1/journal/O" + (cluster.await(first.handOff()).journalOffset() - 1);
                    cluster.injectFault(
                            request -> request.operation() == StoreRequest.Operation.READ
                                    && request.key().equals(key),
                            TestCluster.TRANSIENT_FAILURE);
                    Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
                    var takeover = second.open(TakeoverHint.NONE);
                    var query = second.getSegmentInfo(segmentId);
                    cluster.sleepMillis(300_000);
                    var mutation = second.sealSegment(segmentId);
                    cluster.sleepMillis(1000);

                    for (CompletableFuture<?> request : List.of(query, mutation)) {
                        assertThat(request).isCompletedExceptionally();
                        assertThat(request.exceptionNow())
                                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                                .hasMessageContaining(key);
                    }

                    assertThat(second.getStatus().damage().objects())
                            .extracting(Damage.DamagedObject::key)
                            .containsExactly(key);
                    cluster.clearFaults();
                    cluster.await(takeover);
                });
    }

    /** MinIO makes every request for a key wait for an incomplete upload of it, which it aborts after 30 s. */
    @Test
    void appendAfterATakeoverDoesNotWaitForTheKeyLockOfAPausedOwner() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container owner = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(owner, "truck");
                    String lockedKey = "c3/E1/log/O" + owner.getStatus().hint().logOffset();
                    var unlock = new CompletableFuture<Void>();
                    cluster.injectFault(request -> request.key().equals(lockedKey), new StoreFault.Hold(unlock));

                    CompletableFuture<Long> append = cluster.environment
                            .scheduler()
                            .fork("append", () -> cluster.append(cluster.openContainer("b"), writer.newAppend(1, "x")));
                    cluster.sleepMillis(30_000);

                    KnownBug.expectFailure(
                            "bug-minio-lock-delays-takeover",
                            () -> assertThat(append).isCompleted());
                    unlock.complete(null);
                    assertThat(cluster.await(append)).isZero();
                });
    }

    @Test
    void knownDamageIsStillReportedAfterAHandoff() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, first, "x");
                    cluster.findKeys("/segment/").forEach(cluster.getObjects()::remove);
                    cluster.assertFailure(ErrorCode.DATA_CORRUPTED, startRead(cluster, first, writer));
                    assertThat(first.getStatus().damage().objects()).hasSize(1);
                    cluster.await(first.handOff());

                    Container second = cluster.openContainer("b");
                    cluster.sleepMillis(60_000);

                    assertThat(second.getStatus().damage().objects()).hasSize(1);
                });
    }

    @Test
    void knownDamageOutlastsCrashesUntilTheObjectIsRestored() {
        TestCluster.runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    Writer writer = storeSegmentChunk(cluster, first, "x");
                    String key = cluster.findKeys("/segment/").getFirst();
                    byte[] content = cluster.getObjects().remove(key);
                    cluster.assertFailure(ErrorCode.DATA_CORRUPTED, startRead(cluster, first, writer));
                    cluster.sleepMillis(1000);
                    var expectedRanges = first.getStatus().damage().ranges();
                    assertThat(expectedRanges).hasSize(1);

                    for (String nodeId : List.of("b", "c")) {
                        Container successor = cluster.openContainer(nodeId);
                        cluster.sleepMillis(10_000);
                        assertThat(successor.getStatus().damage().ranges()).isEqualTo(expectedRanges);
                    }

                    cluster.getObjects().put(key, content);
                    Container last = cluster.openContainer("d");
                    cluster.sleepMillis(10_000);
                    assertThat(last.getStatus().damage().objects()).isEmpty();
                    assertThat(cluster.createInspector().getVersion().metadata().scanKnownDamage())
                            .isEmpty();
                });
    }

    private static Writer storeSegmentChunk(TestCluster cluster, Container container, String text) {
        Writer writer = cluster.createSegment(container, "truck");
        cluster.append(container, writer.newAppend(1, text));
        cluster.await(container.compactNow());
        assertThat(cluster.findKeys("/segment/")).isNotEmpty();
        return writer;
    }

    private static CompletableFuture<String> startRead(TestCluster cluster, Container container, Writer writer) {
        return cluster.environment.scheduler().fork("read", () -> cluster.readAll(container, writer));
    }

    private static void hideFromGets(TestCluster cluster, String keyPart) {
        cluster.injectFault(
                request -> request.operation() == StoreRequest.Operation.READ
                        && request.key().contains(keyPart),
                new StoreFault.ReportAbsent());
    }

    private static boolean isSegmentChunkRead(StoreRequest request) {
        return request.operation() == StoreRequest.Operation.READ
                && request.key().contains("/segment/");
    }
}
