package io.epochstore.client;

/** A limit on what is unacknowledged: an initial amount, plus what acknowledgements have earned, which decays. Not thread-safe. */
final class Credit {
    private final long initialAmount;
    private final double decayNanos;
    private long spentAmount;
    private double earnedAmount;
    private long updateNanos;

    /** {@code decayNanos} is the time constant of the decay, and may be infinite. */
    Credit(long initialAmount, double decayNanos) {
        this.initialAmount = initialAmount;
        this.decayNanos = decayNanos;
    }

    boolean hasRoom(long nowNanos) {
        return spentAmount < initialAmount + computeEarned(nowNanos);
    }

    long getSpent() {
        return spentAmount;
    }

    void addSpent(long deltaAmount) {
        spentAmount += deltaAmount;
    }

    void addEarned(double amount, long nowNanos) {
        earnedAmount = computeEarned(nowNanos) + amount;
        updateNanos = nowNanos;
    }

    void limitEarned(double maxAmount) {
        earnedAmount = Math.min(earnedAmount, maxAmount);
    }

    private double computeEarned(long nowNanos) {
        return earnedAmount == 0 || Double.isInfinite(decayNanos)
                ? earnedAmount
                : earnedAmount * StrictMath.exp((updateNanos - nowNanos) / decayNanos);
    }
}
