package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.client.DeliveryError;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixListener;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSegment;
import io.epochstore.client.PrefixSubscription;
import io.epochstore.protocol.v1.ErrorReason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit on the prefix subscriptions of a node that has the default budgets and all containers. */
class PrefixCapacityTest {
    private static final int CONTAINER_COUNT = 256;
    private static final int DOCUMENTED_COUNT = 500;

    private static final class Receiver implements PrefixListener {
        final AtomicInteger receivedBytes = new AtomicInteger();
        final Queue<DeliveryError> errors = new ConcurrentLinkedQueue<>();
        final PrefixSubscription subscription;

        Receiver(EpochstoreClient client) {
            subscription = client.subscribePrefix(PrefixPosition.atStart("fleet/", CONTAINER_COUNT), this);
        }

        @Override
        public void onData(PrefixSegment segment, long offset, ByteString data) {
            receivedBytes.addAndGet(data.size());
        }

        @Override
        public void onError(DeliveryError error) {
            errors.add(error);
        }

        void awaitStartOrError() {
            CompletableFuture<Void> started = subscription.whenStarted();
            waitUntil("the subscription has started or has an error", () -> started.isDone() || !errors.isEmpty());
        }
    }

    @Test
    void subscriptionsDeliverUpToTheLimitAndGetAnErrorBeyondIt(@TempDir Path directory) throws IOException {
        try (var cluster = new TestCluster(directory, new TestCluster.Size(1, CONTAINER_COUNT, 1, 2))) {
            EpochstoreClient client = cluster.getClient();
            List<Receiver> receivers = new ArrayList<>();
            while (receivers.stream().allMatch(receiver -> receiver.errors.isEmpty())) {
                assertThat(receivers).hasSizeLessThan(2 * DOCUMENTED_COUNT);
                for (int count = 0; count < 50; count++) {
                    receivers.add(new Receiver(client));
                }
                receivers.forEach(Receiver::awaitStartOrError);
            }
            assertThat(receivers).hasSizeGreaterThan(DOCUMENTED_COUNT);
            List<Receiver> admitted = receivers.subList(0, DOCUMENTED_COUNT);

            long segmentId = client.createSegment("fleet/1").join().segmentId();
            client.openWriter(segmentId).join().append(new byte[1]).join();

            admitted.forEach(receiver -> waitUntil("the byte is delivered", () -> receiver.receivedBytes.get() == 1));
            assertThat(admitted).allMatch(receiver -> receiver.errors.isEmpty());
            Receiver refused = receivers.stream()
                    .filter(receiver -> !receiver.errors.isEmpty())
                    .findFirst()
                    .orElseThrow();
            assertThat(refused.errors.element().cause().getReason()).isEqualTo(ErrorReason.OVERLOADED);
            assertThat(refused.errors.element().cause()).hasMessageContainingAll("'fleet/'", "calls budget");

            admitted.forEach(receiver -> receiver.subscription.close());
            waitUntil("the refused subscription delivers", () -> refused.receivedBytes.get() == 1);
            waitUntil("it has started", refused.subscription.whenStarted()::isDone);
        }
    }
}
