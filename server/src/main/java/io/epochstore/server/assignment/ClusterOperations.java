package io.epochstore.server.assignment;

import static io.epochstore.server.assignment.VersionMismatchException.checkVersion;
import static io.epochstore.server.placement.ContainerPlacement.NO_MEMBER;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.protocol.v1.peer.MemberEntry;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An operator's changes to the assignment. Any member writes them directly. Thread-safe; every call blocks, and throws
 * {@link CoordinationException} if it does not complete.
 */
public final class ClusterOperations {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(25);
    private static final int MAX_WRITE_ATTEMPTS = 100;

    private final Coordinator coordinator;

    public ClusterOperations(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Hands a container off to {@code targetNodeId}, pins it there, and returns when that node serves it. */
    public void moveContainer(int containerId, String targetNodeId, OptionalLong expectedEpoch) {
        MemberEntry member = getLiveMember(targetNodeId);
        if (member.getDraining()) {
            throw new NodeNotFoundException("node " + targetNodeId + " is draining and accepts no container");
        }
        long target = member.getMember().getIncarnation();
        String description = "move of container " + containerId + " to node " + targetNodeId;
        Supplier<ClusterView> settledView =
                () -> awaitView(description, view -> isSettled(view.getContainer(containerId)));
        updateAssignment(settledView, assignment -> {
            if (assignment.getContainers(containerId).getOwner() != target) {
                checkVersion(
                        "container " + containerId,
                        expectedEpoch,
                        assignment.getContainers(containerId).getEpoch());
                assignment.getContainersBuilder(containerId).setTarget(target).setPinned(true);
            }
        });
        ClusterView result = awaitView(description, view -> {
            ContainerEntry entry = view.getContainer(containerId);
            return entry.getServing() && entry.getTarget() != target;
        });
        if (result.getContainer(containerId).getOwner() != target) {
            throw new CoordinationException(description + " was cancelled because the target failed");
        }
    }

    /** Excludes the current process of {@code nodeId} from placement, and returns when it has no container. */
    public void drainNode(String nodeId, OptionalLong expectedIncarnation) {
        long incarnation = getLiveMember(nodeId).getMember().getIncarnation();
        checkVersion("node " + nodeId, expectedIncarnation, incarnation);
        if (!hasDestination(coordinator.getView(), incarnation) || !drainMember(incarnation)) {
            throw new NodeNotFoundException("no live node can accept the containers of node " + nodeId);
        }
    }

    /** Drains {@code incarnation}, and returns false as soon as no other member can accept its containers. */
    public boolean drainMember(long incarnation) {
        updateAssignment(
                coordinator::getView,
                assignment -> assignment.getMembersBuilderList().stream()
                        .filter(entry -> entry.getMember().getIncarnation() == incarnation)
                        .forEach(entry -> entry.setDraining(true)));
        return !awaitView("drain", view -> !view.hasContainers(incarnation) || !hasDestination(view, incarnation))
                .hasContainers(incarnation);
    }

    /** Returns when the setting is stored. Each owner applies it when its watch fires. */
    public void setRetentionPaused(boolean paused, long expectedVersion) {
        updateAssignment(coordinator::getView, assignment -> {
            long version = assignment.getRetentionPausedUpdateCount() + 1;
            boolean alreadyApplied = expectedVersion > 0 && assignment.getRetentionPaused() == paused;
            if (!alreadyApplied) {
                checkVersion("the retention pause", OptionalLong.of(expectedVersion), version);
            }
            assignment.setRetentionPaused(paused).setRetentionPausedUpdateCount(version);
        });
    }

    private static boolean isSettled(ContainerEntry entry) {
        return entry.getServing() && entry.getTarget() == NO_MEMBER;
    }

    private static boolean hasDestination(ClusterView view, long source) {
        return view.getLiveMembers().stream()
                .anyMatch(entry -> !entry.getDraining() && entry.getMember().getIncarnation() != source);
    }

    private MemberEntry getLiveMember(String nodeId) {
        return coordinator.getView().getLiveMembers().reversed().stream()
                .filter(entry -> entry.getMember().getNodeId().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new NodeNotFoundException("no live node has the id " + nodeId));
    }

    private ClusterView awaitView(String description, Predicate<ClusterView> condition) {
        return coordinator
                .awaitView(condition, COMPLETION_TIMEOUT)
                .orElseThrow(() -> new CoordinationException(
                        description + " did not complete in " + COMPLETION_TIMEOUT.toSeconds() + " s"));
    }

    private void updateAssignment(Supplier<ClusterView> views, Consumer<Assignment.Builder> change) {
        for (int attempt = 0; attempt < MAX_WRITE_ATTEMPTS; attempt++) {
            ClusterView view = views.get();
            Assignment.Builder next = view.assignment().toBuilder();
            change.accept(next);
            try {
                CompletableFuture<Boolean> written = coordinator.compareAndSetAssignment(view, next.build());
                if (requireNonNull(Uninterruptibles.getUninterruptibly(written, WRITE_TIMEOUT))) {
                    return;
                }
            } catch (ExecutionException | TimeoutException failure) {
                throw new CoordinationException("ZooKeeper is unreachable", failure);
            }
        }
        throw new CoordinationException(
                "the assignment changed during each of " + MAX_WRITE_ATTEMPTS + " write attempts");
    }
}
