package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.core.format.log.FenceLease;
import io.epochstore.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;

/** The {@link Witness} of one container instance. Thread-safe. */
public interface ContainerWitness {
    ContainerWitness NONE = new ContainerWitness() {
        @Override
        public TakeoverHint readPosition(Scheduler tasks) {
            return TakeoverHint.NONE;
        }

        @Override
        public Revocation revokeEpoch(long epoch, Scheduler tasks) {
            return new Revocation(TakeoverHint.NONE, /* isRecorded= */ false);
        }

        @Override
        public CompletableFuture<WitnessResult> recordPosition(TakeoverHint position) {
            return CompletableFuture.completedFuture(WitnessResult.ACCEPTED);
        }

        @Override
        public long getSession() {
            return FenceLease.NO_SESSION;
        }

        @Override
        public boolean hasPausedRecently() {
            return false;
        }
    };

    /**
     * Returns a recent committed position, or {@link TakeoverHint#NONE}. Blocks on {@code tasks} while the witness is
     * unavailable, unless this node has owned the container.
     */
    TakeoverHint readPosition(Scheduler tasks);

    /**
     * Rejects all further positions of {@code epoch} and earlier epochs, and returns the last accepted position. Blocks on
     * {@code tasks} while the witness cannot be read, unless this node has owned {@code epoch} and so knows its position.
     */
    Revocation revokeEpoch(long epoch, Scheduler tasks);

    /** Like {@link #revokeEpoch}, for a claim of this process. If that has no position here, it has acknowledged nothing. */
    default Revocation revokeOwnClaim(long epoch, Scheduler tasks) {
        return revokeEpoch(epoch, tasks);
    }

    /**
     * Records a lower bound of the committed position. The object store must already have confirmed the claim and all slots
     * below the offsets.
     *
     * @return completes when the owner may acknowledge those slots: once a request that began after this call has recorded them, or, if a fresh request to the
     *     witness has failed, once the peers have them or have failed too. The owner may also need a {@link SuccessorProbe}. Fails with {@link FencedException} if the epoch is revoked or has another claimant
     */
    CompletableFuture<WitnessResult> recordPosition(TakeoverHint position);

    /**
     * Returns the number of the current period in which the witness has answered every request and kept its connection, or {@link
     * FenceLease#NO_SESSION} during an outage. Each period has a higher number than the last. Makes no request.
     */
    long getSession();

    /** Returns whether this process has been paused in the last 4 s, and so may not have read the latest bucket record. Makes no request. */
    boolean hasPausedRecently();
}
