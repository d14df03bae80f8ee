package io.epochstore.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochstore.core.api.Append;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.WriterKey;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Repairs a container whose pack is stored as several pages. */
class PackRowRepairTest {
    private static final int SEGMENT_COUNT = 40;

    /** The surviving page says nothing about the segments outside its range, so their extents must be recovered. */
    @Test
    void lossOfSomePagesLosesNoBytes() {
        RepairCluster.runScenario(0, cluster -> {
            RepairCluster.Node owner = cluster.startServingNode();
            Container container = owner.container();
            List<Long> segmentIds = writeOnePack(cluster, container);
            String tableWithAllPages =
                    cluster.recoverVersion().journal().tables().getLast().key().format();
            while (cluster.recoverVersion().metadata().scanAllExtents().count() == SEGMENT_COUNT) {
                cluster.sleepMillis(10);
            }
            owner.process().kill();
            // The checkpoint has marked the whole log, which would otherwise be a second source of the bytes.
            cluster.getObjects().keySet().removeIf(key -> key.contains("/log/"));
            InjectedDamage.inject(cluster, tableWithAllPages, InjectedDamage.Kind.DELETE);

            assertThat(cluster.runRepair()).singleElement().returns(List.of(), RepairReport::lostRanges);
            assertThat(cluster.commitDecision(new Decision.Adopt(_ -> true)))
                    .singleElement()
                    .returns(List.of(), RepairReport::lostRanges);

            Container repaired = cluster.startServingNode().container();
            cluster.await(repaired.compactNow());
            assertThat(cluster.recoverVersion().metadata().scanPacks()).isEmpty();
            assertThat(cluster.runFsck().problems()).isEmpty();
            for (long segmentId : segmentIds.subList(1, SEGMENT_COUNT)) {
                assertThat(cluster.readText(repaired, segmentId, 0, Long.MAX_VALUE))
                        .isEqualTo("bytes of " + segmentId);
            }
        });
    }

    /** Deletes the first segment, so that marking soon rewrites the first page. */
    private static List<Long> writeOnePack(RepairCluster cluster, Container container) {
        var creations = IntStream.range(0, SEGMENT_COUNT)
                .mapToObj(index -> container.createSegment("truck-" + index, RetentionPolicy.KEEP_ALL, 0))
                .toList();
        List<Long> segmentIds = creations.stream()
                .map(creation -> cluster.await(creation).segmentId())
                .toList();
        List<WriterKey> keys = Lists.transform(segmentIds, segmentId -> new WriterKey(segmentId, new UUID(0, 1)));
        var opened = cluster.await(container.openWriters(keys)).iterator();
        List<Append> appends = new ArrayList<>();
        for (WriterKey key : keys) {
            appends.add(new ModelSegment.Writer(key)
                    .newAppend(opened.next().getOrThrow().generation(), 1, "bytes of " + key.segmentId()));
        }
        cluster.await(container.append(appends, () -> {})).forEach(Outcome::getOrThrow);
        cluster.await(container.deleteSegment(segmentIds.getFirst()));
        cluster.await(container.checkpointNow());
        assertThat(cluster.recoverVersion().metadata().scanPacks()).hasSize(1);
        return segmentIds;
    }
}
