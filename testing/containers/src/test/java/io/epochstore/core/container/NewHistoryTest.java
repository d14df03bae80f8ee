package io.epochstore.core.container;

import static io.epochstore.core.container.HistoryFixture.beginHistory;
import static io.epochstore.core.container.HistoryFixture.commitEndedState;
import static io.epochstore.core.container.HistoryFixture.copyObjects;
import static io.epochstore.core.container.HistoryFixture.restoreObjects;
import static io.epochstore.core.container.HistoryFixture.startHistory;
import static io.epochstore.core.container.TestCluster.CONTAINER_ID;
import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.HistoryRecords;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.history.HistoryReport;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import io.epochstore.core.recovery.RecoveredState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The end of a history, and the search for the next one. */
class NewHistoryTest {
    /** Leaves one append in a pack and one in the log. */
    private static TestCluster.Writer writeSegment(TestCluster cluster, Container owner) {
        TestCluster.Writer writer = cluster.createSegment(owner, "truck");
        cluster.append(owner, writer.newAppend(1, "packed;"));
        cluster.await(owner.checkpointNow());
        cluster.append(owner, writer.newAppend(2, "logged;"));
        return writer;
    }

    private static String readByName(TestCluster cluster, Container container) {
        return cluster.readText(
                container, cluster.await(container.getSegmentInfo("truck")).segmentId(), 0, Long.MAX_VALUE);
    }

    private static Container startOpening(TestCluster cluster, TakeoverHint hint) {
        Container container = cluster.createContainer("successor", CONTAINER_ID);
        var _ = container.open(hint);
        cluster.sleepMillis(30_000);
        return container;
    }

    @Test
    void newHistoryFencesTheOwnerAndInheritsItsState() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            TakeoverHint committed = owner.getStatus().hint();

            NewHistory history = beginHistory(cluster);
            cluster.assertFailure(ErrorCode.OUTCOME_UNKNOWN, cluster.startAppend(owner, writer.newAppend(3, "late;")));
            HistoryReport report = commitEndedState(history, IdRenewal.NONE);

            Container successor = startOpening(cluster, committed);
            assertThat(successor.getStatus().epoch()).isEqualTo(report.firstEpoch() + 1);
            cluster.append(successor, writer.newAppend(3, "late;"));
            cluster.await(successor.collectNow());
            cluster.await(successor.auditNow(Format.FIRST_EPOCH + 1));
            cluster.await(successor.collectNow());
            cluster.sleepMillis(7_200_000);
            assertThat(cluster.readAll(successor, writer)).isEqualTo("packed;logged;late;");
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void twoRestoresOfOneCopyShareNoChunkKey() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            cluster.await(owner.handOff());
            Map<String, byte[]> copy = copyObjects(cluster);
            List<Set<String>> newKeys = new ArrayList<>();
            for (int index = 0; index < 2; index++) {
                restoreObjects(cluster, copy);
                var _ = startHistory(cluster, IdRenewal.NONE);
                Container restored = cluster.openContainer("restored-" + index);
                cluster.append(restored, writer.newAppend(3, "new;"));
                cluster.await(restored.checkpointNow());
                cluster.await(restored.handOff());
                newKeys.add(Set.copyOf(Sets.difference(cluster.getObjects().keySet(), copy.keySet())));
            }
            assertThat(Sets.intersection(newKeys.getFirst(), newKeys.getLast()))
                    .containsExactlyInAnyOrder(
                            "c3/E1/fence/O0", "c3/E1/fence/O1", "c3/epoch/E2", "c3/E2/journal/O1", "history/c3/V1");
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void takeoverWaitsForAnUnfinishedHistory(long hintedEpoch) {
        runScenario(cluster -> {
            var _ = writeSegment(cluster, cluster.openContainer("original"));
            NewHistory interrupted = beginHistory(cluster);

            Container successor = cluster.createContainer("successor", CONTAINER_ID);
            var hint = new TakeoverHint(hintedEpoch, 0, 0);
            var _ = successor.prefetch(hint);
            var _ = successor.open(hint);
            cluster.sleepMillis(30_000);
            assertThat(cluster.assertFailure(ErrorCode.UNAVAILABLE, successor.getSegmentInfo("truck")))
                    .hasMessageContaining("epochstore repair");

            NewHistory repeated = beginHistory(cluster);
            assertThatThrownBy(() -> commitEndedState(interrupted, IdRenewal.NONE))
                    .isInstanceOf(FencedException.class);
            var _ = commitEndedState(repeated, IdRenewal.NONE);
            cluster.sleepMillis(30_000);
            assertThat(readByName(cluster, successor)).isEqualTo("packed;logged;");
        });
    }

    @Test
    void interruptedImportBindsTheNextAttemptToRenewAllIds() {
        runScenario(cluster -> {
            var _ = writeSegment(cluster, cluster.openContainer("original"));
            var _ = NewHistory.beginImport(HistoryFixture.openStore(cluster), cluster.environment, "import", 0, 1);

            assertThat(startHistory(cluster, IdRenewal.NONE).segments())
                    .singleElement()
                    .satisfies(segment -> {
                        assertThat(segment.segmentId()).isNotEqualTo(segment.previousId());
                        assertThat(segment.forkLength()).isEqualTo("packed;logged;".length());
                    });
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchFindsTheHistoryThroughEitherOfItsTwoRecords(boolean replacesTerminalRecord) {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            cluster.await(owner.handOff());
            Map<String, byte[]> copy = copyObjects(cluster);
            Container discarded = cluster.openContainer("discarded");
            cluster.append(discarded, writer.newAppend(3, "old;"));
            cluster.await(discarded.handOff());
            Map<String, byte[]> discardedObjects = copyObjects(cluster);
            restoreObjects(cluster, copy);
            var _ = startHistory(cluster, IdRenewal.NONE);
            cluster.append(cluster.openContainer("restored"), writer.newAppend(3, "new;"));

            if (replacesTerminalRecord) {
                cluster.getObjects().putAll(discardedObjects);
            } else {
                cluster.getObjects().keySet().removeIf(key -> key.startsWith(HistoryRecords.KEY_PREFIX));
            }

            assertThat(readByName(cluster, cluster.openContainer("successor"))).isEqualTo("packed;logged;new;");
        });
    }

    @Test
    void historyStartsInAStoreThatHasOnlyTablesAndChunks() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            var _ = writeSegment(cluster, owner);
            cluster.await(owner.checkpointNow());
            cluster.await(owner.handOff());
            var journal = cluster.createInspector().getVersion().journal();
            cluster.getObjects().keySet().removeIf(key -> !key.matches(".*/(table|pack|segment)/.*"));

            NewHistory history = beginHistory(cluster);
            assertThat(history.recoverEndedEpoch()).isEmpty();
            var _ = history.commit(journal.tables(), journal.epoch(), IdRenewal.ALL, _ -> {});

            Container restored = cluster.openContainer("restored");
            assertThat(readByName(cluster, restored)).isEqualTo("packed;logged;");
            cluster.await(restored.auditNow(Format.FIRST_EPOCH));
            cluster.await(restored.collectNow());
            assertThat(cluster.runFsck().problems()).isEmpty();
        });
    }

    @Test
    void repairedStaleCopyDoesNotServeAfterAnIdleEpoch() {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            TestCluster.Writer writer = writeSegment(cluster, owner);
            Map<String, byte[]> copy = copyObjects(cluster);
            cluster.append(owner, writer.newAppend(3, "lost;"));
            Container idle = cluster.openContainer("idle");
            TakeoverHint position = idle.getStatus().hint();
            idle.close();
            owner.close();
            restoreObjects(cluster, copy);
            var _ = startHistory(cluster, IdRenewal.NONE);

            assertThat(startOpening(cluster, position).getStatus().state()).isEqualTo(ContainerStatus.State.DAMAGED);
        });
    }

    @Test
    void terminalRecordFollowsAnEpochWhoseRecordIsLost() {
        runScenario(cluster -> {
            var _ = writeSegment(cluster, cluster.openContainer("original"));
            var _ = cluster.openContainer("second");
            String lostKey = new EpochKey(CONTAINER_ID, 2).format();
            cluster.getObjects().remove(lostKey);

            assertThat(beginHistory(cluster).getEndedEpoch()).isEqualTo(2);
            assertThat(cluster.getObjects()).doesNotContainKey(lostKey);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historyThatLacksAReportedSlotServesOnlyWithNewIds(boolean renewsIds) {
        runScenario(cluster -> {
            Container owner = cluster.openContainer("original");
            var _ = writeSegment(cluster, owner);
            TakeoverHint committed = owner.getStatus().hint();
            owner.close();
            cluster.getObjects().remove(new LogKey(CONTAINER_ID, 1, committed.logOffset() - 1).format());
            NewHistory history = beginHistory(cluster);
            RecoveredState state = history.recoverEndedEpoch().orElseThrow();
            var _ = history.commit(state, renewsIds ? IdRenewal.ALL : IdRenewal.NONE, _ -> {});

            assertThat(startOpening(cluster, committed).getStatus().state())
                    .isEqualTo(renewsIds ? ContainerStatus.State.SERVING : ContainerStatus.State.DAMAGED);
        });
    }
}
