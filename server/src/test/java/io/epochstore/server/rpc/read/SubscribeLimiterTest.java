package io.epochstore.server.rpc.read;

import static io.epochstore.server.rpc.read.SubscribeLimiter.MAX_QUEUED_ITEMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class SubscribeLimiterTest {
    private final SubscribeLimiter limiter = new SubscribeLimiter();

    @Test
    void refusesItemsBeyondTheLimitUntilEarlierOnesAreProcessed() {
        CompletableFuture<Void> processed = limiter.runRequest(MAX_QUEUED_ITEMS, CompletableFuture::new);
        assertThatThrownBy(() -> limiter.runRequest(1, CompletableFuture::allOf).join())
                .hasMessageStartingWith("RESOURCE_EXHAUSTED");

        processed.complete(null);
        assertThat(limiter.runRequest(MAX_QUEUED_ITEMS, CompletableFuture::allOf))
                .isCompleted();
    }

    @Test
    void requestThatThrowsHoldsNoItems() {
        assertThatThrownBy(() -> limiter.runRequest(1, () -> {
                            throw new IllegalStateException("expected by the test");
                        })
                        .join())
                .isInstanceOf(IllegalStateException.class);

        assertThat(limiter.runRequest(MAX_QUEUED_ITEMS, CompletableFuture::allOf))
                .isCompleted();
    }
}
