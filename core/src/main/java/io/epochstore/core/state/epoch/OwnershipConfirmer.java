package io.epochstore.core.state.epoch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Confirms that an epoch was still the latest after a request arrived. Thread-safe.
 *
 * <p>Either of two proofs suffices, provided that it <em>began</em> after the arrival:
 *
 * <ul>
 *   <li>A log slot has committed, with all earlier slots. A successor seals the log before it claims its epoch, so no slot
 *       whose first PUT follows the claim commits. A hedge or retry proves nothing, since the first PUT may have landed.
 *   <li>A probe finds no next epoch record.
 * </ul>
 *
 * <p>A probe is faster, and a commit costs no request. Concurrent requests to a steadily written log wait for a commit.
 */
public final class OwnershipConfirmer {
    /** Probes overlap, so that one slow GET does not delay every later request. */
    private static final int MAX_CONCURRENT_PROBES = 2;

    /** How long a request waits for a commit before it probes. Exceeds the longest commit interval. */
    private static final Duration COMMIT_TIMEOUT = Duration.ofMillis(300);

    /** After this many slots, each within {@link #COMMIT_TIMEOUT} of its predecessor, another one is expected. */
    private static final int STEADY_SLOT_COUNT = 8;

    /**
     * The requests that arrived between the starts of two proofs.
     *
     * @param firstSlot the lowest log slot that confirms them
     * @param firstProbe the number of the first probe that confirms them
     */
    private record Batch(long firstSlot, long firstProbe, CompletableFuture<Void> confirmation) {}

    private final EpochContext context;

    /** In arrival order. */
    @GuardedBy("this")
    private final Deque<Batch> batches = new ArrayDeque<>();

    @GuardedBy("this")
    private long nextSlot;

    @GuardedBy("this")
    private long nextProbe;

    @GuardedBy("this")
    private long lastIssueNanos;

    @GuardedBy("this")
    private long steadySlotCount;

    @GuardedBy("this")
    private int probeTaskCount;

    @GuardedBy("this")
    private boolean probeRequested;

    public OwnershipConfirmer(EpochContext context) {
        this.context = context;
    }

    /** Returns a future that completes once ownership is confirmed. If ownership is lost, the epoch stops instead. */
    public synchronized CompletableFuture<Void> confirmOwnership() {
        Batch batch = batches.peekLast();
        boolean awaitsCommit = batch != null && steadySlotCount >= STEADY_SLOT_COUNT && hasRecentSlot();
        if (batch == null || batch.firstSlot() != nextSlot || batch.firstProbe() != nextProbe) {
            var confirmation = new CompletableFuture<Void>();
            batch = new Batch(nextSlot, nextProbe, confirmation);
            batches.addLast(batch);
            if (awaitsCommit) {
                var _ = context.executor().schedule(COMMIT_TIMEOUT, () -> requestProbe(confirmation));
            }
        }
        if (!awaitsCommit) {
            requestProbe(batch.confirmation());
        }
        return batch.confirmation();
    }

    /** Must be called before the first PUT of the log slot {@code slot} to any bucket. */
    public synchronized void recordIssuedSlot(long slot) {
        nextSlot = slot + 1;
        steadySlotCount = hasRecentSlot() ? steadySlotCount + 1 : 1;
        lastIssueNanos = context.environment().clock().nanoTime();
    }

    /** Records that {@code slot} and all earlier log slots have committed. */
    public void recordCommittedSlot(long slot) {
        confirmBatches(batch -> batch.firstSlot() <= slot);
    }

    @GuardedBy("this")
    private boolean hasRecentSlot() {
        return context.environment().clock().nanoTime() - lastIssueNanos < COMMIT_TIMEOUT.toNanos();
    }

    private synchronized void requestProbe(CompletableFuture<Void> confirmation) {
        if (confirmation.isDone() || probeRequested) {
            return;
        }
        probeRequested = true;
        if (probeTaskCount < MAX_CONCURRENT_PROBES) {
            probeTaskCount++;
            context.startTask("confirm-ownership", this::runProbes);
        }
    }

    private void runProbes() {
        for (OptionalLong next = startProbe(); next.isPresent(); next = startProbe()) {
            long probe = next.getAsLong();
            // Absence cannot be verified, so two GETs must agree. One wrong 404 then permits no stale read.
            CompletableFuture<Void> second =
                    context.getScheduler().forkAction("confirm-ownership", context::throwIfSuperseded);
            Futures.addCallback(second, _ -> {}, context.failureHandler());
            context.throwIfSuperseded();
            context.getScheduler().await(second);
            confirmBatches(batch -> batch.firstProbe() <= probe);
        }
    }

    /** Returns the number of the requested probe, or empty if the calling task must end. */
    private synchronized OptionalLong startProbe() {
        if (!probeRequested) {
            probeTaskCount--;
            return OptionalLong.empty();
        }
        probeRequested = false;
        return OptionalLong.of(nextProbe++);
    }

    private void confirmBatches(Predicate<Batch> isConfirmed) {
        for (Batch batch = pollBatch(isConfirmed); batch != null; batch = pollBatch(isConfirmed)) {
            batch.confirmation().complete(null);
        }
    }

    private synchronized @Nullable Batch pollBatch(Predicate<Batch> isConfirmed) {
        return !batches.isEmpty() && isConfirmed.test(batches.getFirst()) ? batches.removeFirst() : null;
    }
}
