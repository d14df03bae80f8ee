package io.epochstore.server.host;

import io.epochstore.protocol.v1.peer.ContainerEntry;
import io.epochstore.server.assignment.ClusterView;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** This node's {@link Role} for one container in the coordinator's latest view, and a signal of its changes. Thread-safe. */
final class RoleWatch {
    private static final Duration FRESH_READ_TIMEOUT = Duration.ofSeconds(1);

    private final int containerId;
    private final HostContext context;

    // Guarded by this.
    private Role signalledRole = Role.NONE;
    private CompletableFuture<Boolean> change = new CompletableFuture<>();

    RoleWatch(int containerId, HostContext context) {
        this.containerId = containerId;
        this.context = context;
    }

    ContainerEntry getEntry() {
        return context.coordinator().getView().getContainer(containerId);
    }

    Role getRole() {
        return Role.of(getEntry(), context.self());
    }

    /** Returns a role that reflects every write before this call, or empty if ZooKeeper is unreachable. Blocks. */
    Optional<Role> readFreshRole() {
        CompletableFuture<ClusterView> view = context.coordinator().readFreshView();
        boolean succeeded =
                context.scheduler().awaitCompletion(view, FRESH_READ_TIMEOUT) && !view.isCompletedExceptionally();
        return succeeded ? Optional.of(getRole()) : Optional.empty();
    }

    /** Returns the role, and signals a change if it differs from that of the previous call. */
    synchronized Role updateRole() {
        Role role = getRole();
        if (role != signalledRole) {
            signalledRole = role;
            change.complete(true);
        }
        return role;
    }

    /** Completes at the first change after the latest {@link #clearChange}. */
    synchronized CompletableFuture<?> whenChanged() {
        return change;
    }

    synchronized void clearChange() {
        change = new CompletableFuture<>();
    }
}
