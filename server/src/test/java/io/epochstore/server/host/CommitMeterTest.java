package io.epochstore.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.CommitSummary;
import io.epochstore.server.host.CommitMeter.Sample;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitMeterTest {
    private static final Sample FAST = new Sample(100, 1_000, true, 1_000);
    private static final Sample SLOW = new Sample(900, 1_000, true, 1_000);

    private final CommitMeter meter = new CommitMeter(0);
    private Duration schedulingDelay = Duration.ZERO;
    private long nowNanos;

    @Test
    void delayIsSustainedOnlyIfMostContainersHaveItInEveryTick() {
        assertThat(runTicks(7, FAST, FAST, SLOW).getPeakDelayMillis()).isEqualTo(100);
        assertThat(runTicks(6, FAST, SLOW, SLOW).getSustainedDelayMillis()).isEqualTo(100);

        CommitSummary summary = runTicks(1, FAST, SLOW, SLOW);
        assertThat(summary.getSustainedDelayMillis()).isEqualTo(900);
        assertThat(summary.getThroughputBytesPerSecond()).isEqualTo(15_000);
    }

    @Test
    void backlogOfNewContainersCountsOnlyAsThroughput() {
        var opened = new Sample(900, 1_000, true, 1);
        CommitSummary summary = runTicks(7, FAST, opened, opened);

        assertThat(summary.getPeakDelayMillis()).isEqualTo(100);
        assertThat(summary.getCatchingUp()).isTrue();
        assertThat(summary.getThroughputBytesPerSecond()).isEqualTo(15_000);
    }

    @Test
    void readsWithoutCommitAreNoThroughput() {
        assertThat(runTicks(7, new Sample(900, 1_000, false, 1_000)).getThroughputBytesPerSecond())
                .isZero();
    }

    @Test
    void idleNodeForgetsItsDelayGradually() {
        assertThat(runTicks(300, SLOW).getMeanDelayMillis()).isGreaterThan(800);
        assertThat(runTicks(7).getPeakDelayMillis()).isZero();
        assertThat(runTicks(7).getMeanDelayMillis()).isGreaterThan(700);
        assertThat(runTicks(600)).isEqualTo(CommitSummary.getDefaultInstance());
    }

    @Test
    void onePauseHardlyRaisesTheMeanDelay() {
        runTicks(600, FAST);
        schedulingDelay = Duration.ofSeconds(2);
        runTicks(1, FAST);
        schedulingDelay = Duration.ZERO;

        assertThat(runTicks(3, new Sample(2_100, 1_000, true, 1_000)).getMeanDelayMillis())
                .isLessThan(130);
    }

    @Test
    void lastingSchedulingDelayRaisesTheMeanDelayOfFastCommits() {
        schedulingDelay = Duration.ofMillis(25);

        assertThat(runTicks(600, FAST).getMeanDelayMillis()).isEqualTo(250);
    }

    private CommitSummary runTicks(int tickCount, Sample... samples) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowNanos += Duration.ofMillis(200).toNanos();
            meter.recordTick(List.of(samples), schedulingDelay, nowNanos);
        }
        return meter.summarizeTicks();
    }
}
