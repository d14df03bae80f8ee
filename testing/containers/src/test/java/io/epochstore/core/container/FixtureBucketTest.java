package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.repair.fsck.FsckReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every release must open the buckets that the earlier ones wrote. Never replace a released bucket. */
class FixtureBucketTest {
    @ParameterizedTest
    @CsvSource({
        "1, 1, false",
        "1, 1, true",
        "2, 2, false",
        "2, 2, true",
        "3, 2, false",
        "3, 2, true",
        "4, 2, false",
        "4, 2, true",
        "5, 2, false",
        "5, 2, true",
        "6, 2, false",
        "6, 2, true",
        "7, 2, false",
        "7, 2, true",
        "8, 2, false",
        "8, 2, true",
        "9, 2, false",
        "9, 2, true",
        "10, 2, false",
        "10, 2, true",
        "11, 2, false",
        "11, 2, true",
        "12, 2, false",
        "12, 2, true"
    })
    void storedBucketIsReadCompactedAndCollected(int formatVersion, int journalSealCount, boolean crashed) {
        runScenario(cluster -> {
            cluster.getObjects().putAll(FixtureBucket.readObjects(formatVersion));
            if (crashed) {
                // The last slots of the last epoch are its owner's seals.
                cluster.getObjects().remove(cluster.findKeys("c3/E4/log/").getLast());
                cluster.findKeys("c3/E4/journal/").reversed().stream()
                        .limit(journalSealCount)
                        .forEach(cluster.getObjects()::remove);
            }
            FsckReport stored = cluster.runFsck();
            assertThat(stored.problems()).isEmpty();
            assertThat(stored.markedObjects()).isPositive();
            assertThat(cluster.findKeys("/segment/")).hasSize(3);

            Container container = cluster.openContainer("new");
            FixtureBucket.assertContent(cluster, container);
            cluster.await(container.compactNow());
            cluster.await(container.collectNow());

            assertThat(cluster.findKeys("c3/E1/segment/")).hasSizeLessThanOrEqualTo(1);
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertThat(cluster.runFsck().problems()).isEmpty();
            FixtureBucket.assertContent(cluster, cluster.openContainer("next"));
        });
    }

    @Test
    void currentCodeWritesAnEquivalentBucket() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            FixtureBucket.writeBucket(cluster);
            ObjectArchive.writeCandidate(FixtureBucket.FILE_NAME, cluster.getObjects());

            FixtureBucket.assertContent(cluster, cluster.openContainer("new"));
        });
    }
}
