package io.epochstore.server.heartbeat;

import io.epochstore.protocol.v1.peer.Heartbeat;
import io.epochstore.protocol.v1.peer.Member;
import io.epochstore.runtime.Futures;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Polls the {@link HeartbeatRelay} during one loss of a peer's stream. Confined to the detector's executor. */
final class RelayMonitor {
    /** The first poll only asks, so a peer has two ticks for its first answer. */
    static final int INITIAL_POLL_COUNT = 3;

    private final Member peer;
    private final HeartbeatRelay relay;
    private final Executor executor;
    private final Runnable onChange;

    /** The first result may be of any age. Only a later one that differs from it is an answer. */
    private @Nullable Heartbeat latestResult;

    private boolean answered;
    private boolean unregistered;
    private boolean pollInProgress;
    private boolean pollFailed;
    private boolean timeoutRestarted;
    private int remainingPollCount = INITIAL_POLL_COUNT;

    RelayMonitor(Member peer, HeartbeatRelay relay, Executor executor, Runnable onChange) {
        this.peer = peer;
        this.relay = relay;
        this.executor = executor;
        this.onChange = onChange;
    }

    /** Returns whether the peer does not answer, although this member reaches ZooKeeper. */
    boolean isSilent() {
        return remainingPollCount == 0;
    }

    /** Returns whether the latest successful poll found no registration of the peer, whose session has therefore ended. */
    boolean isUnregistered() {
        return unregistered;
    }

    Optional<Heartbeat> getAnswer() {
        return Optional.ofNullable(latestResult).filter(_ -> answered && !isSilent());
    }

    boolean hasPollFailed() {
        return pollFailed;
    }

    void startPoll() {
        if (!pollInProgress) {
            pollInProgress = true;
            pollFailed = false;
            Futures.addCallback(
                    relay.pollHeartbeat(peer),
                    result -> executor.execute(() -> onResult(result)),
                    _ -> executor.execute(this::onFailure));
        }
    }

    private void onResult(Optional<Heartbeat> relayed) {
        unregistered = relayed.isEmpty();
        Heartbeat result = relayed.orElse(Heartbeat.getDefaultInstance());
        if (latestResult != null && result.getSequence() > latestResult.getSequence()) {
            answered = true;
            timeoutRestarted = false;
            remainingPollCount = FailureDetector.SILENCE_TICKS;
            latestResult = result;
        } else {
            remainingPollCount = Math.max(0, remainingPollCount - 1);
            latestResult = latestResult == null ? result : latestResult;
        }
        pollInProgress = false;
        onChange.run();
    }

    /**
     * The peer may have lost ZooKeeper too, and may reconnect later than this member. It gets that time once for each answer,
     * or else a connection that keeps breaking would prevent its failover.
     */
    private void onFailure() {
        answered = false;
        pollFailed = true;
        if (!timeoutRestarted) {
            timeoutRestarted = true;
            remainingPollCount = FailureDetector.SILENCE_TICKS;
        }
        pollInProgress = false;
    }
}
