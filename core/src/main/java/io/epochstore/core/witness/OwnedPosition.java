package io.epochstore.core.witness;

import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.WitnessResult;
import io.epochstore.core.witness.WitnessStore.Register;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The position of this node's latest claim of one container, and the commits that wait for its write. Not thread-safe. It
 * adds the completions of their futures to a list, which the caller runs without its lock.
 */
final class OwnedPosition {
    private record Waiter(long serial, WitnessRecord required, CompletableFuture<WitnessResult> result) {}

    private final int containerId;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private WitnessRecord requested = WitnessRecord.EMPTY;
    private WitnessRecord acknowledged = WitnessRecord.EMPTY;
    private WitnessRecord latestRejection = WitnessRecord.EMPTY;
    private long requestSerial;
    private long confirmedPauseCount;
    private boolean rejected;
    private @Nullable Register cachedRegister;

    OwnedPosition(int containerId) {
        this.containerId = containerId;
    }

    int getContainerId() {
        return containerId;
    }

    /** Returns the number of the latest request, which any write that starts afterwards answers. */
    long getRequestSerial() {
        return requestSerial;
    }

    WitnessRecord getRequested() {
        return requested;
    }

    /** Returns the last position that an owner on this node was permitted to acknowledge, whether or not it is recorded. */
    TakeoverHint getAcknowledged(long restoreCount) {
        return acknowledged.restrictToRestore(restoreCount).position();
    }

    /** Fails and forgets the claim unless it belongs to {@code restoreCount}, which may be lower than its own. */
    void restrictToRestore(long restoreCount, List<Runnable> completions) {
        if (restoreCount != requested.restoreCount()) {
            rejectClaim(requested, completions);
            requested = requested.restrictToRestore(restoreCount);
        }
    }

    /** Records that the witness or a quorum of peers has accepted a request that began after {@code pauseCount} pauses of the node. */
    void recordConfirmation(long pauseCount) {
        confirmedPauseCount = Math.max(confirmedPauseCount, pauseCount);
    }

    boolean isConfirmedAfter(long pauseCount) {
        return confirmedPauseCount >= pauseCount;
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    boolean needsWrites() {
        return requested.position().isCommitted() && !rejected;
    }

    @Nullable
    Register getCachedRegister() {
        return cachedRegister;
    }

    void setCachedRegister(@Nullable Register register) {
        cachedRegister = register;
    }

    /** See {@link ContainerWitness#recordPosition}. A later claim replaces the current one. */
    void requestWrite(
            long restoreCount,
            TakeoverHint position,
            CompletableFuture<WitnessResult> result,
            List<Runnable> completions) {
        boolean sameClaim = position.hasSameClaim(requested.position());
        if (restoreCount != requested.restoreCount()
                || (sameClaim ? rejected : !requested.accepts(restoreCount, position))) {
            completions.add(() -> result.completeExceptionally(newFencedException(position)));
            return;
        }
        if (!sameClaim) {
            rejectClaim(requested, completions);
            rejected = false;
            cachedRegister = null;
        }
        requested = requested.withPosition(restoreCount, position);
        waiters.add(new Waiter(++requestSerial, requested, result));
    }

    /** Releases the requests up to {@code serial}, and returns their number. */
    int releaseWaiters(long serial, WitnessResult outcome, List<Runnable> completions) {
        int releasedCount = 0;
        while (!waiters.isEmpty() && waiters.element().serial() <= serial) {
            Waiter waiter = waiters.remove();
            acknowledged = waiter.required();
            completions.add(() -> waiter.result().complete(outcome));
            releasedCount++;
        }
        return releasedCount;
    }

    /** Returns the latest position in the records that have rejected a claim of this node. */
    TakeoverHint getRejectingPosition(long restoreCount) {
        return latestRejection.restrictToRestore(restoreCount).position();
    }

    /** Fails all current and later commits of {@code claim}, which {@link #getRequested} has returned, and which {@code held} does not accept. */
    void recordRejection(WitnessRecord claim, WitnessRecord held, List<Runnable> completions) {
        latestRejection = latestRejection.withPosition(held.restoreCount(), held.position());
        rejectClaim(claim, completions);
    }

    private void rejectClaim(WitnessRecord claim, List<Runnable> completions) {
        if (isCurrentClaim(claim)) {
            rejected = true;
            FencedException fenced = newFencedException(claim.position());
            waiters.forEach(waiter -> completions.add(() -> waiter.result().completeExceptionally(fenced)));
            waiters.clear();
        }
    }

    private boolean isCurrentClaim(WitnessRecord claim) {
        return claim.restoreCount() == requested.restoreCount()
                && claim.position().hasSameClaim(requested.position());
    }

    private FencedException newFencedException(TakeoverHint position) {
        return new FencedException(
                new EpochKey(containerId, position.epoch()),
                "the witness has a revocation of this epoch, or another claim");
    }
}
