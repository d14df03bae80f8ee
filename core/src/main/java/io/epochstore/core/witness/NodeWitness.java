package io.epochstore.core.witness;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.core.witness.WitnessStore.Register;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Witness} of a node in a cluster. Thread-safe. */
public final class NodeWitness implements Witness, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeWitness.class);

    /** A reconnection takes fewer attempts, and is not worth a line for each container. */
    private static final int LOGGED_ATTEMPT = 30;

    /** A peer that was silent earlier may since have received positions. */
    private static final Duration PEER_TIMEOUT_VALIDITY = Duration.ofSeconds(5);

    private final WitnessStore store;
    private final WitnessPeers peers;
    private final PeerQuorum quorum;
    private final PositionWriter writer;
    private final PeerRecords peerRecords = new PeerRecords();

    /** By container, the latest record that a takeover has read. A damaged container has no owner that would restore it. */
    private final Map<Integer, WitnessRecord> readRecords = new ConcurrentHashMap<>();

    /** How many peers have answered the latest revocation that timed out, or a later one. Queued takeovers must not each wait for a dead peer. */
    private final AtomicInteger responsivePeerCount = new AtomicInteger(Integer.MAX_VALUE);

    private final Clock clock;
    private volatile long peerTimeoutNanos;

    private NodeWitness(WitnessStore store, WitnessPeers peers, Environment environment, LongSupplier storeClock) {
        this.clock = environment.clock();
        this.store = store;
        this.peers = peers;
        this.quorum = new PeerQuorum(peers);
        this.writer = new PositionWriter(store, quorum, environment, storeClock);
    }

    /**
     * Returns a running witness. It makes no request before a container does.
     *
     * @param storeClock the latest estimate of the buckets' times in milliseconds, or {@link Long#MIN_VALUE} if there is none
     */
    public static NodeWitness start(
            WitnessStore store, WitnessPeers peers, Environment environment, LongSupplier storeClock) {
        var witness = new NodeWitness(store, peers, environment, storeClock);
        witness.writer.start();
        return witness;
    }

    /**
     * Applies the positions and revocations in {@code records} to this node's memory, and returns what it then knows about those
     * containers. Returns empty if {@code restoreCount} is not that of this node. Does not block.
     */
    public Optional<Map<Integer, WitnessRecord>> exchangeRecords(
            long restoreCount, Map<Integer, WitnessRecord> records) {
        if (restoreCount != store.getRestoreCount()) {
            return Optional.empty();
        }
        Map<Integer, WitnessRecord> merged = new HashMap<>();
        records.forEach((containerId, received) -> merged.put(
                containerId,
                peerRecords.mergeRecord(
                        containerId,
                        received.restrictToRestore(restoreCount),
                        peers.getAssignedPosition(containerId)
                                .merge(writer.getAcknowledgedPosition(containerId, restoreCount)))));
        return Optional.of(merged);
    }

    @Override
    public ContainerWitness openContainer(int containerId) {
        return new Instance(containerId, store.getRestoreCount());
    }

    public WitnessStatus getStatus() {
        return writer.getStatus();
    }

    @Override
    public void close() {
        writer.close();
    }

    private final class Instance implements ContainerWitness {
        private final int containerId;
        private final long restoreCount;

        Instance(int containerId, long restoreCount) {
            this.containerId = containerId;
            this.restoreCount = restoreCount;
        }

        @Override
        public TakeoverHint readPosition(Scheduler tasks) {
            return mergeOwnPosition(retryRequest(this::readAndRestorePosition, TakeoverHint::isCommitted, tasks));
        }

        @Override
        public Revocation revokeEpoch(long epoch, Scheduler tasks) {
            var held = new AtomicReference<>(TakeoverHint.NONE);
            var responseCount = new AtomicInteger();
            CompletableFuture<?> revokedInPeers = revokeInPeers(epoch, held, responseCount);
            Revocation revocation = revokeEpoch(epoch, own -> own.epoch() == epoch, tasks);
            if (!tasks.awaitCompletion(revokedInPeers, PeerQuorum.TIMEOUT)) {
                peerTimeoutNanos = clock.nanoTime();
                responsivePeerCount.set(responseCount.get());
            }
            TakeoverHint position = requireNonNull(held.get()).merge(revocation.position());
            // The next attempt of a damaged container writes it to the witness.
            var _ = rememberRecord(new WitnessRecord(restoreCount, position, 0));
            return new Revocation(position, revocation.isRecorded());
        }

        /** Merges into {@code held} the positions that the owner has sent to its peers instead of the witness. */
        private CompletableFuture<?> revokeInPeers(
                long epoch, AtomicReference<TakeoverHint> held, AtomicInteger responseCount) {
            var revocation = Map.of(containerId, new WitnessRecord(restoreCount, TakeoverHint.NONE, epoch));
            Consumer<Map<Integer, WitnessRecord>> mergeResponse = response -> held.accumulateAndGet(
                    response.getOrDefault(containerId, WitnessRecord.EMPTY).position(), TakeoverHint::merge);
            exchangeRecords(restoreCount, revocation).ifPresent(mergeResponse);
            var responsivePeersAnswered = new CompletableFuture<Void>();
            int expectedCount = clock.nanoTime() - peerTimeoutNanos < PEER_TIMEOUT_VALIDITY.toNanos()
                    ? responsivePeerCount.get()
                    : Integer.MAX_VALUE;
            CompletableFuture<?> quorumAnswered = quorum.sendRevocations(restoreCount, revocation, response -> {
                mergeResponse.accept(response);
                int count = responseCount.incrementAndGet();
                responsivePeerCount.accumulateAndGet(count, Math::max);
                if (count >= expectedCount) {
                    responsivePeersAnswered.complete(null);
                }
            });
            return expectedCount == 0
                    ? CompletableFuture.allOf()
                    : CompletableFuture.anyOf(quorumAnswered, responsivePeersAnswered);
        }

        @Override
        public Revocation revokeOwnClaim(long epoch, Scheduler tasks) {
            return revokeEpoch(epoch, TakeoverHint::isCommitted, tasks);
        }

        private Revocation revokeEpoch(long epoch, Predicate<TakeoverHint> replacesWitness, Scheduler tasks) {
            Optional<Revocation> revocation = retryRequest(() -> writeRevocation(epoch), replacesWitness, tasks);
            return new Revocation(
                    mergeOwnPosition(revocation.map(Revocation::position)),
                    revocation.filter(Revocation::isRecorded).isPresent());
        }

        @Override
        public CompletableFuture<WitnessResult> recordPosition(TakeoverHint position) {
            return writer.recordPosition(containerId, restoreCount, position);
        }

        @Override
        public long getSession() {
            return writer.getSession();
        }

        @Override
        public boolean hasPausedRecently() {
            return writer.hasPausedRecently();
        }

        private TakeoverHint readAndRestorePosition() {
            Register register = store.readRegister(containerId);
            WitnessRecord known = mergeReadRecords(register);
            if (!known.equals(register.content().restrictToRestore(restoreCount))) {
                // After a conflict, the next attempt of a damaged container repeats this.
                var _ = store.compareAndSet(List.of(register.withContent(known)), List.of());
            }
            return known.position();
        }

        /** The owner is already fenced in the object store, so its writes change the version only until its lease expires. */
        private Revocation writeRevocation(long epoch) {
            while (true) {
                Register register = store.readRegister(containerId);
                WitnessRecord revoked = mergeReadRecords(register).withRevokedEpoch(epoch);
                try {
                    if (revoked.equals(register.content())
                            || store.compareAndSet(List.of(register.withContent(revoked)), List.of())) {
                        return new Revocation(revoked.position(), /* isRecorded= */ true);
                    }
                } catch (WitnessUnavailableException failure) {
                    if (writer.hasPausedRecently()) {
                        throw failure;
                    }
                    // An unstable ensemble fails writes before reads, and must not stop a failover. The record of the
                    // contender's claim revokes the epoch later.
                    return new Revocation(revoked.position(), /* isRecorded= */ false);
                }
            }
        }

        /** Returns the content of {@code register}, with the position that this node has read earlier if that is later. */
        private WitnessRecord mergeReadRecords(Register register) {
            return rememberRecord(register.content().restrictToRestore(restoreCount));
        }

        private WitnessRecord rememberRecord(WitnessRecord current) {
            return readRecords.merge(
                    containerId,
                    current,
                    (earlier, _) -> new WitnessRecord(
                            restoreCount,
                            earlier.restrictToRestore(restoreCount).position().merge(current.position()),
                            current.revokedEpoch()));
        }

        /**
         * Returns the result of {@code request}, or empty if the witness is unavailable and this node's own position suffices.
         *
         * @param replacesWitness whether that own position suffices
         */
        private <T> Optional<T> retryRequest(
                Supplier<T> request, Predicate<TakeoverHint> replacesWitness, Scheduler tasks) {
            for (int attempt = 1; ; attempt++) {
                try {
                    return Optional.of(request.get());
                } catch (WitnessUnavailableException failure) {
                    if (replacesWitness.test(getOwnPosition()) && !writer.hasPausedRecently()) {
                        return Optional.empty();
                    }
                    if (attempt == LOGGED_ATTEMPT) {
                        LOG.warn(
                                "The takeover of container {} waits for the witness: {}",
                                containerId,
                                failure.getMessage());
                    }
                    tasks.sleep(PositionWriter.RETRY_DELAY);
                }
            }
        }

        /**
         * The witness may still lack this node's own position. Without the one that has rejected it, a superseded owner would reopen in
         * a store that has lost the takeover, until its epoch exceeds the successor's.
         */
        private TakeoverHint mergeOwnPosition(Optional<TakeoverHint> recorded) {
            TakeoverHint known = getOwnPosition().merge(writer.getRejectingPosition(containerId, restoreCount));
            return recorded.map(known::merge).orElse(known);
        }

        private TakeoverHint getOwnPosition() {
            return writer.getAcknowledgedPosition(containerId, restoreCount);
        }
    }
}
