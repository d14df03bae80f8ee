package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.OffsetRange;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetainedHeap;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The store requests and round trips that many attributes cost appends, checkpoints, marking and lookups. */
class AttributeLoadTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(100);
    private static final int BATCH_SIZE = 1000;
    private static final AttributeValue LARGE_VALUE = AttributeValue.wrap(new byte[Limits.MAX_ATTRIBUTE_VALUE_BYTES]);
    private static final ContainerConfig WITH_GRACE_PERIOD =
            ContainerConfig.DEFAULT.withGc(ContainerConfig.DEFAULT.gc().withGracePeriod(Duration.ofDays(1)));

    /** One container's part of the 200,000 segments of a default node. */
    @Test
    void eventTimesOfManySegmentsNeedFewRoundTripsInCheckpointsAndNoneInAppends() {
        runScenario(
                withBlockCache(16 << 20),
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = createSegments(cluster, container, 50_000);
                    cluster.store.setLatencyModel(_ -> ROUND_TRIP);
                    int roundCount = 4;
                    for (int round = 1; round <= roundCount; round++) {
                        // The first round loads the states. A later append that needed a table block would wait for
                        // this delay.
                        cluster.injectFault(
                                request -> request.operation() == StoreRequest.Operation.READ
                                        && request.key().contains("/table/"),
                                new StoreFault.Delay(round == 1 ? Duration.ZERO : ROUND_TRIP.multipliedBy(100)));
                        int sequence = round;
                        assertThat(countRoundTrips(
                                        cluster,
                                        () -> appendToAll(
                                                cluster,
                                                container,
                                                writers,
                                                sequence,
                                                createEventTime(1000L * sequence))))
                                .isLessThan(100);
                        cluster.clearFaults();
                        // A delayed read of a background job ends meanwhile.
                        cluster.sleepMillis(
                                round == 1 ? 0 : ROUND_TRIP.multipliedBy(100).toMillis());
                        assertThat(countRoundTrips(cluster, () -> cluster.await(container.checkpointNow())))
                                .isLessThan(40);
                    }
                    assertThat(cluster.await(container.findEventTimeRange(
                                    writers.getLast().segmentId(), 2000, 4000)))
                            .isEqualTo(new OffsetRange(1, 3));
                });
    }

    @Test
    void checkpointReadsNoAttributesForTimesThatAreSlightlyLate() {
        runScenario(
                withBlockCache(1 << 20),
                /* seedCount= */ 1,
                cluster -> {
                    var traffic = new StoreTraffic(cluster);
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = createSegments(cluster, container, 100);
                    // Each segment's index then has blocks of its own.
                    int sequence = 0;
                    while (sequence < 20) {
                        appendToAll(cluster, container, writers, ++sequence, createExpiringPut(sequence, LARGE_VALUE));
                    }
                    for (int round = 1; round <= 3; round++) {
                        appendToAll(cluster, container, writers, ++sequence, createEventTime(10_000L * round));
                        cluster.await(container.checkpointNow());
                        cluster.sleepMillis(60_000);
                        appendToAll(cluster, container, writers, ++sequence, createEventTime(10_000L * round - 1000));
                        traffic.resetCounts();
                        cluster.await(container.checkpointNow());
                    }
                    assertThat(traffic.countReads("/table/")).isLessThan(writers.size() / 4);
                    assertThat(cluster.await(container.findEventTimeRange(
                                    writers.getLast().segmentId(), 15_000, 20_001)))
                            .isEqualTo(new OffsetRange(22, 24));
                });
    }

    @Test
    void checkpointReadsLittleForDeletionsOfEmptyRanges() {
        runScenario(
                withBlockCache(1 << 20),
                /* seedCount= */ 1,
                cluster -> {
                    var traffic = new StoreTraffic(cluster);
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = createSegments(cluster, container, 100);
                    int putCount = 10;
                    for (int sequence = 1; sequence <= putCount; sequence++) {
                        appendToAll(cluster, container, writers, sequence, createExpiringPut(sequence, LARGE_VALUE));
                    }
                    cluster.await(container.checkpointNow());
                    cluster.sleepMillis(60_000);
                    var deletion =
                            new AttributeUpdate(List.of(), List.of(new AttributeRange(0, 1000, 2000)), List.of());
                    appendToAll(cluster, container, writers, putCount + 1, new AppendMetadata(deletion));
                    traffic.resetCounts();
                    cluster.await(container.checkpointNow());
                    long storedBytes = (long) putCount * writers.size() * LARGE_VALUE.getSizeBytes();
                    KnownBug.expectFailure(
                            "bug-range-deletions-read-every-level",
                            () -> assertThat(traffic.sumReadBytes("/table/")).isLessThan(storedBytes / 10));
                });
    }

    @Test
    void checkpointOfAnOldEventTimeDoesNotGrowWithTheIndex() {
        ContainerConfig config = withBlockCache(1 << 20);
        runScenario(
                config.withTable(config.table().withDeletionBudgetBytes(256 << 10)),
                /* seedCount= */ 1,
                cluster -> {
                    var traffic = new StoreTraffic(cluster);
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    int appendCount = 200_000;
                    appendEach(cluster, container, writer, appendCount, index -> createEventTime(1000L + index));
                    cluster.await(container.checkpointNow());
                    cluster.sleepMillis(60_000);
                    appendToAll(cluster, container, List.of(writer), appendCount + 1, createEventTime(0));
                    Runnable checkLookup = () -> assertThat(
                                    cluster.await(container.findEventTimeRange(writer.segmentId(), 0, 100_000)))
                            .isEqualTo(new OffsetRange(0, appendCount + 1));
                    traffic.resetCounts();
                    checkLookup.run();
                    cluster.await(container.checkpointNow());
                    checkLookup.run();
                    assertThat(traffic.sumReadBytes("/table/")).isLessThan(1_500_000);

                    cluster.await(container.collectNow());
                    checkLookup.run();
                    // The index of starts, one end, and the state.
                    assertThat(countStoredAttributes(cluster, writer)).isEqualTo(appendCount + 2);

                    // The budget also limits the tombstones that a checkpoint crosses.
                    appendToAll(cluster, container, List.of(writer), appendCount + 2, createEventTime(1_000_000));
                    appendToAll(cluster, container, List.of(writer), appendCount + 3, createEventTime(1_000_001));
                    appendToAll(cluster, container, List.of(writer), appendCount + 4, createEventTime(0));
                    cluster.await(container.checkpointNow());
                    assertThat(PendingDeletionTest.listPendingSegmentIds(cluster))
                            .containsExactly(writer.segmentId());
                });
    }

    /** Each checkpoint defers the whole range again, sooner than marking can cross it. */
    @Test
    void markingEndsWhileALargeDeletionIsRepeated() {
        GcSettings gc = GcSettings.DEFAULT;
        runScenario(
                ContainerConfig.DEFAULT
                        .withTable(new TableSettings(32 << 10, 1 << 20, 4, 256 << 10, 2, /* deletionBudgetBytes= */ 0))
                        .withGc(new GcSettings(
                                gc.interval(),
                                /* batchSize= */ 40,
                                gc.maxClockSkew(),
                                gc.fencedEpochAuditDelays(),
                                gc.auditRotationInterval())),
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "index");
                    int deletedCount = 5000;
                    // The attributes fill deep levels, so that no merge drops the tombstones.
                    AttributeValue value = AttributeValue.wrap(new byte[1000]);
                    appendEach(
                            cluster,
                            container,
                            writer,
                            2 * deletedCount,
                            index -> new AppendMetadata(AttributeUpdate.ofPuts(
                                    List.of(new AttributeUpdate.Put(new AttributeKey(1, index), value)))));
                    cluster.await(container.checkpointNow());
                    cluster.sleepMillis(120_000);
                    cluster.store.setLatencyModel(_ -> ROUND_TRIP);
                    var deletion = new AttributeUpdate(
                            List.of(), List.of(new AttributeRange(1, 0, deletedCount - 1)), List.of());
                    cluster.await(container.updateAttributes(writer.segmentId(), deletion));

                    CompletableFuture<Void> collection = container.collectNow();
                    for (int round = 0; round < 200 && !collection.isDone(); round++) {
                        cluster.await(container.updateAttributes(writer.segmentId(), deletion));
                        cluster.await(container.checkpointNow());
                        cluster.sleepMillis(1000);
                    }

                    assertThat(collection).isCompleted();
                    assertThat(countStoredAttributes(cluster, writer)).isEqualTo(deletedCount);
                    cluster.sleepMillis(120_000);
                    assertThat(PendingDeletionTest.listPendingSegmentIds(cluster))
                            .isEmpty();
                });
    }

    /** A merge takes all attributes of a segment in a level, and the batches of marking would fill level 0 meanwhile. */
    @Test
    void checkpointsDoNotWaitForTheMergesOfALargeDeletion() {
        GcSettings gc = GcSettings.DEFAULT;
        runScenario(
                ContainerConfig.DEFAULT
                        .withTable(new TableSettings(1024, 2048, 4, 8192, 2))
                        .withGc(new GcSettings(
                                gc.interval(),
                                /* batchSize= */ 40,
                                gc.maxClockSkew(),
                                gc.fencedEpochAuditDelays(),
                                gc.auditRotationInterval())),
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    int appendCount = 40_000;
                    appendEach(cluster, container, writer, appendCount, index -> createEventTime(1000L + index));
                    cluster.await(container.checkpointNow());
                    cluster.sleepMillis(120_000);
                    cluster.store.setLatencyModel(_ -> ROUND_TRIP);
                    long maxRoundTripCount = 0;
                    for (int round = 1; round <= 40; round++) {
                        appendToAll(cluster, container, List.of(writer), appendCount + round, createEventTime(0));
                        maxRoundTripCount = Math.max(
                                maxRoundTripCount,
                                countRoundTrips(cluster, () -> cluster.await(container.checkpointNow())));
                        cluster.sleepMillis(7000);
                    }
                    assertThat(maxRoundTripCount).isLessThan(30);
                    cluster.await(container.collectNow());
                    assertThat(PendingDeletionTest.listPendingSegmentIds(cluster))
                            .isEmpty();
                });
    }

    @Test
    void backlogOfEventTimesLeavesTheReserveOfLightTenants() {
        assertThat(isLightTenantAdmitted(new AppendMetadata(AttributeUpdate.NONE)))
                .isTrue();
        boolean isAdmitted = isLightTenantAdmitted(createEventTime(0));
        KnownBug.expectFailure(
                "bug-attribute-charges-take-light-reserve",
                () -> assertThat(isAdmitted).isTrue());
    }

    /** A heavy tenant sends the largest requests of the protocol while no table is written. Like an append stream, it waits for its payloads and 1 KiB for each append. */
    private static boolean isLightTenantAdmitted(AppendMetadata metadata) {
        var isAdmitted = new AtomicBoolean(true);
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = createSegments(cluster, container, /* segmentCount= */ 8192);
                    CompletableFuture<Void> release = cluster.holdCreates("a", "/table/");
                    MemoryBudget budget = cluster.getAppendBudget("a");
                    long requestBytes = 1025L * writers.size();
                    for (long sequence = 1;
                            isAdmitted.get()
                                    && budget.whenAvailable("heavy", requestBytes)
                                            .isDone();
                            sequence++) {
                        var appends = AppendColumns.copyOf(createAppends(writers, sequence));
                        IntStream.range(0, writers.size()).forEach(index -> appends.setMetadata(index, metadata));
                        CompletableFuture<?> result = container.append(appends);
                        isAdmitted.set(budget.whenAvailable("light", 1025).isDone());
                        cluster.await(result);
                    }
                    release.complete(null);
                    cluster.await(container.checkpointNow());
                });
        return isAdmitted.get();
    }

    private static List<Append> createAppends(List<Writer> writers, long sequence) {
        return Lists.transform(writers, writer -> writer.newAppend(sequence, "x"));
    }

    @Test
    void markingReadsTheExpiredAttributesOfManySegmentsInParallel() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container first = cluster.openContainer("a");
                    List<Writer> writers = createSegments(cluster, first, 250);
                    // Each segment has blocks of its own.
                    for (int sequence = 1; sequence <= 20; sequence++) {
                        appendToAll(cluster, first, writers, sequence, createExpiringPut(sequence, LARGE_VALUE));
                    }
                    cluster.await(first.checkpointNow());
                    Container container = cluster.openContainer("b");
                    writers.stream()
                            .map(writer -> container.truncateSegment(writer.segmentId(), 1))
                            .toList()
                            .forEach(cluster::await);
                    cluster.store.setLatencyModel(_ -> ROUND_TRIP);
                    assertThat(countRoundTrips(cluster, () -> cluster.await(container.collectNow())))
                            .isLessThan(writers.size() / 2);
                    assertThat(countStoredAttributes(cluster, writers.getLast()))
                            .isEqualTo(19);
                });
    }

    @Test
    void markingDoesNotCrossTheTombstonesOfItsEarlierBatches() {
        ContainerConfig config = withBlockCache(1 << 20);
        runScenario(
                config,
                /* seedCount= */ 1,
                cluster -> {
                    var traffic = new StoreTraffic(cluster);
                    Container container = cluster.openContainer("a");
                    Writer writer = cluster.createSegment(container, "truck");
                    int attributeCount = 400_000;
                    appendEach(
                            cluster,
                            container,
                            writer,
                            attributeCount,
                            index -> createExpiringPut(index, AttributeValue.ofLongs()));
                    cluster.await(container.checkpointNow());
                    cluster.sleepMillis(60_000);
                    traffic.resetCounts();
                    cluster.await(container.truncateSegment(writer.segmentId(), attributeCount));
                    cluster.await(container.collectNow());
                    assertThat(traffic.sumReadBytes("/table/") / attributeCount).isLessThan(300);
                    assertThat(countStoredAttributes(cluster, writer)).isZero();
                });
    }

    @Test
    void burstOfLookupsCrossesExpiredAttributesOnce() {
        runScenario(
                WITH_GRACE_PERIOD,
                /* seedCount= */ 1,
                cluster -> {
                    var traffic = new StoreTraffic(cluster);
                    int attributeCount = 4000;
                    Writer writer = storeExpiredAttributes(cluster, attributeCount);
                    Container container = cluster.openContainer("b");
                    traffic.resetCounts();
                    List<CompletableFuture<AttributeScan>> scans = IntStream.range(0, 100)
                            .mapToObj(index -> container.scanAttributes(
                                    writer.segmentId(), AttributeRange.upTo(0, attributeCount / 2 + 20L * index), 1))
                            .toList();
                    assertThat(Lists.transform(scans, cluster::await))
                            .allSatisfy(scan -> assertThat(scan.attributes())
                                    .map(Attribute::key)
                                    .containsExactly(new AttributeKey(0, 0)));
                    assertThat(traffic.sumReadBytes("/table/"))
                            .isLessThan(3L * attributeCount * LARGE_VALUE.getSizeBytes());

                    // A later attribute within the gap is visible in the log, and then in the next version of the
                    // tables.
                    var laterKey = new AttributeKey(0, 1000);
                    cluster.await(container.updateAttributes(
                            writer.segmentId(),
                            AttributeUpdate.ofPuts(List.of(new AttributeUpdate.Put(laterKey, LARGE_VALUE)))));
                    for (int source = 0; source < 3; source++) {
                        assertThat(cluster.await(container.scanAttributes(
                                                writer.segmentId(), AttributeRange.upTo(0, attributeCount), 3))
                                        .attributes())
                                .map(Attribute::key)
                                .containsExactly(laterKey, new AttributeKey(0, 0));
                        cluster.await(container.checkpointNow());
                    }
                });
    }

    @Test
    void longScansEndWithTheirCalls() {
        runScenario(
                WITH_GRACE_PERIOD,
                /* seedCount= */ 1,
                cluster -> {
                    var traffic = new StoreTraffic(cluster);
                    int attributeCount = 8000;
                    Writer writer = storeExpiredAttributes(cluster, attributeCount);
                    var isCancelled = new AtomicBoolean();
                    Container container = cluster.openContainer("b").withCancellation(isCancelled::get);
                    cluster.store.setLatencyModel(_ -> ROUND_TRIP);
                    traffic.resetCounts();
                    List<CompletableFuture<AttributeScan>> scans = IntStream.range(0, 10)
                            .mapToObj(_ -> container.scanAttributes(
                                    writer.segmentId(), AttributeRange.upTo(0, attributeCount), 1))
                            .toList();
                    while (traffic.sumReadBytes("/table/") < 1 << 20) {
                        cluster.sleepMillis(ROUND_TRIP.toMillis());
                    }
                    isCancelled.set(true);
                    scans.forEach(scan -> cluster.assertFailure(ErrorCode.OVERLOADED, scan));
                    assertThat(traffic.sumReadBytes("/table/"))
                            .isLessThan(attributeCount / 2L * LARGE_VALUE.getSizeBytes());
                });
    }

    /** Lookups share their threads with the commits of all containers. The fastest of many is independent of the machine's load. */
    @Test
    void timeOfALookupDoesNotGrowWithThePutsInTheLiveLog() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    cluster.store.setLatencyModel(_ -> Duration.ZERO);
                    Writer writer = cluster.createSegment(container, "truck");
                    long smallLogNanos = measureFastestLookupNanos(cluster, container);
                    cluster.await(container.checkpointNow());
                    int attributeCount = 100_000;
                    appendEach(
                            cluster,
                            container,
                            writer,
                            attributeCount,
                            index -> createExpiringPut(index, AttributeValue.ofLongs()));
                    long largeLogNanos = measureFastestLookupNanos(cluster, container);
                    assertThat(countStoredAttributes(cluster, writer)).isZero();
                    assertThat((double) largeLogNanos / smallLogNanos).isLessThan(10);
                });
    }

    @Test
    void timeOfALookupDoesNotGrowWithTheAppendsInTheLiveLog() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    cluster.store.setLatencyModel(_ -> Duration.ZERO);
                    Writer writer = cluster.createSegment(container, "truck");
                    long smallLogNanos = measureFastestLookupNanos(cluster, container);
                    cluster.await(container.checkpointNow());
                    appendEach(
                            cluster,
                            container,
                            writer,
                            /* appendCount= */ 20_000,
                            index -> index % BATCH_SIZE == 0
                                    ? createExpiringPut(index, AttributeValue.ofLongs())
                                    : new AppendMetadata(AttributeUpdate.NONE));
                    long largeLogNanos = measureFastestLookupNanos(cluster, container);
                    assertThat(countStoredAttributes(cluster, writer)).isZero();
                    assertThat((double) largeLogNanos / smallLogNanos).isLessThan(10);
                });
    }

    @Test
    void liveLogRetainsNoObjectsForTheFewAttributesOfEachSegment() {
        runScenario(
                ContainerConfig.DEFAULT,
                /* seedCount= */ 1,
                cluster -> {
                    Container container = cluster.openContainer("a");
                    List<Writer> writers = createSegments(cluster, container, 1000);
                    int putsPerAppend = 16;
                    var metadata = new AppendMetadata(AttributeUpdate.ofPuts(IntStream.range(0, putsPerAppend)
                            .mapToObj(index ->
                                    new AttributeUpdate.Put(new AttributeKey(0, index), AttributeValue.ofLongs()))
                            .toList()));
                    appendToAll(cluster, container, writers, 1, metadata);
                    cluster.await(container.checkpointNow());
                    int roundCount = 20;
                    long retainedBytes = RetainedHeap.measureBytes(() -> IntStream.range(0, roundCount)
                            .forEach(round -> appendToAll(cluster, container, writers, 2 + round, metadata)));
                    int putCount = roundCount * writers.size() * putsPerAppend;
                    // This includes the chunk's content and its copy in the simulated store.
                    assertThat(retainedBytes / putCount).isLessThan(100);
                    assertThat(cluster.getAppendBudget("a").getUsedBytes() / putCount)
                            .isBetween(200L, 400L);
                });
    }

    private static long measureFastestLookupNanos(TestCluster cluster, Container container) {
        long minNanos = Long.MAX_VALUE;
        for (int count = 0; count < 2000; count++) {
            long startNanos = System.nanoTime();
            cluster.await(container.scanUnconfirmedAttributes("truck", AttributeRange.upTo(0, Long.MAX_VALUE), 1));
            minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
        }
        return minNanos;
    }

    static ContainerConfig withBlockCache(long sizeBytes) {
        MemorySettings memory = MemorySettings.DEFAULT;
        return ContainerConfig.DEFAULT.withMemory(new MemorySettings(
                memory.poolBytes(),
                memory.appendBytes(),
                memory.recoveryBytes(),
                memory.readBytes(),
                memory.compactionBytes(),
                sizeBytes,
                memory.rowCacheBytes(),
                memory.tableWriteBytes()));
    }

    /** Returns the writer of a segment in which all attributes but that of index 0 have expired. No node serves it. */
    private static Writer storeExpiredAttributes(TestCluster cluster, int attributeCount) {
        Container container = cluster.openContainer("a");
        Writer writer = cluster.createSegment(container, "truck");
        cluster.await(container.updateAttributes(
                writer.segmentId(),
                AttributeUpdate.ofPuts(List.of(new AttributeUpdate.Put(new AttributeKey(0, 0), LARGE_VALUE)))));
        appendEach(cluster, container, writer, attributeCount, index -> createExpiringPut(index + 1, LARGE_VALUE));
        cluster.await(container.truncateSegment(writer.segmentId(), attributeCount));
        cluster.await(container.checkpointNow());
        cluster.sleepMillis(60_000);
        cluster.await(container.handOff());
        return writer;
    }

    private static List<Writer> createSegments(TestCluster cluster, Container container, int segmentCount) {
        List<Writer> writers = new ArrayList<>();
        for (List<Integer> indexes :
                Lists.partition(IntStream.range(0, segmentCount).boxed().toList(), 10 * BATCH_SIZE)) {
            List<WriterKey> keys = indexes.stream()
                    .map(index -> container.createSegment("trucks/" + index, RetentionPolicy.KEEP_ALL, 0))
                    .toList()
                    .stream()
                    .map(created -> new WriterKey(cluster.await(created).segmentId(), new UUID(0, 1)))
                    .toList();
            for (List<WriterKey> batch : Lists.partition(keys, BATCH_SIZE)) {
                List<Outcome<OpenedWriter>> opened = cluster.await(container.openWriters(batch));
                for (int index = 0; index < batch.size(); index++) {
                    writers.add(new Writer(
                            batch.get(index).segmentId(),
                            new UUID(0, 1),
                            opened.get(index).getOrThrow().generation()));
                }
            }
        }
        cluster.await(container.checkpointNow());
        return writers;
    }

    /** Appends one byte with {@code metadata} for each of {@code writers}. */
    private static void appendToAll(
            TestCluster cluster, Container container, List<Writer> writers, long sequence, AppendMetadata metadata) {
        for (List<Writer> batch : Lists.partition(writers, 5 * BATCH_SIZE)) {
            var appends = AppendColumns.copyOf(createAppends(batch, sequence));
            IntStream.range(0, batch.size()).forEach(index -> appends.setMetadata(index, metadata));
            assertThat(cluster.await(container.append(appends)).hasFailures()).isFalse();
        }
    }

    /** Makes the first {@code appendCount} appends of {@code writer}, of one byte each. */
    private static void appendEach(
            TestCluster cluster,
            Container container,
            Writer writer,
            int appendCount,
            IntFunction<AppendMetadata> getMetadata) {
        for (List<Integer> batch :
                Lists.partition(IntStream.range(0, appendCount).boxed().toList(), 2 * BATCH_SIZE)) {
            var appends = AppendColumns.copyOf(
                    Lists.transform(batch, index -> writer.newAppend(index + 1, batch.getFirst(), index, "x")));
            IntStream.range(0, batch.size())
                    .forEach(index -> appends.setMetadata(index, getMetadata.apply(batch.get(index))));
            assertThat(cluster.await(container.append(appends)).hasFailures()).isFalse();
        }
    }

    private static AppendMetadata createEventTime(long timeMillis) {
        return new AppendMetadata(AttributeUpdate.NONE, OptionalLong.of(timeMillis));
    }

    private static AppendMetadata createExpiringPut(long index, AttributeValue value) {
        return new AppendMetadata(AttributeUpdate.ofPuts(
                List.of(new AttributeUpdate.Put(new AttributeKey(0, index), value, /* expiresWithAppend= */ true))));
    }

    private static long countStoredAttributes(TestCluster cluster, Writer writer) {
        return cluster.createInspector()
                .runQuery(version -> version.metadata()
                        .getAttributes()
                        .scanSegment(writer.segmentId())
                        .count());
    }

    private static long countRoundTrips(TestCluster cluster, Runnable action) {
        long startNanos = cluster.environment.clock().nanoTime();
        action.run();
        return (cluster.environment.clock().nanoTime() - startNanos) / ROUND_TRIP.toNanos();
    }
}
