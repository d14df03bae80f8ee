package io.epochstore.server.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Limits the unacknowledged bytes of heavy tenants by the latency that light ones get. Thread-safe.
 *
 * <p>A fair share of memory is not enough, because those bytes also queue for the processor, the network and the log. The limit
 * falls in proportion to an excessive latency, and then grows with the cube of the time, so it stays near the highest harmless
 * value for a while. It ends when no other tenant is light. See journal/tenant-fairness.md.
 */
public final class AppendWindow {
    private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(280).toNanos();
    private static final long MAX_LATENCY_NANOS = Duration.ofMillis(380).toNanos();
    private static final double DOUBLING_NANOS = 4e9;
    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(250);
    private static final long VALIDATION_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    /** A stream counts as light only this long after its tenant was last heavy. */
    private static final long LIGHT_DURATION_NANOS = Duration.ofSeconds(10).toNanos();

    /** Bounds the harm to heavy tenants if the store is slow for another reason. */
    private static final long MIN_BYTES = 16 << 20;

    /** What a tenant may send at once before any feedback. */
    private static final long INITIAL_BYTES = 32 << 20;

    /** A limit above this multiple of what a tenant holds is untested. */
    private static final int MAX_UNUSED_FACTOR = 4;

    private final MemoryBudget budget;
    private final LongSupplier nanoClock;
    private final SerialExecutor timers;

    @GuardedBy("this")
    private long baseBytes = Long.MAX_VALUE;

    @GuardedBy("this")
    private long baseNanos;

    @GuardedBy("this")
    private long decreaseNanos;

    @GuardedBy("this")
    private long validationNanos;

    @GuardedBy("this")
    private boolean refreshScheduled;

    /** The time of the latest sample of the two most recent light tenants. At least one differs from any given tenant. */
    @GuardedBy("this")
    private final SequencedMap<String, Long> lightSampleNanos = new LinkedHashMap<>();

    public AppendWindow(MemoryBudget budget, LongSupplier nanoClock, SerialExecutor timers) {
        this.budget = budget;
        this.nanoClock = nanoClock;
        this.timers = timers;
        long nowNanos = nanoClock.getAsLong();
        baseNanos = nowNanos;
        decreaseNanos = nowNanos;
        validationNanos = nowNanos - VALIDATION_INTERVAL_NANOS;
    }

    /** The source of one append stream's samples. */
    public final class Sampler {
        private final String tenant;
        private volatile long lightSinceNanos;

        private Sampler(String tenant) {
            this.tenant = tenant;
            lightSinceNanos = nanoClock.getAsLong();
        }

        /** Records the commit of a request, before its bytes stop being attributed to the tenant. */
        public void recordCommit(long startNanos) {
            long nowNanos = nanoClock.getAsLong();
            if (!budget.isLight(tenant)) {
                lightSinceNanos = nowNanos + LIGHT_DURATION_NANOS;
            }
            updateLimit(tenant, nowNanos - lightSinceNanos >= 0, startNanos, nowNanos);
        }
    }

    public Sampler createSampler(String tenant) {
        return new Sampler(tenant);
    }

    /** Returns a future that completes when {@code tenant} may send a request of about {@code bytes}. */
    public CompletableFuture<Void> whenAvailable(String tenant, long bytes) {
        // Light tenants skip the queue, so a wait for most of the budget might never end.
        CompletableFuture<Void> availability = budget.whenAvailable(
                tenant, Math.clamp(budget.getEffectiveCapacityBytes() / 4, Math.min(1, bytes), bytes));
        if (!availability.isDone()) {
            scheduleRefresh();
        }
        return availability;
    }

    /** The limit must also grow without commits, or one stalled container could block a tenant's appends to all others. */
    private synchronized void scheduleRefresh() {
        if (!refreshScheduled && baseBytes != Long.MAX_VALUE) {
            refreshScheduled = true;
            var _ = timers.schedule(REFRESH_INTERVAL, this::refreshLimit);
        }
    }

    private void refreshLimit() {
        synchronized (this) {
            refreshScheduled = false;
            budget.setTenantLimitBytes(computeLimitBytes(nanoClock.getAsLong()));
        }
        budget.release(0);
        if (budget.hasWaiters()) {
            scheduleRefresh();
        }
    }

    private synchronized void updateLimit(String tenant, boolean light, long startNanos, long nowNanos) {
        if (light) {
            lightSampleNanos.putLast(tenant, nowNanos);
            if (lightSampleNanos.size() > 2) {
                lightSampleNanos.pollFirstEntry();
            }
        } else if (baseBytes != Long.MAX_VALUE) {
            lightSampleNanos.remove(tenant);
            Map.Entry<String, Long> latest = lightSampleNanos.lastEntry();
            if (latest == null || nowNanos - latest.getValue() > LIGHT_DURATION_NANOS) {
                baseBytes = Long.MAX_VALUE;
            }
        }
        long latencyNanos = nowNanos - startNanos;
        // A request that began before the previous decrease says nothing about its effect.
        if (light && latencyNanos > MAX_LATENCY_NANOS && startNanos - decreaseNanos >= 0) {
            double factor = Math.max(0.5, (double) TARGET_LATENCY_NANOS / latencyNanos);
            long usedBytes = Math.min(computeLimitBytes(nowNanos), budget.findMaxHeldBytes());
            lowerLimit(Math.max(MIN_BYTES, (long) (factor * usedBytes)), nowNanos);
            decreaseNanos = nowNanos;
        } else if (light && nowNanos - validationNanos >= VALIDATION_INTERVAL_NANOS) {
            lowerLimit(Math.max(INITIAL_BYTES, MAX_UNUSED_FACTOR * budget.findMaxHeldBytes()), nowNanos);
            validationNanos = nowNanos;
        }
        budget.setTenantLimitBytes(computeLimitBytes(nowNanos));
    }

    @GuardedBy("this")
    private void lowerLimit(long limitBytes, long nowNanos) {
        if (limitBytes < computeLimitBytes(nowNanos)) {
            baseBytes = limitBytes;
            baseNanos = nowNanos;
        }
    }

    @GuardedBy("this")
    private long computeLimitBytes(long nowNanos) {
        double age = (nowNanos - baseNanos) / DOUBLING_NANOS;
        return (long) (baseBytes * (1 + age * age * age));
    }
}
