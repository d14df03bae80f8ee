package io.epochstore.server.placement;

/** What placement may do with a live member. A member that has no availability is failed. */
public enum Availability {
    /** Keeps its containers and receives more. */
    ACCEPTING,
    /** Its appends or store requests are slow. Balancing only relieves it, and failover and drain prefer other members. */
    CONGESTED,
    /** Keeps its containers, is not balanced, and receives more only if no member is accepting or congested. */
    DEGRADED,
    /** Its queue is too long for a handoff, so balancing relieves it by failover. It receives containers as if {@link #DEGRADED}. */
    SATURATED,
    /** As {@link #DEGRADED}, but a container has just stalled there, so it receives only those that have no owner. */
    STALLED,
    /** Hands off its containers and receives none. */
    DRAINING;

    /** Returns whether failover and drain may choose the member although there are others. */
    public boolean isDestination() {
        return this == ACCEPTING || this == CONGESTED;
    }
}
