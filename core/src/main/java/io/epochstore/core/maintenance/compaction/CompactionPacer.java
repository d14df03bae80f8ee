package io.epochstore.core.maintenance.compaction;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.IngestPacer;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.DecayingSum;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Makes appends wait for credit that compaction earns, while compaction is late and the processors are saturated. Thread-safe.
 *
 * <p>A compacted byte earns the ratio of the recently appended bytes to the backlog. The backlog therefore settles at what the
 * recent appends have added to it, whichever fraction of them needs compaction. With idle processors, compaction waits for the
 * store, and slower appends would not help it. See journal/decisions/compaction-pacing.md.
 */
public final class CompactionPacer implements IngestPacer {
    private static final Duration RECENT_PERIOD = Duration.ofSeconds(15);

    /** A backlog from an earlier owner or an outage shrinks slowly, instead of stopping the writers. */
    private static final double MIN_CREDIT_PER_BYTE = 0.9;

    /** Once compaction is on time again, the credit exceeds the recent rate by this factor, until appends no longer use it. */
    private static final double RECOVERY_FACTOR = 1.1;

    /** Steal time and other processes take the rest from a saturated node. */
    private static final double SATURATED_UTILIZATION = 0.5;

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final int SMOOTHING_SAMPLES = 8;

    /** Appends may be this fraction of the tolerated backlog ahead of their credit, which arrives a batch at a time. */
    private static final int ADVANCE_DIVISOR = 4;

    private record Debt(String tenant, long sizeBytes) {}

    private final Clock clock;
    private final SerialExecutor timers;
    private final LongSupplier backlogBytes;
    private final long toleratedBacklogBytes;

    /** Holds the debts, and shares what remains fairly among the tenants. */
    private final MemoryBudget advance;

    @GuardedBy("this")
    private final Deque<Debt> debts = new ArrayDeque<>();

    @GuardedBy("this")
    private final DecayingSum recentBytes = new DecayingSum(RECENT_PERIOD);

    /** The compactors whose latest round has outlasted its interval. */
    @GuardedBy("this")
    private final Set<Object> lateCompactors = new HashSet<>();

    @GuardedBy("this")
    private boolean isSampling;

    @GuardedBy("this")
    private boolean isPacing;

    @GuardedBy("this")
    private double utilization;

    public CompactionPacer(Environment environment, LongSupplier backlogBytes, long toleratedBacklogBytes) {
        this.clock = environment.clock();
        this.timers = environment.scheduler().newSerialExecutor();
        this.backlogBytes = backlogBytes;
        this.toleratedBacklogBytes = toleratedBacklogBytes;
        this.advance = MemoryBudget.createStandalone(toleratedBacklogBytes / ADVANCE_DIVISOR);
    }

    @Override
    public CompletableFuture<Void> payForAppends(String tenant, long sizeBytes) {
        synchronized (this) {
            recentBytes.add((double) sizeBytes, clock.nanoTime());
            if (!isPacing) {
                return CompletableFuture.completedFuture(null);
            }
        }
        CompletableFuture<Void> grant = advance.acquire(tenant, sizeBytes);
        Futures.addCallback(grant, _ -> addDebt(new Debt(tenant, sizeBytes)), _ -> {});
        return grant;
    }

    /** Records that compaction has rewritten {@code sizeBytes}. */
    public void recordProgress(long sizeBytes) {
        double creditPerByte;
        synchronized (this) {
            if (!isBehind()) {
                return;
            }
            creditPerByte = recentBytes.getSum(clock.nanoTime()) / Math.max(1, backlogBytes.getAsLong());
        }
        repayDebts((long) (sizeBytes * Math.max(MIN_CREDIT_PER_BYTE, creditPerByte)));
    }

    public synchronized void setLate(Object compactor, boolean isLate) {
        if (!isLate) {
            lateCompactors.remove(compactor);
        } else if (lateCompactors.add(compactor) && !isSampling) {
            isSampling = true;
            utilization = SATURATED_UTILIZATION;
            scheduleSample(clock.nanoTime(), clock.getBusyNanos());
        }
    }

    @GuardedBy("this")
    private boolean isBehind() {
        return !lateCompactors.isEmpty() && backlogBytes.getAsLong() > toleratedBacklogBytes;
    }

    private void scheduleSample(long startNanos, long startBusyNanos) {
        var _ = timers.schedule(SAMPLE_INTERVAL, () -> sampleUtilization(startNanos, startBusyNanos));
    }

    private void sampleUtilization(long startNanos, long startBusyNanos) {
        long nowNanos = clock.nanoTime();
        long busyNanos = clock.getBusyNanos();
        double sample = (double) (busyNanos - startBusyNanos) / Math.max(1, nowNanos - startNanos);
        long creditBytes;
        synchronized (this) {
            utilization += (sample - utilization) / SMOOTHING_SAMPLES;
            long recoveryBytes = (long) (RECOVERY_FACTOR
                    * recentBytes.getSum(nowNanos)
                    * (nowNanos - startNanos)
                    / (double) RECENT_PERIOD.toNanos());
            boolean isBehind = isBehind();
            isPacing = utilization >= SATURATED_UTILIZATION
                    && (isBehind || (isPacing && advance.getUsedBytes() > recoveryBytes));
            isSampling = isPacing || !lateCompactors.isEmpty();
            if (isSampling) {
                scheduleSample(nowNanos, busyNanos);
            }
            creditBytes = !isPacing ? Long.MAX_VALUE : isBehind ? 0 : recoveryBytes;
        }
        repayDebts(creditBytes);
    }

    private void addDebt(Debt debt) {
        synchronized (this) {
            debts.add(debt);
            if (isPacing) {
                return;
            }
        }
        timers.execute(() -> repayDebts(Long.MAX_VALUE));
    }

    /** The budget resumes the waiting streams, so it is called without the monitor. */
    private void repayDebts(long creditBytes) {
        List<Debt> repaid = new ArrayList<>();
        synchronized (this) {
            for (long remainingBytes = creditBytes; remainingBytes > 0 && !debts.isEmpty(); ) {
                repaid.add(debts.remove());
                remainingBytes -= repaid.getLast().sizeBytes();
            }
        }
        repaid.forEach(debt -> advance.release(debt.tenant(), debt.sizeBytes()));
    }
}
