package io.epochstore.server.controller;

import static io.epochstore.server.controller.FluidCluster.MEAN_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.server.controller.FluidCluster.Shape;
import io.epochstore.server.health.MemberHealth;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members with few containers of very different loads, whose checkpoints and varying capacities delay commits at different times. */
class UnevenFleetTest {
    private static final int MEMBER_COUNT = Shape.FLEET.memberCount();
    private static final double FAST_CAPACITY = 5.5 * MEAN_LOAD;
    private static final double SLOW_CAPACITY = 1.2 * MEAN_LOAD;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void slowMembersLeaveTheTailWithoutFailovers(long seed) {
        FluidCluster cluster = createUnevenFleet(seed);

        cluster.runForSeconds(120);

        assertThat(cluster.getDelayMillis(0.99)).isLessThan(400);
        assertThat(cluster.getFailoverCount()).isLessThan(5);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void survivorsOfALostZoneCommitQuicklyAfterTenSeconds(long seed) {
        FluidCluster cluster = createUnevenFleet(seed);
        LongStream.rangeClosed(1, MEMBER_COUNT / 3).forEach(index -> cluster.silenceMember(3 * index));
        cluster.runForSeconds(10);
        cluster.clearStatistics();

        cluster.runForSeconds(30);

        assertThat(cluster.getDelayMillis(0.99)).isLessThan(600);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void burstLeavesNoContainerOnAMemberThatCannotCarryIt(long seed) {
        FluidCluster cluster = createUnevenFleet(seed);
        cluster.setDemandFactor(3);
        cluster.runForSeconds(30);
        cluster.setDemandFactor(1);
        cluster.runForSeconds(10);
        assertThat(cluster.getDelayMillis(1)).isLessThan(15_000);
        cluster.clearStatistics();

        cluster.runForSeconds(50);

        assertThat(cluster.getDelayMillis(0.99)).isLessThan(600);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void equalMembersMoveNothingAfterABurst(long seed) {
        var cluster = new FluidCluster(seed, new Shape(4, 0, Shape.FLEET.uploadShare(), 0.1));
        LongStream.rangeClosed(1, 4).forEach(member -> cluster.setCapacity(member, 1.9 * MEAN_LOAD));
        cluster.runForSeconds(100);
        cluster.clearStatistics();

        cluster.setDemandFactor(3.5);
        cluster.runForSeconds(20);
        cluster.setDemandFactor(1);
        cluster.runForSeconds(160);

        assertThat(cluster.getFailoverCount() + cluster.getHandoffCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void memberWithCpuStealRegainsNoWeightUntilThatEnds(long seed) {
        FluidCluster cluster = createUnevenFleet(seed);
        cluster.setAddedDelay(2, 0.08);
        cluster.setSchedulingDelay(2, Duration.ofMillis(8));
        cluster.runForSeconds(60);

        for (int second = 0; second < 180; second += 5) {
            cluster.runForSeconds(5);
            assertThat(getWeightPercent(cluster, 2)).isLessThanOrEqualTo(40);
        }

        cluster.setAddedDelay(2, 0);
        cluster.setSchedulingDelay(2, Duration.ZERO);
        cluster.runForSeconds(240);
        assertThat(getWeightPercent(cluster, 2)).isEqualTo(100);
    }

    private static int getWeightPercent(FluidCluster cluster, long member) {
        return cluster.getAssignment().getMembersList().stream()
                .filter(entry -> entry.getMember().getIncarnation() == member)
                .map(MemberHealth::readFrom)
                .findFirst()
                .orElseThrow()
                .weightPercent();
    }

    /** Returns a fleet in which every seventh member has been slow for a minute. */
    private static FluidCluster createUnevenFleet(long seed) {
        var cluster = new FluidCluster(seed, Shape.FLEET);
        LongStream.rangeClosed(1, MEMBER_COUNT).forEach(member -> cluster.setCapacity(member, FAST_CAPACITY));
        cluster.runForSeconds(200);
        LongStream.rangeClosed(1, MEMBER_COUNT / 7).forEach(index -> cluster.setCapacity(7 * index, SLOW_CAPACITY));
        cluster.runForSeconds(60);
        cluster.clearStatistics();
        return cluster;
    }
}
