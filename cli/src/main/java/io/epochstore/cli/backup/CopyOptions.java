package io.epochstore.cli.backup;

import com.google.common.base.Stopwatch;
import io.epochstore.backup.copy.CopySettings;
import io.epochstore.backup.copy.Progress;
import io.epochstore.cli.config.Quantities;
import io.epochstore.cli.output.ProgressReporter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The limits and the progress display of a command that reads whole chunks. */
final class CopyOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--max-rate",
            paramLabel = "SIZE",
            converter = Quantities.SizeConverter.class,
            description = "Read at most this many bytes of chunks per second; by default, there is no limit.")
    private @Nullable Long maxBytesPerSecond;

    private final Progress progress = new Progress();

    /** The JVM's limit on direct memory is by default that of the heap. */
    CopySettings toSettings() {
        return new CopySettings(
                Math.min(
                        CopySettings.DEFAULT.memoryBytes(), Runtime.getRuntime().maxMemory() / 2),
                CopySettings.DEFAULT.partBytes(),
                Objects.requireNonNullElse(maxBytesPerSecond, 0L));
    }

    Progress getProgress() {
        return progress;
    }

    ProgressReporter startReporter() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        return new ProgressReporter(command, () -> {
            Progress.Totals totals = progress.getTotals();
            return "%s of %s chunks, %s of %s MB, %s MB/s"
                    .formatted(
                            totals.finishedChunkCount(),
                            totals.plannedChunkCount(),
                            totals.finishedBytes() / 1_000_000,
                            totals.plannedBytes() / 1_000_000,
                            totals.transferredBytes()
                                    / 1000
                                    / Math.max(1, stopwatch.elapsed().toMillis()));
        });
    }
}
