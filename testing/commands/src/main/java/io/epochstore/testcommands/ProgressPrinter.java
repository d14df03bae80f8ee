package io.epochstore.testcommands;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.FormatMethod;
import io.epochstore.harness.admin.Takeover;
import io.epochstore.harness.benchmark.BenchmarkListener;
import io.epochstore.harness.load.LoadProgress;
import io.epochstore.harness.workload.Workload;
import java.io.PrintWriter;
import java.util.Locale;

/** Prints one line for each event of a run, after the time since its start. Thread-safe. */
final class ProgressPrinter implements BenchmarkListener {
    private final PrintWriter output;
    private final Stopwatch stopwatch = Stopwatch.createStarted();

    ProgressPrinter(PrintWriter output) {
        this.output = output;
    }

    @Override
    public void onPhase(Phase phase) {
        printLine("%s", phase.getDescription());
    }

    @Override
    public void onProgress(long seconds, LoadProgress progress) {
        if (seconds > 0) {
            printLine(
                    "  second %d: %.1f MB acknowledged, p99 %.0f ms, %d violations",
                    seconds,
                    progress.recentAcknowledgedBytes() / Workload.BYTES_PER_MB,
                    progress.recentAckP99Millis(),
                    progress.violations());
        }
    }

    @Override
    public void onSettlingProgress(String description) {
        printLine("  settling: %s", description);
    }

    @Override
    public void onFault(String description) {
        printLine("  fault: %s", description);
    }

    @Override
    public void onTakeover(Takeover takeover) {
        printLine(
                "  %s took over container %d in %d ms (epoch %d)",
                takeover.nodeId(),
                takeover.containerId(),
                (takeover.servingMicros() - takeover.assignedMicros()) / 1000,
                takeover.epoch());
    }

    void printMessage(String message) {
        printLine("%s", message);
    }

    @FormatMethod
    private synchronized void printLine(String format, Object... arguments) {
        output.printf(
                Locale.ROOT,
                "%6.1f s  %s%n",
                stopwatch.elapsed().toMillis() / 1000.0,
                String.format(Locale.ROOT, format, arguments));
        output.flush();
    }
}
