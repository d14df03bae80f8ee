package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.api.AppendMetadata;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeScan;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Limits;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.OffsetRange;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.state.segment.AttributeModel;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AttributeTest {
    private static final AttributeKey KEY = new AttributeKey(7, 5);
    private static final AttributeRange WHOLE_NAMESPACE = AttributeRange.upTo(KEY.namespace(), Long.MAX_VALUE);
    private static final AttributeValue VALUE = AttributeValue.ofLongs(1);
    private static final AttributeUpdate PUT_IF_ABSENT = new AttributeUpdate(
            List.of(new AttributeUpdate.Condition(KEY, Optional.empty())),
            List.of(),
            List.of(new AttributeUpdate.Put(KEY, VALUE)));

    @Test
    void matchesModelAcrossCheckpointsTruncationsAndTakeovers() {
        runScenario(cluster -> {
            RandomGenerator random = cluster.environment.random();
            Container container = cluster.openContainer("node");
            Writer writer = cluster.createSegment(container, "truck");
            var model = new AttributeModel(3, random);
            long length = 0;
            for (int round = 0; round < 150; round++) {
                List<CompletableFuture<?>> results = new ArrayList<>();
                for (int count = random.nextInt(1, 6); count > 0; count--) {
                    boolean hasAppend = random.nextBoolean();
                    AttributeUpdate update = model.drawAndApplyUpdate(hasAppend);
                    if (hasAppend) {
                        model.recordAppendEnd(update, ++length);
                        results.add(startAppend(container, writer, length, new AppendMetadata(update)));
                    } else {
                        results.add(container.updateAttributes(writer.segmentId(), update));
                    }
                }
                results.forEach(cluster::await);
                container = runRandomMaintenance(cluster, container, writer, length);
                AttributeRange range = model.drawRange();
                int limit = random.nextInt(1, 8);
                AttributeScan scan = cluster.await(container.scanAttributes(writer.segmentId(), range, limit));
                assertThat(scan.attributes())
                        .isEqualTo(model.scanDescending(
                                range, limit, scan.segment().startOffset()));
            }
            assertThat(cluster.runFsck().hasProblems()).isFalse();
        });
    }

    @Test
    void failedConditionRefusesItsAppendAndDuplicateIsNotAppliedAgain() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("node");
            Writer writer = cluster.createSegment(container, "truck");
            var metadata = new AppendMetadata(PUT_IF_ABSENT);
            cluster.await(startAppend(container, writer, 1, metadata));

            cluster.assertFailure(ErrorCode.ATTRIBUTE_MISMATCH, startAppend(container, writer, 2, metadata));
            assertThat(cluster.readAll(container, writer)).isEqualTo("x");

            cluster.await(container.updateAttributes(writer.segmentId(), createDeletion(WHOLE_NAMESPACE)));
            assertThat(cluster.await(startAppend(container, writer, 1, metadata)))
                    .isZero();
            assertThat(cluster.await(container.scanAttributes(writer.segmentId(), WHOLE_NAMESPACE, 1))
                            .attributes())
                    .isEmpty();
        });
    }

    @Test
    void conditionSeesUncommittedRangeDeletionOfUncachedAttribute() {
        runScenario(cluster -> {
            Container first = cluster.openContainer("first");
            long segmentId = cluster.createSegment(first, "truck").segmentId();
            cluster.await(first.updateAttributes(segmentId, PUT_IF_ABSENT));
            Container container = cluster.openContainer("second");
            cluster.await(container.updateAttributes(segmentId, AttributeUpdate.NONE));

            CompletableFuture<Void> release = cluster.holdCreates("second", "/log/");
            var deletion = container.updateAttributes(segmentId, createDeletion(WHOLE_NAMESPACE));
            cluster.sleepMillis(500);
            var put = container.updateAttributes(segmentId, PUT_IF_ABSENT);
            cluster.sleepMillis(500);
            assertThat(deletion).isNotDone();
            release.complete(null);

            cluster.environment.scheduler().awaitCompletion(put);
            assertThat(put).isCompleted();
        });
    }

    @Test
    void conditionComparesEveryByteOfCachedAndLoadedValues() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("node");
            long segmentId = cluster.createSegment(container, "truck").segmentId();
            for (int sizeBytes : List.of(1, 31, 32, 33, Limits.MAX_ATTRIBUTE_VALUE_BYTES)) {
                byte[] bytes = new byte[sizeBytes];
                AttributeValue stored = AttributeValue.wrap(bytes.clone());
                bytes[sizeBytes - 1] = 1;
                cluster.await(container.updateAttributes(
                        segmentId, AttributeUpdate.ofPuts(List.of(new AttributeUpdate.Put(KEY, stored)))));
                // The value comes from the cache, then from the log, and then from the tables.
                for (int source = 0; source < 3; source++) {
                    cluster.await(container.updateAttributes(segmentId, createCondition(stored)));
                    cluster.assertFailure(
                            ErrorCode.ATTRIBUTE_MISMATCH,
                            container.updateAttributes(segmentId, createCondition(AttributeValue.wrap(bytes))));
                    if (sizeBytes >= 32) {
                        cluster.assertFailure(
                                ErrorCode.ATTRIBUTE_MISMATCH,
                                container.updateAttributes(segmentId, createCondition(stored.computeFingerprint())));
                    }
                    if (source == 1) {
                        cluster.await(container.checkpointNow());
                    }
                    container.close();
                    container = cluster.openContainer("node");
                }
            }
        });
    }

    @Test
    void checkpointReadsTheBlocksOfRangeDeletionsInParallel() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container first = cluster.openContainer("first");
            long segmentId = cluster.createSegment(first, "truck").segmentId();
            int rangeCount = 100;
            AttributeValue value = AttributeValue.wrap(new byte[Limits.MAX_ATTRIBUTE_VALUE_BYTES]);
            IntStream.range(0, rangeCount * 10)
                    .mapToObj(index -> first.updateAttributes(
                            segmentId,
                            AttributeUpdate.ofPuts(
                                    List.of(new AttributeUpdate.Put(new AttributeKey(0, index), value)))))
                    .toList()
                    .forEach(cluster::await);
            cluster.await(first.checkpointNow());
            Container container = cluster.openContainer("second");
            cluster.await(container.updateAttributes(
                    segmentId,
                    new AttributeUpdate(
                            List.of(),
                            IntStream.range(0, rangeCount)
                                    .mapToObj(index -> new AttributeRange(0, 10L * index, 10L * index + 1))
                                    .toList(),
                            List.of())));
            Duration readDelay = Duration.ofMillis(500);
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.READ
                            && request.key().contains("/table/"),
                    new StoreFault.Delay(readDelay));

            long startNanos = cluster.environment.clock().nanoTime();
            cluster.await(container.checkpointNow());

            assertThat(Duration.ofNanos(cluster.environment.clock().nanoTime() - startNanos))
                    .isLessThan(readDelay.multipliedBy(rangeCount / 3));
            assertThat(cluster.await(container.scanAttributes(segmentId, new AttributeRange(0, 9, 12), 4))
                            .attributes())
                    .map(attribute -> attribute.key().index())
                    .containsExactly(12L, 9L);
        });
    }

    @Test
    void refusesUpdatesBeyondTheLimitsAndOutsideTheScope() {
        runScenario(cluster -> {
            Container container = cluster.openContainer("node");
            long segmentId = cluster.createSegment(container, "truck").segmentId();
            var largest = new AttributeUpdate.Put(KEY, AttributeValue.wrap(new byte[Limits.MAX_ATTRIBUTE_VALUE_BYTES]));
            var small = new AttributeUpdate.Put(KEY, VALUE);
            for (AttributeUpdate invalid : List.of(
                    AttributeUpdate.ofPuts(List.of(new AttributeUpdate.Put(
                            KEY, AttributeValue.wrap(new byte[Limits.MAX_ATTRIBUTE_VALUE_BYTES + 1])))),
                    AttributeUpdate.ofPuts(List.of(largest, largest, small)),
                    AttributeUpdate.ofPuts(Collections.nCopies(Limits.MAX_ATTRIBUTE_UPDATE_ITEMS + 1, small)),
                    AttributeUpdate.ofPuts(List.of(new AttributeUpdate.Put(new AttributeKey(-1, 0), VALUE))),
                    AttributeUpdate.ofPuts(List.of(new AttributeUpdate.Put(KEY, VALUE, true))),
                    createDeletion(new AttributeRange(0, 2, 1)))) {
                cluster.assertFailure(ErrorCode.INVALID_ARGUMENT, container.updateAttributes(segmentId, invalid));
            }
            cluster.await(container.updateAttributes(segmentId, AttributeUpdate.ofPuts(List.of(largest, largest))));

            Container restricted = container.withScope(new NameScope(List.of("bus")));
            cluster.assertFailure(ErrorCode.ACCESS_DENIED, restricted.updateAttributes(segmentId, PUT_IF_ABSENT));
            cluster.assertFailure(ErrorCode.ACCESS_DENIED, restricted.scanAttributes(segmentId, WHOLE_NAMESPACE, 1));
            cluster.assertFailure(ErrorCode.ACCESS_DENIED, restricted.findEventTimeRange(segmentId, 0, 1));
        });
    }

    @Test
    void truncationRangeDeletionAndSegmentDeletionRemoveTheRows() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("node");
            Writer writer = cluster.createSegment(container, "truck");
            for (long sequence = 1; sequence <= 200; sequence++) {
                boolean expires = sequence <= 50;
                List<AttributeUpdate.Put> puts = LongStream.range(100 * sequence, 100 * sequence + 100)
                        .mapToObj(index ->
                                new AttributeUpdate.Put(new AttributeKey(KEY.namespace(), index), VALUE, expires))
                        .toList();
                cluster.await(
                        startAppend(container, writer, sequence, new AppendMetadata(AttributeUpdate.ofPuts(puts))));
            }
            assertThat(collectAndCountRows(cluster, container, writer)).isEqualTo(20_000);

            cluster.await(container.truncateSegment(writer.segmentId(), 49));
            assertThat(collectAndCountRows(cluster, container, writer)).isEqualTo(15_100);

            cluster.await(container.updateAttributes(
                    writer.segmentId(), createDeletion(new AttributeRange(KEY.namespace(), 6000, 8999))));
            assertThat(collectAndCountRows(cluster, container, writer)).isEqualTo(12_100);

            cluster.await(container.deleteSegment(writer.segmentId()));
            assertThat(collectAndCountRows(cluster, container, writer)).isZero();
        });
    }

    @Test
    void findsBothEndsOfEventTimeRangeForUnorderedTimes() {
        runScenario(cluster -> {
            RandomGenerator random = cluster.environment.random();
            Container container = cluster.openContainer("node");
            Writer writer = cluster.createSegment(container, "truck");
            List<Long> times = new ArrayList<>();
            for (int round = 0; round < 200; round++) {
                times.add(round + random.nextLong(random.nextInt(10) == 0 ? 30 : 4));
                var metadata = new AppendMetadata(AttributeUpdate.NONE, OptionalLong.of(times.getLast()));
                cluster.await(startAppend(container, writer, times.size(), metadata));
                container = runRandomMaintenance(cluster, container, writer, times.size());

                long startOffset = cluster.getStartOffset(container, writer);
                long sinceMillis = random.nextLong(startOffset, round + 10);
                long untilMillis = sinceMillis + random.nextLong(20);
                // A truncated append still counts for the start.
                long expectedStart = Math.max(
                        startOffset,
                        times.stream().takeWhile(time -> time < sinceMillis).count());
                long expectedEnd = times.size()
                        - times.reversed().stream()
                                .takeWhile(time -> time >= untilMillis)
                                .count();
                assertThat(cluster.await(container.findEventTimeRange(writer.segmentId(), sinceMillis, untilMillis)))
                        .isEqualTo(new OffsetRange(expectedStart, Math.max(expectedStart, expectedEnd)));
            }
        });
    }

    /** Returns the instance that serves afterwards. */
    private static Container runRandomMaintenance(
            TestCluster cluster, Container container, Writer writer, long length) {
        RandomGenerator random = cluster.environment.random();
        switch (random.nextInt(12)) {
            case 0, 1 -> cluster.await(container.checkpointNow());
            case 2 -> cluster.await(container.collectNow());
            case 3 -> cluster.await(container.truncateSegment(writer.segmentId(), random.nextLong(length + 1)));
            case 4 -> {
                container.close();
                return cluster.openContainer("node");
            }
            default -> {}
        }
        return container;
    }

    private static long collectAndCountRows(TestCluster cluster, Container container, Writer writer) {
        cluster.await(container.collectNow());
        return cluster.createInspector()
                .runQuery(version -> version.metadata()
                        .getAttributes()
                        .scanDescending(writer.segmentId(), WHOLE_NAMESPACE)
                        .count());
    }

    private static AttributeUpdate createCondition(AttributeValue expectedValue) {
        return new AttributeUpdate(
                List.of(new AttributeUpdate.Condition(KEY, Optional.of(expectedValue))), List.of(), List.of());
    }

    private static AttributeUpdate createDeletion(AttributeRange range) {
        return new AttributeUpdate(List.of(), List.of(range), List.of());
    }

    /** Appends one byte. */
    private static CompletableFuture<Long> startAppend(
            Container container, Writer writer, long sequence, AppendMetadata metadata) {
        var appends = AppendColumns.copyOf(List.of(writer.newAppend(sequence, "x")));
        appends.setMetadata(0, metadata);
        return container
                .append(appends)
                .thenApply(results -> results.toOutcomes().getFirst().getOrThrow());
    }
}
