package io.epochstore.core.container;

import static io.epochstore.core.container.TestCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.Container;
import io.epochstore.core.api.HandoffOffer;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.container.TestCluster.Writer;
import io.epochstore.core.format.ObjectArchive;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.BucketRecord.AddedBucket;
import io.epochstore.core.format.layout.BucketRecords;
import io.epochstore.core.format.layout.ClusterRecord;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Like {@link FixtureBucketTest}, for two format buckets and three log buckets. The objects include a bucket record, paged pack
 * rows, a retention queue, a handoff without seals, and an inherited slot that a takeover copied.
 */
class PlacedFixtureTest {
    private static final String FILE_NAME = "placed-buckets.txt";
    private static final int SEGMENT_COUNT = 20;
    private static final Duration MAX_AGE = Duration.ofMinutes(10);
    private static final BucketRecord RECORD = new BucketRecord(
            1,
            2,
            IntStream.range(0, 3)
                    .mapToObj(zone -> new AddedBucket(
                            new UUID(7, zone),
                            BucketRecord.Role.LOG,
                            BucketRecord.State.ACTIVE,
                            "s3://log-" + zone,
                            new BucketRecord.Origin("s3://bucket/", List.of(1000L, 2000L)),
                            null,
                            /* unsafeAccepted= */ false))
                    .toList());

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void storedBucketsAreReadCompactedAndExpired(int formatVersion) {
        runScenario(cluster -> {
            cluster.useBuckets(2, 3);
            cluster.getObjects().putAll(ObjectArchive.readObjects(formatVersion, FILE_NAME));
            assertThat(openRecords(cluster).readLatest()).isEqualTo(RECORD);

            Container container = cluster.openContainer("new");
            assertContent(cluster, container);
            cluster.await(container.compactNow());
            cluster.await(container.auditNow(0));
            assertThat(cluster.findKeys("/pack/")).isEmpty();
            assertContent(cluster, container);

            cluster.sleepMillis(2 * MAX_AGE.toMillis());
            assertThat(listSegments(cluster, container)).allMatch(segment -> segment.startOffset() == segment.length());
        });
    }

    @Test
    void currentCodeWritesEquivalentBuckets() {
        runScenario(ContainerConfig.DEFAULT, 1, cluster -> {
            cluster.useBuckets(2, 3);
            writeBuckets(cluster);
            ObjectArchive.writeCandidate(FILE_NAME, cluster.getObjects());
            assertContent(cluster, cluster.openContainer("new"));
        });
    }

    private static void writeBuckets(TestCluster cluster) {
        Container first = cluster.openContainer("a");
        List<Writer> writers = IntStream.range(0, SEGMENT_COUNT)
                .mapToObj(index -> cluster.createSegment(first, "truck-" + index))
                .toList();
        writers.forEach(writer -> cluster.await(
                first.setRetention(writer.segmentId(), new RetentionPolicy(MAX_AGE.toMillis(), 1L << 40))));
        cluster.appendToAll(first, writers, 1, "pack");
        cluster.await(first.collectNow());
        cluster.await(first.auditNow(0));
        cluster.appendToAll(first, writers, 2, "-granted");

        // Without packs no checkpoint is published, so the log stays live.
        failRequests(cluster, ".b2");
        Container second = cluster.createContainer("b", TestCluster.CONTAINER_ID);
        HandoffOffer offer = cluster.await(second.createOffer(1));
        cluster.await(second.acceptHandoff(cluster.await(first.handOffTo(offer)).orElseThrow()));
        cluster.appendToAll(second, writers, 3, "-copied");
        second.close();

        failRequests(cluster, ".b3");
        Container third = cluster.openContainer("c");
        cluster.appendToAll(third, writers, 4, "-live");
        third.close();
        cluster.clearFaults();
        assertThat(openRecords(cluster).tryCreate(RECORD)).isTrue();
    }

    private static void failRequests(TestCluster cluster, String bucketSuffix) {
        cluster.injectFault(
                request -> request.key().contains("/pack/") || request.key().endsWith(bucketSuffix),
                TestCluster.TRANSIENT_FAILURE);
    }

    private static BucketRecords openRecords(TestCluster cluster) {
        return new BucketRecords(
                cluster.store.getBackingStore(),
                new ClusterRecord(TestCluster.CLUSTER.clusterId(), 8, List.of("first", "second")));
    }

    private static List<SegmentInfo> listSegments(TestCluster cluster, Container container) {
        return cluster.await(container.listSegments("", "", SEGMENT_COUNT + 1));
    }

    private static void assertContent(TestCluster cluster, Container container) {
        assertThat(listSegments(cluster, container))
                .hasSize(SEGMENT_COUNT)
                .map(segment -> cluster.readText(container, segment.segmentId(), 0, Long.MAX_VALUE))
                .containsOnly("pack-granted-copied-live");
    }
}
