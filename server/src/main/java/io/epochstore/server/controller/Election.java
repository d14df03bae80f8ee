package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.server.controller.MemberStateMachine.Suspicion;
import io.epochstore.server.heartbeat.FailureDetector;
import io.epochstore.server.heartbeat.PeerHealth;
import java.util.Optional;

/**
 * The rules by which a member replaces the controller. The claim is a compare-and-set of the assignment, so it has one
 * winner, fences the old controller's writes, and does not wait for a session to expire. Not thread-safe.
 */
final class Election {
    private final MembershipPolicy membership;

    /** A claim counts as a heartbeat of its author. Otherwise members that cannot hear each other would claim in turn. */
    private final Timer gracePeriod = new Timer();

    private long observedController;
    private boolean wasLive = true;

    Election(MembershipPolicy membership) {
        this.membership = membership;
    }

    static boolean mayControl(PeerHealth health) {
        return !health.isFailed() && !health.heartbeat().getResigned();
    }

    /** Gives {@code controller} no grace period, because the observer has already waited for it. */
    void recordEarlierSilence(long controller) {
        observedController = controller;
    }

    void observeController(Observation cluster) {
        // A member that returns from a partition still holds the silences of that partition.
        boolean isLive = cluster.view().isLive(cluster.self());
        boolean hasReturned = isLive && !wasLive;
        wasLive = isLive;
        if (hasReturned || cluster.getController() != observedController) {
            observedController = cluster.getController();
            gracePeriod.extendDeadline(
                    ClusterAgent.TICK_INTERVAL.multipliedBy(FailureDetector.SILENCE_TICKS), cluster.nowNanos());
        }
    }

    /** Returns whether the observer, which is not the controller, may replace the controller. */
    boolean mayClaim(Observation cluster) {
        Optional<Member> controller = cluster.view().findMember(cluster.getController());
        if (controller.isEmpty() || cluster.hasExited(controller.get()) || cluster.hasOlderFormat(controller.get())) {
            return true;
        }
        return switch (cluster.getHealth(cluster.getController())) {
            case PeerHealth.Missing.UNKNOWN -> false;
            case PeerHealth.Missing.REFUSED -> true;
            case PeerHealth.Missing.SILENT ->
                !gracePeriod.isRunning(cluster.nowNanos())
                        && membership.isConfirmed(Suspicion.SILENCE, controller.get(), cluster);
            case PeerHealth.Alive health -> !mayControl(health) && mayControl(cluster.getHealth(cluster.self()));
        };
    }
}
