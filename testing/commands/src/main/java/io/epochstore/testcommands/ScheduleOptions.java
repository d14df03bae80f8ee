package io.epochstore.testcommands;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstore.harness.benchmark.Schedule;
import io.epochstore.harness.benchmark.StartTime;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that must be equal in every {@code bench host}, {@code bench load} and {@code bench control} of a run. */
final class ScheduleOptions {
    @Mixin
    private WorkloadOptions workloadOptions;

    @Option(
            names = "--start-time",
            paramLabel = "TIME",
            description = "The start of the warmup, such as 2030-01-31T12:00:00Z.")
    private @Nullable Instant startTime;

    @Option(
            names = "--start-time-file",
            paramLabel = "FILE",
            description = "Replaces --start-time: the process prepares, then waits until this file holds the time.")
    private @Nullable Path startTimeFile;

    @Option(
            names = "--gap-seconds",
            defaultValue = "30",
            paramLabel = "N",
            description = "The time in which the warmup's data is settled.")
    private double gapSeconds;

    Schedule parseSchedule() {
        return new Schedule(workloadOptions.parseWorkload(), selectStartTime(), gapSeconds);
    }

    private StartTime selectStartTime() {
        checkArgument((startTime == null) != (startTimeFile == null), "set either --start-time or --start-time-file");
        return startTime != null
                ? new StartTime.Fixed(startTime)
                : new StartTime.FromFile(requireNonNull(startTimeFile));
    }
}
