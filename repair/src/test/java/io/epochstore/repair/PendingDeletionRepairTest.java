package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.epochstore.core.api.AttributeKey;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.api.AttributeUpdate;
import io.epochstore.core.api.AttributeValue;
import io.epochstore.core.api.Container;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.Table;
import io.epochstore.core.format.table.TableSettings;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The indexes 0 to 99 are stored, 10 to 89 have a pending deletion, a checkpoint has put 50 and 70 again, and the live log 60. */
class PendingDeletionRepairTest {
    /** Each row has a block of its own, and no chunk is merged. */
    private static final TableSettings TABLES = new TableSettings(1, 1 << 20, 20, 1 << 20, 8, 0);

    @Test
    void repairAppliesPendingDeletionsAndKeepsLaterPuts() {
        runScenario((cluster, fixture) -> {
            fixture.damageObject(fixture.getFirstChunkKey(), InjectedDamage.Kind.DELETE);
            fixture.repairOnce();

            assertThat(fixture.getInfo().suspended()).isFalse();
            assertThat(listIndexes(cluster, fixture))
                    .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 100)
                            .filter(index -> index < 10 || index >= 90 || index == 50 || index == 60 || index == 70)
                            .boxed()
                            .toList());
        });
    }

    /** The surviving deletion contains the index 50. */
    @Test
    void lossOfTheSplitOfADeletionSuspendsItsSegmentAndKeepsTheLaterPut() {
        runScenario((cluster, fixture) -> {
            TableChunkDescriptor chunk =
                    cluster.recoverVersion().journal().tables().getLast();
            assertThat(Table.ofKey(chunk.lastKey())).isEqualTo(Table.PENDING_DELETIONS);
            // The last two blocks, which parity cannot both restore, have the lower parts. The last key is that of the
            // whole.
            byte[] bytes = cluster.getObjects().get(chunk.key().format());
            byte[] lastKey = Table.PENDING_DELETIONS.encodeKey(fixture.segmentId, 0, 10 ^ Long.MAX_VALUE);
            int position = Bytes.indexOf(bytes, lastKey);
            Arrays.fill(bytes, position - 10, position + lastKey.length, (byte) 1);
            fixture.repairOnce();

            assertThat(fixture.getInfo().suspended()).isTrue();
            assertThat(listIndexes(cluster, fixture)).contains(50L, 60L, 70L);
        });
    }

    private static void runScenario(BiConsumer<RepairCluster, RepairTest.Fixture> scenario) {
        RepairCluster.runScenario(0, cluster -> {
            cluster.setTableSettings(TABLES);
            var fixture = new RepairTest.Fixture(cluster);
            Container container = fixture.owner.container();
            fixture.appendText("aaa");
            for (AttributeUpdate update : List.of(
                    createPuts(LongStream.range(0, 100)),
                    new AttributeUpdate(List.of(), List.of(new AttributeRange(0, 10, 89)), List.of()),
                    createPuts(LongStream.of(50, 70)))) {
                cluster.await(container.updateAttributes(fixture.segmentId, update));
                cluster.await(container.checkpointNow());
            }
            cluster.await(container.updateAttributes(fixture.segmentId, createPuts(LongStream.of(60))));
            fixture.owner.process().kill();
            MetadataView rows = cluster.recoverVersion().metadata();
            assertThat(rows.getAttributes().getPendingDeletions().listSegmentIds())
                    .containsExactly(fixture.segmentId);
            scenario.accept(cluster, fixture);
        });
    }

    private static List<Long> listIndexes(RepairCluster cluster, RepairTest.Fixture fixture) {
        return cluster.recoverVersion()
                .metadata()
                .getAttributes()
                .scanSegment(fixture.segmentId)
                .map(attribute -> attribute.key().index())
                .toList();
    }

    private static AttributeUpdate createPuts(LongStream indexes) {
        return AttributeUpdate.ofPuts(indexes.mapToObj(
                        index -> new AttributeUpdate.Put(new AttributeKey(0, index), AttributeValue.ofLongs(index)))
                .toList());
    }
}
