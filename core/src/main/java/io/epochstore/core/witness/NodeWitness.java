package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.witness.WitnessStore.Register;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Witness} of a node in a cluster. Thread-safe. */
public final class NodeWitness implements Witness, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeWitness.class);

    /** A reconnection takes fewer attempts, and is not worth a line for each container. */
    private static final int LOGGED_ATTEMPT = 30;

    private final WitnessStore store;
    private final PositionWriter writer;

    /** By container, the latest record that a takeover has read. A damaged container has no owner that would restore it. */
    private final Map<Integer, WitnessRecord> readRecords = new ConcurrentHashMap<>();

    private NodeWitness(WitnessStore store, PositionWriter writer) {
        this.store = store;
        this.writer = writer;
    }

    /** Returns a running witness. It makes no request before a container does. */
    public static NodeWitness start(WitnessStore store, Environment environment) {
        var writer = new PositionWriter(store, environment);
        writer.start();
        return new NodeWitness(store, writer);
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
            return retryRequest(this::readAndRestorePosition, TakeoverHint::isCommitted, tasks);
        }

        @Override
        public TakeoverHint revokeEpoch(long epoch, Scheduler tasks) {
            return retryRequest(() -> writeRevocation(epoch), own -> own.epoch() == epoch, tasks);
        }

        @Override
        public CompletableFuture<Void> recordPosition(TakeoverHint position) {
            return writer.recordPosition(containerId, restoreCount, position);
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

        /** The owner is already fenced in the object store, so its writes cannot keep changing the version. */
        private TakeoverHint writeRevocation(long epoch) {
            while (true) {
                Register register = store.readRegister(containerId);
                WitnessRecord revoked = mergeReadRecords(register).withRevokedEpoch(epoch);
                if (revoked.equals(register.content()) || tryWriteRevocation(register.withContent(revoked))) {
                    return revoked.position();
                }
            }
        }

        /**
         * Returns false after a conflict. An unstable ensemble fails writes before reads, and must not stop a failover. The
         * contender then has the position that it has read, and the record of its claim revokes the epoch later.
         */
        private boolean tryWriteRevocation(Register revoked) {
            try {
                return store.compareAndSet(List.of(revoked), List.of());
            } catch (WitnessUnavailableException failure) {
                if (writer.hasPausedRecently()) {
                    throw failure;
                }
                return true;
            }
        }

        /** Returns the content of {@code register}, with the position that this node has read earlier if that is later. */
        private WitnessRecord mergeReadRecords(Register register) {
            WitnessRecord current = register.content().restrictToRestore(restoreCount);
            return readRecords.merge(
                    containerId,
                    current,
                    (earlier, _) -> new WitnessRecord(
                            restoreCount,
                            earlier.restrictToRestore(restoreCount).position().merge(current.position()),
                            current.revokedEpoch()));
        }

        /**
         * Returns the later of the result of {@code request} and this node's own position, which the witness may still lack.
         *
         * @param replacesWitness whether that own position suffices while the witness is unavailable
         */
        private TakeoverHint retryRequest(
                Supplier<TakeoverHint> request, Predicate<TakeoverHint> replacesWitness, Scheduler tasks) {
            for (int attempt = 1; ; attempt++) {
                try {
                    TakeoverHint recorded = request.get();
                    return getOwnPosition().merge(recorded);
                } catch (WitnessUnavailableException failure) {
                    if (replacesWitness.test(getOwnPosition()) && !writer.hasPausedRecently()) {
                        return getOwnPosition();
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

        private TakeoverHint getOwnPosition() {
            return writer.getAcknowledgedPosition(containerId, restoreCount);
        }
    }
}
