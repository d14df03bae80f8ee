package io.epochstore.runtime;

import java.time.Duration;

/** A sum whose terms decay exponentially. At a constant rate, it equals what one time constant adds. Not thread-safe. */
public final class DecayingSum {
    private final double timeConstantNanos;
    private double sum;
    private long updateNanos;

    public DecayingSum(Duration timeConstant) {
        timeConstantNanos = (double) timeConstant.toNanos();
    }

    public void add(double term, long nowNanos) {
        sum = getSum(nowNanos) + term;
        updateNanos = nowNanos;
    }

    public double getSum(long nowNanos) {
        return sum == 0 ? 0 : sum * StrictMath.exp((updateNanos - nowNanos) / timeConstantNanos);
    }
}
