package io.epochstore.core.container;

import static io.epochstore.core.container.DamageAssertions.assertReadFails;
import static io.epochstore.core.container.DamageAssertions.assertServesEpoch;
import static io.epochstore.core.container.DamageAssertions.corruptText;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.Damage.DamagedRange;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.simulator.StoreRequest.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lasting damage to the bytes of segments, in an inherited log chunk or in a pack. */
class DamagedPayloadTest {
    private static final long PACK_EVICTION_MILLIS =
            CompactionSettings.DEFAULT.maxPackAge().plusMinutes(2).toMillis();

    /** One log chunk of a stopped owner, with the appends "head-", "middle" and "-tail" of {@code affected}. */
    private record InheritedLog(Writer affected, Writer unrelated, String key) {
        static InheritedLog writeLog(TestCluster cluster) {
            Container container = cluster.openContainer("a");
            Writer affected = cluster.createSegment(container, "affected");
            Writer unrelated = cluster.createSegment(container, "unrelated");
            cluster.await(container.append(
                    List.of(
                            affected.newAppend(1, "head-"),
                            affected.newAppend(2, "middle"),
                            affected.newAppend(3, "-tail"),
                            unrelated.newAppend(1, "other")),
                    () -> {}));
            String key = "c3/E1/log/O" + (container.getStatus().hint().logOffset() - 1);
            container.close();
            return new InheritedLog(affected, unrelated, key);
        }
    }

    @Test
    void checkpointConfinesDamageToOneAppendUntilItIsRestored() {
        runScenario(cluster -> {
            InheritedLog log = InheritedLog.writeLog(cluster);
            long segmentId = log.affected().segmentId();
            byte[] intact = corruptText(cluster, log.key(), "middle");
            Container second = cluster.openContainer("b");
            cluster.append(second, log.affected().newAppend(4, "!"));
            runMaintenance(cluster, second, /* retainsDamage= */ true);
            assertServesEpoch(second, 2);
            assertThat(second.getStatus().backlog().liveLogChunks()).isZero();

            Container third = cluster.openContainer("c");
            cluster.sleepMillis(60_000);
            assertThat(third.getStatus().damage().ranges())
                    .containsExactly(new DamagedRange(segmentId, 5, 11, log.key()));
            assertThat(third.getStatus().isDamaged()).isFalse();
            assertReadFails(
                    () -> cluster.readAll(third, log.affected()), ErrorCode.DATA_CORRUPTED, log.key(), "[5, 11)");
            assertThat(cluster.readText(third, segmentId, 0, 5)).isEqualTo("head-");
            assertThat(cluster.readText(third, segmentId, 11, 100)).isEqualTo("-tail!");
            assertThat(cluster.readAll(third, log.unrelated())).isEqualTo("other");

            assertThat(cluster.getObjects().put(log.key(), intact))
                    .as("kept log chunk")
                    .isNotNull();
            assertThat(cluster.readAll(third, log.affected())).isEqualTo("head-middle-tail!");
            cluster.sleepMillis(60_000);
            assertReleased(cluster, third, log.key());
            assertThat(cluster.readAll(third, log.affected())).isEqualTo("head-middle-tail!");
        });
    }

    @Test
    void logChunkLostAfterTheTakeoverIsKeptForEachOfItsSegments() {
        runScenario(cluster -> {
            InheritedLog log = InheritedLog.writeLog(cluster);
            Container container = cluster.openContainer("b");
            byte[] content = cluster.getObjects().remove(log.key());
            cluster.await(container.deleteSegment(log.affected().segmentId()));
            runMaintenance(cluster, container, /* retainsDamage= */ true);
            assertReadFails(
                    () -> cluster.readAll(container, log.unrelated()),
                    ErrorCode.DATA_CORRUPTED,
                    log.key() + " is missing",
                    "[0, 5)");

            cluster.getObjects().put(log.key(), content);
            assertThat(cluster.readAll(container, log.unrelated())).isEqualTo("other");
            runMaintenance(cluster, container, /* retainsDamage= */ false);
            assertReleased(cluster, container, log.key());
            assertServesEpoch(container, 2);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncationOrDeletionReleasesTheLogChunk(boolean deletes) {
        runScenario(cluster -> {
            InheritedLog log = InheritedLog.writeLog(cluster);
            long segmentId = log.affected().segmentId();
            corruptText(cluster, log.key(), "middle");
            Container container = cluster.openContainer("b");
            cluster.await(container.truncateSegment(segmentId, 10));
            runMaintenance(cluster, container, /* retainsDamage= */ true);
            assertThat(cluster.getObjects()).containsKey(log.key());

            cluster.await(deletes ? container.deleteSegment(segmentId) : container.truncateSegment(segmentId, 11));
            runMaintenance(cluster, container, /* retainsDamage= */ false);
            assertReleased(cluster, container, log.key());
        });
    }

    @Test
    void compactionEmptiesPacksAroundADamagedExtent() {
        runScenario(ContainerConfig.DEFAULT, 2, cluster -> {
            InheritedLog log = InheritedLog.writeLog(cluster);
            Container container = cluster.openContainer("b");
            cluster.await(container.checkpointNow());
            String key = cluster.findKeys("/pack/").getFirst();
            byte[] intact = corruptText(cluster, key, "middle");
            cluster.append(container, log.affected().newAppend(4, "!"));

            cluster.sleepMillis(PACK_EVICTION_MILLIS);
            assertThat(cluster.findKeys("/pack/")).containsExactly(key);
            assertThat(container.getStatus().backlog().packedBytes()).isEqualTo(16);
            assertThat(container.getStatus().damage().ranges())
                    .containsExactly(new DamagedRange(log.affected().segmentId(), 0, 16, key));
            assertReadFails(() -> cluster.readAll(container, log.affected()), ErrorCode.DATA_CORRUPTED, key, "[0, 16)");
            long readCount = cluster.store.getRequestCount(Operation.READ);
            cluster.sleepMillis(60_000);
            assertThat(cluster.store.getRequestCount(Operation.READ) - readCount)
                    .isLessThan(70);

            cluster.getObjects().put(key, intact);
            cluster.sleepMillis(60_000);
            assertReleased(cluster, container, key);
            assertThat(cluster.readAll(container, log.affected())).isEqualTo("head-middle-tail!");
            assertServesEpoch(container, 2);
        });
    }

    @Test
    void oldDamagedPackDoesNotMakeLaterAppendsDueForCompaction() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            InheritedLog log = InheritedLog.writeLog(cluster);
            Container container = cluster.openContainer("b");
            cluster.await(container.checkpointNow());
            corruptText(cluster, cluster.findKeys("/pack/").getFirst(), "middle");
            cluster.sleepMillis(PACK_EVICTION_MILLIS);
            List<String> expectedKeys = cluster.findKeys("/segment/");

            cluster.append(container, log.affected().newAppend(4, "!".repeat(1000)));
            cluster.sleepMillis(60_000);

            assertThat(cluster.findKeys("/segment/")).isEqualTo(expectedKeys);
        });
    }

    @Test
    void missingPackWithMoreSegmentsThanOneRoundDoesNotStarveCompaction() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            Container container = cluster.openContainer("a");
            List<Writer> writers = IntStream.range(0, 1100)
                    .mapToObj(index -> cluster.createSegment(container, "affected-" + index))
                    .toList();
            cluster.await(container.append(
                    writers.stream().map(writer -> writer.newAppend(1, "lost")).toList(), () -> {}));
            cluster.await(container.checkpointNow());
            cluster.findKeys("/pack/").forEach(cluster.getObjects()::remove);
            cluster.sleepMillis(PACK_EVICTION_MILLIS);
            Writer unrelated = cluster.createSegment(container, "unrelated");
            cluster.append(container, unrelated.newAppend(1, "other"));

            cluster.sleepMillis(PACK_EVICTION_MILLIS);

            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.readAll(container, unrelated)).isEqualTo("other");
        });
    }

    private static void runMaintenance(TestCluster cluster, Container container, boolean retainsDamage) {
        if (retainsDamage) {
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.compactNow());
        } else {
            cluster.await(container.compactNow());
        }
        cluster.await(container.collectNow());
        cluster.await(container.auditNow(0));
        cluster.sleepMillis(5000);
    }

    private static void assertReleased(TestCluster cluster, Container container, String key) {
        assertThat(cluster.getObjects().keySet()).doesNotContain(key);
        assertThat(container.getStatus().damage()).isEqualTo(Damage.NONE);
        assertThat(cluster.runFsck().problems()).isEmpty();
    }
}
