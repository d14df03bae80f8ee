package io.epochstore.client.flow;

/** A limit on what is unacknowledged: an initial amount, plus what acknowledgements have earned, which decays. Not thread-safe. */
public final class Credit {
    private final long initialAmount;
    private final double decayNanos;
    private long spentAmount;
    private double earnedAmount;
    private long updateNanos;

    /** {@code decayNanos} is the time constant of the decay, and may be infinite. */
    public Credit(long initialAmount, double decayNanos) {
        this.initialAmount = initialAmount;
        this.decayNanos = decayNanos;
    }

    public boolean hasRoom(long nowNanos) {
        return spentAmount < initialAmount + computeEarned(nowNanos);
    }

    public long getSpent() {
        return spentAmount;
    }

    public void addSpent(long deltaAmount) {
        spentAmount += deltaAmount;
    }

    public void addEarned(double amount, long nowNanos) {
        earnedAmount = computeEarned(nowNanos) + amount;
        updateNanos = nowNanos;
    }

    public void limitEarned(double maxAmount) {
        earnedAmount = Math.min(earnedAmount, maxAmount);
    }

    private double computeEarned(long nowNanos) {
        return earnedAmount == 0 || Double.isInfinite(decayNanos)
                ? earnedAmount
                : earnedAmount * StrictMath.exp((updateNanos - nowNanos) / decayNanos);
    }
}
