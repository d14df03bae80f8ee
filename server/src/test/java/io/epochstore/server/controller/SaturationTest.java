package io.epochstore.server.controller;

import static io.epochstore.server.controller.FluidCluster.FULL_CAPACITY;
import static io.epochstore.server.controller.FluidCluster.MEAN_LOAD;
import static io.epochstore.server.controller.FluidCluster.MEMBER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.knownbug.KnownBug;
import io.epochstore.protocol.v1.peer.Exclusion;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members whose probes succeed while they are idle, but which cannot carry their share. */
class SaturationTest {
    private static final double SLOW_CAPACITY = 0.45 * MEAN_LOAD;
    private static final List<Long> SLOW_MEMBERS = List.of(3L, 7L, 11L);
    private static final long MAX_ZONE_LOSS_DELAY_MILLIS = 10_000;

    private final FluidCluster cluster = new FluidCluster(1);

    @Test
    void slowMembersShedTheirExcessAtOnceAndCarryTheRest() {
        SLOW_MEMBERS.forEach(member -> cluster.setCapacity(member, SLOW_CAPACITY));
        cluster.runForSeconds(4);
        assertThat(SLOW_MEMBERS).map(cluster::getRelativeLoad).allMatch(load -> load > 0.15 && load < 0.45);

        cluster.runForSeconds(600);

        assertThat(cluster.getDelayMillis(0.99)).isLessThan(500);
        assertThat(cluster.getDelayMillis(1)).isLessThan(5_000);
        assertThat(cluster.getAssignment().getMembersList())
                .allMatch(entry -> entry.getExclusion() == Exclusion.NOT_EXCLUDED);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 2000, 8000", "1, 0, 2000, 8000", "0, 1, 3000, 8000", "1, 1, 3000, 8000"})
    void slowMembersChangeEveryMinute(long seed, double moveCostFactor, long maxP99Millis, long maxDelayMillis) {
        cluster.setMoveCostFactor(moveCostFactor);
        var random = new Random(seed);
        for (int minute = 0; minute < 10; minute++) {
            setAllCapacities(FULL_CAPACITY);
            random.longs(4, 1, MEMBER_COUNT + 1).forEach(member -> cluster.setCapacity(member, SLOW_CAPACITY));
            cluster.runForSeconds(60);
        }

        assertThat(cluster.getDelayMillis(0.99)).isLessThan(maxP99Millis);
        assertThat(cluster.getDelayMillis(1)).isLessThan(maxDelayMillis);
    }

    @Test
    void membersWithSlowerCommitsHandOffPartOfTheirLoadOnce() {
        List<Long> members = List.of(2L, 3L, 5L, 7L, 11L, 13L);
        members.forEach(member -> cluster.setAddedDelay(member, 0.33));
        cluster.runForSeconds(60);
        assertThat(members).map(cluster::getRelativeLoad).allMatch(load -> load > 0.25 && load < 0.55);
        assertThat(cluster.getFailoverCount()).isZero();
        cluster.clearStatistics();

        cluster.runForSeconds(300);
        assertThat(cluster.getHandoffCount()).isLessThan(10);
        assertThat(cluster.getDelayMillis(0.99)).isLessThan(300);
    }

    @Test
    void limitOutlastsTheControllerAndEndsAfterTheFault() {
        cluster.setCapacity(3, SLOW_CAPACITY);
        cluster.runForSeconds(10);
        cluster.setCapacity(3, FULL_CAPACITY);
        cluster.replaceController(2);

        cluster.runForSeconds(30);
        assertThat(cluster.getRelativeLoad(3)).isLessThan(0.45);
        cluster.runForSeconds(300);
        assertThat(cluster.getRelativeLoad(3)).isGreaterThan(0.6);
        assertThat(cluster.getAssignment().getMembersList()).allMatch(entry -> entry.getLoadLimitBytesPerSecond() == 0);
    }

    @Test
    void limitsOfOverAThirdOfTheMembersEndSoonAfterTheFault() {
        List.of(2L, 3L, 5L, 7L, 11L, 13L).forEach(member -> cluster.setAddedDelay(member, 0.33));
        cluster.runForSeconds(60);
        assertThat(countLimitedMembers()).isEqualTo(6);

        List.of(2L, 3L, 5L, 7L, 11L, 13L).forEach(member -> cluster.setAddedDelay(member, 0));
        cluster.runForSeconds(45);

        assertThat(countLimitedMembers()).isLessThanOrEqualTo(MEMBER_COUNT / 3);
    }

    private long countLimitedMembers() {
        return cluster.getAssignment().getMembersList().stream()
                .filter(entry -> entry.getLoadLimitBytesPerSecond() > 0)
                .count();
    }

    @ParameterizedTest
    @CsvSource({"0, 8000", "1, 25000"})
    void slowMembersGetOnlyTheirLimitOfALostZone(double moveCostFactor, long maxDelayMillis) {
        cluster.setMoveCostFactor(moveCostFactor);
        SLOW_MEMBERS.forEach(member -> cluster.setCapacity(member, SLOW_CAPACITY));
        cluster.runForSeconds(30);
        cluster.clearStatistics();

        List.of(2L, 5L, 8L, 12L, 14L).forEach(cluster::silenceMember);
        cluster.runForSeconds(120);

        assertThat(cluster.getDelayMillis(1)).isLessThan(maxDelayMillis);
        assertThat(cluster.getFailoverCount()).isLessThan(200);
    }

    @Test
    void lostZoneAtPeakCausesNoChainOfFailovers() {
        List.of(3L, 7L, 11L, 13L).forEach(member -> cluster.setCapacity(member, 1.5 * SLOW_CAPACITY));
        cluster.runForSeconds(60);
        cluster.setDemandFactor(1.5);
        cluster.runForSeconds(10);
        cluster.clearStatistics();

        List.of(2L, 5L, 8L, 12L, 14L).forEach(cluster::silenceMember);
        cluster.runForSeconds(10);
        cluster.setDemandFactor(1);
        cluster.runForSeconds(120);

        assertThat(cluster.getFailoverCount()).isLessThan(200);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1.5, 0"})
    void lostZoneStallsAppendsBrieflyWithoutAPeakOrACostOfMoves(double demandFactor, double moveCostFactor) {
        assertThat(measureZoneLossDelayMillis(demandFactor, moveCostFactor)).isLessThan(MAX_ZONE_LOSS_DELAY_MILLIS);
    }

    @Test
    void lostZoneAtPeakStallsAppendsBriefly() {
        long delayMillis = measureZoneLossDelayMillis(/* demandFactor= */ 1.5, /* moveCostFactor= */ 1);

        KnownBug.expectFailure(
                "bug-zone-loss-at-peak-stalls-appends",
                () -> assertThat(delayMillis).isLessThan(MAX_ZONE_LOSS_DELAY_MILLIS));
    }

    /** Returns the highest delay in 40 s without a zone. The capacity is that measured in {@code workloads/vehicles-quarter.json}. */
    private long measureZoneLossDelayMillis(double demandFactor, double moveCostFactor) {
        setAllCapacities(130e6);
        cluster.setMoveCostFactor(moveCostFactor);
        cluster.setDemandFactor(demandFactor);
        cluster.runForSeconds(20);
        cluster.clearStatistics();
        List.of(2L, 5L, 8L, 11L, 14L).forEach(cluster::silenceMember);
        cluster.runForSeconds(40);
        return cluster.getDelayMillis(1);
    }

    @Test
    void overloadOfAllMembersMovesOnlyTheLastBacklogs() {
        cluster.setDemandFactor(3);
        cluster.runForSeconds(30);
        assertThat(cluster.getFailoverCount()).isZero();
        assertThat(cluster.getHandoffCount()).isZero();

        cluster.setDemandFactor(1);
        cluster.runForSeconds(90);
        assertThat(cluster.getFailoverCount()).isLessThan(25);
    }

    @Test
    void recoveryFromAnOutageAtDifferentRatesMovesNothing() {
        setAllCapacities(0.01 * MEAN_LOAD);
        cluster.runForSeconds(30);
        setAllCapacities(1.5 * FULL_CAPACITY);
        cluster.setCapacity(3, FULL_CAPACITY);
        cluster.runForSeconds(90);

        assertThat(cluster.getFailoverCount()).isZero();
    }

    @Test
    void movesEndAfterABurstOnMembersThatCanCarryALostZone() {
        runBurst(1.6 * MEAN_LOAD);

        assertThat(cluster.getFailoverCount() + cluster.getHandoffCount()).isZero();
        assertThat(cluster.getDelayMillis(1)).isLessThan(500);
    }

    /** Without moves, a member with the mean load would finish its backlog 250 s after the burst. */
    @Test
    void movesEndAfterABurstOnMembersWithLittleSpareCapacity() {
        runBurst(1.2 * MEAN_LOAD);

        assertThat(cluster.getFailoverCount() + cluster.getHandoffCount()).isZero();
    }

    /** Runs a burst of 20 s, and leaves the statistics of the tenth minute after it. */
    private void runBurst(double capacityBytesPerSecond) {
        setAllCapacities(capacityBytesPerSecond);
        cluster.runForSeconds(30);
        cluster.setDemandFactor(3.5);
        cluster.runForSeconds(20);
        cluster.setDemandFactor(1);
        cluster.runForSeconds(540);
        cluster.clearStatistics();
        cluster.runForSeconds(60);
    }

    private void setAllCapacities(double bytesPerSecond) {
        LongStream.rangeClosed(1, MEMBER_COUNT).forEach(member -> cluster.setCapacity(member, bytesPerSecond));
    }
}
