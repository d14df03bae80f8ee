package io.epochstore.core.witness;

import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A durable register with compare-and-set for each container, outside the object store. Thread-safe. Each request blocks,
 * makes one attempt, and throws {@link WitnessUnavailableException} if its outcome is unknown.
 */
public interface WitnessStore {
    /** A container's register. A successful write increments {@code version}, which wraps and skips -1. */
    record Register(int containerId, WitnessRecord content, int version) {
        Register withContent(WitnessRecord next) {
            return new Register(containerId, next, version);
        }

        public Register withNextVersion() {
            return new Register(containerId, content, version == -2 ? 0 : version + 1);
        }
    }

    /** Returns the register, whose first content is {@link WitnessRecord#EMPTY}. The result may be outdated. */
    Register readRegister(int containerId);

    /** Writes the contents of all {@code written} atomically, or returns false if any of them or of {@code checked} has another version now. */
    boolean compareAndSet(List<Register> written, List<Register> checked);

    /** Like {@link #compareAndSet}, but does not block. A result of false does not prove that nothing was written. */
    default CompletableFuture<Boolean> compareAndSetAsync(
            List<Register> written, List<Register> checked, Scheduler scheduler) {
        return scheduler.fork("witness-write", () -> compareAndSet(written, checked));
    }

    /** Runs {@code listener}, which must not block, whenever the registers may have returned to an earlier state. */
    void addResetListener(Runnable listener);

    /** Returns the number of restores of the object store that the cluster has accepted. Makes no request. */
    long getRestoreCount();

    /** Returns the minimum time between the starts of two batches of this node. Makes no request. */
    Duration getWriteInterval();
}
