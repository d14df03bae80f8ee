package io.epochstore.harness.trace;

/** The half-open interval between two {@link RunClock} times. */
public record Interval(long startMicros, long endMicros) {
    public static Interval ofSeconds(long startMicros, double durationSeconds) {
        return new Interval(startMicros, startMicros + RunClock.toMicros(durationSeconds));
    }

    public boolean contains(long timeMicros) {
        return timeMicros >= startMicros && timeMicros < endMicros;
    }

    /** Returns whether a request from {@code firstMicros} to {@code lastMicros} was in progress in this interval. */
    public boolean overlaps(long firstMicros, long lastMicros) {
        return firstMicros < endMicros && lastMicros >= startMicros;
    }

    /** Returns the time that lies {@code seconds} after the start. */
    public long resolveTime(double seconds) {
        return startMicros + RunClock.toMicros(seconds);
    }

    public Interval extendBy(double seconds) {
        return new Interval(startMicros, endMicros + RunClock.toMicros(seconds));
    }

    public double toSeconds() {
        return RunClock.toSeconds(endMicros - startMicros);
    }
}
