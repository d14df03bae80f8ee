package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.witness.WitnessStore.Register;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
        return new Instance(store, writer, containerId, store.getRestoreCount());
    }

    public WitnessStatus getStatus() {
        return writer.getStatus();
    }

    @Override
    public void close() {
        writer.close();
    }

    private record Instance(WitnessStore store, PositionWriter writer, int containerId, long restoreCount)
            implements ContainerWitness {
        @Override
        public TakeoverHint readPosition(Scheduler tasks) {
            return retryRequest(
                    () -> restrictToRestore(store.readRegister(containerId)).position(),
                    TakeoverHint::isCommitted,
                    tasks);
        }

        @Override
        public TakeoverHint revokeEpoch(long epoch, Scheduler tasks) {
            return retryRequest(() -> writeRevocation(epoch), own -> own.epoch() == epoch, tasks);
        }

        @Override
        public CompletableFuture<Void> recordPosition(TakeoverHint position) {
            return writer.recordPosition(containerId, restoreCount, position);
        }

        /** The owner is already fenced in the object store, so its writes cannot keep changing the version. */
        private TakeoverHint writeRevocation(long epoch) {
            while (true) {
                Register register = store.readRegister(containerId);
                WitnessRecord revoked = restrictToRestore(register).withRevokedEpoch(epoch);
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

        private WitnessRecord restrictToRestore(Register register) {
            return register.content().restrictToRestore(restoreCount);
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
