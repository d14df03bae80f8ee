package io.epochstore.server.placement;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One container in the input and output of {@link Placement}.
 *
 * @param owner the member that serves it, or {@link #NO_MEMBER}
 * @param target the member to which it is being handed off, or {@link #NO_MEMBER}
 * @param load positive, in any unit that all containers share
 * @param movable whether balancing may move it; failover and drain ignore this
 * @param formatVersion the oldest stored format of a member that may receive it
 */
public record ContainerPlacement(
        int containerId, long owner, long target, double load, boolean movable, int formatVersion) {
    public static final long NO_MEMBER = 0;

    public ContainerPlacement {
        checkArgument(load > 0 && Double.isFinite(load), "load %s is not positive and finite", load);
    }

    /** Returns the member that owns the container once its handoff, if any, completes. */
    long getEventualOwner() {
        return isMoving() ? target : owner;
    }

    boolean isMoving() {
        return target != NO_MEMBER;
    }

    ContainerPlacement withOwner(long newOwner) {
        return new ContainerPlacement(containerId, newOwner, NO_MEMBER, load, movable, formatVersion);
    }

    ContainerPlacement withTarget(long newTarget) {
        return new ContainerPlacement(containerId, owner, newTarget, load, movable, formatVersion);
    }
}
