package io.epochstore.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.memory.ListenerBudgets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryLimiterTest {
    /** The queries that fit 3/4 of the default budget of 80 MiB. */
    private static final int MAX_QUERY_COUNT = 14_456;

    /** The queries of all tenants, which fit 4/5 of that budget. */
    private static final int MAX_NODE_QUERY_COUNT = 15_420;

    private final ListenerBudgets budgets = ListenerBudgets.create(() -> 0);
    private final CallMemory memory = openCall();

    @Test
    void refusesQueriesBeyondLimitUntilEarlierOnesEnd() {
        var outage = new CompletableFuture<String>();
        for (int count = 1; count < MAX_QUERY_COUNT; count++) {
            assertThat(QueryLimiter.startQuery(memory, 1, () -> outage)).isNotDone();
        }

        assertRefused(1000);
        assertThat(QueryLimiter.startQuery(memory, 1, () -> outage)).isNotDone();
        assertRefused(1);
        assertThat(QueryLimiter.startQuery(openCall(), 1, () -> outage))
                .as("query of another tenant")
                .isNotDone();

        outage.completeExceptionally(new IllegalStateException("the epoch has stopped"));
        assertThat(QueryLimiter.startQuery(memory, 1000, () -> CompletableFuture.completedFuture("page")))
                .isCompletedWithValue("page");
    }

    @Test
    void queriesOfAllTenantsFitTheNodeLimit() {
        var outage = new CompletableFuture<String>();
        List<CallMemory> tenants = Stream.generate(this::openCall).limit(4).toList();
        for (int count = 0; count < MAX_NODE_QUERY_COUNT; count++) {
            assertThat(QueryLimiter.startQuery(tenants.get(count % tenants.size()), 1, () -> outage))
                    .isNotDone();
        }

        assertRefused(1);
    }

    @Test
    void pagesOfTheLongestNamesFitTheBudget() {
        // A name of 255 bytes, with its string and its result.
        int pageBytes = 1000 * 400;
        var outage = new CompletableFuture<String>();
        assertThatThrownBy(() -> {
                    for (long usedBytes = 0; usedBytes < 80 << 20; usedBytes += pageBytes) {
                        var _ = QueryLimiter.startQuery(memory, 1000, () -> outage);
                    }
                })
                .isInstanceOf(RequestException.class);
    }

    private CallMemory openCall() {
        return new ConnectionMemory(budgets, () -> {}).tryOpenCall(0, _ -> {}).orElseThrow();
    }

    private void assertRefused(int segmentCount) {
        assertThatThrownBy(() -> QueryLimiter.startQuery(
                                memory, segmentCount, () -> CompletableFuture.completedFuture("result"))
                        .join())
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getReason()).isEqualTo(ErrorReason.OVERLOADED));
    }
}
