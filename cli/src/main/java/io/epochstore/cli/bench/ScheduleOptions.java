package io.epochstore.cli.bench;

import io.epochstore.harness.benchmark.DistributedBenchmark.Schedule;
import java.time.Instant;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that must be equal in every {@code bench host}, {@code bench load} and {@code bench control} of a run. */
final class ScheduleOptions {
    @Mixin
    private WorkloadOptions workloadOptions;

    @Option(
            names = "--start-time",
            required = true,
            paramLabel = "TIME",
            description = "The start of the warmup, such as 2030-01-31T12:00:00Z.")
    private Instant startTime;

    @Option(
            names = "--gap-seconds",
            defaultValue = "30",
            paramLabel = "N",
            description = "The time in which the warmup's data is settled.")
    private double gapSeconds;

    Schedule parseSchedule() {
        return new Schedule(workloadOptions.parseWorkload(), startTime, gapSeconds);
    }
}
