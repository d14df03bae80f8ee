package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.SegmentFork;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.history.IdRenewal;
import org.junit.jupiter.api.Test;

/** Every release must open a bucket in which format 6 has started histories. Never replace a released bucket. */
class StoredHistoriesTest {
    private static final String FILE_NAME = "histories.txt";

    /** Imports the bucket of format 5, and then starts a history that keeps the ids, after an interrupted attempt. */
    private static void writeBucket(TestCluster cluster) {
        cluster.getObjects().putAll(FixtureBucket.readObjects(5));
        HistoryFixture.acceptRestore(cluster);
        Container imported = HistoryFixture.importAndStartOpening(cluster, "imported");
        cluster.await(imported.checkpointNow());
        cluster.await(imported.handOff());
        var _ = HistoryFixture.beginHistory(cluster);
        var _ = HistoryFixture.startHistory(cluster, IdRenewal.NONE);
    }

    private static void assertContent(TestCluster cluster) {
        int objectCount = cluster.findKeys("history/").size();
        Container container = HistoryFixture.importAndStartOpening(cluster, "new");
        SegmentInfo truck = cluster.await(container.getSegmentInfo("truck"));
        SegmentFork fork = truck.fork().orElseThrow();

        assertThat(cluster.findKeys("history/")).hasSize(objectCount);
        assertThat(fork.length()).isEqualTo(truck.length());
        assertThat(fork.lastCommitTimeMillis()).isPositive();
        assertThat(cluster.assertFailure(ErrorCode.HISTORY_DIVERGED, container.getSegmentInfo(fork.previousId()))
                        .getNewSegmentId())
                .isEqualTo(truck.segmentId());
        FixtureBucket.assertContent(cluster, container);
        HistoryFixture.acceptUnprovedCopy(cluster, container);
        assertThat(cluster.runFsck().problems()).isEmpty();
    }

    @Test
    void currentCodeWritesAnEquivalentBucket() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            writeBucket(cluster);
            ObjectArchive.writeCandidate(FILE_NAME, cluster.getObjects());
            assertContent(cluster);
        });
    }

    @Test
    void storedBucketIsRead() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            cluster.getObjects().putAll(ObjectArchive.readObjects(6, FILE_NAME));
            assertContent(cluster);
        });
    }
}
