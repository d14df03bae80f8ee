package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Attribute;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.format.log.AttributeChanges;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.maintenance.gc.GcSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every reader of attributes with a model, while range deletions are pending, split by puts, and partly expanded. */
class PendingDeletionTest {
    private static final List<Long> NAMESPACES = List.of(0L, 1L, Long.MAX_VALUE);
    private static final List<Long> EXTREME_INDEXES =
            List.of(Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE - 1, Long.MAX_VALUE);

    private record ModelSegment(long segmentId, NavigableMap<AttributeKey, Attribute> attributes) {}

    @ParameterizedTest
    @ValueSource(longs = {0, 400, 4096})
    void readersMatchModel(long deletionBudgetBytes) {
        GcSettings gc = GcSettings.DEFAULT;
        ContainerConfig config = ContainerConfig.DEFAULT
                .withTable(new TableSettings(128, 2000, 3, 2000, 2, deletionBudgetBytes))
                .withGc(new GcSettings(
                        Duration.ofSeconds(3),
                        /* batchSize= */ 1,
                        gc.maxClockSkew(),
                        gc.fencedEpochAuditDelays(),
                        gc.auditRotationInterval()))
                .withJournalRecordsPerEpoch(4000);
        runScenario(config, Integer.getInteger("epochstore.deletions.seeds", 1), PendingDeletionTest::compareWithModel);
    }

    private static void compareWithModel(TestCluster cluster) {
        RandomGenerator random = cluster.environment.random();
        Container container = cluster.openContainer("node");
        List<ModelSegment> segments = new ArrayList<>();
        for (String name : List.of("a", "b", "c")) {
            segments.add(new ModelSegment(
                    cluster.createSegment(container, name).segmentId(), new TreeMap<>(AttributeChanges.ROW_ORDER)));
        }
        int pendingRoundCount = 0;
        for (int round = 0; round < 120; round++) {
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                ModelSegment segment = segments.get(random.nextInt(segments.size()));
                cluster.await(container.updateAttributes(segment.segmentId, drawAndApplyUpdate(random, segment)));
            }
            if (random.nextBoolean()) {
                cluster.await(container.checkpointNow());
                pendingRoundCount += listPendingSegmentIds(cluster).isEmpty() ? 0 : 1;
                compareTables(cluster, container, segments);
            }
            // The next conditions then read the tables.
            if (random.nextInt(4) == 0) {
                container.close();
                container = cluster.openContainer("node");
            }
            for (ModelSegment segment : segments) {
                AttributeRange range = drawRange(random);
                int limit = random.nextInt(1, 40);
                assertThat(cluster.await(container.scanAttributes(segment.segmentId, range, limit))
                                .attributes())
                        .isEqualTo(segment.attributes.values().stream()
                                .filter(attribute -> range.contains(attribute.key()))
                                .limit(limit)
                                .toList());
            }
        }
        assertThat(pendingRoundCount).isPositive();
        ModelSegment deleted = segments.removeLast();
        cluster.await(container.updateAttributes(
                deleted.segmentId,
                new AttributeUpdate(List.of(), List.of(AttributeRange.upTo(0, Long.MAX_VALUE)), List.of())));
        cluster.await(container.deleteSegment(deleted.segmentId));
        cluster.await(container.collectNow());
        assertThat(listPendingSegmentIds(cluster)).isEmpty();
        compareTables(cluster, container, segments);
        assertThat(cluster.runFsck().problems()).isEmpty();
    }

    /** Backups and restores read the tables as the inspector does, and recoveries through the export. */
    private static void compareTables(TestCluster cluster, Container container, List<ModelSegment> segments) {
        for (ModelSegment segment : segments) {
            List<Attribute> stored = cluster.createInspector()
                    .runQuery(version -> version.metadata()
                            .getAttributes()
                            .scanSegment(segment.segmentId)
                            .toList());
            assertThat(stored).isEqualTo(List.copyOf(segment.attributes.values()));
            AttributeKey afterKey = drawKey(cluster.environment.random());
            assertThat(cluster.await(
                            container.getRemovals().exportAttributes(segment.segmentId, 0, Optional.of(afterKey))))
                    .isEqualTo(List.copyOf(
                            segment.attributes.tailMap(afterKey, false).values()));
        }
    }

    static Set<Long> listPendingSegmentIds(TestCluster cluster) {
        return cluster.createInspector()
                .runQuery(version ->
                        version.metadata().getAttributes().getPendingDeletions().listSegmentIds());
    }

    private static AttributeUpdate drawAndApplyUpdate(RandomGenerator random, ModelSegment segment) {
        List<AttributeUpdate.Condition> conditions = Stream.generate(() -> drawKey(random))
                .limit(random.nextInt(30))
                .map(key -> new AttributeUpdate.Condition(
                        key, Optional.ofNullable(segment.attributes.get(key)).map(Attribute::value)))
                .toList();
        List<AttributeRange> deletions = Stream.generate(() -> drawRange(random))
                .limit(random.nextInt(3) == 0 ? random.nextInt(1, 4) : 0)
                .toList();
        List<AttributeUpdate.Put> puts = Stream.generate(
                        () -> new AttributeUpdate.Put(drawKey(random), AttributeValue.ofLongs(random.nextLong())))
                .limit(random.nextInt(random.nextBoolean() ? 4 : 90))
                .toList();
        deletions.forEach(range -> segment.attributes.keySet().removeIf(range::contains));
        puts.forEach(put ->
                segment.attributes.put(put.key(), new Attribute(put.key(), put.value(), Attribute.NEVER_EXPIRES)));
        return new AttributeUpdate(conditions, deletions, puts);
    }

    private static AttributeRange drawRange(RandomGenerator random) {
        AttributeKey first = drawKey(random);
        long secondIndex = drawKey(random).index();
        return new AttributeRange(
                first.namespace(), Math.min(first.index(), secondIndex), Math.max(first.index(), secondIndex));
    }

    private static AttributeKey drawKey(RandomGenerator random) {
        return new AttributeKey(
                NAMESPACES.get(random.nextInt(NAMESPACES.size())),
                random.nextInt(8) == 0
                        ? EXTREME_INDEXES.get(random.nextInt(EXTREME_INDEXES.size()))
                        : random.nextInt(-20, 60));
    }
}
