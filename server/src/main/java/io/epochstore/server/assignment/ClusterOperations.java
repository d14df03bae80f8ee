package io.epochstore.server.assignment;

import static io.epochstore.server.assignment.VersionMismatchException.checkVersion;
import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;

import com.google.common.collect.Comparators;
import io.epochstore.protocol.v1.peer.AssignmentOrBuilder;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.EpochPosition;
import io.epochstore.protocol.v1.peer.Exclusion;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreIdentity;
import io.epochstore.server.placement.ContainerLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * An operator's changes to the assignment. Any member writes them directly. Thread-safe; every call blocks, and throws
 * {@link CoordinationException} if it does not complete.
 */
public final class ClusterOperations {
    private static final Duration REOPEN_TIMEOUT = Duration.ofSeconds(10);

    private final Coordinator coordinator;

    public ClusterOperations(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Hands a container off to {@code targetNodeId}, pins it there, and returns when that node serves it. */
    public void moveContainer(int containerId, String targetNodeId, OptionalLong expectedEpoch) {
        MemberEntry member = coordinator.getView().getLiveMember(targetNodeId);
        checkTarget(member);
        long target = member.getMember().getIncarnation();
        String description = "move of container " + containerId + " to node " + targetNodeId;
        Supplier<ClusterView> settledView =
                () -> coordinator.awaitCompletion(description, view -> isSettled(view.getContainer(containerId)));
        coordinator.updateAssignment(settledView, assignment -> {
            if (assignment.getContainers(containerId).getOwner() != target) {
                checkVersion(
                        "container " + containerId,
                        expectedEpoch,
                        assignment.getContainers(containerId).getEpoch());
                // The failover for which this move has waited may have been that of its target.
                checkTarget(assignment.getMembersList().stream()
                        .filter(entry -> entry.getLive() && entry.getMember().equals(member.getMember()))
                        .findFirst()
                        .orElseThrow(() -> new NodeUnsuitableException("node " + targetNodeId + " has failed")));
                if (ContainerLimits.isAtLimit(member.getMember(), assignment)) {
                    throw new NodeUnsuitableException(
                            "node %s has the %s containers that its heap holds, and accepts no more"
                                    .formatted(targetNodeId, ContainerLimits.getLimit(member.getMember())));
                }
                setTarget(assignment.getContainersBuilder(containerId), member.getMember());
            }
        });
        ClusterView result = coordinator.awaitCompletion(description, view -> {
            ContainerEntry entry = view.getContainer(containerId);
            return entry.getServing() && entry.getTarget() != target;
        });
        if (result.getContainer(containerId).getOwner() != target) {
            throw new CoordinationException(description + " was cancelled because the target failed");
        }
    }

    /**
     * Discards all committed positions, which state what the store must contain.
     *
     * @param unreachableBuckets the indexes of the added buckets that are accepted with the content that they have when they
     *     next answer
     */
    public void acceptRestore(StoreIdentity storeAttributes, List<Integer> unreachableBuckets, long expectedVersion) {
        coordinator.updateAssignment(coordinator::getView, assignment -> {
            checkRestoreVersion(assignment, expectedVersion);
            assignment
                    .setRestoreCount(expectedVersion)
                    .clearAcceptedUnreachableBuckets()
                    .addAllAcceptedUnreachableBuckets(unreachableBuckets);
            if (assignment.hasStoreIdentity()) {
                assignment
                        .getStoreIdentityBuilder()
                        .clearCreationTimesMillis()
                        .clearEndpointHashes()
                        .clearBucketNames()
                        .mergeFrom(storeAttributes);
            }
            assignment
                    .getContainersBuilderList()
                    .forEach(entry -> entry.clearEpoch()
                            .clearServing()
                            .clearTarget()
                            .clearHint()
                            .clearFormatVersion());
        });
    }

    /** Throws {@link VersionMismatchException} unless {@code expectedVersion} is the next restore count. */
    public static void checkRestoreVersion(AssignmentOrBuilder assignment, long expectedVersion) {
        checkVersion("the restore count", OptionalLong.of(expectedVersion), assignment.getRestoreCount() + 1);
    }

    /** Records that the acceptance that led to {@code restoreCount} covers no further restore of bucket {@code index}. */
    public void completeAcceptance(int index, long restoreCount) {
        coordinator.updateAssignment(coordinator::getView, assignment -> {
            List<Integer> remaining = assignment.getAcceptedUnreachableBucketsList().stream()
                    .filter(other -> other != index || assignment.getRestoreCount() != restoreCount)
                    .toList();
            assignment.clearAcceptedUnreachableBuckets().addAllAcceptedUnreachableBuckets(remaining);
        });
    }

    /** Blocks until every container serves after an accepted restore, or a timeout elapses. */
    public void awaitReopening() {
        var _ = coordinator.awaitView(
                view -> view.assignment().getContainersList().stream().allMatch(ContainerEntry::getServing),
                REOPEN_TIMEOUT);
    }

    /** Records that {@code incarnation} has stopped at {@code positions}, by container id, unless the assignment has later ones. */
    public void recordStop(long incarnation, Map<Integer, EpochPosition> positions) {
        coordinator.updateAssignment(coordinator::getView, assignment -> {
            assignment.getMembersBuilderList().stream()
                    .filter(entry -> entry.getMember().getIncarnation() == incarnation)
                    .forEach(entry -> entry.setDraining(true).setStopped(true));
            positions.forEach((containerId, position) -> {
                ContainerEntry.Builder entry = assignment.getContainersBuilder(containerId);
                entry.setHint(Comparators.max(entry.getHint(), position, EpochPositions.ORDER));
            });
        });
    }

    private static void checkTarget(MemberEntry target) {
        String node = "node " + target.getMember().getNodeId();
        if (target.getDraining()) {
            throw new NodeUnsuitableException(node + " is draining and accepts no container");
        }
        if (target.getExclusion() != Exclusion.NOT_EXCLUDED) {
            throw new NodeUnsuitableException(node + " is excluded and accepts no container");
        }
        if (target.getSuspected()) {
            throw new NodeUnsuitableException(
                    node + " has recently failed to commit, and accepts no container during its backoff");
        }
    }

    private static void setTarget(ContainerEntry.Builder entry, Member target) {
        if (target.getFormatVersion() < entry.getFormatVersion()) {
            throw new NodeUnsuitableException("node %s has stored format %s, and the container needs format %s"
                    .formatted(target.getNodeId(), target.getFormatVersion(), entry.getFormatVersion()));
        }
        entry.setTarget(target.getIncarnation()).setPinned(true).setFormatVersion(target.getFormatVersion());
    }

    private static boolean isSettled(ContainerEntry entry) {
        return entry.getServing() && entry.getTarget() == NO_MEMBER;
    }
}
