package io.epochstore.core.container;

import static io.epochstore.core.container.DamageAssertions.assertServesEpoch;
import static io.epochstore.core.container.TestCluster.runScenario;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Damage;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.Termination;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.TableFixture;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import io.epochstore.simulator.StoreRequest.Operation;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lasting damage to a table chunk, which an owner meets after its takeover. */
class DamagedTableTest {
    private static final int SEGMENT_COUNT = 200;

    @Test
    void missingTableChunkIsVisibleAndStableUntilItReturns() {
        runScenario(cluster -> {
            Writer writer = writeSegments(cluster, 1).getFirst();
            String key = findTableKey(cluster);
            byte[] intact = cluster.getObjects().remove(key);
            List<String> packs = cluster.findKeys("/pack/");

            Container container = cluster.openContainer("b");
            cluster.sleepMillis(10_000);
            assertThat(container.getStatus().damage().findMetadataObject().map(Damage.DamagedObject::key))
                    .contains(key);
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.getSegmentInfo(writer.segmentId()));
            cluster.assertFailure(ErrorCode.UNAVAILABLE, cluster.startAppend(container, writer.newAppend(2, "b")));
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.auditNow(0));
            long createCount = cluster.store.getRequestCount(Operation.CREATE);
            cluster.sleepMillis(600_000);
            assertThat(cluster.store.getRequestCount(Operation.CREATE)).isEqualTo(createCount);
            assertThat(cluster.findKeys("/pack/")).isNotEmpty().isEqualTo(packs);
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, cluster.startAppend(container, writer.newAppend(2, "b")));

            cluster.getObjects().put(key, intact);
            assertThat(cluster.append(container, writer.newAppend(2, "b"))).isEqualTo(1);
            cluster.sleepMillis(5000);
            assertThat(container.getStatus().isDamaged()).isFalse();
            assertThat(cluster.readAll(container, writer)).isEqualTo("ab");
            assertServesEpoch(container, 2);
        });
    }

    @Test
    void idleDamagedOwnerNoticesALaterEpoch() {
        runScenario(cluster -> {
            writeSegments(cluster, 1);
            cluster.getObjects().remove(findTableKey(cluster));
            Container container = cluster.openContainer("b");
            cluster.sleepMillis(60_000);

            cluster.openContainer("repair");
            cluster.sleepMillis(3000);
            assertThat(container.getTermination())
                    .isCompletedWithValueMatching(end -> end.reason() == Termination.Reason.FENCED);
        });
    }

    @Test
    void damagedBlockFailsOnlyTheAppendsThatNeedIt() {
        runScenario(TestConfigs.WITHOUT_CACHES, 2, cluster -> {
            List<Writer> writers = writeSegments(cluster, SEGMENT_COUNT);
            corruptSegmentRow(cluster);
            Container container = cluster.openContainer("b");

            List<Outcome<Long>> outcomes = cluster.await(container.append(
                    writers.stream().map(writer -> writer.newAppend(2, "b")).toList(), () -> {}));

            assertThat(outcomes.get(100)).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
            assertThat(Collections.frequency(outcomes, new Outcome.Success<>(1L)))
                    .isGreaterThan(SEGMENT_COUNT * 3 / 4);
            assertThat(container.getStatus().isDamaged()).isTrue();
            assertServesEpoch(container, 2);
        });
    }

    @Test
    void blockedPublicationEndsAWriterOnlyIfAListingConfirmsTheLoss() {
        // The writer's rows stay cached, so only merges read the tables.
        runScenario(ContainerConfig.DEFAULT.withTable(TableFixture.SMALL_SETTINGS), 1, cluster -> {
            Writer writer = writeSegments(cluster, SEGMENT_COUNT).getFirst();
            Container container = cluster.openContainer("b");
            cluster.append(container, writer.newAppend(2, "x"));
            cluster.await(container.checkpointNow());
            cluster.injectFault(
                    request -> request.operation() == StoreRequest.Operation.READ
                            && request.key().contains("/table/"),
                    new StoreFault.ReportAbsent());
            var sequence = new AtomicLong(2);
            assertThatThrownBy(() -> {
                        while (sequence.get() < 1000) {
                            cluster.append(container, writer.newAppend(sequence.incrementAndGet(), "x"));
                            cluster.sleepMillis(16_000);
                        }
                    })
                    .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
            cluster.sleepMillis(120_000);
            Supplier<CompletableFuture<Long>> resend =
                    () -> cluster.startAppend(container, writer.newAppend(sequence.get(), "x"));
            cluster.assertFailure(ErrorCode.UNAVAILABLE, resend.get());
            cluster.sleepMillis(1000);
            cluster.assertFailure(ErrorCode.UNAVAILABLE, resend.get());

            cluster.findKeys("/table/").forEach(cluster.getObjects()::remove);
            cluster.sleepMillis(11_000);
            var _ = resend.get();
            cluster.sleepMillis(1000);
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, resend.get());
        });
    }

    @Test
    void blockedMergeRefusesAppendsOnlyOnceCheckpointsHaveAccumulated() {
        runScenario(TestConfigs.WITHOUT_CACHES, 2, cluster -> {
            Writer writer = writeSegments(cluster, SEGMENT_COUNT).getFirst();
            Map<String, byte[]> intactTables = corruptSegmentRow(cluster);
            Container container = cluster.openContainer("b");

            var sequence = new AtomicLong(1);
            assertThatThrownBy(() -> {
                        while (sequence.get() < 1000) {
                            cluster.append(container, writer.newAppend(sequence.incrementAndGet(), "a"));
                            cluster.sleepMillis(16_000);
                        }
                    })
                    .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED)
                    .hasMessageContaining("/table/");
            assertThat(sequence).hasValueGreaterThan(CheckpointSettings.DEFAULT.maxConcurrency());
            cluster.assertFailure(ErrorCode.DATA_CORRUPTED, container.checkpointNow());

            cluster.getObjects().putAll(intactTables);
            cluster.sleepMillis(30_000);
            cluster.append(container, writer.newAppend(sequence.get(), "a"));
            cluster.await(container.collectNow());
            assertThat(cluster.readAll(container, writer)).isEqualTo("a".repeat(sequence.intValue()));
            assertThat(cluster.runFsck().problems()).isEmpty();
            assertServesEpoch(container, 2);
        });
    }

    @Test
    void damagedBlockWithTheCountersFailsNoAppendWhoseRowsAreIntact() {
        runScenario(TestConfigs.WITHOUT_CACHES, 1, cluster -> {
            Writer writer = writeSegments(cluster, SEGMENT_COUNT).getLast();
            listChunksWithCounters(cluster).forEach(chunk -> chunk[0] ^= 1);
            Container container = cluster.openContainer("b");
            assertThat(cluster.readAll(container, writer)).isEqualTo("a");

            assertThat(cluster.append(container, writer.newAppend(2, "b"))).isEqualTo(1);
        });
    }

    @Test
    void uncorrectableBlockWithTheCountersFailsNoAppendWhoseRowsAreIntact() {
        runScenario(TestConfigs.WITHOUT_CACHES, 1, cluster -> {
            Writer writer = writeSegments(cluster, SEGMENT_COUNT).getLast();
            listChunksWithCounters(cluster).forEach(chunk -> TableFixture.corruptBeyondParity(chunk, 0));
            Container container = cluster.openContainer("b");
            assertThat(cluster.readAll(container, writer)).isEqualTo("a");

            boolean isAcknowledged = cluster.await(
                    cluster.startAppend(container, writer.newAppend(2, "b")).handle((_, failure) -> failure == null));

            KnownBug.expectFailure(
                    "bug-lost-table-chunk-stops-mutations",
                    () -> assertThat(isAcknowledged).isTrue());
        });
    }

    /** The successor must also checkpoint an inherited log whose rows are in the damaged block, and merge that block. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3, 0.6, 1})
    void damagedByteStopsNoMutationAndIsReplaced(double position) {
        runScenario(TestConfigs.WITHOUT_CACHES, 1, cluster -> {
            List<Writer> writers = writeSegments(cluster, SEGMENT_COUNT);
            Container crashed = cluster.openContainer("b");
            cluster.appendToAll(crashed, writers, 2, "b");
            crashed.close();
            for (String key : cluster.findKeys("/table/")) {
                byte[] bytes = cluster.getObjects().get(key);
                bytes[(int) (position * (bytes.length - 1))] ^= 1;
            }
            assertThat(cluster.runFsck().problems()).isNotEmpty();

            Container container = cluster.openContainer("c");
            int checkpointCount = 40;
            for (int index = 0; index < checkpointCount; index++) {
                cluster.append(container, writers.get(100).newAppend(3 + index, "c"));
                cluster.await(container.checkpointNow());
            }
            cluster.await(container.collectNow());

            assertThat(cluster.readAll(container, writers.get(100))).isEqualTo("ab" + "c".repeat(checkpointCount));
            assertThat(container.getStatus().isDamaged()).isFalse();
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    /** The counters have the lowest keys, so they are in the first block. A row's key follows its two lengths. */
    private static List<byte[]> listChunksWithCounters(TestCluster cluster) {
        return cluster.findKeys("/table/").stream()
                .map(key -> requireNonNull(cluster.getObjects().get(key)))
                .filter(chunk -> chunk[2] == Table.COUNTERS.encodeKey()[0])
                .toList();
    }

    private static String findTableKey(TestCluster cluster) {
        return cluster.findKeys("/table/").stream()
                .filter(key -> Bytes.indexOf(cluster.getObjects().get(key), "truck-0".getBytes(UTF_8)) >= 0)
                .findFirst()
                .orElseThrow();
    }

    /** Corrupts the last occurrence of a name, which is in its segment row, together with its parity, and returns the intact chunks by key. */
    @CanIgnoreReturnValue
    private static Map<String, byte[]> corruptSegmentRow(TestCluster cluster) {
        Map<String, byte[]> intactTables = new HashMap<>();
        for (String key : cluster.findKeys("/table/")) {
            byte[] bytes = cluster.getObjects().get(key);
            int index = new String(bytes, 0, TableFixture.computeDataSize(bytes), StandardCharsets.ISO_8859_1)
                    .lastIndexOf("truck-100");
            if (index >= 0) {
                intactTables.put(key, bytes.clone());
                TableFixture.corruptBeyondParity(bytes, index);
            }
        }
        return intactTables;
    }

    /** Leaves segments with the content "a" in the tables of a stopped owner. */
    @CanIgnoreReturnValue
    private static List<Writer> writeSegments(TestCluster cluster, int segmentCount) {
        Container container = cluster.openContainer("a");
        List<Writer> writers = IntStream.range(0, segmentCount)
                .mapToObj(index -> cluster.createSegment(container, "truck-" + index))
                .toList();
        cluster.appendToAll(container, writers, 1, "a");
        cluster.await(container.checkpointNow());
        cluster.await(container.handOff());
        return writers;
    }
}
