package io.epochstore.server.controller;

import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.protocol.v1.peer.StoreHealth;
import io.epochstore.runtime.CoalescingTask;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.assignment.ClusterView;
import io.epochstore.server.assignment.Coordinator;
import io.epochstore.server.heartbeat.FailureDetector;
import io.epochstore.server.heartbeat.HeartbeatTransport;
import io.epochstore.server.heartbeat.PeerHealth;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one member's share of cluster management on one thread: failure detection, election and, while elected, the
 * controller. Its tick is the node's only periodic timer for cluster work.
 */
public final class ClusterAgent implements AutoCloseable {
    /** The unit of every duration that is counted in ticks. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(200);

    private static final Logger LOG = LoggerFactory.getLogger(ClusterAgent.class);
    private static final int HEARTBEAT_INTERVAL_TICKS = 2;

    private final long self;
    private final Coordinator coordinator;
    private final LocalMember localMember;
    private final Environment environment;
    private final SerialExecutor executor;
    private final CoalescingTask evaluationTask =
            new CoalescingTask(this::executeUnlessClosed, this::evaluateCluster, ClusterAgent::logDefect);
    private final CoalescingTask heartbeatTask =
            new CoalescingTask(this::executeUnlessClosed, this::publishHeartbeat, ClusterAgent::logDefect);
    private final CoalescingTask tickTask =
            new CoalescingTask(this::executeUnlessClosed, this::runTick, ClusterAgent::logDefect);
    private final FailureDetector detector;
    private final Controller controller;
    private PeerHealth ownHealth = PeerHealth.Missing.UNKNOWN;
    private long tickCount;
    private boolean closed;

    /** The last tick at which this member had no reason to replace the controller. */
    private long controllerValidTick;

    private volatile boolean writeInProgress;

    /** The node on whose behalf the agent runs. Called on the agent's thread. */
    public interface LocalMember {
        /** Advances the timers that count ticks, and returns whether a state in the heartbeat has changed. */
        boolean onTick(boolean peerSuspectsStore);

        /** Sends the node's current state to the members that monitor it, and returns that state. */
        Heartbeat publishHeartbeat();
    }

    public ClusterAgent(
            Member self,
            Coordinator coordinator,
            HeartbeatTransport transport,
            LocalMember localMember,
            Environment environment) {
        this.environment = environment;
        this.executor = environment.scheduler().newSerialExecutor();
        this.self = self.getIncarnation();
        this.coordinator = coordinator;
        this.localMember = localMember;
        this.detector = new FailureDetector(transport, this::executeUnlessClosed, evaluationTask::schedule);
        this.controller = new Controller(this.self);
    }

    public void start() {
        heartbeatTask.schedule();
        coordinator.addListener(_ -> evaluationTask.schedule());
        tickTask.schedule();
    }

    /** Publishes a heartbeat now, because a state in it has changed. Thread-safe. */
    public void requestHeartbeat() {
        heartbeatTask.schedule();
    }

    @Override
    public void close() {
        environment
                .scheduler()
                .await(CompletableFuture.runAsync(
                        () -> {
                            detector.setMonitoredPeers(List.of(), 0);
                            closed = true;
                        },
                        executor));
    }

    private void executeUnlessClosed(Runnable action) {
        executor.execute(() -> {
            if (!closed) {
                action.run();
            }
        });
    }

    private void runTick() {
        try {
            onTick();
        } finally {
            executor.schedule(TICK_INTERVAL, tickTask::schedule);
        }
    }

    private void onTick() {
        tickCount++;
        coordinator.onTick();
        boolean stateChanged = localMember.onTick(isStoreSuspectedByPeer());
        detector.onTick();
        if (stateChanged || tickCount % HEARTBEAT_INTERVAL_TICKS == 0) {
            publishHeartbeat();
        } else if (coordinator.getView().assignment().getController() != self) {
            evaluateCluster();
        }
    }

    private void publishHeartbeat() {
        ownHealth = new PeerHealth.Alive(localMember.publishHeartbeat());
        evaluateCluster();
    }

    private PeerHealth getHealth(long member) {
        return member == self ? ownHealth : detector.getHealth(member);
    }

    private boolean isStoreSuspectedByPeer() {
        return coordinator.getView().getLiveMembers().stream()
                .map(entry -> detector.getHealth(entry.getMember().getIncarnation()))
                .anyMatch(health -> health.hasStoreHealth(StoreHealth.SUSPECT, StoreHealth.UNREACHABLE));
    }

    private void evaluateCluster() {
        boolean mayWrite = !writeInProgress && !coordinator.isStale();
        ClusterView view = coordinator.getView();
        detector.setMonitoredPeers(
                Election.selectMonitoredPeers(view, self), Election.getMaxNewPeersPerTick(view, self));
        boolean controls = shouldControl(view);
        boolean observes = controls || Election.isControllerOrStandby(view, self);
        coordinator.setRegistrationsWatched(observes || !Election.isSuccessor(view, self));
        if (controls && mayWrite && view.hasRegistrations()) {
            controller
                    .planAssignment(view, this::getHealth, environment.clock().nanoTime())
                    .ifPresent(next -> writeAssignment(view, next));
        } else {
            controller.observeCluster(view, this::getHealth, environment.clock().nanoTime());
        }
    }

    private boolean shouldControl(ClusterView view) {
        long current = view.assignment().getController();
        if (current == self
                || !controller.mayClaim(
                        view, this::getHealth, environment.clock().nanoTime())) {
            controllerValidTick = tickCount;
            return current == self;
        }
        return tickCount - controllerValidTick >= Election.getClaimDelayTicks(view, self, this::getHealth);
    }

    private void writeAssignment(ClusterView view, Assignment next) {
        writeInProgress = true;
        Futures.addCallback(
                coordinator.compareAndSetAssignment(view, next),
                written -> {
                    writeInProgress = false;
                    evaluationTask.schedule();
                    if (written) {
                        logMembershipChanges(view, next);
                    }
                },
                _ -> writeInProgress = false);
    }

    private static void logDefect(Throwable defect) {
        LOG.error("Cluster task failed", defect);
    }

    private void logMembershipChanges(ClusterView previous, Assignment next) {
        if (previous.assignment().getController() != self) {
            LOG.info("This node is now the controller");
        }
        logDampingChange(
                "missing heartbeats",
                previous.assignment().getSilenceFailoverDamped(),
                next.getSilenceFailoverDamped());
        logDampingChange(
                "an unreachable store", previous.assignment().getStoreFailoverDamped(), next.getStoreFailoverDamped());
        Set<Member> removed = previous.getLiveMembers().stream()
                .map(MemberEntry::getMember)
                .collect(Collectors.toCollection(HashSet::new));
        for (MemberEntry entry : next.getMembersList()) {
            if (entry.getLive() && !removed.remove(entry.getMember())) {
                LOG.info("Node {} is live", entry.getMember().getNodeId());
            }
        }
        removed.forEach(member -> LOG.info("Node {} is no longer live", member.getNodeId()));
    }

    private static void logDampingChange(String cause, boolean wasDamped, boolean damped) {
        if (damped && !wasDamped) {
            LOG.warn(
                    "Failover for {} is damped by up to {} s, because suspected nodes repeatedly recovered",
                    cause,
                    SuspicionHistory.DAMPED_DELAY.toSeconds());
        } else if (wasDamped && !damped) {
            LOG.info("Failover for {} is no longer damped", cause);
        }
    }
}
