package io.epochstore.server.assignment;

import static io.epochstore.server.assignment.VersionMismatchException.checkVersion;

import com.google.common.collect.ImmutableSet;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Starts and undoes drains. Any member writes them directly. Thread-safe; every call blocks, and throws {@link
 * CoordinationException} if it does not complete.
 */
public final class NodeDrains {
    private final Coordinator coordinator;

    public NodeDrains(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /**
     * Excludes the current processes of {@code nodeId} and of {@code batchNodeIds} from placement, and returns when the live
     * process of {@code nodeId} has no container.
     */
    public void drainNode(String nodeId, List<String> batchNodeIds, OptionalLong expectedVersion) {
        Set<String> nodeIds =
                ImmutableSet.<String>builder().add(nodeId).addAll(batchNodeIds).build();
        long incarnation =
                coordinator.getView().getLiveMember(nodeId).getMember().getIncarnation();
        coordinator.updateAssignment(coordinator::getView, assignment -> {
            var view =
                    new ClusterView(assignment.build(), 0, coordinator.getView().registrations());
            checkDrainVersion(view, nodeIds, true, expectedVersion);
            for (String drainedId : nodeIds) {
                if (!hasDestination(
                        view, view.getLiveMember(drainedId).getMember().getIncarnation(), nodeIds)) {
                    throw new NodeUnsuitableException(describeMissingDestination(drainedId));
                }
            }
            setDraining(assignment, nodeIds, true);
        });
        ClusterView result = awaitDrain(incarnation);
        if (result.hasContainers(incarnation)) {
            throw isDraining(result, incarnation)
                    ? new CoordinationException("the drain is in effect, but " + describeMissingDestination(nodeId))
                    : new NodeUnsuitableException("the drain of node " + nodeId + " was undone");
        }
    }

    /** Lets the processes of {@code nodeId} receive containers again, unless the live one is exiting. */
    public void undrainNode(String nodeId, OptionalLong expectedVersion) {
        coordinator.updateAssignment(coordinator::getView, assignment -> {
            var view =
                    new ClusterView(assignment.build(), 0, coordinator.getView().registrations());
            if (isExiting(view.getLiveMember(nodeId).toBuilder())) {
                throw new NodeUnsuitableException("node " + nodeId + " is exiting, so its drain cannot be undone");
            }
            checkDrainVersion(view, Set.of(nodeId), false, expectedVersion);
            setDraining(assignment, Set.of(nodeId), false);
            List<Member> otherNodes = assignment.getDrainedMembersList().stream()
                    .filter(member -> !member.getNodeId().equals(nodeId))
                    .toList();
            assignment.clearDrainedMembers().addAllDrainedMembers(otherNodes);
        });
    }

    /** Drains {@code incarnation} for good. Returns when it has no container, or no other member can accept them. */
    public void drainBeforeExit(long incarnation) {
        coordinator.updateAssignment(
                coordinator::getView,
                assignment -> assignment.getMembersBuilderList().stream()
                        .filter(entry -> entry.getMember().getIncarnation() == incarnation)
                        .forEach(entry -> entry.setDraining(true).setTerminating(true)));
        var _ = awaitDrain(incarnation);
    }

    private ClusterView awaitDrain(long incarnation) {
        return coordinator.awaitCompletion(
                "drain",
                view -> !view.hasContainers(incarnation)
                        || !isDraining(view, incarnation)
                        || !hasDestination(view, incarnation, Set.of()));
    }

    /** A request that changes nothing needs no version, so the requests of one batch do not invalidate each other. */
    private static void checkDrainVersion(
            ClusterView view, Set<String> nodeIds, boolean draining, OptionalLong expectedVersion) {
        long version = nodeIds.stream()
                .map(view::getLiveMember)
                .mapToLong(entry -> entry.getMember().getIncarnation() + entry.getDrainUpdateCount())
                .sum();
        if (view.assignment().getMembersList().stream()
                .anyMatch(
                        entry -> nodeIds.contains(entry.getMember().getNodeId()) && entry.getDraining() != draining)) {
            checkVersion("the drain of " + String.join(", ", nodeIds), expectedVersion, version & Long.MAX_VALUE);
        }
    }

    private static void setDraining(Assignment.Builder assignment, Set<String> nodeIds, boolean draining) {
        assignment.getMembersBuilderList().stream()
                .filter(entry -> nodeIds.contains(entry.getMember().getNodeId()))
                .filter(entry -> entry.getDraining() != draining && !isExiting(entry))
                .forEach(entry -> entry.setDraining(draining).setDrainUpdateCount(entry.getDrainUpdateCount() + 1));
    }

    private static boolean isExiting(MemberEntry.Builder entry) {
        return entry.getTerminating() || entry.getStopped();
    }

    /** A member that has left the assignment loses its containers too. */
    private static boolean isDraining(ClusterView view, long incarnation) {
        return view.findEntry(incarnation).map(MemberEntry::getDraining).orElse(true);
    }

    /** Returns whether a member outside {@code drainedIds} can read all containers of {@code source}. */
    private static boolean hasDestination(ClusterView view, long source, Set<String> drainedIds) {
        int formatVersion = view.assignment().getContainersList().stream()
                .filter(entry -> entry.getOwner() == source)
                .mapToInt(ContainerEntry::getFormatVersion)
                .max()
                .orElse(0);
        return view.getLiveMembers().stream()
                .filter(entry -> !entry.getDraining())
                .map(MemberEntry::getMember)
                .anyMatch(member -> member.getIncarnation() != source
                        && !drainedIds.contains(member.getNodeId())
                        && member.getFormatVersion() >= formatVersion);
    }

    private static String describeMissingDestination(String nodeId) {
        return "no other node can take the containers of node " + nodeId;
    }
}
