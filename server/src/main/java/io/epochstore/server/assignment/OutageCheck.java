package io.epochstore.server.assignment;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Tells a starting node whether clients may be waiting for it. A wrong result costs only time. */
public final class OutageCheck {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_POLL_COUNT = 4;

    private OutageCheck() {}

    /**
     * Connects {@code coordinator}, and returns whether its cluster has served before, and now has a container without a live owner or
     * no controller that answers. Returns false if ZooKeeper is unreachable. Blocks.
     */
    public static boolean isClusterDown(Coordinator coordinator, Scheduler scheduler) {
        var connected = new CompletableFuture<Boolean>();
        coordinator.addConnectionListener(() -> connected.complete(true));
        coordinator.connect();
        if (!coordinator.isConnected()) {
            scheduler.awaitCompletion(connected, CONNECT_TIMEOUT);
        }
        try {
            ClusterView view = scheduler.await(coordinator.readFreshView());
            if (view.assignment().getContainersList().stream().noneMatch(entry -> entry.getEpoch() > 0)) {
                return false;
            }
            return view.assignment().getContainersList().stream().anyMatch(entry -> !view.isLive(entry.getOwner()))
                    || view.findMember(view.assignment().getController())
                            .filter(controller -> answersPoll(controller, coordinator, scheduler))
                            .isEmpty();
        } catch (CoordinationException _) {
            return false;
        }
    }

    /** A crashed process keeps its registration until its session expires. */
    private static boolean answersPoll(Member member, Coordinator coordinator, Scheduler scheduler) {
        Optional<Heartbeat> first = scheduler.await(coordinator.pollHeartbeat(member));
        for (int pollCount = 0; first.isPresent() && pollCount < MAX_POLL_COUNT; pollCount++) {
            scheduler.sleep(POLL_INTERVAL);
            if (scheduler
                    .await(coordinator.pollHeartbeat(member))
                    .filter(heartbeat -> heartbeat.getSequence() > first.get().getSequence())
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }
}
