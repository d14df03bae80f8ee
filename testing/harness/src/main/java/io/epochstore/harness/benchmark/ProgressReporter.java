package io.epochstore.harness.benchmark;

import io.epochstore.harness.load.LoadGenerator;
import io.epochstore.harness.trace.Interval;
import io.epochstore.harness.trace.RunClock;

/** Passes a generator's progress to a listener once a second, until the window ends or it is closed. */
final class ProgressReporter implements AutoCloseable {
    private final Thread thread;

    ProgressReporter(LoadGenerator generator, Interval window, BenchmarkListener listener) {
        thread = Thread.startVirtualThread(() -> {
            try {
                for (int seconds = 0; seconds <= window.toSeconds(); seconds++) {
                    RunClock.sleepUntil(window.resolveTime(seconds));
                    listener.onProgress(seconds, generator.sampleProgress());
                }
            } catch (InterruptedException _) {
                // Closed before the end of the window.
            }
        });
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
