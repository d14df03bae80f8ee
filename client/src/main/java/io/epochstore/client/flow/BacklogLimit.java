package io.epochstore.client.flow;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps the unacknowledged appends of one container to what it completes in a quarter of the request timeout, since the timeout of
 * an append includes its wait behind them. Each acknowledgement is a credit that decays within that time. Not thread-safe.
 *
 * <p>A backlog above the credit does not prove that the container is too slow:
 *
 * <ul>
 *   <li>In a burst, its rate is not known yet. A caller that can wait does so until acknowledgements have raised the credit. Others
 *       are refused only once the container is measured to be <em>saturated</em>.
 *   <li>In a stall, the buffer must absorb the appends, unless the container was saturated before. While callers wait for the
 *       {@link BurstAllowance} or a saturated container, a silent container may only be queued behind the others on the link.
 * </ul>
 */
final class BacklogLimit {
    /** A container that acknowledges nothing for this long has stalled. It is also the shortest measurement of a rate. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

    private static final int TIMEOUT_DIVISOR = 4;

    /** What a saturated container may hold besides its credit. */
    private static final long MIN_BYTES = 256 << 10;

    /** Covers the appends that arrive after a stall while the container regains its rate. */
    private static final double STALL_MARGIN = 1.5;

    /** While a backlog is within the credit, the clock is read only once for this many bytes. */
    private static final long SAMPLE_BYTES = 64 << 10;

    private final LongSupplier nanoClock;
    private final double decayNanos;
    private final BurstAllowance allowance;
    private long chargedBytes;
    private double creditBytes;
    private long updateNanos;
    private long progressNanos;

    // Since the last update.
    private long acknowledgedBytes;
    private long offeredBytes;

    // Since the first acknowledgement with which the backlog was above half of the limit, and has stayed there.
    private boolean isMeasuring;
    private long measurementStartNanos;
    private long measuredBytes;
    private boolean isSaturated;

    BacklogLimit(Duration requestTimeout, LongSupplier nanoClock, BurstAllowance allowance) {
        this.allowance = allowance;
        this.nanoClock = nanoClock;
        decayNanos = (double) TimeUnit.NANOSECONDS.convert(requestTimeout) / TIMEOUT_DIVISOR;
        updateNanos = nanoClock.getAsLong();
        progressNanos = updateNanos;
    }

    void recordAcknowledgement(int sizeBytes) {
        acknowledgedBytes += sizeBytes;
    }

    /** Charges what exceeds the credit to the allowance. */
    void recordBacklog(long heldBytes) {
        long excessBytes = heldBytes - (long) creditBytes - acknowledgedBytes;
        long newChargedBytes = Math.max(0, Math.min(excessBytes, BurstAllowance.CONTAINER_BYTES));
        allowance.addUsedBytes(newChargedBytes - chargedBytes);
        chargedBytes = newChargedBytes;
    }

    /** Returns whether an append of {@code sizeBytes} may join a backlog of {@code heldBytes}. */
    boolean admitsAppend(long heldBytes, int sizeBytes, boolean canWait) {
        offeredBytes += sizeBytes;
        if (offeredBytes >= SAMPLE_BYTES || heldBytes == 0 || heldBytes >= creditBytes) {
            updateCredit(heldBytes);
        }
        if (canWait && chargedBytes > 0 && allowance.isExhausted()) {
            allowance.recordDelay(nanoClock.getAsLong());
            return false;
        }
        if (heldBytes < MIN_BYTES + creditBytes) {
            return true;
        }
        boolean mustWait = canWait && heldBytes >= BurstAllowance.CONTAINER_BYTES + creditBytes;
        long measuredNanos = isMeasuring ? progressNanos - measurementStartNanos : 0;
        if (measuredNanos >= STALL_TIMEOUT.toNanos()) {
            isSaturated |= mustWait || (double) heldBytes * measuredNanos > measuredBytes * decayNanos / 2;
        }
        if (canWait && isSaturated) {
            allowance.recordDelay(updateNanos);
        }
        return !isSaturated && !mustWait;
    }

    private void updateCredit(long heldBytes) {
        long nowNanos = nanoClock.getAsLong();
        if (acknowledgedBytes > 0 || heldBytes == 0) {
            progressNanos = nowNanos;
        }
        creditBytes = creditBytes * StrictMath.exp((double) (updateNanos - nowNanos) / decayNanos) + acknowledgedBytes;
        boolean isStalled = !isSaturated
                && nowNanos - progressNanos >= STALL_TIMEOUT.toNanos()
                && !allowance.hasDelayedCallerWithin(STALL_TIMEOUT, nowNanos);
        if (isStalled) {
            creditBytes = Math.max(creditBytes, STALL_MARGIN * heldBytes);
        }
        if (isStalled || 2 * heldBytes < MIN_BYTES + creditBytes) {
            isMeasuring = false;
            isSaturated = false;
        } else if (isMeasuring) {
            measuredBytes += acknowledgedBytes;
        } else if (acknowledgedBytes > 0) {
            isMeasuring = true;
            measurementStartNanos = nowNanos;
            measuredBytes = 0;
        }
        updateNanos = nowNanos;
        acknowledgedBytes = 0;
        offeredBytes = 0;
        recordBacklog(heldBytes);
    }
}
