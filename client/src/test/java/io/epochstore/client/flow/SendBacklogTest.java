package io.epochstore.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A congested connection with the default timeout, of which a quarter is 30 s. */
final class SendBacklogTest {
    private final SendBacklog backlog = new SendBacklog(Duration.ofMinutes(2));

    @Test
    void overdueAppendDefersThoseThatAreMuchNewer() {
        recordSends(0, 30, second -> second);
        assertThat(computeMinAge(30)).isZero();

        recordSends(31, 40, second -> second);
        assertThat(computeMinAge(41)).isEqualTo(Duration.ofSeconds(26));

        recordSends(41, 41, second -> 20);
        assertThat(computeMinAge(41)).isEqualTo(Duration.ofSeconds(5));

        backlog.recordDrain();
        assertThat(computeMinAge(41)).isZero();
    }

    @Test
    void longCongestionWithShortWaitsDefersNothing() {
        for (int second = 0; second < 100; second++) {
            recordSends(second, second, ignored -> 25);
            assertThat(computeMinAge(second + 1)).isZero();
        }
    }

    @Test
    void stalledConnectionDefersNothing() {
        recordSends(0, 40, second -> second);

        assertThat(computeMinAge(71)).isZero();
    }

    @Test
    void shortCongestionAfterStallDefersNothing() {
        recordSends(0, 1, second -> second);
        recordSends(50, 60, second -> second);

        assertThat(computeMinAge(60)).isZero();
    }

    @Test
    void connectionThatRarelySendsBecomesOverdue() {
        for (int second = 0; second <= 60; second += 20) {
            recordSends(second, second, waitSeconds -> waitSeconds);
        }

        assertThat(computeMinAge(80)).isEqualTo(Duration.ofSeconds(65));
    }

    private void recordSends(int firstSecond, int lastSecond, IntUnaryOperator oldestWaitSeconds) {
        for (int second = firstSecond; second <= lastSecond; second++) {
            long waitNanos = TimeUnit.SECONDS.toNanos(oldestWaitSeconds.applyAsInt(second));
            backlog.recordRemainder(/* isBlocked= */ true, () -> waitNanos, TimeUnit.SECONDS.toNanos(second));
        }
    }

    private Duration computeMinAge(int second) {
        return Duration.ofNanos(backlog.computeMinAgeNanos(TimeUnit.SECONDS.toNanos(second)));
    }
}
