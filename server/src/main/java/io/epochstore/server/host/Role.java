package io.epochstore.server.host;

import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Member;

/** What the assignment requires of one member for one container. */
enum Role {
    /** Opens the container and serves it. */
    OWNER,
    /** Prefetches the container, requests a handoff from the owner, and opens it. */
    TARGET,
    /** Keeps an open instance but opens none: a handoff is pending, or the container has no owner. */
    INCUMBENT,
    /** Closes its instance. */
    NONE;

    static Role of(ContainerEntry entry, Member member) {
        if (entry.getTarget() == member.getIncarnation()) {
            return TARGET;
        }
        if (entry.getOwner() == member.getIncarnation()) {
            return entry.getTarget() == NO_MEMBER ? OWNER : INCUMBENT;
        }
        return entry.getOwner() == NO_MEMBER ? INCUMBENT : NONE;
    }

    boolean mayOpen() {
        return this == OWNER || this == TARGET;
    }
}
