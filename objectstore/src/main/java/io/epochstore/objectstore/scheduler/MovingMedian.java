package io.epochstore.objectstore.scheduler;

import java.util.Arrays;

/** The median of the latest samples. Not thread-safe. */
final class MovingMedian {
    private static final int WINDOW_SAMPLES = 32;
    private static final int UPDATE_INTERVAL_SAMPLES = 8;

    private final long[] samples = new long[WINDOW_SAMPLES];
    private long sampleCount;
    private long median;

    void addSample(long sample) {
        samples[(int) (sampleCount++ % WINDOW_SAMPLES)] = sample;
        if (sampleCount < UPDATE_INTERVAL_SAMPLES || sampleCount % UPDATE_INTERVAL_SAMPLES == 0) {
            long[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, WINDOW_SAMPLES));
            Arrays.sort(sorted);
            median = sorted[(sorted.length - 1) / 2];
        }
    }

    boolean isEmpty() {
        return sampleCount == 0;
    }

    /** Returns 0 before the first sample. */
    long getMedian() {
        return median;
    }
}
