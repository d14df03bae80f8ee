package io.epochstore.server.heartbeat;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Cancellable;
import io.grpc.Status;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Derives the health of peers from their heartbeat streams. Confined to its executor.
 *
 * <p>Silence is counted in ticks of this process and not in elapsed time, so an observer that resumes from a pause
 * suspects nobody.
 */
public final class FailureDetector {
    public static final int SILENCE_TICKS = 10;

    /** Extra time for the first heartbeat, which includes connection setup and class loading. */
    private static final int STARTUP_TICKS = 15;

    /** A process that is exiting may reset one more connection before its port refuses them. */
    private static final int IMMEDIATE_RECONNECT_COUNT = 2;

    private static final int RECONNECT_INTERVAL_TICKS = 5;

    /** The streams of a silent peer. Each connection attempt thus has this many silence timeouts to succeed. */
    private static final int MAX_CONCURRENT_STREAMS = 4;

    private final HeartbeatTransport transport;
    private final Executor executor;
    private final Runnable onChange;
    private final Map<Long, PeerMonitor> monitors = new HashMap<>();
    private int newPeerCountInTick;
    private boolean confirmationRequired;

    /** Creates a detector that runs {@code onChange} when a peer's health or a state in its heartbeat changes. */
    public FailureDetector(HeartbeatTransport transport, Executor executor, Runnable onChange) {
        this.transport = transport;
        this.executor = executor;
        this.onChange = onChange;
    }

    public PeerHealth getHealth(long incarnation) {
        PeerMonitor monitor = monitors.get(incarnation);
        if (monitor == null) {
            return PeerHealth.Missing.UNKNOWN;
        }
        if (monitor.refusing && isRefusalConfirmed(incarnation)) {
            return PeerHealth.Missing.REFUSED;
        }
        if (!monitor.health.isSilent()) {
            return monitor.health;
        }
        if (isHeardByOther(incarnation)) {
            return PeerHealth.Missing.UNREACHABLE;
        }
        return monitor.unresolved ? PeerHealth.Missing.UNRESOLVED : PeerHealth.Missing.SILENT;
    }

    /** Returns the peers whose address has refused a connection since their last heartbeat, confirmed or not. */
    public List<Long> getRefusingPeers() {
        return monitors.values().stream()
                .filter(monitor -> monitor.refusing)
                .map(monitor -> monitor.peer.getIncarnation())
                .sorted()
                .toList();
    }

    /** Sets whether the cluster has a third member, which can confirm a refusal. */
    public void setConfirmationRequired(boolean required) {
        confirmationRequired = required;
    }

    /** Returns whether the peer is alive, and not even half of the silence timeout has elapsed. */
    public boolean hasRecentHeartbeat(long incarnation) {
        PeerMonitor monitor = monitors.get(incarnation);
        return monitor != null && monitor.hasRecentHeartbeat();
    }

    /** Monitors only {@code peers}. New ones beyond {@code maxNewPeersPerTick} wait for a call in a later tick. */
    public void setMonitoredPeers(List<Member> peers, int maxNewPeersPerTick) {
        Set<Long> obsolete = new HashSet<>(monitors.keySet());
        for (Member peer : peers) {
            if (!obsolete.remove(peer.getIncarnation()) && newPeerCountInTick < maxNewPeersPerTick) {
                newPeerCountInTick++;
                var monitor = new PeerMonitor(peer);
                monitors.put(peer.getIncarnation(), monitor);
                monitor.openStream();
            }
        }
        obsolete.forEach(
                incarnation -> requireNonNull(monitors.remove(incarnation)).closeStreams());
    }

    public void onTick() {
        newPeerCountInTick = 0;
        List<PeerMonitor> alive = monitors.values().stream()
                .filter(monitor -> monitor.health instanceof PeerHealth.Alive)
                .toList();
        monitors.values().forEach(PeerMonitor::onTick);
        if (alive.stream().anyMatch(monitor -> monitor.health.isFailed())) {
            suspectOverdueMajority(alive);
        }
    }

    /** The observer's own firewall, or a wrong DNS record, refuses connections exactly as a crashed peer does. */
    private boolean isRefusalConfirmed(long incarnation) {
        return !confirmationRequired
                || hasWitness(heartbeat -> heartbeat.getRefusingPeersList().contains(incarnation));
    }

    /** Only a peer that could be the controller instead of this observer counts. */
    private boolean isHeardByOther(long incarnation) {
        return hasWitness(heartbeat -> !heartbeat.getResigned()
                && (heartbeat.getMonitorsAll()
                        ? !heartbeat.getUnheardPeersList().contains(incarnation)
                        : heartbeat.getHeardPeersList().contains(incarnation)));
    }

    private boolean hasWitness(Predicate<Heartbeat> condition) {
        return monitors.values().stream()
                .anyMatch(monitor -> monitor.hasRecentHeartbeat() && condition.test(monitor.health.heartbeat()));
    }

    /**
     * The peers of a partitioned observer time out at different ticks. Suspecting them together shows the observer that
     * it is in the minority, before it fails over the first of them.
     */
    private void suspectOverdueMajority(List<PeerMonitor> peers) {
        List<PeerMonitor> overdue =
                peers.stream().filter(PeerMonitor::isOverdue).toList();
        if (2 * overdue.size() > peers.size()) {
            overdue.forEach(monitor -> monitor.setMissing(PeerHealth.Missing.SILENT));
        }
    }

    /** Returns {@code heartbeat} without the fields that change too often to justify an immediate evaluation. */
    private static Heartbeat clearCounters(Heartbeat heartbeat) {
        Heartbeat.Builder states =
                heartbeat.toBuilder().clearMaxAppendLatencyMillis().clearReceivesAppends();

        for (HostedContainer.Builder container : states.getContainersBuilderList()) {
            container
                    .clearLoadBytesPerSecond()
                    .clearAppendCount()
                    .clearWaitMillis()
                    .getPositionBuilder()
                    .clearJournalOffset()
                    .clearLogOffset();
        }
        return states.build();
    }

    /** Timeouts and unreachable networks are a {@link ConnectException} too, and only the message has the error code. */
    public static boolean isConnectionRefused(Status status) {
        return status.getCause() instanceof ConnectException failure
                && Strings.nullToEmpty(failure.getMessage()).contains("Connection refused");
    }

    private static final class HeartbeatStream {
        private Cancellable call = () -> {};
    }

    private final class PeerMonitor {
        private final Member peer;

        /** Oldest first. The first stream to deliver a heartbeat replaces the others. */
        private final Deque<HeartbeatStream> streams = new ArrayDeque<>();

        private PeerHealth health = PeerHealth.Missing.UNKNOWN;
        private Heartbeat latestStates = Heartbeat.getDefaultInstance();
        private long silentTicks = -STARTUP_TICKS;
        private long closedStreamCount;
        private boolean refusing;
        private boolean unresolved;

        PeerMonitor(Member peer) {
            this.peer = peer;
        }

        boolean hasRecentHeartbeat() {
            return health.isAlive() && !refusing && !isOverdue();
        }

        boolean isOverdue() {
            return 2 * silentTicks > SILENCE_TICKS;
        }

        void onTick() {
            silentTicks++;
            if (silentTicks > 0 && silentTicks % SILENCE_TICKS == 0) {
                setMissing(PeerHealth.Missing.SILENT);
                // After a partition, a new connection recovers sooner than TCP retransmission does. Under congestion
                // the existing one does, so it stays open.
                openStream();
            } else if (streams.isEmpty() && (health.isAlive() || silentTicks % RECONNECT_INTERVAL_TICKS == 0)) {
                openStream();
            }
        }

        void openStream() {
            if (streams.size() == MAX_CONCURRENT_STREAMS) {
                streams.remove().call.cancel();
            }
            var stream = new HeartbeatStream();
            streams.add(stream);
            stream.call = transport.watchHeartbeats(
                    peer,
                    heartbeat -> executeIfOpen(stream, () -> onHeartbeat(stream, heartbeat)),
                    status -> executeIfOpen(stream, () -> onStreamClosed(stream, status)));
        }

        void closeStreams() {
            while (!streams.isEmpty()) {
                streams.remove().call.cancel();
            }
        }

        private void executeIfOpen(HeartbeatStream stream, Runnable action) {
            executor.execute(() -> {
                if (streams.contains(stream)) {
                    action.run();
                }
            });
        }

        private void onHeartbeat(HeartbeatStream stream, Heartbeat heartbeat) {
            if (heartbeat.getIncarnation() != peer.getIncarnation()) {
                closeStreams();
                setRefusing();
                setMissing(PeerHealth.Missing.REFUSED);
                return;
            }
            streams.remove(stream);
            closeStreams();
            streams.add(stream);
            Heartbeat states = clearCounters(heartbeat);
            boolean changed = refusing || health instanceof PeerHealth.Missing || !states.equals(latestStates);
            silentTicks = 0;
            closedStreamCount = 0;
            refusing = false;
            unresolved = false;
            latestStates = states;
            health = new PeerHealth.Alive(heartbeat);
            if (changed) {
                onChange.run();
            }
        }

        private void onStreamClosed(HeartbeatStream stream, Status status) {
            streams.remove(stream);
            unresolved = status.getCause() != null
                    && Throwables.getRootCause(status.getCause()) instanceof UnknownHostException;
            if (isConnectionRefused(status)) {
                setRefusing();
            } else if (streams.isEmpty() && ++closedStreamCount <= IMMEDIATE_RECONNECT_COUNT) {
                openStream();
            }
        }

        private void setRefusing() {
            if (!refusing) {
                refusing = true;
                onChange.run();
            }
        }

        /** Only a heartbeat disproves a crash. */
        private void setMissing(PeerHealth.Missing reason) {
            if (!health.equals(reason) && !health.equals(PeerHealth.Missing.REFUSED)) {
                health = reason;
                onChange.run();
            }
        }
    }
}
