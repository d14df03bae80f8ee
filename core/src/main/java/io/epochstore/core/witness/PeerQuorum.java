package io.epochstore.core.witness;

import io.epochstore.core.witness.WitnessPeers.Peer;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Sends records to peers, so that the peers which have accepted an owner's position include one that a contender has asked, or
 * the contender itself. Thread-safe; no method blocks.
 */
record PeerQuorum(WitnessPeers peers) {
    /** How long a request that may proceed without a quorum waits for one. */
    static final Duration TIMEOUT = Duration.ofMillis(500);

    /** The number of peers to which an owner sends its positions. */
    private static final int GROUP_SIZE = 3;

    boolean hasPeers() {
        return !peers.listPeers(1).isEmpty();
    }

    /**
     * Completes with whether at least half of the group has responded. With the owner, that is a majority.
     *
     * @param onResponse gets each response before it counts, and those that arrive after the result
     */
    CompletableFuture<Boolean> sendPositions(
            long restoreCount, Map<Integer, WitnessRecord> records, Consumer<Map<Integer, WitnessRecord>> onResponse) {
        List<Peer> group = peers.listPeers(GROUP_SIZE);
        return sendRecords(group, requireCount(Math.ceilDiv(group.size(), 2)), restoreCount, records, onResponse);
    }

    /** Like {@link #sendPositions}, but needs half of all peers, of which one must have received any earlier revocation. */
    CompletableFuture<Boolean> sendToMajority(
            long restoreCount, Map<Integer, WitnessRecord> records, Consumer<Map<Integer, WitnessRecord>> onResponse) {
        List<Peer> group = peers.listPeers(Integer.MAX_VALUE);
        Predicate<BitSet> isQuorum = requireCount(Math.ceilDiv(group.size(), 2))
                .and(responders -> intersectsRevocations(responders, group.size()));
        return sendRecords(group, isQuorum, restoreCount, records, onResponse);
    }

    /** Four peers, including the contender, have the revocation of a silent owner. Three of them are among the first four. */
    private static boolean intersectsRevocations(BitSet responders, int peerCount) {
        return responders.get(0, GROUP_SIZE + 1).cardinality() >= 2
                || peerCount - responders.cardinality() <= GROUP_SIZE;
    }

    /** Whether {@link #sendToMajority} asks more peers than {@link #sendPositions}. */
    boolean hasPeersOutsideGroup() {
        return peers.listPeers(GROUP_SIZE + 1).size() > GROUP_SIZE;
    }

    /** Like {@link #sendPositions}, for a contender. It asks one more peer, since its list may include the owner. */
    CompletableFuture<Boolean> sendRevocations(
            long restoreCount, Map<Integer, WitnessRecord> records, Consumer<Map<Integer, WitnessRecord>> onResponse) {
        List<Peer> group = peers.listPeers(GROUP_SIZE + 1);
        // Two members of a full group have each position.
        int requiredCount = group.size() >= GROUP_SIZE ? group.size() - 1 : group.size();
        return sendRecords(group, requireCount(requiredCount), restoreCount, records, onResponse);
    }

    private static Predicate<BitSet> requireCount(int requiredCount) {
        return responders -> responders.cardinality() >= requiredCount;
    }

    /** {@code isQuorum} gets the indexes in {@code group} of the peers that have responded. */
    private static CompletableFuture<Boolean> sendRecords(
            List<Peer> group,
            Predicate<BitSet> isQuorum,
            long restoreCount,
            Map<Integer, WitnessRecord> records,
            Consumer<Map<Integer, WitnessRecord>> onResponse) {
        if (group.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        var result = new CompletableFuture<Boolean>();
        var responders = new BitSet();
        var pendingCount = new AtomicInteger(group.size());
        Runnable onCompletion = () -> {
            boolean isLast = pendingCount.decrementAndGet() == 0;
            boolean hasQuorum;
            synchronized (responders) {
                hasQuorum = isQuorum.test(responders);
            }
            if (hasQuorum || isLast) {
                result.complete(hasQuorum);
            }
        };
        for (int index = 0; index < group.size(); index++) {
            int peerIndex = index;
            Futures.addCallback(
                    group.get(index).exchangeRecords(restoreCount, records),
                    response -> {
                        onResponse.accept(response);
                        synchronized (responders) {
                            responders.set(peerIndex);
                        }
                        onCompletion.run();
                    },
                    _ -> onCompletion.run());
        }
        return result;
    }
}
