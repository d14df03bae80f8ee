package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** One writer and one tail subscription in each container, with the bytes that each segment must hold. */
final class VerifiedTraffic {
    private final EpochstoreClient client;
    private final List<SegmentTraffic> segments = new ArrayList<>();
    private final List<CompletableFuture<?>> pendingAppends = new ArrayList<>();
    private final Random random = new Random(1);

    private record SegmentTraffic(
            SegmentWriter writer, Subscription tail, ByteString.Output expected, ByteString.Output delivered) {}

    VerifiedTraffic(TestCluster cluster) {
        this.client = cluster.getClient();
        for (int containerId = 0; containerId < TestCluster.CONTAINER_COUNT; containerId++) {
            long segmentId = cluster.createSegment(containerId);
            ByteString.Output delivered = ByteString.newOutput();
            Subscription tail =
                    client.subscribe(segmentId, 0, (_, data) -> delivered.write(data.toByteArray(), 0, data.size()));
            segments.add(
                    new SegmentTraffic(client.openWriter(segmentId).join(), tail, ByteString.newOutput(), delivered));
        }
    }

    /** Runs {@code fault} with appends in flight, then waits until those and later ones have their expected offsets. */
    void appendDuring(Runnable fault) {
        sendAppends();
        fault.run();
        sendAppends();
        pendingAppends.forEach(CompletableFuture::join);
        pendingAppends.clear();
    }

    /** Seals each segment, and compares its subscription and a range read with what was appended. */
    void verifySegments() {
        for (SegmentTraffic segment : segments) {
            long segmentId = segment.writer().getSegmentId();
            byte[] expected = segment.expected().toByteString().toByteArray();
            client.sealSegment(segmentId).join();
            segment.tail().getCompletion().join();
            assertThat(segment.delivered().toByteString().toByteArray()).isEqualTo(expected);
            assertThat(client.read(segmentId, 0, expected.length + 1).join().toByteArray())
                    .isEqualTo(expected);
        }
    }

    private void sendAppends() {
        for (SegmentTraffic segment : segments) {
            for (int index = 0; index < 50; index++) {
                byte[] payload = new byte[random.nextInt(1, 2_000)];
                random.nextBytes(payload);
                long expectedOffset = segment.expected().size();
                segment.expected().write(payload, 0, payload.length);
                pendingAppends.add(segment.writer()
                        .append(payload)
                        .thenAccept(result -> assertThat(result.offset()).isEqualTo(expectedOffset)));
            }
        }
    }
}
