package io.epochstore.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state of subscription streams and the work of requests in the budget for calls of a default node. */
class CallMemoryTest {
    private static final int SUBSCRIPTION_BYTES = 384;

    private final ListenerBudgets budgets = ListenerBudgets.create(() -> 0);
    private final List<String> evictedNames = new ArrayList<>();

    private CallMemory openCall(String name) {
        var connection = new ConnectionMemory(budgets, () -> evictedNames.add(name));
        CallMemory call = connection.tryOpenCall(2048, _ -> {}).orElseThrow();
        assertThat(call.tryAuthorize()).isTrue();
        return call;
    }

    /** Opens a stream on its own connection, and returns how many of {@code count} subscriptions are admitted. */
    private int subscribe(String name, int count) {
        CallMemory call = openCall(name);
        int admittedCount = 0;
        while (admittedCount < count && call.tryChargeState(SUBSCRIPTION_BYTES)) {
            admittedCount++;
        }
        return admittedCount;
    }

    @Test
    void clientsThatExceedTheBudgetTogetherDoNotEvictEachOther() {
        for (int index = 0; index < 3; index++) {
            assertThat(subscribe("early", 50_000)).isEqualTo(50_000);
        }

        assertThat(subscribe("late", 50_000)).isBetween(20_000, 49_999);
        assertThat(subscribe("small", 500)).isEqualTo(500);
        assertThat(evictedNames).isEmpty();
    }

    /** A request is charged in steps as it is parsed and fans out, and keeps what it has while it waits for the store. */
    private void fillBudgetWithWork(int requestBytes) {
        int stepBytes = 8 << 10;
        int chargedBytes;
        do {
            CallMemory heavy = openCall("heavy");
            chargedBytes = 0;
            while (chargedBytes < requestBytes && heavy.tryChargeWork(stepBytes)) {
                chargedBytes += stepBytes;
            }
        } while (chargedBytes == requestBytes);
    }

    @Test
    void workOfManyLargeRequestsDoesNotExcludeAMediumOne() {
        CallMemory medium = openCall("medium");
        fillBudgetWithWork(4 << 20);

        boolean isCharged = medium.tryChargeWork(128 << 10);

        KnownBug.expectFailure(
                "bug-large-requests-exclude-small-ones",
                () -> assertThat(isCharged).isTrue());
    }

    @ParameterizedTest
    @ValueSource(ints = {32 << 10, 256 << 10, 4 << 20})
    void workOfManyLargeRequestsDoesNotExcludeASmallOne(int requestBytes) {
        CallMemory light = openCall("light");
        fillBudgetWithWork(requestBytes);

        for (int index = 0; index < 100; index++) {
            assertThat(light.tryChargeWork(16 << 10)).isTrue();
            light.releaseWork(16 << 10);
        }
        assertThat(evictedNames).isEmpty();
    }

    @Test
    void streamWithMostOfTheBudgetYieldsToASmallerOne() {
        assertThat(subscribe("largest", 120_000)).isEqualTo(120_000);
        assertThat(subscribe("second", 120_000)).isLessThan(120_000);
        assertThat(evictedNames).isEmpty();

        assertThat(subscribe("third", 10_000)).isEqualTo(10_000);
        assertThat(evictedNames).containsExactly("largest");
    }
}
