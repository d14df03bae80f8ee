package io.epochstore.server.placement;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Computes the next placement of containers: failover first, then drain, then balancing. */
public final class Placement {
    /** Bounds the concurrent prefetches of one member, so that they do not lengthen each other's stall. */
    static final int MAX_INCOMING_HANDOFFS = 8;

    /** Bounds what balancing takes from one member at a time, so that many joins do not overload it. */
    static final int MAX_OUTGOING_HANDOFFS = 64;

    /** A share of the mean load. Small, so that containers do not converge on the few members that are not congested. */
    private static final double CONGESTION_PENALTY_RATIO = 0.25;

    /** A drain waits for a starting member only if no other has less than this share of the mean load. */
    private static final double STARTUP_PENALTY_RATIO = 0.5;

    private static final int ANY_FORMAT = 0;

    private final List<ContainerPlacement> containers = new ArrayList<>();
    private final Map<Long, MemberPlacement> liveMembers;

    /** The live members that are not draining. */
    private final Map<Long, MemberLoad> loads = new TreeMap<>();

    private final Map<Integer, List<MemberLoad>> destinationsByFormat = new HashMap<>();

    private final double totalLoad;

    /** The load that a destination of weight 1 has once all are balanced. Infinite if there is no destination. */
    private final double meanLoad;

    private Placement(List<ContainerPlacement> current, Map<Long, MemberPlacement> liveMembers) {
        this.liveMembers = liveMembers;
        liveMembers.forEach((member, placement) -> {
            if (placement.availability() != Availability.DRAINING) {
                loads.put(member, new MemberLoad(member, placement));
            }
        });
        this.totalLoad = current.stream().mapToDouble(ContainerPlacement::load).sum();
        this.meanLoad = totalLoad
                / getDestinations(ANY_FORMAT).stream()
                        .mapToDouble(MemberLoad::getWeight)
                        .sum();
        for (ContainerPlacement container : current) {
            int index = containers.size();
            checkArgument(
                    container.containerId() == index, "container %s is at index %s", container.containerId(), index);
            ContainerPlacement repaired = removeFailedMembers(container);
            containers.add(repaired);
            MemberLoad destination = loads.get(repaired.getEventualOwner());
            if (destination != null) {
                destination.add(repaired);
            }
            MemberLoad source = loads.get(repaired.owner());
            if (source != null && repaired.isMoving()) {
                source.recordOutgoingHandoff();
            }
        }
    }

    /**
     * Returns {@code current} with new owners for the containers that have no live one, and new handoff targets. A
     * live owner loses a container only through a handoff, unless it is saturated. No member receives a container beyond its
     * limit, so a container may remain without an owner, or on a draining one.
     *
     * @param current indexed by container id
     * @param liveMembers every member that is not failed
     */
    public static List<ContainerPlacement> planPlacement(
            List<ContainerPlacement> current, Map<Long, MemberPlacement> liveMembers) {
        var placement = new Placement(current, liveMembers);
        if (!placement.loads.isEmpty()) {
            boolean assigned = placement.assignUnownedContainers();
            placement.drainMembers();
            // A container that this round assigned is not open yet, so it cannot be handed off.
            if (!assigned) {
                placement.balanceLoad();
            }
        }
        return List.copyOf(placement.containers);
    }

    private ContainerPlacement removeFailedMembers(ContainerPlacement container) {
        long target = liveMembers.containsKey(container.target()) ? container.target() : NO_MEMBER;
        return liveMembers.containsKey(container.owner()) ? container.withTarget(target) : container.withOwner(target);
    }

    /** Returns the members that can read {@code formatVersion}. Degraded ones are included only if there is no other. */
    private List<MemberLoad> getDestinations(int formatVersion) {
        return destinationsByFormat.computeIfAbsent(
                formatVersion, _ -> selectDestinations(member -> member.getFormatVersion() >= formatVersion));
    }

    private List<MemberLoad> selectDestinations(Predicate<MemberLoad> isCapable) {
        List<MemberLoad> capable = loads.values().stream().filter(isCapable).toList();
        List<MemberLoad> preferred = capable.stream()
                .filter(member -> member.getAvailability().isDestination())
                .toList();
        return preferred.isEmpty() ? capable : preferred;
    }

    private boolean assignUnownedContainers() {
        List<ContainerPlacement> unowned =
                selectByDescendingLoad(container -> container.owner() == NO_MEMBER && hasDestination(container));
        if (unowned.isEmpty()) {
            return false;
        }
        penalizeColdMembers();
        for (ContainerPlacement container : unowned) {
            if (hasDestination(container)) {
                MemberLoad destination = selectDestination(container);
                addToMember(container.withOwner(destination.getMember()), destination);
            }
        }
        return true;
    }

    /** A new process has the least load and the slowest takeovers. It gets no larger share of a failover than a warm one. */
    private void penalizeColdMembers() {
        double minWarmLoad = getDestinations(ANY_FORMAT).stream()
                .filter(MemberLoad::isWarm)
                .mapToDouble(MemberLoad::getMeasuredLoad)
                .min()
                .orElse(0);
        loads.values().forEach(member -> member.addPenalty(Math.max(0, minWarmLoad - member.getLoad())));
    }

    private void drainMembers() {
        loads.values().removeIf(member -> member.getAvailability() == Availability.STALLED);
        destinationsByFormat.clear();
        loads.values().stream()
                .filter(MemberLoad::isStarting)
                .forEach(member -> member.addPenalty(STARTUP_PENALTY_RATIO * meanLoad));
        for (ContainerPlacement container : selectByDescendingLoad(this::awaitsDrain)) {
            if (!hasDestination(container)) {
                continue;
            }
            MemberLoad destination = selectDestination(container);
            if (destination.isStarting() || destination.getHandoffCapacity() == 0) {
                return;
            }
            addToMember(container.withTarget(destination.getMember()), destination);
        }
    }

    /**
     * Returns the least loaded member, except for a hot container. That one gets a member to itself in any case, and
     * each of its stalls affects many appends, so the member's uptime counts first.
     */
    private MemberLoad selectDestination(ContainerPlacement container) {
        Comparator<MemberLoad> byLoad = Comparator.comparingDouble(member -> member.getLoadWith(container.load())
                + (member.isCongested() ? CONGESTION_PENALTY_RATIO * meanLoad : 0));
        List<MemberLoad> destinations = selectDestinations(member -> member.canReceive(container));
        if (container.load() <= meanLoad) {
            return Collections.min(destinations, byLoad);
        }
        return destinations.stream()
                .filter(member ->
                        !member.isCongested() && member.hasFullWeight() && member.getMaxContainerLoad() <= meanLoad)
                .min(Comparator.comparing(MemberLoad::getUptime).thenComparing(byLoad))
                .orElseGet(() -> Collections.min(destinations, byLoad));
    }

    private boolean hasDestination(ContainerPlacement container) {
        return loads.values().stream().anyMatch(member -> member.canReceive(container));
    }

    private boolean awaitsDrain(ContainerPlacement container) {
        MemberPlacement owner = liveMembers.get(container.owner());
        return !container.isMoving()
                && owner != null
                && owner.availability() == Availability.DRAINING
                && hasDestination(container);
    }

    /** Omits the only member of a newer format: a container that it upgraded would have no other member to fail over to. */
    private void balanceLoad() {
        List<MemberLoad> balanced = loads.values().stream()
                .filter(member -> member.getAvailability().isDestination() || member.isSaturated())
                .toList();
        Map<Integer, Long> readerCountsByFormat = new HashMap<>();
        List<MemberLoad> started = balanced.stream()
                .filter(member -> !member.isStarting()
                        && readerCountsByFormat.computeIfAbsent(
                                        member.getFormatVersion(),
                                        format -> balanced.stream()
                                                .filter(other -> other.getFormatVersion() >= format)
                                                .count())
                                > 1)
                .toList();
        if (started.stream().noneMatch(member -> member.getAvailability() == Availability.ACCEPTING)) {
            return;
        }
        for (ContainerPlacement moved : new LoadBalancer(started).planMoves()) {
            containers.set(moved.containerId(), moved);
        }
    }

    private void addToMember(ContainerPlacement container, MemberLoad destination) {
        containers.set(container.containerId(), container);
        destination.add(container);
    }

    private List<ContainerPlacement> selectByDescendingLoad(Predicate<ContainerPlacement> predicate) {
        return containers.stream()
                .filter(predicate)
                .sorted(MemberLoad.BY_DESCENDING_CONTAINER_LOAD)
                .toList();
    }
}
