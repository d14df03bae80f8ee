package io.epochstore.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.ProbeResult;
import io.epochstore.server.health.HealthPolicy.Status;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HealthPolicyTest {
    private final Map<Long, MemberHealth> healths = new HashMap<>();
    private final Map<Long, Status> statuses = new HashMap<>();
    private int failedCount;

    @Test
    void weightFallsAtOnceAndRisesInSteps() {
        assertThat(planWeights(60, 100)).containsExactly(60, 100);
        assertThat(planWeights(100, 100)).containsExactly(70, 100);
        assertThat(planWeights(70, 100)).containsExactly(70, 100);
    }

    @Test
    void slowestThirdIsExcludedAndStaysExcluded() {
        assertThat(planWeights(40, 10, 20, 100, 100, 100)).containsExactly(40, 0, 0, 100, 100, 100);
        assertThat(planWeights(10, 40, 40, 100, 100, 100)).containsExactly(30, 0, 0, 100, 100, 100);
    }

    @Test
    void recoveredMemberYieldsItsExclusionToASlowOne() {
        statuses.put(0L, Status.UNAVAILABLE);
        assertThat(planWeights(20, 100, 100)).containsExactly(0, 100, 100);

        assertThat(planWeights(100, 20, 100)).containsExactly(30, 0, 100);
        assertThat(healths).containsEntry(0L, MemberHealth.RETURNED);
    }

    @Test
    void failedNodesCountTowardsTheLimit() {
        assertThat(planWeights(20, 30, 100, 100, 100, 100)).containsExactly(0, 0, 100, 100, 100, 100);

        failedCount = 1;
        assertThat(planWeights(20, 30, 100, 100, 100)).containsExactly(0, 30, 100, 100, 100);
        assertThat(planWeights(20, 30, 100, 100, 100)).containsExactly(0, 30, 100, 100, 100);
    }

    @Test
    void returningMembersCountTowardsTheLimit() {
        statuses.put(2L, Status.RETURNING);

        assertThat(planWeights(20, 30, 100, 100, 100, 100)).containsExactly(0, 30, 100, 100, 100, 100);
    }

    @Test
    void membersWhoseProbesFailAreExcludedBeyondTheLimit() {
        assertThat(planWeights(0, 0, 100, 100, 100)).containsExactly(0, 0, 100, 100, 100);
    }

    @Test
    void lastDestinationIsNotExcluded() {
        assertThat(planWeights(0, 100)).containsExactly(0, 100);

        statuses.put(1L, Status.DRAINING);
        assertThat(planWeights(0, 100)).containsExactly(30, 100);
        assertThat(planWeights(0, 100)).containsExactly(30, 100);
        assertThat(healths.values()).noneMatch(MemberHealth::isExcluded);
    }

    @Test
    void exclusionEndsOnlyAfterConsecutiveHealthyIntervals() {
        for (int score : List.of(10, 100, 100, 10, 100, 100)) {
            planWeights(score, 100, 100);
            assertThat(healths.values()).anyMatch(MemberHealth::isExcluded);
        }

        planWeights(100, 100, 100);
        assertThat(healths).containsEntry(0L, MemberHealth.RETURNED);
    }

    @Test
    void memberWithoutHeartbeatKeepsItsHealth() {
        planWeights(10, 70, 100, 100);
        statuses.putAll(Map.of(0L, Status.UNKNOWN, 1L, Status.UNKNOWN));

        assertThat(planWeights(0, 0, 100, 100)).containsExactly(0, 70, 100, 100);
    }

    @Test
    void onlySustainedLatencyAboveTheMedianPeakLowersTheScore() {
        PeerHealth slow = createMember(2_000, 2_000, 0);
        PeerHealth fast = createMember(20, 30, 0);
        PeerHealth slowOnce = createMember(20, 2_000, 0);

        assertThat(new ProbeComparison(List.of(slow, fast, fast)).computeScorePercent(slow, 0))
                .isEqualTo(20);
        assertThat(new ProbeComparison(List.of(slowOnce, fast, fast)).computeScorePercent(slowOnce, 0))
                .isEqualTo(100);
        assertThat(new ProbeComparison(List.of(slow, slowOnce, fast)).computeScorePercent(slow, 0))
                .isEqualTo(100);
    }

    @Test
    void slowTransferCountsOnlyIfNoOtherProbeIsSlowEverywhere() {
        UnaryOperator<PeerHealth> addSlowPeerProbe = member -> new PeerHealth.Alive(member.heartbeat().toBuilder()
                .addProbes(
                        ProbeResult.newBuilder().setKind(ProbeResult.Kind.PEER).setPeakMillis(1_500))
                .build());
        PeerHealth slow = addSlowPeerProbe.apply(createMember(10_000, 10_000, 0));
        PeerHealth fast = addSlowPeerProbe.apply(createMember(20, 30, 0));

        assertThat(new ProbeComparison(List.of(slow, fast, fast)).computeScorePercent(slow, 0))
                .isEqualTo(100);
    }

    @Test
    void memberWithMostOfTheLoadMayTransferMoreSlowly() {
        PeerHealth busy = createMember(1_200, 1_200, 400_000_000);
        PeerHealth idle = createMember(20, 30, 0);

        assertThat(new ProbeComparison(List.of(busy, idle, idle)).computeScorePercent(busy, 0))
                .isEqualTo(100);
    }

    /** Runs one recovery interval with the score of each member, and returns their weights. */
    private List<Integer> planWeights(int... scoresPercent) {
        List<HealthPolicy.Input> inputs = IntStream.range(0, scoresPercent.length)
                .mapToObj(index -> new HealthPolicy.Input(
                        index,
                        healths.getOrDefault((long) index, MemberHealth.HEALTHY),
                        scoresPercent[index],
                        Exclusion.NOT_EXCLUDED,
                        statuses.getOrDefault((long) index, Status.ACCEPTING),
                        0))
                .toList();
        Map<Long, MemberHealth> planned = HealthPolicy.planHealth(inputs, failedCount, /* recoveryDue= */ true);
        healths.putAll(planned);
        return planned.values().stream().map(MemberHealth::weightPercent).toList();
    }

    private static PeerHealth createMember(long sustainedMillis, long peakMillis, long loadBytesPerSecond) {
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder();
        heartbeat.addContainersBuilder().setLoadBytesPerSecond(loadBytesPerSecond);
        heartbeat
                .addProbesBuilder()
                .setKind(ProbeResult.Kind.CHUNK_STORE)
                .setSustainedMillis(sustainedMillis)
                .setPeakMillis(peakMillis);
        return new PeerHealth.Alive(heartbeat.build());
    }
}
