package io.epochstore.server.placement;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The containers that one member will own once all handoffs complete. A member's load is that of its containers divided by its
 * weight, so balanced members have equal loads. Not thread-safe.
 */
final class MemberLoad {
    static final Comparator<MemberLoad> BY_LOAD =
            Comparator.comparingDouble(MemberLoad::getLoad).thenComparingLong(MemberLoad::getMember);
    static final Comparator<ContainerPlacement> BY_DESCENDING_CONTAINER_LOAD = Comparator.comparingDouble(
                    ContainerPlacement::load)
            .reversed()
            .thenComparingInt(ContainerPlacement::containerId);

    private final long member;
    private final MemberPlacement placement;
    private final NavigableSet<ContainerPlacement> containers = new TreeSet<>(BY_DESCENDING_CONTAINER_LOAD);
    private double load;
    private double penalty;
    private int incomingHandoffCount;
    private int outgoingHandoffCount;

    MemberLoad(long member, MemberPlacement placement) {
        this.member = member;
        this.placement = placement;
    }

    boolean isCongested() {
        return placement.availability() == Availability.CONGESTED || isSaturated();
    }

    boolean isSaturated() {
        return placement.availability() == Availability.SATURATED;
    }

    /** Returns whether the member is slow now, and has less capacity than the others. */
    boolean needsRelief() {
        return isCongested() && !hasFullWeight();
    }

    Availability getAvailability() {
        return placement.availability();
    }

    int getFormatVersion() {
        return placement.formatVersion();
    }

    Uptime getUptime() {
        return placement.uptime();
    }

    boolean isWarm() {
        return getUptime().compareTo(Uptime.COLD) < 0;
    }

    boolean isStarting() {
        return getUptime() == Uptime.STARTING;
    }

    double getWeight() {
        return placement.weight();
    }

    boolean hasFullWeight() {
        return getWeight() >= 1;
    }

    long getMember() {
        return member;
    }

    /** Returns the load by which members are compared, which includes the penalty of a new process. */
    double getLoad() {
        return getLoadWith(0);
    }

    /** Returns what {@link #getLoad} would be with containers of {@code addedLoad}, which may be negative. */
    double getLoadWith(double addedLoad) {
        return (load + addedLoad) / getWeight() + penalty;
    }

    double getMeasuredLoad() {
        return load / getWeight();
    }

    void addPenalty(double penaltyLoad) {
        penalty += penaltyLoad;
    }

    int getContainerCount() {
        return containers.size();
    }

    double getMaxContainerLoad() {
        return containers.isEmpty() ? 0 : containers.first().load();
    }

    boolean isMostLoadedContainer(ContainerPlacement container) {
        return containers.first().equals(container);
    }

    int getIncomingHandoffCount() {
        return incomingHandoffCount;
    }

    /** Returns how many more handoffs to this member may start now. An empty member, whose JVM is likely cold, starts with one. */
    int getHandoffCapacity() {
        int ownedCount = containers.size() - incomingHandoffCount;
        return Math.clamp(
                Math.min(1 + ownedCount, Placement.MAX_INCOMING_HANDOFFS) - incomingHandoffCount,
                0,
                getFreeContainerCount());
    }

    boolean canReceive(ContainerPlacement container) {
        return getFormatVersion() >= container.formatVersion() && isBelowLimit();
    }

    boolean isBelowLimit() {
        return getFreeContainerCount() > 0;
    }

    /** An outgoing container stays open until its handoff completes, and remains if that fails. */
    private int getFreeContainerCount() {
        return Math.max(0, placement.maxContainerCount() - containers.size() - outgoingHandoffCount);
    }

    /** Returns the containers that balancing may move to {@code destination} now, by descending load. */
    List<ContainerPlacement> getMovableContainers(MemberLoad destination) {
        if (outgoingHandoffCount >= Placement.MAX_OUTGOING_HANDOFFS) {
            return List.of();
        }
        return containers.stream()
                .filter(container -> container.movable() && !container.isMoving())
                .filter(container -> container.formatVersion() <= destination.getFormatVersion())
                .toList();
    }

    void add(ContainerPlacement container) {
        containers.add(container);
        load += container.load();
        if (container.isMoving()) {
            incomingHandoffCount++;
        }
    }

    void recordOutgoingHandoff() {
        outgoingHandoffCount++;
    }

    /** Removes {@code container}, which is not moving. */
    void remove(ContainerPlacement container) {
        containers.remove(container);
        load -= container.load();
    }
}
