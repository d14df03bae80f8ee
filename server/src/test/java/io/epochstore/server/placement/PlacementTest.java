package io.epochstore.server.placement;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Property(tries = 100, seed = "1")
    void coldStartSpreadsContainersWithoutMoves(
            @ForAll @IntRange(min = 1, max = 70) int memberCount,
            @ForAll @IntRange(min = 1, max = 300) int containerCount) {
        var cluster = new ModelCluster(memberCount, containerCount);

        assertThat(cluster.converge()).isZero();
        Collection<Double> loads = cluster.getMemberLoads().values();
        assertThat(Collections.max(loads) - Collections.min(loads)).isLessThanOrEqualTo(1);
        assertThat(cluster.containers).noneMatch(container -> container.owner() == NO_MEMBER);
    }

    @Property(tries = 50, seed = "2")
    void followsShiftingHotSet(@ForAll long seed, @ForAll @IntRange(min = 2, max = 60) int memberCount) {
        var cluster = new ModelCluster(memberCount, 256);
        var random = new Random(seed);
        for (int shift = 0; shift < 3; shift++) {
            cluster.setZipfLoads(40_000, random);
            cluster.converge();
            cluster.assertBalanced();
        }
    }

    @Test
    void balancesSixHundredMembers() {
        var cluster = new ModelCluster(600, 4096);
        cluster.converge();
        cluster.setZipfLoads(400_000, new Random(1));

        assertThatThrownBy(cluster::assertBalanced).isInstanceOf(AssertionError.class);
        assertThat(cluster.converge()).isLessThan(4096 / 8);
        cluster.assertBalanced();
    }

    @Property(tries = 20, seed = "3")
    void measurementNoiseDoesNotCauseFlapping(@ForAll long seed) {
        var random = new Random(seed);
        ModelCluster cluster = createFleet(random);
        List<ContainerPlacement> base = cluster.containers;
        int moveCount = 0;
        for (int round = 0; round < 200; round++) {
            cluster.setLoads(containerId -> base.get(containerId).load() * random.nextDouble(0.97, 1.03));
            moveCount += cluster.converge();
        }

        assertThat(moveCount).isLessThan(15);
    }

    @Property(tries = 30, seed = "4")
    void failoverReassignsOnlyContainersOfFailedMember(@ForAll long seed) {
        ModelCluster cluster = createFleet(new Random(seed));
        cluster.members.remove(7L);

        for (ContainerPlacement after : cluster.planPlacement(cluster.containers)) {
            ContainerPlacement before = cluster.containers.get(after.containerId());
            assertThat(cluster.members).containsKey(after.owner());
            assertThat(after.equals(before)).isEqualTo(before.owner() != 7);
        }
    }

    @Property(tries = 10, seed = "5")
    void rollingRestartMovesEachContainerAboutTwice(@ForAll long seed) {
        ModelCluster cluster = createFleet(new Random(seed));
        int moveCount = 0;
        int hottestId = Collections.max(cluster.containers, Comparator.comparingDouble(ContainerPlacement::load))
                .containerId();
        for (long member = 1; member <= 60; member++) {
            boolean ownsHottest = cluster.containers.get(hottestId).owner() == member;
            cluster.members.put(member, Availability.DRAINING);
            moveCount += cluster.converge();
            assertThat(cluster.getMemberLoads().get(member)).isZero();
            if (ownsHottest) {
                assertThat(cluster.uptimes.getOrDefault(
                                cluster.containers.get(hottestId).owner(), Uptime.WARM))
                        .isEqualTo(member > 6 ? Uptime.RESTARTED : Uptime.WARM);
            }
            cluster.members.remove(member);
            cluster.uptimes.putAll(Map.of(member + 100, Uptime.COLD, member + 95, Uptime.RESTARTED));
            cluster.members.put(member + 100, Availability.ACCEPTING);
            moveCount += cluster.converge();
            assertThat(cluster.getMemberLoads().get(member + 100)).isPositive();
        }

        assertThat(moveCount / 256.0).isLessThan(2.5);
        cluster.assertBalanced();
    }

    @Test
    void degradedMemberReceivesContainersOnlyIfNoMemberAccepts() {
        var cluster = new ModelCluster(2, 4);
        cluster.members.put(2L, Availability.DEGRADED);
        cluster.converge();
        assertThat(cluster.containers).allMatch(container -> container.owner() == 1);

        cluster.members.remove(1L);
        cluster.converge();
        assertThat(cluster.containers).allMatch(container -> container.owner() == 2);
    }

    @Test
    void containersDoNotConvergeOnOnlyMemberThatIsNotCongested() {
        var cluster = new ModelCluster(12, 48);
        cluster.converge();
        cluster.members.replaceAll((member, _) -> member == 1 ? Availability.ACCEPTING : Availability.CONGESTED);
        cluster.members.keySet().removeIf(member -> member > 8);

        assertThat(cluster.converge()).isZero();
        assertThat(cluster.getMemberLoads().get(1L)).isBetween(7.0, 12.0);
    }

    @Test
    void balancingRelievesCongestedMemberButAddsNothingToOne() {
        var cluster = new ModelCluster(1, 12);
        cluster.converge();
        cluster.members.putAll(
                Map.of(1L, Availability.CONGESTED, 2L, Availability.CONGESTED, 3L, Availability.ACCEPTING));
        cluster.converge();

        assertThat(cluster.getMemberLoads()).isEqualTo(Map.of(1L, 6.0, 2L, 0.0, 3L, 6.0));
    }

    @Test
    void massJoinStartsBoundedHandoffsFromOneMember() {
        var cluster = new ModelCluster(1, 1024);
        cluster.converge();
        LongStream.rangeClosed(2, 256).forEach(member -> cluster.members.put(member, Availability.ACCEPTING));

        List<ContainerPlacement> planned = cluster.containers;
        for (int round = 0; round < 2; round++) {
            planned = cluster.planPlacement(planned);
            assertThat(planned).filteredOn(ContainerPlacement::isMoving).hasSize(Placement.MAX_OUTGOING_HANDOFFS);
        }
        cluster.converge();
        cluster.assertBalanced();
    }

    @Test
    void targetSucceedsOwnerThatFailsDuringHandoff() {
        List<ContainerPlacement> moving = List.of(new ContainerPlacement(0, 1, 3, 1, true, 0));

        var accepting = new MemberPlacement(Availability.ACCEPTING, Uptime.WARM, 1, 0, ContainerLimits.UNLIMITED);

        assertThat(Placement.planPlacement(moving, Map.of(2L, accepting, 3L, accepting)))
                .containsExactly(new ContainerPlacement(0, 3, NO_MEMBER, 1, true, 0));
    }

    @Test
    void failoverAndBalancingFollowWeights() {
        var cluster = new ModelCluster(4, 70);
        cluster.weights.put(1L, 0.5);
        assertThat(cluster.converge()).isZero();
        assertThat(cluster.getMemberLoads().values()).containsExactly(10.0, 20.0, 20.0, 20.0);

        cluster.weights.putAll(Map.of(1L, 1.0, 2L, 0.5));
        cluster.converge();
        assertThat(cluster.getMemberLoads().get(2L)).isLessThanOrEqualTo(1.25 * 10);
        assertThat(cluster.getMemberLoads().get(1L)).isGreaterThanOrEqualTo(0.65 * 20);
    }

    @Test
    void hotContainerLeavesMemberOfReducedWeight() {
        var cluster = new ModelCluster(4, 16);
        cluster.setLoads(containerId -> containerId == 0 ? 100 : 1);
        cluster.converge();
        long owner = cluster.containers.getFirst().owner();

        cluster.weights.put(owner, 0.5);
        cluster.converge();

        assertThat(cluster.containers.getFirst().owner()).isNotEqualTo(owner);
    }

    @Test
    void emptyMemberOfLowWeightDoesNotBlockBalancing() {
        var cluster = new ModelCluster(1, 4);
        cluster.converge();
        cluster.members.putAll(Map.of(2L, Availability.ACCEPTING, 3L, Availability.ACCEPTING));
        cluster.weights.put(2L, 0.2);

        cluster.converge();

        assertThat(cluster.getMemberLoads().values()).containsExactly(2.0, 0.0, 2.0);
    }

    @Property(tries = 30, seed = "6")
    void placementConvergesWithAnyWeights(@ForAll long seed) {
        var random = new Random(seed);
        ModelCluster cluster = createFleet(random);
        cluster.members.keySet().forEach(member -> cluster.weights.put(member, random.nextInt(3, 11) / 10.0));

        assertThat(cluster.converge()).isBetween(1, 256);
    }

    private static ModelCluster createFleet(Random random) {
        var cluster = new ModelCluster(60, 256);
        cluster.converge();
        cluster.setZipfLoads(40_000, random);
        cluster.converge();
        return cluster;
    }

    /** A cluster in which every handoff completes before the next round. */
    private static final class ModelCluster {
        private static final int MAX_ROUNDS = 50;

        private final Map<Long, Availability> members = new HashMap<>();
        private final Map<Long, Uptime> uptimes = new HashMap<>();
        private final Map<Long, Double> weights = new HashMap<>();
        private List<ContainerPlacement> containers;

        ModelCluster(int memberCount, int containerCount) {
            LongStream.rangeClosed(1, memberCount).forEach(member -> members.put(member, Availability.ACCEPTING));
            containers = IntStream.range(0, containerCount)
                    .mapToObj(id -> new ContainerPlacement(id, NO_MEMBER, NO_MEMBER, 1, true, 0))
                    .toList();
        }

        void setZipfLoads(int segmentCount, Random random) {
            double[] loads = new double[containers.size()];
            for (int rank = 1; rank <= segmentCount; rank++) {
                loads[random.nextInt(loads.length)] += Math.pow(rank, -0.9);
            }
            setLoads(containerId -> loads[containerId]);
        }

        void setLoads(IntToDoubleFunction loads) {
            containers = containers.stream()
                    .map(old -> new ContainerPlacement(
                            old.containerId(), old.owner(), NO_MEMBER, loads.applyAsDouble(old.containerId()), true, 0))
                    .toList();
        }

        List<ContainerPlacement> planPlacement(List<ContainerPlacement> current) {
            return Placement.planPlacement(
                    current,
                    Maps.transformEntries(
                            members,
                            (member, availability) -> new MemberPlacement(
                                    availability,
                                    uptimes.getOrDefault(member, Uptime.WARM),
                                    weights.getOrDefault(member, 1.0),
                                    0,
                                    ContainerLimits.UNLIMITED)));
        }

        /** Plans until nothing changes, and returns the number of handoffs. */
        int converge() {
            int moveCount = 0;
            for (int round = 0; round < MAX_ROUNDS; round++) {
                List<ContainerPlacement> next = planPlacement(containers);
                if (next.equals(containers)) {
                    return moveCount;
                }
                moveCount +=
                        (int) next.stream().filter(ContainerPlacement::isMoving).count();
                containers = next.stream()
                        .map(container -> container.withOwner(container.getEventualOwner()))
                        .toList();
            }
            throw new AssertionError("placement still changes after " + MAX_ROUNDS + " rounds");
        }

        Map<Long, Double> getMemberLoads() {
            Map<Long, Double> loads = new HashMap<>(Maps.toMap(members.keySet(), _ -> 0.0));
            containers.forEach(container -> loads.merge(container.owner(), container.load(), Double::sum));
            return loads;
        }

        void assertBalanced() {
            Map<Long, Double> loads = getMemberLoads();
            double meanLoad =
                    containers.stream().mapToDouble(ContainerPlacement::load).sum() / members.size();
            for (ContainerPlacement container : containers) {
                double maxLoad = container.load() > meanLoad ? container.load() : 1.3 * meanLoad;
                assertThat(loads.get(container.owner()))
                        .as("owner of %s", container)
                        .isLessThanOrEqualTo(maxLoad);
            }
        }
    }
}
