package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.StoredContainerPosition;
import io.epochstore.protocol.v1.StoredPrefixPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prefix subscriptions of the Java client, on real sockets. */
class PrefixSubscriptionTest {
    private static TestCluster cluster;
    private static EpochstoreClient client;

    private static class Receiver implements PrefixListener {
        final Map<String, ByteString> contents = new ConcurrentHashMap<>();
        final List<DeliveryError> errors = new CopyOnWriteArrayList<>();
        final List<String> removedNames = new CopyOnWriteArrayList<>();
        final AtomicLong receivedBytes = new AtomicLong();
        final AtomicLong batchCount = new AtomicLong();

        @Override
        public void onData(PrefixSegment segment, long offset, ByteString data) {
            contents.merge(segment.name(), data, ByteString::concat);
            receivedBytes.addAndGet(data.size());
        }

        @Override
        public void onError(DeliveryError error) {
            errors.add(error);
        }

        @Override
        public void onRemoved(PrefixSegment segment) {
            removedNames.add(segment.name());
        }

        @Override
        public void onBatchEnd(PrefixSubscription subscription) {
            batchCount.incrementAndGet();
        }

        void awaitBytes(long byteCount) {
            waitUntil(byteCount + " bytes are delivered", () -> receivedBytes.get() >= byteCount);
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, new TestCluster.Size(2, 2, 1, 2));
        client = cluster.getClient();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static List<SegmentWriter> createWriters(String prefix, int count) {
        return joinAll(IntStream.range(0, count)
                .mapToObj(index ->
                        client.createSegment(prefix + index).thenCompose(info -> client.openWriter(info.segmentId())))
                .toList());
    }

    private static void appendToAll(List<SegmentWriter> writers, String text) {
        joinAll(writers.stream()
                .map(writer -> writer.append(text.getBytes(UTF_8)))
                .toList());
    }

    private static <T> List<T> joinAll(List<CompletableFuture<T>> futures) {
        return futures.stream().map(CompletableFuture::join).toList();
    }

    private static PrefixPosition closeAndStore(PrefixSubscription subscription) {
        subscription.close();
        return PrefixPosition.fromByteArray(subscription.getCompletion().join().toByteArray());
    }

    /** A client of format 8 stored no cluster id, so only the receipt of its position is refused. */
    @ParameterizedTest
    @CsvSource({"another-cluster, INVALID_ARGUMENT", "'', COMMIT_LOST"})
    void positionOfAnotherClusterFailsNoWriter(String clusterId, ErrorReason expectedReason) {
        SegmentWriter writer = createWriters("foreign/" + expectedReason, 1).getFirst();
        appendToAll(List.of(writer), "a");
        int containerId = Routing.getContainerOfSegment(writer.getSegmentId());
        ByteString body = StoredPrefixPosition.newBuilder()
                .setNamePrefix("foreign/")
                .setClusterId(clusterId)
                .setContainerCount(client.getContainerCount())
                .addContainers(StoredContainerPosition.newBuilder()
                        .setContainerId(containerId)
                        .setReceipt(
                                Receipts.createReceipt(containerId, 1, /* claimId= */ 1, /* logOffset= */ 1_000_000)))
                .build()
                .toByteString();
        PrefixPosition position = PrefixPosition.fromByteArray(
                Bytes.concat(body.toByteArray(), Ints.toByteArray(PayloadParts.computeCrc32c(body))));

        assertThatThrownBy(client.subscribePrefix(position, new Receiver()).getCompletion()::join)
                .cause()
                .isInstanceOfSatisfying(
                        RequestRefusedException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(expectedReason));

        assertThat(writer.append(new byte[1]).join().offset()).isEqualTo(1);
    }

    /** Each container's position needs several requests. */
    @Test
    void threeConsumersFollowManySegmentsThroughAMoveAtACostPerCommit() {
        int segmentCount = 20_000;
        List<SegmentWriter> writers = createWriters("fleet/", segmentCount);
        List<Receiver> receivers = List.of(new Receiver(), new Receiver(), new Receiver());
        List<PrefixSubscription> subscriptions = receivers.stream()
                .map(receiver -> client.subscribePrefix(PrefixPosition.atEnd("fleet/", 2), receiver))
                .toList();
        subscriptions.forEach(subscription -> subscription.whenStarted().join());

        appendToAll(writers, "a");
        receivers.forEach(receiver -> receiver.awaitBytes(segmentCount));
        receivers.forEach(receiver -> assertThat(receiver.batchCount).hasValueLessThan(segmentCount / 50));
        PrefixPosition stored = closeAndStore(subscriptions.getFirst());
        assertThat(stored.toByteArray().length).isLessThan(4 * segmentCount);
        Route route = cluster.getTopology().getRoutes(0);
        client.getAdmin()
                .moveContainer(0, route.getNodeId().equals("node-0") ? "node-1" : "node-0")
                .join();
        appendToAll(writers, "b");

        try (var _ = client.subscribePrefix(stored, receivers.getFirst())) {
            for (Receiver receiver : receivers) {
                receiver.awaitBytes(2L * segmentCount);
                assertThat(receiver.contents).hasSize(segmentCount);
                assertThat(receiver.contents.values()).containsOnly(ByteString.copyFromUtf8("ab"));
            }
        }
        subscriptions.forEach(PrefixSubscription::close);
    }

    @Test
    void sharesAreDisjointAndCanBeMerged() {
        List<SegmentWriter> writers = createWriters("shared/", 20);
        appendToAll(writers, "a");
        var receiver = new Receiver();
        List<PrefixSubscription> shares = IntStream.range(0, 2)
                .mapToObj(index -> client.subscribePrefix(
                        PrefixPosition.atStart("shared/", 2).selectShare(index, 2), receiver))
                .toList();
        receiver.awaitBytes(20);
        List<PrefixPosition> positions =
                shares.stream().map(PrefixSubscriptionTest::closeAndStore).toList();
        appendToAll(writers, "b");

        try (var _ = client.subscribePrefix(PrefixPosition.merge(positions), receiver)) {
            receiver.awaitBytes(40);
        }

        assertThat(positions).allSatisfy(share -> assertThat(share.getOffsets()).isNotEmpty());
        assertThat(receiver.contents.values()).hasSize(20).containsOnly(ByteString.copyFromUtf8("ab"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> PrefixPosition.merge(List.of(positions.getFirst(), positions.getFirst())));
    }

    @Test
    void replaysSegmentsThatExceedTheWindow() {
        byte[] content = new byte[12 << 20];
        new Random(1).nextBytes(content);
        List<SegmentWriter> writers = createWriters("large/", 3);
        joinAll(writers.stream().map(writer -> writer.append(content)).toList());
        joinAll(List.of(client.getAdmin().compactContainer(0), client.getAdmin().compactContainer(1)));
        var receiver = new Receiver();

        try (var _ = client.subscribePrefix(PrefixPosition.atStart("large/", 2), receiver)) {
            receiver.awaitBytes(3L * content.length);
        }

        assertThat(receiver.contents.values()).allMatch(ByteString.copyFrom(content)::equals);
    }

    @Test
    void errorThatTheListenerThrowsIsRepeated() {
        SegmentWriter writer = createWriters("gap/", 1).getFirst();
        PrefixSubscription first = client.subscribePrefix(PrefixPosition.atStart("gap/", 2), new Receiver());
        first.whenStarted().join();
        PrefixPosition stored = closeAndStore(first);
        appendToAll(List.of(writer), "abcde");
        client.truncateSegment(writer.getSegmentId(), 3).join();
        // Only a new epoch has certainly dropped the truncated bytes from memory.
        Route route = cluster.getTopology().getRoutes((int) (writer.getSegmentId() & 1));
        client.getAdmin()
                .moveContainer(route.getContainerId(), route.getNodeId().equals("node-0") ? "node-1" : "node-0")
                .join();
        PrefixSubscription strict = client.subscribePrefix(stored, new Receiver() {
            @Override
            public void onError(DeliveryError error) {
                throw error.cause();
            }
        });
        assertThatThrownBy(strict.getCompletion()::join).hasMessageContaining("truncated before its bytes");

        var receiver = new Receiver();
        try (var _ = client.subscribePrefix(strict.getPosition(), receiver)) {
            receiver.awaitBytes(2);
            client.deleteSegment(writer.getSegmentId()).join();
            waitUntil("the deletion is reported", () -> receiver.removedNames.contains("gap/0"));
        }

        assertThat(receiver.contents).containsEntry("gap/0", ByteString.copyFromUtf8("de"));
        assertThat(receiver.errors).singleElement().satisfies(error -> {
            assertThat(error.cause().getReason()).isEqualTo(ErrorReason.OFFSET_TRUNCATED);
            assertThat(error.offset()).isZero();
            assertThat(error.endOffset()).isEqualTo(OptionalLong.of(3));
        });
        var repeating = new Receiver();
        PrefixSubscription edited = client.subscribePrefix(stored.withOffset(writer.getSegmentId(), 5), repeating);
        waitUntil("the deletion is reported", () -> !repeating.removedNames.isEmpty());
        assertThat(closeAndStore(edited).getOffsets()).isEmpty();
    }

    @Test
    void refusesDamagedAndForeignPositions() {
        byte[] bytes = PrefixPosition.atStart("a", 2).toByteArray();
        for (int index = 0; index < bytes.length; index++) {
            byte[] damaged = bytes.clone();
            damaged[index] ^= 1;
            assertThatIllegalArgumentException().isThrownBy(() -> PrefixPosition.fromByteArray(damaged));
        }
        assertThatThrownBy(() -> client.subscribePrefix(PrefixPosition.atStart("a", 3), new Receiver()))
                .isInstanceOf(RequestRefusedException.class)
                .hasMessageContaining("which has 2 containers");
    }
}
