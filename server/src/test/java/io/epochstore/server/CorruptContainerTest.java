package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CorruptContainerTest {
    @Test
    void corruptContainerReportsItsKeyAndBlocksNeitherOthersNorDrain(@TempDir Path directory) throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            EpochstoreClient client = cluster.getClient();
            long segmentId = cluster.createSegment(0);
            Route route = cluster.getTopology().getRoutes(0);
            String key = new EpochKey(0, route.getEpoch()).format();
            cluster.getCorruptKeys().add(key);
            cluster.getNode(route.getNodeId()).close();

            assertThatThrownBy(client.getSegmentInfo(segmentId)::join)
                    .cause()
                    .hasMessageContaining(key)
                    .hasFieldOrPropertyWithValue("reason", ErrorReason.DATA_CORRUPTED);
            assertThat(client.getAdmin()
                            .getClusterStatus()
                            .join()
                            .isDamaged(cluster.getTopology().getRoutes(0)))
                    .isTrue();
            assertThat(IntStream.range(1, TestCluster.CONTAINER_COUNT).mapToLong(cluster::createSegment))
                    .doesNotHaveDuplicates();

            cluster.getClient()
                    .getAdmin()
                    .drainNode(cluster.getTopology().getRoutes(0).getNodeId())
                    .join();
            cluster.getCorruptKeys().clear();
            TestCluster.waitUntil(
                    "container 0 serves",
                    () -> cluster.getTopology().getRoutes(0).getServing());
            assertThat(client.getSegmentInfo(segmentId).join().length()).isZero();
        }
    }
}
