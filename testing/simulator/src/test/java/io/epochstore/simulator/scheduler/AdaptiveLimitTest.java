package io.epochstore.simulator.scheduler;

import static io.epochstore.simulator.scheduler.ModelCluster.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.simulator.scheduler.ModelCluster.Measurement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Four schedulers share a degraded bucket. Without a fault, they make 320 commits and 320 deletions a second. */
class AdaptiveLimitTest {
    private static final long SEED = 1;

    @Test
    void writeLimitMakesCommitsFewerAndLeavesEveryClassAShare() {
        runScenario(SEED, cluster -> {
            cluster.startReaders(1, 4096);
            Measurement healthy = cluster.measureSeconds(5);
            cluster.bucket.writesPerSecond = 200;
            cluster.measureSeconds(3);

            Measurement limited = cluster.measureSeconds(15);
            assertThat(limited.p99Millis()).isLessThan(700);
            assertThat(limited.commits()).isBetween(140L, 180L);
            assertThat(limited.checkpointPuts()).isGreaterThan(20);
            assertThat(limited.deletedKeys()).isGreaterThan(4);
            assertThat(limited.reads()).isGreaterThan(healthy.reads() * 9 / 10);

            cluster.bucket.writesPerSecond = Double.POSITIVE_INFINITY;
            cluster.measureSeconds(5);
            assertThat(cluster.measureSeconds(2).p99Millis()).isLessThan(healthy.p99Millis() * 11 / 10);
        });
    }

    @Test
    void readsYieldToAppendsUnderALimitForAllRequests() {
        runScenario(SEED, cluster -> {
            cluster.bucket.writesPerSecond = 1000;
            cluster.bucket.limitsReads = true;
            cluster.startReaders(20, 4096);
            cluster.measureSeconds(3);

            Measurement limited = cluster.measureSeconds(20);
            assertThat(limited.p99Millis()).isLessThan(350);
            assertThat(limited.reads()).isGreaterThan(350);
            assertThat(limited.throttledFraction()).isLessThan(0.1);
        });
    }

    @Test
    void purgeUsesTheSpareRate() {
        runScenario(SEED, cluster -> {
            cluster.bucket.writesPerSecond = 3500;
            cluster.addGarbage(1_000_000);
            cluster.measureSeconds(10);

            Measurement limited = cluster.measureSeconds(20);
            assertThat(limited.p99Millis()).isLessThan(350);
            assertThat(limited.deletedKeys()).isGreaterThan(2500);
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.03, 0.1, 0.3})
    void randomThrottlingDoesNotCollapseTheRate(double fraction) {
        runScenario(SEED, cluster -> {
            cluster.measureSeconds(5);
            cluster.bucket.randomThrottleFraction = fraction;

            Measurement degraded = cluster.measureSeconds(30);
            assertThat(degraded.commits()).isGreaterThan(270);
            assertThat(degraded.deletedKeys()).isGreaterThan(220);
        });
    }

    @Test
    void retriesAndHedgesHideErrorsAndSlowRequests() {
        runScenario(SEED, cluster -> {
            cluster.bytesPerMilliPerContainer = 300;
            cluster.bucket.errorFraction = 0.15;
            cluster.bucket.slowFraction = 0.1;
            cluster.bucket.slowMultiple = 50;

            assertThat(cluster.measureSeconds(15).p99Millis()).isLessThan(600);
        });
    }

    @Test
    void largeHedgesContinueOnAFaultyStoreAfterAQueue() {
        runScenario(SEED, cluster -> {
            cluster.bytesPerMilliPerContainer = 2000;
            cluster.measureSeconds(3);
            cluster.bucket.slowFraction = 1;
            cluster.measureSeconds(1);
            cluster.bucket.errorFraction = 0.15;
            cluster.bucket.slowFraction = 0.1;
            cluster.bucket.slowMultiple = 50;
            cluster.measureSeconds(5);

            assertThat(cluster.measureSeconds(15).p99Millis()).isLessThan(700);
        });
    }

    @Test
    void readersYieldToAppendsOnASaturatedLink() {
        runScenario(SEED, cluster -> {
            cluster.bytesPerMilliPerContainer = 300;
            cluster.bucket.bytesPerSecond = 200e6;
            cluster.startReaders(2, 4_000_000);
            assertThat(cluster.measureSeconds(8).maxMillis()).isGreaterThan(1000);

            Measurement adapted = cluster.measureSeconds(20);
            assertThat(adapted.p99Millis()).isLessThan(400);
            assertThat(adapted.reads()).isGreaterThan(40);
        });
    }

    @ParameterizedTest
    @CsvSource({"0.3, 10", "1, 4", "1, 10"})
    void slowStoreDoesNotLimitReaders(double slowFraction, double slowMultiple) {
        runScenario(SEED, cluster -> {
            cluster.startReaders(2, 4_000_000);
            long healthyReads = cluster.measureSeconds(3).reads();
            cluster.bucket.slowFraction = slowFraction;
            cluster.bucket.slowMultiple = slowMultiple;
            cluster.measureSeconds(15);

            double expectedReads = healthyReads / (1 + slowFraction * (cluster.bucket.slowMultiple - 1));
            assertThat((double) cluster.measureSeconds(15).reads()).isGreaterThan(0.85 * expectedReads);
        });
    }
}
