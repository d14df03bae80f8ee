package io.epochstore.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.server.memory.EvictingBudget;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallMonitorTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 29"})
    void pauseOfTheNodeEvictsNoFrameUntilTheStallIsConfirmed(boolean hasPartialFrame, int remainingCheckCount) {
        channel.freezeTime();
        var budget = new EvictingBudget(
                "requests", MemoryBudget.createStandalone(1000), Duration.ofMillis(500), () -> nowNanos);
        EvictingBudget.Account frames = budget.openAccount("first", MemoryBudget.Urgency.CONTROL, () -> {});
        EvictingBudget.Account other = budget.openAccount("second", MemoryBudget.Urgency.CONTROL, () -> {});
        var monitor = new StallMonitor(frames, () -> hasPartialFrame, channel.eventLoop());
        assertThat(frames.tryCharge(600)).isTrue();
        monitor.scheduleCheck();

        advanceTime(Duration.ofSeconds(10));
        for (int count = 0; count < remainingCheckCount; count++) {
            assertThat(other.tryReserve(600)).isFalse();
            advanceTime(Duration.ofMillis(100));
        }
        assertThat(other.tryReserve(600)).isTrue();
        assertThat(frames.getChargedBytes()).isZero();
    }

    private void advanceTime(Duration duration) {
        nowNanos += duration.toNanos();
        channel.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
        channel.runScheduledPendingTasks();
    }
}
