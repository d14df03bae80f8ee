package io.epochstore.server.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.IngestPacer;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when the node reads further appends of a tenant, on any transport. The tenant needs its share of the append budget,
 * the consent of the {@link IngestPacer}, and credit for its unacknowledged bytes. Thread-safe.
 *
 * <p>Those bytes queue for the processor, the network and the log. Once in a round trip, the commit of a light tenant therefore
 * sets the credit of the others to the bytes at which it would have taken the target latency. Without light tenants, the
 * credit is unlimited. See journal/decisions/tenant-fairness.md.
 */
public final class AppendCredits {
    private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(380).toNanos();

    /** The target exceeds the commit cycle by at least this, since no credit shortens the wait for a tick. */
    private static final Duration MIN_COMMIT_LATENCY = Duration.ofMillis(60);

    /** Bounds the harm to heavy tenants if the store is slow for another reason. */
    private static final long MIN_CREDIT_BYTES = 16 << 20;

    /** Bounds the change of the credit in a round trip, and its untested part. */
    private static final double MAX_FACTOR = 2;

    /** A tenant is light only this long after it was last heavy, and a credit lasts this long after it was last set. */
    private static final long LIGHT_DURATION_NANOS = Duration.ofSeconds(10).toNanos();

    /** Without light commits, a tenant that waits gets twice the credit after this time, in case its bytes are stalled. */
    private static final Duration DOUBLING_INTERVAL = Duration.ofSeconds(2);

    private final MemoryBudget budget;
    private final IngestPacer pacer;
    private final Supplier<Duration> commitCycle;
    private final LongSupplier nanoClock;
    private final SerialExecutor timers;

    @GuardedBy("this")
    private long creditBytes = Long.MAX_VALUE;

    @GuardedBy("this")
    private long sampleNanos;

    @GuardedBy("this")
    private String sampleTenant = MemoryBudget.NO_TENANT;

    @GuardedBy("this")
    private boolean isDoublingScheduled;

    public AppendCredits(
            MemoryBudget budget,
            IngestPacer pacer,
            Supplier<Duration> commitCycle,
            LongSupplier nanoClock,
            SerialExecutor timers) {
        this.commitCycle = commitCycle;
        this.budget = budget;
        this.pacer = pacer;
        this.nanoClock = nanoClock;
        this.timers = timers;
    }

    public MemoryBudget getBudget() {
        return budget;
    }

    public Account openAccount(String tenant) {
        return new Account(tenant);
    }

    /** The appends of one stream. */
    public final class Account {
        private final String tenant;
        private volatile long lightSinceNanos = nanoClock.getAsLong();

        private Account(String tenant) {
            this.tenant = tenant;
        }

        /** Counts a request until {@link #repayBytes}. */
        public void spendBytes(long bytes) {
            budget.attribute(tenant, bytes);
        }

        /** Resumes other streams, so the caller must hold no lock. */
        public void repayBytes(long bytes) {
            budget.attribute(tenant, -bytes);
        }

        /** Returns a future that completes when the stream may be read again after a request of {@code bytes}. Cancel it when the stream ends. */
        public CompletableFuture<Void> whenAvailable(long bytes) {
            // Light tenants skip the queue, so a wait for most of the budget might never end.
            CompletableFuture<Void> share = budget.whenAvailable(
                    tenant, Math.clamp(budget.getEffectiveCapacityBytes() / 4, Math.min(1, bytes), bytes));
            CompletableFuture<Void> pace = pacer.payForAppends(tenant, bytes);
            if (share.isDone()) {
                return pace;
            }
            scheduleDoubling();
            CompletableFuture<Void> both = CompletableFuture.allOf(share, pace);
            Futures.addListener(both, () -> {
                share.cancel(false);
                pace.cancel(false);
            });
            return both;
        }

        /** Records the commit of a request, before its bytes are repaid. */
        public void recordCommit(long startNanos) {
            long nowNanos = nanoClock.getAsLong();
            if (!budget.staysLight(tenant, 0)) {
                lightSinceNanos = nowNanos + LIGHT_DURATION_NANOS;
            }
            updateCredit(tenant, nowNanos - lightSinceNanos >= 0, startNanos, nowNanos);
        }
    }

    private synchronized void updateCredit(String tenant, boolean isLight, long startNanos, long nowNanos) {
        if (!isLight) {
            if (tenant.equals(sampleTenant) || nowNanos - sampleNanos > LIGHT_DURATION_NANOS) {
                setCredit(Long.MAX_VALUE);
            }
        } else if (creditBytes == Long.MAX_VALUE || startNanos - sampleNanos >= 0) {
            long targetNanos = Math.max(
                    TARGET_LATENCY_NANOS,
                    commitCycle.get().plus(MIN_COMMIT_LATENCY).toNanos());
            double factor =
                    Math.clamp((double) targetNanos / Math.max(1, nowNanos - startNanos), 1 / MAX_FACTOR, MAX_FACTOR);
            long heldBytes = Math.max(MIN_CREDIT_BYTES, budget.findMaxHeldBytes());
            // The held bytes dip after each commit, which must not lower a credit that has done no harm.
            double keptBytes = factor < 1 ? 0 : Math.min((double) creditBytes, MAX_FACTOR * heldBytes);
            setCredit((long) Math.max(MIN_CREDIT_BYTES, Math.max(keptBytes, factor * heldBytes)));
            sampleNanos = nowNanos;
            sampleTenant = tenant;
        }
    }

    private synchronized void scheduleDoubling() {
        if (!isDoublingScheduled && creditBytes != Long.MAX_VALUE) {
            isDoublingScheduled = true;
            var _ = timers.schedule(DOUBLING_INTERVAL, this::doubleCredit);
        }
    }

    private void doubleCredit() {
        synchronized (this) {
            isDoublingScheduled = false;
            if (nanoClock.getAsLong() - sampleNanos >= DOUBLING_INTERVAL.toNanos()) {
                setCredit((long) (MAX_FACTOR * creditBytes));
            }
        }
        budget.release(0);
        if (budget.hasWaiters()) {
            scheduleDoubling();
        }
    }

    @GuardedBy("this")
    private void setCredit(long bytes) {
        creditBytes = bytes;
        budget.setTenantLimitBytes(bytes);
    }
}
