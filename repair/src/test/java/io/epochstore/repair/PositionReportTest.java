package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.repair.fsck.Problem;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses that only the witness shows, after a node has found them. No test passes a key to the repair. */
class PositionReportTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void toolsFindTheLossOfTheLastLogChunk(boolean replicatesLog) {
        runScenario(replicatesLog, fixture -> {
            Map<String, byte[]> lostCopies = appendAndLoseLogChunk(fixture);

            Problem problem = Iterables.getOnlyElement(fixture.cluster.runFsck().problems());

            assertThat(problem.type()).isEqualTo(Problem.Type.MISSING);
            assertThat(lostCopies).containsKey(problem.subject());
            assertThat(fixture.repairOnce().suspendedSegments()).hasSize(1);
            fixture.assertWritableAfterReopening("aaa");
        });
    }

    @Test
    void reportHasNoEffectOnceTheChunkIsBack() {
        runScenario(
                /* replicatesLog= */ false, fixture -> {
                    RepairCluster cluster = fixture.cluster;
                    cluster.getObjects().putAll(appendAndLoseLogChunk(fixture));

                    assertThat(new ObjectDecoder(
                                            cluster.store.getBackingStore(),
                                            RepairCluster.CLUSTER,
                                            cluster.environment.scheduler())
                                    .decodeMetadata(FenceKey.ofPositionReport(RepairCluster.CONTAINER_ID, 1)))
                            .isPresent();
                    assertThat(cluster.runFsck().problems()).isEmpty();
                    assertThat(cluster.runRepair()).isEmpty();
                    fixture.replaceOwner();
                    assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo("aaabbb");
                });
    }

    @Test
    void toolsFindTheLossOfTheLastJournalRecords() {
        runScenario(
                /* replicatesLog= */ false, fixture -> {
                    RepairCluster cluster = fixture.cluster;
                    fixture.appendText("aaa");
                    String key = cluster.recoverVersion().getJournalEnd().format();
                    Map<String, byte[]> earlier = Map.copyOf(cluster.getObjects());
                    fixture.collectGarbage();
                    fixture.owner.process().kill();
                    cluster.getObjects().clear();
                    cluster.getObjects().putAll(earlier);
                    waitForReport(cluster);

                    assertThat(cluster.runFsck().problems())
                            .extracting(Problem::subject)
                            .containsExactly(key);
                    fixture.repairOnce();
                    assertThat(fixture.readText(0, 3)).isEqualTo("aaa");
                });
    }

    /** The first repair precedes the report, and so continues the log without its last chunk. */
    @Test
    void toolsFindALossThatAnEarlierRepairHasMissed() {
        runScenario(
                /* replicatesLog= */ false, fixture -> {
                    RepairCluster cluster = fixture.cluster;
                    appendAndLoseLogChunk(fixture);
                    cluster.getObjects()
                            .remove(FenceKey.ofPositionReport(RepairCluster.CONTAINER_ID, 1)
                                    .format());
                    fixture.damageObject(fixture.getFirstChunkKey(), InjectedDamage.Kind.DELETE);
                    assertThat(cluster.runRepair()).singleElement().returns(List.of(), RepairReport::suspendedSegments);
                    waitForReport(cluster);

                    assertThat(cluster.runFsck().missingObjects()).isOne();
                    assertThat(fixture.repairOnce().suspendedSegments()).hasSize(1);
                    assertThat(cluster.runFsck().problems()).isEmpty();
                });
    }

    /** Returns the lost copies. */
    private static Map<String, byte[]> appendAndLoseLogChunk(RepairTest.Fixture fixture) {
        RepairCluster cluster = fixture.cluster;
        fixture.appendText("aaa");
        fixture.collectGarbage();
        ContainerInspector.Version version = cluster.recoverVersion();
        List<String> keys = Lists.transform(version.journal().listLogCopies(version.getLogEnd()), LogKey::format);
        fixture.appendText("bbb");
        fixture.owner.process().kill();
        cluster.sleepMillis(1000);
        Map<String, byte[]> lostCopies = Map.copyOf(Maps.filterKeys(cluster.getObjects(), keys::contains));
        cluster.getObjects().keySet().removeAll(lostCopies.keySet());
        waitForReport(cluster);
        return lostCopies;
    }

    private static void waitForReport(RepairCluster cluster) {
        RepairCluster.Node node = cluster.startNode();
        cluster.waitForState(node, ContainerStatus.State.DAMAGED);
        cluster.sleepMillis(5000);
        node.process().kill();
    }

    private static void runScenario(boolean replicatesLog, Consumer<RepairTest.Fixture> scenario) {
        RepairCluster.runScenario(
                0, replicatesLog ? RepairCluster.Layout.REPLICATED_LOG : RepairCluster.Layout.DEFAULT, cluster -> {
                    cluster.useWitness();
                    scenario.accept(new RepairTest.Fixture(cluster));
                });
    }
}
