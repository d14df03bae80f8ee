package io.epochstore.server.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans the moves that bring members' loads into a band around the mean.
 *
 * <p>Every transfer strictly lowers the higher load of its two members, so under constant load the placement cannot
 * cycle. Inside the band nothing moves, which absorbs measurement noise.
 */
final class LoadBalancer {
    private static final double OVERLOAD_RATIO = 1.25;
    private static final double UNDERLOAD_RATIO = 0.65;

    /** The destination must end this share of the mean below the source's former load. */
    private static final double MIN_GAIN_RATIO = 0.1;

    /** A transfer below this share of the source's mean container load is not worth a takeover. */
    private static final double MIN_TRANSFER_RATIO = 0.125;

    /** A container of a slow member brings a backlog, so it goes only to members with this share of the highest weight. */
    private static final double MIN_RELIEF_WEIGHT_RATIO = 0.9;

    /** A move costs its target far more than the container's load for some time, so many at once would overload it too. */
    private static final int MAX_INCOMING_RELIEF_COUNT = 3;

    /** Sorted by ascending load. */
    private final List<MemberLoad> members;

    private final double meanLoad;
    private final double minReliefWeight;
    private final List<ContainerPlacement> moves = new ArrayList<>();

    /** Moves {@code container} to {@code destination}, and {@code returned} in the other direction. */
    private record Transfer(
            MemberLoad source,
            MemberLoad destination,
            ContainerPlacement container,
            List<ContainerPlacement> returned,
            double netLoad) {
        double getResultingMaxLoad() {
            return Math.max(source.getLoadWith(-netLoad), destination.getLoadWith(netLoad));
        }
    }

    /** Creates a balancer of {@code members}, of which at least one is not congested. */
    LoadBalancer(Collection<MemberLoad> members) {
        this.members = new ArrayList<>(members);
        this.meanLoad = computeMeanLoad(this.members);
        this.minReliefWeight = MIN_RELIEF_WEIGHT_RATIO
                * members.stream().mapToDouble(MemberLoad::getWeight).max().orElseThrow();
    }

    /**
     * Returns the containers to move, with their targets, or with their new owners if they leave a saturated member. Terminates
     * because a container moves at most once.
     */
    List<ContainerPlacement> planMoves() {
        for (Optional<Transfer> next = findTransfer(); next.isPresent(); next = findTransfer()) {
            Transfer transfer = next.get();
            moveContainer(transfer.container(), transfer.source(), transfer.destination());
            transfer.returned()
                    .forEach(container -> moveContainer(container, transfer.destination(), transfer.source()));
        }
        return moves;
    }

    private Optional<Transfer> findTransfer() {
        members.sort(MemberLoad.BY_LOAD);
        // An empty member of a low weight may be unable to take any container, and must not block the others.
        double meanContainerLoad = meanLoad
                * members.stream().mapToDouble(MemberLoad::getWeight).sum()
                / Math.max(
                        1,
                        members.stream().mapToInt(MemberLoad::getContainerCount).sum());
        Comparator<MemberLoad> byLoad = Comparator.comparingDouble(member -> member.getLoadWith(meanContainerLoad));
        List<MemberLoad> destinations = members.stream()
                .filter(member -> !member.isCongested() && member.isBelowLimit())
                .toList();
        return destinations.stream()
                .filter(member -> member.getWeight() >= minReliefWeight
                        && member.getHandoffCapacity() > 0
                        && member.getIncomingHandoffCount() < MAX_INCOMING_RELIEF_COUNT)
                .min(byLoad)
                .flatMap(destination -> findTransferTo(destination, MemberLoad::needsRelief))
                .or(() -> destinations.stream()
                        .min(byLoad)
                        .filter(destination -> destination.getHandoffCapacity() > 0)
                        .flatMap(destination -> findTransferTo(destination, source -> !source.needsRelief())));
    }

    private Optional<Transfer> findTransferTo(MemberLoad leastLoaded, Predicate<MemberLoad> isSource) {
        int leastLoadedIndex = members.indexOf(leastLoaded);
        boolean underloaded = leastLoaded.getLoad() < UNDERLOAD_RATIO * computeMeanLoadWithoutHotMembers();
        for (MemberLoad source :
                members.subList(leastLoadedIndex + 1, members.size()).reversed()) {
            if (!isSource.test(source)) {
                continue;
            }
            Optional<Transfer> transfer = Optional.empty();
            if (hasHotContainer(source)) {
                transfer = findEviction(source, leastLoaded);
            } else if (source.getLoad() > OVERLOAD_RATIO * meanLoad) {
                transfer = findSingleMove(source, leastLoaded).or(() -> findExchange(source));
            } else if (underloaded) {
                transfer = findSingleMove(source, leastLoaded);
            }
            if (transfer.isPresent()) {
                return transfer;
            }
        }
        return Optional.empty();
    }

    private boolean hasHotContainer(MemberLoad member) {
        return member.hasFullWeight() && member.getMaxContainerLoad() > meanLoad;
    }

    private double computeMeanLoadWithoutHotMembers() {
        return computeMeanLoad(
                members.stream().filter(member -> !hasHotContainer(member)).toList());
    }

    private static double computeMeanLoad(List<MemberLoad> members) {
        double totalWeight = members.stream().mapToDouble(MemberLoad::getWeight).sum();
        return members.stream()
                .mapToDouble(member -> member.getMeasuredLoad() * member.getWeight() / totalWeight)
                .sum();
    }

    /** Frees a member for its hot container by moving the others, whose stall affects fewer appends. */
    private static Optional<Transfer> findEviction(MemberLoad source, MemberLoad destination) {
        return source.getMovableContainers(destination).stream()
                .filter(container -> !source.isMostLoadedContainer(container))
                .findFirst()
                .map(container -> new Transfer(source, destination, container, List.of(), container.load()));
    }

    private Optional<Transfer> findSingleMove(MemberLoad source, MemberLoad destination) {
        return selectBestTransfer(source.getMovableContainers(destination).stream()
                .map(container -> new Transfer(source, destination, container, List.of(), container.load())));
    }

    /** Relieves a source whose containers are each too large for any destination. */
    private Optional<Transfer> findExchange(MemberLoad source) {
        return selectBestTransfer(members.stream()
                .filter(destination -> !source.isCongested() && !destination.isCongested())
                .filter(destination -> destination.getLoad() < meanLoad && destination.getHandoffCapacity() > 0)
                .flatMap(destination -> source.getMovableContainers(destination).stream()
                        .map(container -> createExchange(source, destination, container))));
    }

    private Transfer createExchange(MemberLoad source, MemberLoad destination, ContainerPlacement container) {
        double idealNetLoad =
                (source.getLoad() - destination.getLoad()) / (1 / source.getWeight() + 1 / destination.getWeight());
        double netLoad = container.load();
        var returned = new ArrayList<ContainerPlacement>();
        for (ContainerPlacement candidate : destination.getMovableContainers(source)) {
            double excessLoad = netLoad - idealNetLoad;
            if (returned.size() == source.getHandoffCapacity() || excessLoad < MIN_GAIN_RATIO * meanLoad / 2) {
                break;
            }
            if (candidate.load() < 2 * excessLoad) {
                returned.add(candidate);
                netLoad -= candidate.load();
            }
        }
        return new Transfer(source, destination, container, returned, netLoad);
    }

    private Optional<Transfer> selectBestTransfer(Stream<Transfer> candidates) {
        return candidates
                .filter(this::hasSufficientGain)
                .min(Comparator.comparingDouble(Transfer::getResultingMaxLoad));
    }

    /** While few members have spare capacity, they must not take all that the others would give up. */
    private boolean hasSufficientGain(Transfer transfer) {
        MemberLoad source = transfer.source();
        MemberLoad destination = transfer.destination();
        return (!source.needsRelief()
                        || destination.getLoad() <= meanLoad
                        || destination.getLoadWith(transfer.netLoad()) <= OVERLOAD_RATIO * meanLoad)
                && transfer.netLoad()
                        >= MIN_TRANSFER_RATIO * source.getLoad() * source.getWeight() / source.getContainerCount()
                && destination.getLoadWith(transfer.netLoad()) <= source.getLoad() - MIN_GAIN_RATIO * meanLoad;
    }

    private void moveContainer(ContainerPlacement container, MemberLoad source, MemberLoad destination) {
        ContainerPlacement moved = container.withTarget(destination.getMember());
        source.remove(container);
        source.recordOutgoingHandoff();
        destination.add(moved);
        moves.add(source.isSaturated() ? container.withOwner(destination.getMember()) : moved);
    }
}
