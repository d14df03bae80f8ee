package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.Clock;
import org.junit.jupiter.api.Test;

class StoreClockTest {
    private long elapsedMillis;
    private final Clock localClock = new Clock() {
        @Override
        public long nanoTime() {
            return elapsedMillis * 1_000_000;
        }

        @Override
        public long currentTimeMillis() {
            throw new AssertionError("the estimate must not depend on the local wall clock");
        }
    };
    private final StoreClock storeClock = new StoreClock(localClock);

    @Test
    void keepsHighestLowerBound() {
        recordExchange(10, 50_000);
        recordExchange(10, 51_000);
        recordExchange(500, 51_000);
        assertThat(storeClock.estimateTimeMillis()).hasValue(51_500);
    }

    @Test
    void jumpOfTheMonotonicClockDoesNotMoveTheEstimate() {
        recordExchange(10, 50_000);
        elapsedMillis += 86_400_000;
        assertThat(storeClock.estimateTimeMillis()).hasValue(50_000);

        // The clock jumps again while this request is in flight.
        recordExchange(86_400_000, 51_000);
        assertThat(storeClock.estimateTimeMillis()).hasValue(51_000);

        recordExchange(10, 52_000);
        assertThat(storeClock.estimateTimeMillis()).hasValue(52_000);
    }

    @Test
    void responseReadAfterPauseDoesNotMoveEstimateBack() {
        recordExchange(10, 50_000);
        recordExchange(30_000, 50_000);
        assertThat(storeClock.estimateTimeMillis()).hasValue(80_000);
    }

    @Test
    void followsStoreClockThatIsSetBack() {
        recordExchange(10, 90_000);
        recordExchange(10, 50_000);
        assertThat(storeClock.estimateTimeMillis()).hasValue(50_000);
    }

    @Test
    void slowResponseMovesEstimateBackByLessThanItsDuration() {
        recordExchange(10, 50_000);
        // The store's clock is set back to 48,800, and reads 78,800 after the response.
        recordExchange(30_000, 48_000);
        assertThat(storeClock.estimateTimeMillis().orElseThrow()).isBetween(76_800L, 78_800L);
    }

    @Test
    void responseFromBeforeSuspensionDoesNotMoveEstimateBack() {
        recordExchange(10, 50_000);
        long requestNanos = localClock.nanoTime();
        recordExchange(10, 900_000);
        storeClock.recordResponse(requestNanos, 50_000);
        assertThat(storeClock.estimateTimeMillis()).hasValue(900_000);
    }

    private void recordExchange(long latencyMillis, long dateMillis) {
        long requestNanos = localClock.nanoTime();
        elapsedMillis += latencyMillis;
        storeClock.recordResponse(requestNanos, dateMillis);
    }
}
