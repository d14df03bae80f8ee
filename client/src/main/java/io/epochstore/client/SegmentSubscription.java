package io.epochstore.client;

import io.epochstore.client.read.TailSubscription;
import java.util.concurrent.CompletableFuture;

/** The application's view of a {@link TailSubscription}. */
final class SegmentSubscription implements Subscription {
    private final TailSubscription subscription;

    SegmentSubscription(TailSubscription subscription) {
        this.subscription = subscription;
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
