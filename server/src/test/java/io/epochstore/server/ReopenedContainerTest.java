package io.epochstore.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.v1.ErrorReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReopenedContainerTest {
    /** ZooKeeper is down during the append, so only the position of the node's terminated instance shows the loss. */
    @Test
    void nodeThatReopensItsContainerReportsTheLossOfItsLastLogChunk(@TempDir Path directory) throws IOException {
        try (var cluster = new TestCluster(directory, new TestCluster.Size(1, 1, 1, 2))) {
            cluster.interceptCreates(ReopenedContainerTest::failCheckpoint);
            EpochstoreClient client = cluster.getClient();
            long segmentId = cluster.createSegment(0);
            SegmentWriter writer = client.openWriter(segmentId).join();
            cluster.getZooKeeper().stopServer(0);
            writer.append(new byte[1]).join();
            Map<String, byte[]> objects = cluster.getStore().getObjects();
            LogKey lastChunk = objects.keySet().stream()
                    .flatMap(key -> ChunkKey.parse(key).stream())
                    .filter(LogKey.class::isInstance)
                    .map(LogKey.class::cast)
                    .max(Comparator.comparingLong(LogKey::epoch).thenComparingLong(LogKey::offset))
                    .orElseThrow();
            byte[] content = requireNonNull(objects.get(lastChunk.format()));

            var rejected = new CompletableFuture<Void>();
            cluster.interceptCreates(key -> {
                // An owner keeps its log after a rejected log PUT, until its checkpoint succeeds or is rejected too.
                if (rejected.isDone() && key.contains("/table/")) {
                    throw new ObjectStoreException(
                            ObjectStoreException.Kind.REJECTED, "access to " + key + " is denied");
                }
                failCheckpoint(key);
                if (key.equals(lastChunk.withOffset(lastChunk.offset() + 1).format())) {
                    objects.remove(lastChunk.format());
                    rejected.complete(null);
                    throw new ObjectStoreException(
                            ObjectStoreException.Kind.REJECTED, "access to " + key + " is denied");
                }
            });
            var _ = client.createSegment("ends the epoch");
            rejected.join();

            TestCluster.waitUntil(
                    "the instance has terminated",
                    () -> client.getSegmentInfo(segmentId)
                            .handle((info, failure) -> failure != null || info.length() != 1)
                            .join());
            assertThatThrownBy(client.getSegmentInfo(segmentId)::join)
                    .cause()
                    .hasMessageContaining(lastChunk.format())
                    .hasFieldOrPropertyWithValue("reason", ErrorReason.DATA_CORRUPTED);

            cluster.interceptCreates(_ -> {});
            objects.put(lastChunk.format(), content);
            cluster.getZooKeeper().startServer(0);
            TestCluster.waitUntil(
                    "the restored append is served",
                    () -> client.getSegmentInfo(segmentId)
                            .handle((info, failure) -> failure == null && info.length() == 1)
                            .join());
        }
    }

    private static void failCheckpoint(String key) {
        if (key.contains("/table/")) {
            throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, "the create of " + key + " timed out");
        }
    }
}
