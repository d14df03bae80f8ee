package io.epochstore.core.witness;

import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.runtime.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Releases commits during an outage of the witness, once a quorum of peers has their positions. One round is in flight at a
 * time. Callers hold the lock of the {@link PositionWriter}, and run the completions without it.
 */
final class PeerFallback {
    private static final long TIMEOUT_TICKS = PeerQuorum.TIMEOUT.dividedBy(OutageDetector.TICK_INTERVAL);

    /** Runs an action with the lock, and then the completions that it has added. */
    interface Lock {
        void runLocked(Consumer<List<Runnable>> action);
    }

    private record SentPosition(OwnedPosition owned, WitnessRecord requested, long serial) {}

    private final PeerQuorum quorum;
    private final WitnessStore store;
    private final OutageDetector outage;
    private final Lock lock;
    private final Set<OwnedPosition> unsent = new LinkedHashSet<>();
    private boolean roundRunning;
    private boolean majorityRoundRunning;
    private boolean majorityRoundStartedSinceTick;
    private boolean awaitsRetryTick;
    private boolean closed;
    private int roundTickCount;
    private long releasedCount;

    /** Whether the latest round has failed or timed out. It is repeated, so the failure stays recent. */
    private boolean lacksQuorum;

    PeerFallback(PeerQuorum quorum, WitnessStore store, OutageDetector outage, Lock lock) {
        this.quorum = quorum;
        this.store = store;
        this.outage = outage;
        this.lock = lock;
    }

    long getReleasedCount() {
        return releasedCount;
    }

    void close() {
        closed = true;
    }

    void onTick() {
        awaitsRetryTick = false;
        majorityRoundStartedSinceTick = false;
        if (!outage.hasFailed()) {
            lacksQuorum = false;
            unsent.clear();
        } else if (roundRunning && ++roundTickCount >= TIMEOUT_TICKS) {
            lacksQuorum = true;
        }
    }

    /** Sends the positions of {@code candidates} that commits wait for. The outage must permit a fallback. */
    void releaseWaiters(Iterable<OwnedPosition> candidates, List<Runnable> completions) {
        boolean hasPeers = quorum.hasPeers();
        List<OwnedPosition> unconfirmed = new ArrayList<>();
        for (OwnedPosition owned : candidates) {
            if (!owned.hasWaiters()) {
                continue;
            }
            if (hasPeers) {
                unsent.add(owned);
            }
            // A container that was taken over during a pause must not outlast the members that know of it.
            if (!hasPeers || (lacksQuorum && owned.isConfirmedAfter(outage.getPauseCount()))) {
                releasedCount += owned.releaseWaiters(owned.getRequestSerial(), WitnessResult.UNAVAILABLE, completions);
            } else if (lacksQuorum) {
                unconfirmed.add(owned);
            }
        }
        startRound(completions);
        confirmByMajority(unconfirmed, completions);
    }

    /** The group cannot change during an outage, so the failure of two of its members would otherwise stop every node that pauses. */
    private void confirmByMajority(List<OwnedPosition> positions, List<Runnable> completions) {
        if (positions.isEmpty()
                || majorityRoundRunning
                || majorityRoundStartedSinceTick
                || !quorum.hasPeersOutsideGroup()) {
            return;
        }
        List<SentPosition> round = createRound(positions);
        if (round.isEmpty()) {
            return;
        }
        majorityRoundRunning = true;
        majorityRoundStartedSinceTick = true;
        long pauseCount = outage.getPauseCount();
        Consumer<Boolean> endMajorityRound = hasMajority -> lock.runLocked(_ -> {
            majorityRoundRunning = false;
            if (hasMajority) {
                round.forEach(sent -> sent.owned().recordConfirmation(pauseCount));
            }
        });
        completions.add(() -> Futures.addCallback(
                sendRound(round, /* asksAllPeers= */ true), endMajorityRound, _ -> endMajorityRound.accept(false)));
    }

    /**
     * Rejects each claim in {@code positions} that a peer knows to be superseded. Releases no commit.
     *
     * @param onCompletion runs without the lock, once a quorum has responded or all requests have ended
     */
    void verifyClaims(Collection<OwnedPosition> positions, Runnable onCompletion, List<Runnable> completions) {
        List<SentPosition> round = createRound(positions);
        completions.add(
                round.isEmpty()
                        ? onCompletion
                        : () -> Futures.addListener(sendRound(round, /* asksAllPeers= */ false), onCompletion));
    }

    private void startRound(List<Runnable> completions) {
        if (roundRunning || awaitsRetryTick || unsent.isEmpty()) {
            return;
        }
        List<SentPosition> round = createRound(unsent);
        unsent.clear();
        if (round.isEmpty()) {
            return;
        }
        roundRunning = true;
        roundTickCount = 0;
        long pauseCount = outage.getPauseCount();
        completions.add(() -> Futures.addCallback(
                sendRound(round, /* asksAllPeers= */ false),
                hasQuorum -> lock.runLocked(next -> endRound(round, pauseCount, hasQuorum, next)),
                _ -> lock.runLocked(next -> endRound(round, pauseCount, /* hasQuorum= */ false, next))));
    }

    /** The positions of one round have one restore count. */
    private List<SentPosition> createRound(Collection<OwnedPosition> positions) {
        long restoreCount = store.getRestoreCount();
        List<SentPosition> round = new ArrayList<>();
        for (OwnedPosition owned : positions) {
            if (owned.needsWrites() && owned.getRequested().restoreCount() == restoreCount) {
                round.add(new SentPosition(owned, owned.getRequested(), owned.getRequestSerial()));
            }
        }
        return round;
    }

    private CompletableFuture<Boolean> sendRound(List<SentPosition> round, boolean asksAllPeers) {
        Map<Integer, WitnessRecord> records = new HashMap<>();
        round.forEach(sent -> records.put(sent.owned().getContainerId(), sent.requested()));
        long restoreCount = round.getFirst().requested().restoreCount();
        Consumer<Map<Integer, WitnessRecord>> onResponse =
                response -> lock.runLocked(completions -> rejectClaims(round, response, completions));
        return asksAllPeers
                ? quorum.sendToMajority(restoreCount, records, onResponse)
                : quorum.sendPositions(restoreCount, records, onResponse);
    }

    private static void rejectClaims(
            List<SentPosition> round, Map<Integer, WitnessRecord> response, List<Runnable> completions) {
        for (SentPosition sent : round) {
            WitnessRecord held = response.getOrDefault(sent.owned().getContainerId(), WitnessRecord.EMPTY);
            if (!held.accepts(sent.requested().restoreCount(), sent.requested().position())) {
                sent.owned().recordRejection(sent.requested(), held, completions);
            }
        }
    }

    private void endRound(List<SentPosition> round, long pauseCount, boolean hasQuorum, List<Runnable> completions) {
        roundRunning = false;
        if (closed) {
            return;
        }
        lacksQuorum = !hasQuorum;
        awaitsRetryTick = !hasQuorum;
        for (SentPosition sent : round) {
            if (hasQuorum) {
                sent.owned().recordConfirmation(pauseCount);
                releasedCount += sent.owned().releaseWaiters(sent.serial(), WitnessResult.HELD_BY_PEERS, completions);
            } else {
                unsent.add(sent.owned());
            }
        }
        if (outage.permitsFallback()) {
            releaseWaiters(List.copyOf(unsent), completions);
        }
    }
}
