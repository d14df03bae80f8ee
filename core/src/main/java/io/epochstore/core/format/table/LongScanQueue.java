package io.epochstore.core.format.table;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the long scans of one container one at a time, their tenants in turn. Thread-safe; methods block.
 *
 * <p>A scan reads ahead only once it has a permit of the node. It never waits for that permit, whose holders may be waiting for
 * the unavailable tables of other containers.
 */
public final class LongScanQueue {
    /** The attempt of {@link #runRestartable} that the calling task runs. */
    private enum Attempt {
        WITHOUT_CONTAINER_PERMIT,
        WITH_CONTAINER_PERMIT
    }

    private static final ScopedValue<Attempt> ATTEMPT = ScopedValue.newInstance();

    private static final ScopedValue<BooleanSupplier> IS_CANCELLED = ScopedValue.newInstance();

    private final MemoryBudget containerPermit = MemoryBudget.createStandalone(1);
    private final MemoryBudget readAheadPermits;
    private final Scheduler scheduler;

    LongScanQueue(MemoryBudget readAheadPermits, Scheduler scheduler) {
        this.readAheadPermits = readAheadPermits;
        this.scheduler = scheduler;
    }

    /**
     * Returns the result of {@code query}, which must have no effect and read only one container. If one of its scans must wait,
     * {@code query} ends and starts again after the wait, so that it retains no snapshot meanwhile.
     */
    public static <T> T runRestartable(Supplier<T> query) {
        try {
            return ScopedValue.where(ATTEMPT, Attempt.WITHOUT_CONTAINER_PERMIT).call(query::get);
        } catch (QueueBusyException busy) {
            return busy.queue.runWithContainerPermit(() ->
                    ScopedValue.where(ATTEMPT, Attempt.WITH_CONTAINER_PERMIT).call(query::get));
        }
    }

    /** Returns the result of {@code query}. Once {@code isCancelled} holds, its long scans throw {@code OVERLOADED} before their next GET. */
    public static <T> T runCancellable(BooleanSupplier isCancelled, Supplier<T> query) {
        return ScopedValue.where(IS_CANCELLED, isCancelled).call(query::get);
    }

    private static void throwIfCancelled() {
        if (IS_CANCELLED.isBound() && IS_CANCELLED.get().getAsBoolean()) {
            throw new ContainerException(ErrorCode.OVERLOADED, "the call has ended before its scan");
        }
    }

    /** Returns the result of {@code scan}, whose argument tells whether it may read ahead. */
    <T> T runScan(Function<BooleanSupplier, T> scan) {
        if (!ATTEMPT.isBound()) {
            return runWithContainerPermit(() -> runWithReadAheadRequest(scan));
        }
        if (ATTEMPT.get() == Attempt.WITH_CONTAINER_PERMIT) {
            return runWithReadAheadRequest(scan);
        }
        String tenant = RequestTag.getCurrent().tenant();
        if (!containerPermit.tryAcquire(tenant, 1, MemoryBudget.Urgency.BULK)) {
            throw new QueueBusyException(this);
        }
        try {
            // Throws if the epoch has ended.
            scheduler.awaitCompletion(CompletableFuture.allOf());
            return runWithReadAheadRequest(scan);
        } finally {
            containerPermit.release(tenant, 1);
        }
    }

    private <T> T runWithContainerPermit(Supplier<T> action) {
        String tenant = RequestTag.getCurrent().tenant();
        containerPermit.acquireBlocking(tenant, 1, scheduler);
        try {
            throwIfCancelled();
            return action.get();
        } finally {
            containerPermit.release(tenant, 1);
        }
    }

    private <T> T runWithReadAheadRequest(Function<BooleanSupplier, T> scan) {
        String tenant = RequestTag.getCurrent().tenant();
        CompletableFuture<Void> permit = readAheadPermits.acquire(tenant, 1);
        try {
            return scan.apply(() -> {
                throwIfCancelled();
                return permit.isDone();
            });
        } finally {
            readAheadPermits.release(tenant, permit.cancel(false) ? 0 : 1);
        }
    }

    /** Ends the first attempt of {@link #runRestartable}. */
    private static final class QueueBusyException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final transient LongScanQueue queue;

        QueueBusyException(LongScanQueue queue) {
            super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
            this.queue = queue;
        }
    }
}
