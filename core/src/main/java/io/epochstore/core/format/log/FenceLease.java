package io.epochstore.core.format.log;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.FenceKey;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.core.format.layout.Fences;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An owner's probes for the fences of one log bucket. Confined to the log's executor.
 *
 * <p>A probe that finds no fence covers every PUT whose response arrives within the lease's duration from the probe's start,
 * since a contender waits longer than that between its fence and its read of the log's end. This depends on clocks, so a lease
 * is valid only within one session of the witness, in which the contender's revocation stops the owner too. Whoever fences
 * without a revocation waits until the bucket's own time, which the PUT's response states, has ended the lease.
 */
public final class FenceLease {
    /** The session of a witness that is unavailable. No lease is valid in it. */
    public static final long NO_SESSION = -1;

    /** No epoch has a longer lease. It covers about three commits to S3 Standard. */
    public static final Duration MAX_DURATION = Duration.ofMillis(500);

    /** The same for a fast log, whose takeover then waits little longer than for its journal's seals. */
    private static final Duration FAST_LOG_DURATION = Duration.ofMillis(120);

    /** Half of the median of S3 Standard, and five times that of S3 Express. */
    private static final Duration MAX_FAST_READ_LATENCY = Duration.ofMillis(13);

    /** The result fails with {@link FencedException} if a fence exists. */
    record Probe(
            long startNanos,
            long startMillis,
            OptionalLong startStoreMillis,
            long session,
            CompletableFuture<Void> result) {}

    private final List<FenceKey> fences;
    private final long durationNanos;
    private final LongSupplier witnessSession;
    private final Clock clock;
    private final ObjectStore bucket;
    private final Scheduler scheduler;

    /** The latest probe that has found no fence, as of the last call. */
    private @Nullable Probe succeeded;

    private @Nullable Probe renewal;

    /** {@code bucket} is that of the log copy, and supplies only its time. */
    FenceLease(
            List<FenceKey> fences,
            ObjectStore bucket,
            Duration duration,
            LongSupplier witnessSession,
            Environment environment) {
        this.bucket = bucket;
        this.fences = fences;
        this.durationNanos = duration.toNanos();
        this.witnessSession = witnessSession;
        this.clock = environment.clock();
        this.scheduler = environment.scheduler();
    }

    /**
     * Returns the duration for a new epoch. A longer lease saves GETs, and delays the takeover after a crash. Log buckets
     * count as fast, since the first GETs of a process are slow on any store, and an epoch keeps its duration for hours.
     */
    public static Duration chooseDuration(BucketDirectory buckets) {
        return isLogFast(buckets)
                        || !buckets.getRecord()
                                .listActive(BucketRecord.Role.LOG)
                                .isEmpty()
                ? FAST_LOG_DURATION
                : MAX_DURATION;
    }

    /** Returns whether the recent GETs of most log buckets were fast. Unlike a log PUT, they have no large body. Thread-safe. */
    public static boolean isLogFast(BucketDirectory buckets) {
        List<Integer> logBuckets = buckets.getRecord().listActive(BucketRecord.Role.LOG);
        List<Integer> candidates =
                logBuckets.isEmpty() ? buckets.getRecord().listActive(BucketRecord.Role.CHUNK) : logBuckets;
        int fastCount = 0;
        for (int bucket : candidates) {
            Optional<Duration> latency = buckets.findMedianReadLatency(bucket);
            fastCount += latency.isPresent() && latency.get().compareTo(MAX_FAST_READ_LATENCY) <= 0 ? 1 : 0;
        }
        return fastCount >= LogQuorum.computeMajority(candidates.size());
    }

    /** Starts a probe beside a PUT if less than a third of the lease remains, and returns its result. One runs at a time. */
    @Nullable
    CompletableFuture<Void> renewIfDue(ContainerStore store) {
        collectRenewal();
        if (durationNanos == 0
                || witnessSession.getAsLong() == NO_SESSION
                || renewal != null
                || isValid(succeeded, durationNanos * 2 / 3)) {
            return null;
        }
        // The PUT's response takes longer, and nothing else waits for the probe.
        renewal = RequestTag.callDeferrable(() -> startProbe(store));
        return renewal.result();
    }

    /** Returns a probe, which may still run, that covers a PUT whose response has arrived before this call. */
    @Nullable
    Probe findCoveringProbe() {
        collectRenewal();
        Probe probe = isValid(succeeded, durationNanos) ? succeeded : renewal;
        return probe != null && isValid(probe, durationNanos) && !isExpiredInStore(probe) ? probe : null;
    }

    /** The estimate is a lower bound that the PUT's response has raised. A rise without any pause costs one probe. */
    private boolean isExpiredInStore(Probe probe) {
        OptionalLong nowMillis = bucket.estimateTimeMillis();
        return nowMillis.isPresent()
                && (probe.startStoreMillis().isEmpty()
                        || nowMillis.getAsLong() - probe.startStoreMillis().getAsLong() >= durationNanos / 1_000_000);
    }

    /** Starts a probe. Without a clock or a witness, it covers the PUTs that have succeeded before this call. */
    Probe startProbe(ContainerStore store) {
        return new Probe(
                clock.nanoTime(),
                clock.currentTimeMillis(),
                bucket.estimateTimeMillis(),
                witnessSession.getAsLong(),
                probeFences(store));
    }

    private CompletableFuture<Void> probeFences(ContainerStore store) {
        var probes = new CompletableFuture<?>[fences.size()];
        for (int index = 0; index < probes.length; index++) {
            probes[index] = Fences.probeFence(store, fences.get(index), scheduler);
        }
        return CompletableFuture.allOf(probes);
    }

    /** Extends the lease by {@code probe}, which has found no fence. */
    void recordSuccess(Probe probe) {
        if (succeeded == null || probe.startNanos() - succeeded.startNanos() >= 0) {
            succeeded = probe;
        }
    }

    private void collectRenewal() {
        if (renewal != null && renewal.result().isDone()) {
            if (renewal.result().state() == Future.State.SUCCESS) {
                recordSuccess(renewal);
            }
            renewal = null;
        }
    }

    /** The monotonic clock can miss a suspension of the machine, which the wall clock then shows. */
    private boolean isValid(@Nullable Probe probe, long maxAgeNanos) {
        return probe != null
                && probe.session() != NO_SESSION
                && probe.session() == witnessSession.getAsLong()
                && clock.nanoTime() - probe.startNanos() < maxAgeNanos
                && Math.abs(clock.currentTimeMillis() - probe.startMillis()) < maxAgeNanos / 1_000_000;
    }
}
