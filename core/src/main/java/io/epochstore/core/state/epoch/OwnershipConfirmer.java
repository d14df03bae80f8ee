package io.epochstore.core.state.epoch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that an epoch was still the latest after a request arrived. If it was not, the epoch stops instead. Thread-safe.
 *
 * <p>Either of two proofs suffices, provided that it <em>began</em> after the arrival:
 *
 * <ul>
 *   <li>A probe finds no next epoch record, and no revocation in the witness.
 *   <li>A log slot has committed, with all earlier slots. The log ends before a successor claims its epoch, so no slot whose
 *       first PUT follows the claim commits. A hedge or retry proves nothing, since the first PUT may have landed.
 * </ul>
 *
 * <p>A probe is faster, and a commit costs no request. So the reads of a steadily written log omit the probe, except
 * isolated ones, which cause few requests, and sequential ones, whose throughput depends on their latency.
 */
public final class OwnershipConfirmer {
    /** How long a read waits for a commit before it probes. With a longer commit interval, reads probe at once. */
    private static final Duration COMMIT_TIMEOUT = Duration.ofMillis(300);

    /** After this many slots, each within {@link #COMMIT_TIMEOUT} of its predecessor, another one is expected. */
    private static final int STEADY_SLOT_COUNT = 8;

    // Bounds on the time since the previous read was confirmed.
    private static final long MAX_SEQUENTIAL_GAP_NANOS = 20_000_000;
    private static final long MIN_ISOLATED_GAP_NANOS = 1_000_000_000;

    /** Compared by identity. */
    private static final class PendingRead extends CompletableFuture<Void> {}

    private final EpochContext context;
    private final OwnershipProber prober;

    /** The unconfirmed reads in arrival order, each with the lowest log slot that confirms it. */
    @GuardedBy("this")
    private final SequencedMap<PendingRead, Long> firstSlotByRead = new LinkedHashMap<>();

    @GuardedBy("this")
    private long nextSlot;

    @GuardedBy("this")
    private long lastIssueNanos;

    @GuardedBy("this")
    private long steadySlotCount;

    @GuardedBy("this")
    private long lastConfirmationNanos;

    /** Stands for all reads that wait for {@code nextSlot} without a probe. */
    @GuardedBy("this")
    private @Nullable PendingRead deferredReads;

    /** {@code witnessClaim} starts a check of this epoch in the witness, which fails if the epoch is revoked. */
    public OwnershipConfirmer(EpochContext context, Supplier<CompletableFuture<?>> witnessClaim) {
        this.context = context;
        this.prober = new OwnershipProber(context, witnessClaim);
    }

    /** Returns a future that completes once a probe has confirmed ownership. */
    public CompletableFuture<Void> confirmOwnership() {
        return prober.requestProbe();
    }

    /** Returns a future that completes once a commit or a probe has confirmed ownership. */
    public synchronized CompletableFuture<Void> confirmRead() {
        if (isIsolatedOrSequential() || steadySlotCount < STEADY_SLOT_COUNT || !hasRecentSlot()) {
            PendingRead read = addRead();
            probeUnlessConfirmed(read);
            return read;
        }
        if (deferredReads == null) {
            PendingRead reads = addRead();
            deferredReads = reads;
            var _ = context.executor().schedule(COMMIT_TIMEOUT, () -> probeUnlessConfirmed(reads));
        }
        return deferredReads;
    }

    /** Must be called before the first PUT of the log slot {@code slot} to any bucket. */
    public synchronized void recordIssuedSlot(long slot) {
        nextSlot = slot + 1;
        deferredReads = null;
        steadySlotCount = hasRecentSlot() ? steadySlotCount + 1 : 1;
        lastIssueNanos = context.environment().clock().nanoTime();
    }

    /** Records that {@code slot} and all earlier log slots have committed. */
    public void recordCommittedSlot(long slot) {
        findConfirmedReads(slot).forEach(this::completeRead);
    }

    private synchronized List<PendingRead> findConfirmedReads(long slot) {
        return firstSlotByRead.isEmpty()
                ? List.of()
                : firstSlotByRead.entrySet().stream()
                        .takeWhile(entry -> entry.getValue() <= slot)
                        .map(Map.Entry::getKey)
                        .toList();
    }

    @GuardedBy("this")
    private PendingRead addRead() {
        var read = new PendingRead();
        firstSlotByRead.put(read, nextSlot);
        return read;
    }

    @GuardedBy("this")
    private boolean isIsolatedOrSequential() {
        long gapNanos = context.environment().clock().nanoTime() - lastConfirmationNanos;
        return firstSlotByRead.isEmpty()
                && (gapNanos <= MAX_SEQUENTIAL_GAP_NANOS || gapNanos >= MIN_ISOLATED_GAP_NANOS);
    }

    @GuardedBy("this")
    private boolean hasRecentSlot() {
        return context.environment().clock().nanoTime() - lastIssueNanos < COMMIT_TIMEOUT.toNanos();
    }

    private synchronized void probeUnlessConfirmed(PendingRead read) {
        if (read.equals(deferredReads)) {
            // A later read must not share this probe.
            deferredReads = null;
        }
        if (!read.isDone()) {
            Futures.addCallback(prober.requestProbe(), _ -> completeRead(read), context.failureHandler());
        }
    }

    private void completeRead(PendingRead read) {
        synchronized (this) {
            if (firstSlotByRead.remove(read) != null) {
                lastConfirmationNanos = context.environment().clock().nanoTime();
            }
        }
        read.complete(null);
    }
}
