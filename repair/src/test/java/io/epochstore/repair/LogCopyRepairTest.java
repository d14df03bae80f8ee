package io.epochstore.repair;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.metadata.DamagedExtentRow;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.RetirementCheck;
import io.epochstore.core.tools.inspect.StoredContainer;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.repair.fsck.Problem;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The tools' use of the three copies of a log chunk. */
class LogCopyRepairTest {
    private static final String TEXT = "aaabbbccc";

    /** A container without an owner, with a committed log chunk that has the three appends of {@link #TEXT}. */
    private record Scenario(RepairCluster cluster, RepairTest.Fixture fixture, List<LogKey> copies) {
        void corruptAppend(int copyIndex, int appendIndex) {
            String key = copies.get(copyIndex).format();
            byte[] bytes = requireNonNull(cluster.getObjects().get(key)).clone();
            bytes[bytes.length - TEXT.length() + 3 * appendIndex] ^= 1;
            cluster.getObjects().put(key, bytes);
        }

        /** Leaves an extent that names the first copy, which is the only corrupt one. */
        void checkpointDamagedExtent() {
            corruptAppend(0, 1);
            Map<String, byte[]> hidden = new HashMap<>();
            copies.stream()
                    .skip(1)
                    .map(LogKey::format)
                    .forEach(key -> hidden.put(key, cluster.getObjects().remove(key)));
            fixture.replaceOwner();
            fixture.collectGarbage();
            fixture.owner.process().kill();
            cluster.getObjects().putAll(hidden);
            assertThat(cluster.recoverVersion().metadata().scanDamagedExtents())
                    .extracting(DamagedExtentRow::chunk)
                    .containsExactly(copies.getFirst());
        }

        String exportText() {
            var output = new ByteArrayOutputStream();
            assertThatCode(() -> new StoredContainer(cluster.openStore(), cluster.environment)
                            .openSegment("truck")
                            .exportBytes(0, Long.MAX_VALUE, output))
                    .doesNotThrowAnyException();
            return output.toString(UTF_8);
        }

        void assertLosslessRepair() {
            assertThat(cluster.runRepair()).singleElement().returns(List.of(), RepairReport::lostRanges);
            assertThat(cluster.runFsck().problems()).isEmpty();
            fixture.replaceOwner();
            assertThat(fixture.readText(0, Long.MAX_VALUE)).isEqualTo(TEXT);
        }
    }

    @Test
    void repairCopiesADamagedExtentFromAnotherBucket() {
        runScenario(scenario -> {
            scenario.checkpointDamagedExtent();
            scenario.assertLosslessRepair();
        });
    }

    @Test
    void exportReadsADamagedExtentFromAnotherBucket() {
        runScenario(scenario -> {
            scenario.checkpointDamagedExtent();
            assertThat(scenario.exportText()).isEqualTo(TEXT);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"DELETE", "FLIP_FIRST_BYTE", "FLIP_LAST_BYTE"})
    void lostAndFoundIsExportedFromAnotherCopy(InjectedDamage.Kind damage) {
        runScenario(scenario -> {
            RepairCluster cluster = scenario.cluster();
            Map<String, byte[]> logChunks = Map.copyOf(Maps.filterKeys(
                    cluster.getObjects(),
                    key -> scenario.copies.contains(ChunkKey.parse(key).orElse(null))));
            scenario.fixture.replaceOwner();
            scenario.fixture.collectGarbage();
            scenario.fixture.owner.process().kill();
            cluster.getObjects().keySet().removeIf(key -> key.contains("/table/") || key.contains("/pack/"));
            cluster.getObjects().putAll(logChunks);
            FsckReport.LostAndFoundEntry entry =
                    Iterables.getOnlyElement(scenario.fixture.repairOnce().lostAndFound());
            scenario.fixture.damageObject(entry.key(), damage);
            var output = new ByteArrayOutputStream();

            assertThatCode(() -> UnresolvedItems.exportEntry(cluster.openStore(), cluster.environment, entry, output))
                    .doesNotThrowAnyException();

            assertThat(output.toString(UTF_8)).isEqualTo(TEXT);
        });
    }

    @Test
    void damagedExtentNeedsTheBucketOfEachCopy() {
        runScenario(scenario -> {
            scenario.checkpointDamagedExtent();
            var inspector = new ContainerInspector(
                    scenario.cluster.openStore(), scenario.cluster.environment, new BlockCache(0));
            assertThat(scenario.copies).allMatch(copy -> RetirementCheck.needsBucket(inspector, copy.bucket(), 0));
        });
    }

    @Test
    void toolsCombineTheIntactAppendsOfAllCopies() {
        runScenario(scenario -> {
            IntStream.range(0, 3).forEach(index -> scenario.corruptAppend(index, index));
            assertThat(scenario.exportText()).isEqualTo(TEXT);
            scenario.assertLosslessRepair();
        });
    }

    @Test
    void nodeCombinesTheIntactAppendsOfAllCopies() {
        runScenario(scenario -> {
            IntStream.range(0, 3).forEach(index -> scenario.corruptAppend(index, index));
            scenario.fixture.replaceOwner();
            assertThat(scenario.fixture.readText(0, Long.MAX_VALUE)).isEqualTo(TEXT);
            scenario.fixture.collectGarbage();
            assertThat(scenario.fixture.readText(0, Long.MAX_VALUE)).isEqualTo(TEXT);
        });
    }

    @Test
    void repairGivesUpNoAppendWhileTheLastBucketRefusesItsCopy() {
        runScenario(scenario -> {
            scenario.corruptAppend(0, 0);
            scenario.corruptAppend(1, 0);
            var sealed = new AtomicBoolean();
            scenario.cluster.store.setFaultInjector(request -> {
                sealed.compareAndSet(false, request.operation() == StoreRequest.Operation.CREATE);
                return sealed.get()
                                && request.key()
                                        .equals(scenario.copies.getLast().format())
                        ? new StoreFault.Fail(ObjectStoreException.Kind.REJECTED)
                        : new StoreFault.None();
            });

            assertThatThrownBy(scenario.cluster::runRepair).hasMessageContaining("does not answer");
            scenario.cluster.store.setFaultInjector(_ -> new StoreFault.None());
            scenario.assertLosslessRepair();
        });
    }

    @Test
    void repairLeaksNoCopyOfTheInheritedLog() {
        runScenario(scenario -> {
            scenario.corruptAppend(0, 0);
            scenario.assertLosslessRepair();
        });
    }

    @Test
    void fsckNamesALogCopyWhoseGetsAlwaysFail() {
        runScenario(scenario -> {
            RepairCluster cluster = scenario.cluster();
            String key = scenario.copies().getFirst().format();
            var fsck = new Fsck(
                    RepairTest.failReads(cluster.store.getBackingStore(), key::equals),
                    cluster.openStore().buckets(),
                    RepairCluster.CLUSTER,
                    cluster.environment,
                    FsckOptions.FULL);

            assertThat(fsck.run().problems()).extracting(Problem::subject).contains(key);
        });
    }

    private static void runScenario(Consumer<Scenario> scenario) {
        RepairCluster.runScenario(0, RepairCluster.Layout.REPLICATED_LOG, cluster -> {
            var fixture = new RepairTest.Fixture(cluster);
            cluster.sleepMillis(5000);
            ContainerInspector.Version version = cluster.recoverVersion();
            List<Append> appends = IntStream.range(0, 3)
                    .mapToObj(index -> fixture.writer.newAppend(
                            fixture.generation, index + 1L, TEXT.substring(3 * index, 3 * index + 3)))
                    .toList();
            cluster.await(fixture.owner.container().append(appends, () -> {}));
            cluster.await(fixture.owner.container().createSegment("other", RetentionPolicy.KEEP_ALL, 0));
            cluster.sleepMillis(500);
            fixture.owner.process().kill();
            scenario.accept(new Scenario(cluster, fixture, version.journal().listLogCopies(version.getLogEnd())));
        });
    }
}
