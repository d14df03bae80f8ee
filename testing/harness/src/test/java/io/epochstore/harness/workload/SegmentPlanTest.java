package io.epochstore.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochstore.protocol.Routing;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentPlanTest {
    private final SegmentPlan plan = new SegmentPlan(Workloads.createWorkload(
            "'zipfExponent': 0.9, 'tailReadFraction': 0.25, 'retentionSeconds': 5, 'retentionExemptFraction': 0.01"));

    @Test
    void shiftChangesRanksButNotTheTailedShare() {
        assertThat(streamIndexes(SegmentPlan.Role::tailed)).hasSize(25);
        assertThat(plan.computeShares(1))
                .isNotEqualTo(plan.computeShares(0))
                .containsExactlyInAnyOrder(plan.computeShares(0));
        assertThat(streamShares(1, SegmentPlan.Role::tailed).sum())
                .isCloseTo(streamShares(0, SegmentPlan.Role::tailed).sum(), within(1e-9))
                .isCloseTo(0.25, within(0.02));
    }

    @Test
    void peakSharesCoverEveryShiftOfTheLoad() {
        var shifting = new SegmentPlan(Workloads.createWorkload("'zipfExponent': 0.9, 'hotSetShiftSeconds': 5"));
        double[] before = shifting.computeShares(0);
        double[] after = shifting.computeShares(1);

        assertThat(shifting.computePeakShares())
                .containsExactly(IntStream.range(0, before.length)
                        .mapToDouble(index -> Math.max(before[index], after[index]))
                        .toArray());
    }

    @Test
    void exemptSegmentsAreTheColdestAndOccurInEveryContainer() {
        assertThat(streamIndexes(SegmentPlan.Role::exempt)
                        .map(index -> Routing.getContainerOfName(plan.getNames().get(index), 4)))
                .containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(streamIndexes(SegmentPlan.Role::exempt).mapToLong(plan::getRetentionMillis))
                .containsOnly(0L);
        assertThat(streamShares(3, SegmentPlan.Role::exempt).max().orElseThrow())
                .isLessThan(streamShares(3, role -> !role.exempt()).min().orElseThrow());
    }

    private IntStream streamIndexes(Predicate<SegmentPlan.Role> filter) {
        return IntStream.range(0, plan.getNames().size()).filter(index -> filter.test(plan.getRole(index)));
    }

    private DoubleStream streamShares(int shiftCount, Predicate<SegmentPlan.Role> filter) {
        double[] shares = plan.computeShares(shiftCount);
        return streamIndexes(filter).mapToDouble(index -> shares[index]);
    }
}
