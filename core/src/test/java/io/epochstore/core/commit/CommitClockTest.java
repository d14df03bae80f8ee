package io.epochstore.core.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.runtime.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitClockTest {
    private static final class ManualClock implements Clock {
        long timeNanos = 5_000_900_000L;

        @Override
        public long nanoTime() {
            return timeNanos;
        }

        @Override
        public long currentTimeMillis() {
            return timeNanos / 1_000_000;
        }
    }

    @Test
    void extrapolatedTimeIsNotRoundedBelowTheRealTime() {
        var nodeClock = new ManualClock();
        var storeClock = new ManualClock();
        var commitClock = new CommitClock(
                new InMemoryObjectStore(storeClock::currentTimeMillis), nodeClock, Duration.ofSeconds(30));

        storeClock.timeNanos = 0;
        nodeClock.timeNanos += 200_000;

        assertThat(commitClock.readTimeMillis()).isEqualTo(5001);
    }
}
