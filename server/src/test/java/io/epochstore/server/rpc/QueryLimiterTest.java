package io.epochstore.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.host.RequestException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueryLimiterTest {
    private final QueryLimiter limiter = new QueryLimiter();

    @Test
    void refusesQueriesBeyondLimitUntilEarlierOnesEnd() {
        var outage = new CompletableFuture<String>();
        for (int count = 1; count < QueryLimiter.PERMIT_COUNT; count++) {
            assertThat(limiter.startQuery(1, () -> outage)).isNotDone();
        }

        assertRefused(1000);
        assertThat(limiter.startQuery(1, () -> outage)).isNotDone();
        assertRefused(1);

        outage.completeExceptionally(new IllegalStateException("the epoch has stopped"));
        assertThat(limiter.startQuery(1000, () -> CompletableFuture.completedFuture("page")))
                .isCompletedWithValue("page");
    }

    private void assertRefused(int segmentCount) {
        assertThatThrownBy(() -> limiter.startQuery(segmentCount, () -> CompletableFuture.completedFuture("result"))
                        .join())
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(ErrorReason.OVERLOADED));
    }
}
