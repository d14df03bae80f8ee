package io.epochstore.server.placement;

import io.epochstore.protocol.v1.peer.AssignmentOrBuilder;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.util.Optional;

/** The number of containers that each member's heap holds. A container in a handoff counts for both its owner and its target. */
public final class ContainerLimits {
    public static final int UNLIMITED = Integer.MAX_VALUE;

    /** A container's fixed heap of about 40 KB may take a third of the heap. A default node then holds about 4,200. */
    private static final int HEAP_BYTES_PER_CONTAINER = 120 << 10;

    private ContainerLimits() {}

    public static int computeLimit(long heapBytes) {
        return Math.clamp(heapBytes / HEAP_BYTES_PER_CONTAINER, 1, UNLIMITED);
    }

    public static int getLimit(Member member) {
        return member.getMaxContainerCount() > 0 ? member.getMaxContainerCount() : UNLIMITED;
    }

    /** Returns whether {@code member} can receive no further container. */
    public static boolean isAtLimit(Member member, AssignmentOrBuilder assignment) {
        int limit = getLimit(member);
        long incarnation = member.getIncarnation();
        return limit <= assignment.getContainersCount()
                && limit
                        <= assignment.getContainersOrBuilderList().stream()
                                .filter(entry -> entry.getOwner() == incarnation || entry.getTarget() == incarnation)
                                .count();
    }

    /** Returns a message for operators if some members accept containers, but their limits add up to fewer than all. */
    public static Optional<String> describeShortage(AssignmentOrBuilder assignment) {
        long totalLimit = assignment.getMembersList().stream()
                .filter(entry ->
                        entry.getLive() && !entry.getDraining() && entry.getExclusion() == Exclusion.NOT_EXCLUDED)
                .map(MemberEntry::getMember)
                .mapToLong(ContainerLimits::getLimit)
                .sum();
        return totalLimit == 0 || totalLimit >= assignment.getContainersCount()
                ? Optional.empty()
                : Optional.of("the heaps of the available nodes hold only " + totalLimit + " of "
                        + assignment.getContainersCount()
                        + " containers; start more nodes, or raise EPOCHSTORE_MEMORY_MB");
    }
}
