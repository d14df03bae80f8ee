package io.epochstore.client;

import com.google.protobuf.ByteString;
import io.epochstore.client.read.TailSubscription;
import io.epochstore.protocol.v1.ErrorDetail;
import java.util.concurrent.CompletableFuture;

/** The application's view of a {@link TailSubscription}. */
final class SegmentSubscription implements Subscription {
    private final TailSubscription subscription;

    SegmentSubscription(TailSubscription subscription) {
        this.subscription = subscription;
    }

    static TailSubscription.Listener adaptListener(SubscriptionListener listener) {
        return new TailSubscription.Listener() {
            @Override
            public void onData(long offset, ByteString data) {
                listener.onData(offset, data);
            }

            @Override
            public void onRefused(ErrorDetail error) {
                listener.onRefused(new RequestRefusedException(error));
            }
        };
    }

    @Override
    public CompletableFuture<Long> getCompletion() {
        return subscription.getCompletion();
    }

    @Override
    public void close() {
        subscription.close();
    }
}
