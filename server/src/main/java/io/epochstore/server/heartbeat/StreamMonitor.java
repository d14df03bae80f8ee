package io.epochstore.server.heartbeat;

import static io.epochstore.server.heartbeat.FailureDetector.SILENCE_TICKS;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.HostedContainer;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Cancellable;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/** Keeps a heartbeat stream from one peer open. Confined to the detector's executor. */
final class StreamMonitor {
    /** Extra time for the first heartbeat, which includes connection setup and class loading. */
    private static final int STARTUP_TICKS = 15;

    /** A process that is exiting may reset one more connection before its port refuses them. */
    private static final int IMMEDIATE_RECONNECT_COUNT = 2;

    private static final int LOST_TICKS = SILENCE_TICKS / 2 + 1;
    private static final int RECONNECT_INTERVAL_TICKS = 5;

    /** The streams of a silent peer. Each connection attempt thus has this many silence timeouts to succeed. */
    private static final int MAX_CONCURRENT_STREAMS = 4;

    private final Member peer;
    private final HeartbeatTransport transport;
    private final Executor executor;
    private final Runnable onChange;

    /** Oldest first. The first stream to deliver a heartbeat replaces the others. */
    private final Deque<HeartbeatStream> streams = new ArrayDeque<>();

    private PeerHealth latestHealth = PeerHealth.Missing.UNKNOWN;
    private Heartbeat latestStates = Heartbeat.getDefaultInstance();
    private long silentTicks = -STARTUP_TICKS;
    private long closedStreamCount;
    private boolean refused;
    private boolean replaced;

    private static final class HeartbeatStream {
        private Cancellable call = () -> {};
    }

    StreamMonitor(Member peer, HeartbeatTransport transport, Executor executor, Runnable onChange) {
        this.peer = peer;
        this.transport = transport;
        this.executor = executor;
        this.onChange = onChange;
    }

    Member getPeer() {
        return peer;
    }

    /** Returns what the stream alone suggests. A failure may be that of the path, or of this member. */
    PeerHealth getHealth() {
        if (refused) {
            return PeerHealth.Missing.REFUSED;
        }
        return silentTicks >= SILENCE_TICKS ? PeerHealth.Missing.SILENT : latestHealth;
    }

    /** Returns whether a connection was refused, or over half of the silence timeout has elapsed. */
    boolean isLost() {
        return refused || silentTicks >= LOST_TICKS;
    }

    boolean hasRecentHeartbeat() {
        return latestHealth.isAlive() && !isLost();
    }

    /** Returns whether another process answers at the peer's address. */
    boolean isReplaced() {
        return replaced;
    }

    /** Makes the peer silent until its next heartbeat. */
    void expireSilenceTimeout() {
        silentTicks = SILENCE_TICKS;
    }

    /** Continues the silence timeout of another monitor that has lost the peer, unless the peer has sent a heartbeat. */
    void adoptLoss() {
        if (!latestHealth.isAlive()) {
            silentTicks = Math.max(silentTicks, LOST_TICKS);
        }
    }

    void onTick() {
        silentTicks++;
        // A new connection recovers sooner than TCP retransmission does, so one is tried before the silence timeout
        // ends.
        // Under congestion the existing one recovers first, so it stays open.
        boolean timedOut = silentTicks > 0 && silentTicks % SILENCE_TICKS == LOST_TICKS;
        if (timedOut || (streams.isEmpty() && (getHealth().isAlive() || silentTicks % RECONNECT_INTERVAL_TICKS == 0))) {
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
        replaced = heartbeat.getIncarnation() != peer.getIncarnation();
        if (replaced) {
            closeStreams();
            recordRefusal();
            return;
        }
        streams.remove(stream);
        closeStreams();
        streams.add(stream);
        Heartbeat states = clearCounters(heartbeat);
        boolean changed = !hasRecentHeartbeat() || !states.equals(latestStates);
        silentTicks = 0;
        closedStreamCount = 0;
        refused = false;
        latestStates = states;
        latestHealth = new PeerHealth.Alive(heartbeat);
        if (changed) {
            onChange.run();
        }
    }

    private void onStreamClosed(HeartbeatStream stream, Status status) {
        streams.remove(stream);
        if (FailureDetector.isConnectionRefused(status)) {
            recordRefusal();
        } else if (streams.isEmpty() && ++closedStreamCount <= IMMEDIATE_RECONNECT_COUNT) {
            openStream();
        }
    }

    private void recordRefusal() {
        refused = true;
        onChange.run();
    }

    /** Returns {@code heartbeat} without the fields that change too often to justify an immediate evaluation. */
    private static Heartbeat clearCounters(Heartbeat heartbeat) {
        Heartbeat.Builder states = heartbeat.toBuilder()
                .clearSequence()
                .clearMaxAppendLatencyMillis()
                .clearReceivesAppends()
                .clearCommits()
                .clearProbes();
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
}
