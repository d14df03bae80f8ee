package io.epochstore.core.write.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitPacerTest {
    private static final int DURATION_SECONDS = 20;

    private final ManualClock clock = new ManualClock();
    private final CommitActivity activity = new CommitActivity(clock);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "light container,    1,     1,  70,  7.1",
        "busy container,     1, 20000,  70, 17.1",
        "hot container,      1, 99000, 200, 50",
        "fast store,         1,     1,  10, 33.3",
        "minimum interval,   1,     1,   1, 50",
        "crowded node,      50,     1,  10,  5",
        "maximum interval, 200,     1,  70,  4"
    })
    void adaptiveRateFollowsLoadAndLatency(
            String name, int containerCount, int bytesPerMilli, int latencyMillis, double expectedWritesPerSecond) {
        List<CommitPacer> pacers = createPacers(CommitPolicy.ADAPTIVE, containerCount);
        measureWriteRate(pacers, bytesPerMilli, latencyMillis);

        assertThat(measureWriteRate(pacers, bytesPerMilli, latencyMillis))
                .as(name)
                .isCloseTo(expectedWritesPerSecond, withinPercentage(3));
    }

    @Test
    void fixedIntervalIgnoresLoadAndLatency() {
        List<CommitPacer> pacers = createPacers(CommitPolicy.ofFixedInterval(Duration.ofMillis(100)), 50);

        assertThat(measureWriteRate(pacers, 20_000, 1)).isCloseTo(10, withinPercentage(3));
    }

    @Test
    void firstChunkAfterAnIdleIntervalIsDueEvenAfterAnOutage() {
        CommitPacer pacer = createPacers(CommitPolicy.ADAPTIVE, 1).getFirst();
        assertThat(pacer.getDelayNanos(1)).isNotPositive();

        pacer.recordLatency(Duration.ofHours(1).toNanos());
        pacer.recordWrite(1);
        assertThat(pacer.getDelayNanos(1)).isPositive();

        clock.nowNanos += CommitPolicy.ADAPTIVE.baseInterval().toNanos();
        assertThat(pacer.getDelayNanos(1)).isNotPositive();
    }

    private List<CommitPacer> createPacers(CommitPolicy policy, int count) {
        return Stream.generate(() -> new CommitPacer(policy, activity, clock))
                .limit(count)
                .toList();
    }

    /** Gives each container a request every millisecond, and returns their mean number of writes per second. */
    private double measureWriteRate(List<CommitPacer> pacers, int bytesPerMilli, int latencyMillis) {
        long[] openBytes = new long[pacers.size()];
        int writeCount = 0;
        for (int millis = 0; millis < DURATION_SECONDS * 1000; millis++) {
            clock.nowNanos += Duration.ofMillis(1).toNanos();
            for (int index = 0; index < pacers.size(); index++) {
                CommitPacer pacer = pacers.get(index);
                openBytes[index] += bytesPerMilli;
                if (pacer.getDelayNanos(openBytes[index]) <= 0) {
                    pacer.recordWrite(openBytes[index]);
                    pacer.recordLatency(Duration.ofMillis(latencyMillis).toNanos());
                    openBytes[index] = 0;
                    writeCount++;
                }
            }
        }
        return (double) writeCount / pacers.size() / DURATION_SECONDS;
    }

    private static final class ManualClock implements Clock {
        long nowNanos;

        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long currentTimeMillis() {
            return Duration.ofNanos(nowNanos).toMillis();
        }
    }
}
