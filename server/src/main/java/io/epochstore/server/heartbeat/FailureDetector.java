package io.epochstore.server.heartbeat;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.grpc.Status;
import java.net.ConnectException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the health of peers from their heartbeats. Confined to its executor.
 *
 * <p>A failed stream may be the observer's own fault, so a peer has failed only if a second source agrees: another monitor has
 * lost it too, or it does not answer through ZooKeeper. A peer that does answer there is alive, unless two monitors have lost it
 * and it hears no peer itself. Congestion stalls some connections of a peer, whereas a partition or a hung event loop stalls all.
 *
 * <p>Silence is counted in ticks of this process and not in elapsed time, so an observer that resumes from a pause
 * suspects nobody.
 */
public final class FailureDetector {
    public static final int SILENCE_TICKS = 10;

    private final HeartbeatTransport transport;
    private final HeartbeatRelay relay;
    private final Executor executor;
    private final Runnable onChange;
    private final Map<Long, StreamMonitor> streams = new TreeMap<>();
    private final Map<Long, RelayMonitor> relays = new TreeMap<>();
    private final Set<Long> initiallySilentPeers = new HashSet<>();
    private int newPeerCountInTick;

    /** The peers that other monitors have lost, or null after any change of a stream. */
    private @Nullable Set<Long> confirmedLosses;

    /** Creates a detector that runs {@code onChange} when a peer's health or a state in its heartbeat may have changed. */
    public FailureDetector(HeartbeatTransport transport, HeartbeatRelay relay, Executor executor, Runnable onChange) {
        this.transport = transport;
        this.relay = relay;
        this.executor = executor;
        this.onChange = () -> {
            confirmedLosses = null;
            onChange.run();
        };
    }

    /** Timeouts and unreachable networks are a {@link ConnectException} too, and only the message has the error code. */
    public static boolean isConnectionRefused(Status status) {
        return status.getCause() instanceof ConnectException failure
                && Strings.nullToEmpty(failure.getMessage()).contains("Connection refused");
    }

    public PeerHealth getHealth(long incarnation) {
        StreamMonitor stream = streams.get(incarnation);
        if (stream == null) {
            return PeerHealth.Missing.UNKNOWN;
        }
        PeerHealth health = stream.getHealth();
        if (!health.isFailed() || stream.isReplaced()) {
            return health;
        }
        Optional<RelayMonitor> relayed = Optional.ofNullable(relays.get(incarnation));
        if (health == PeerHealth.Missing.REFUSED
                && relayed.filter(RelayMonitor::isUnregistered).isPresent()) {
            // One poll must suffice, since a connection that the witness's writes keep breaking completes few.
            return health;
        }
        Optional<Heartbeat> answer = relayed.flatMap(RelayMonitor::getAnswer);
        boolean congested =
                health.isSilent() && answer.filter(Heartbeat::getHearsPeer).isPresent();
        if (relayed.filter(RelayMonitor::isSilent).isPresent() || (!congested && isLostByAnotherMonitor(incarnation))) {
            return health;
        }
        return answer.<PeerHealth>map(PeerHealth.Alive::new).orElse(PeerHealth.Missing.UNKNOWN);
    }

    /** Returns the incarnations of the monitored peers, in ascending order. All others are {@code UNKNOWN}. */
    public Set<Long> getMonitoredPeers() {
        return Collections.unmodifiableSet(streams.keySet());
    }

    /** Returns whether any stream has recently delivered a heartbeat. */
    public boolean hearsPeer() {
        return streams.values().stream().anyMatch(StreamMonitor::hasRecentHeartbeat);
    }

    /** Returns the peers whose stream is refused or overdue, in ascending order. */
    public List<Long> getLostPeers() {
        return streams.values().stream()
                .filter(StreamMonitor::isLost)
                .map(stream -> stream.getPeer().getIncarnation())
                .toList();
    }

    /** Returns whether the peer was lost at the last tick. */
    public boolean isPolled(long incarnation) {
        return relays.containsKey(incarnation);
    }

    /** Returns whether more peers answer only through ZooKeeper than directly, so that the fault is probably the observer's. */
    public boolean suspectsSelf() {
        return relays.values().stream()
                        .filter(relayed -> relayed.getAnswer().isPresent())
                        .count()
                > getWorkingStreams().size();
    }

    /** Records that this process has already waited for {@code incarnation}, before it monitors it. A second source must still agree. */
    public void recordEarlierSilence(long incarnation) {
        initiallySilentPeers.add(incarnation);
    }

    /** Monitors only {@code peers}. New ones beyond {@code maxNewPeersPerTick} wait for a call in a later tick. */
    public void setMonitoredPeers(List<Member> peers, int maxNewPeersPerTick) {
        confirmedLosses = null;
        Set<Long> obsolete = new HashSet<>(streams.keySet());
        for (Member peer : peers) {
            if (!obsolete.remove(peer.getIncarnation()) && newPeerCountInTick < maxNewPeersPerTick) {
                newPeerCountInTick++;
                var stream = new StreamMonitor(peer, transport, executor, onChange);
                streams.put(peer.getIncarnation(), stream);
                if (initiallySilentPeers.remove(peer.getIncarnation())) {
                    stream.expireSilenceTimeout();
                }
                stream.openStream();
            }
        }
        for (long incarnation : obsolete) {
            requireNonNull(streams.remove(incarnation)).closeStreams();
            relays.remove(incarnation);
        }
    }

    /**
     * Counts a peer that has sent no heartbeat yet as lost if another monitor has lost it, so that a new controller does not
     * restart that monitor's timeout. A second source must still agree. Only the controller may call this, because the
     * loss that a standby had adopted would confirm the controller's own.
     */
    public void adoptReportedLosses() {
        collectReportedLosses(getWorkingStreams()).stream()
                .filter(streams::containsKey)
                .forEach(incarnation -> requireNonNull(streams.get(incarnation)).adoptLoss());
    }

    /** Repeats each poll through ZooKeeper that has failed, without waiting for the next tick. */
    public void repeatFailedPolls() {
        relays.values().stream().filter(RelayMonitor::hasPollFailed).forEach(RelayMonitor::startPoll);
    }

    public void onTick() {
        newPeerCountInTick = 0;
        confirmedLosses = null;
        streams.forEach((incarnation, stream) -> {
            stream.onTick();
            if (stream.isLost()) {
                relays.computeIfAbsent(incarnation, _ -> new RelayMonitor(stream.getPeer(), relay, executor, onChange))
                        .startPoll();
            } else {
                relays.remove(incarnation);
            }
        });
    }

    private boolean isLostByAnotherMonitor(long incarnation) {
        if (confirmedLosses == null) {
            confirmedLosses = collectConfirmedLosses();
        }
        return confirmedLosses.contains(incarnation);
    }

    /** Two monitors on the smaller side of a partition would agree about everyone else, so they do not count. */
    private Set<Long> collectConfirmedLosses() {
        List<StreamMonitor> working = getWorkingStreams();
        return 2 * working.size() < streams.size() ? Set.of() : collectReportedLosses(working);
    }

    private static Set<Long> collectReportedLosses(List<StreamMonitor> monitors) {
        return monitors.stream()
                .flatMap(other -> other.getHealth().heartbeat().getLostPeersList().stream())
                .collect(Collectors.toSet());
    }

    private List<StreamMonitor> getWorkingStreams() {
        return streams.values().stream()
                .filter(StreamMonitor::hasRecentHeartbeat)
                .toList();
    }
}
