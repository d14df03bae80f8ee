package io.epochstore.testcommands;

import io.epochstore.verifier.check.CheckReport;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.recorder.Features;
import io.epochstore.verifier.recorder.FinalReader;
import io.epochstore.verifier.recorder.Recorder;
import io.epochstore.verifier.scenario.BackpressureScenario;
import io.epochstore.verifier.scenario.BucketScenario;
import io.epochstore.verifier.scenario.FaultScenario;
import io.epochstore.verifier.scenario.RetentionScenario;
import io.epochstore.verifier.scenario.ZombieScenario;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands of the independent check. */
@Command(
        name = "verify",
        description =
                "Record client calls under faults, and check them against the guarantees. Exits with 1 on a violation.")
final class VerifyCommands {
    private static final int MAX_PRINTED_VIOLATIONS = 5;

    @Spec
    private CommandSpec spec;

    static final class DirectoryOption {
        @Option(
                names = "--output-directory",
                required = true,
                paramLabel = "DIRECTORY",
                description = "Receives the process logs and history.jsonl.")
        Path path;
    }

    static final class SeedOption {
        @Option(names = "--seed", defaultValue = "1", paramLabel = "N", description = "The seed of the random choices.")
        long value;
    }

    static final class LoadOptions {
        @Mixin
        SeedOption seed;

        @Option(
                names = "--segments",
                defaultValue = "24",
                paramLabel = "N",
                description = "The number of segments. The load grows with it.")
        int segmentCount;

        @Option(names = "--seconds", defaultValue = "60", paramLabel = "N", description = "The duration of the load.")
        long seconds;
    }

    static final class CheckOptions {
        @Option(
                names = "--max-latency-seconds",
                defaultValue = "30",
                paramLabel = "N",
                description = "The longest that a call may take, with its retries.")
        long maxLatencySeconds;
    }

    static final class TargetOptions {
        @Option(
                names = "--nodes",
                required = true,
                split = ",",
                paramLabel = "HOST:PORT",
                description =
                        "The nodes of a test cluster. Each also gets requests for containers that it does not own.")
        List<String> addresses;

        @Parameters(paramLabel = "HISTORY", description = "The history file.")
        Path historyPath;
    }

    @Command(name = "faults", description = "Check a local cluster under random node, ZooKeeper and store faults.")
    int runFaults(
            @Mixin DirectoryOption directory,
            @Mixin LoadOptions load,
            @Mixin CheckOptions check,
            @Option(
                            names = "--no-grace-period",
                            description = "Let the nodes collect removed bytes at once, and omit their undo.")
                    boolean hasNoGracePeriod)
            throws IOException, InterruptedException, ExecutionException {
        return checkHistory(
                FaultScenario.recordHistory(
                        directory.path,
                        load.seed.value,
                        load.segmentCount,
                        Duration.ofSeconds(load.seconds),
                        hasNoGracePeriod ? Features.WITHOUT_UNDO : Features.ALL),
                check);
    }

    @Command(
            name = "buckets",
            description = "Check a local cluster whose buckets also fail in turn, and which loses a log bucket.")
    int runBuckets(
            @Mixin DirectoryOption directory,
            @Mixin LoadOptions load,
            @Mixin CheckOptions check,
            @Option(
                            names = "--log-buckets",
                            defaultValue = "3",
                            paramLabel = "N",
                            description = "0, 1 or 3. Only one of 3 is lost.")
                    int logBucketCount)
            throws IOException, InterruptedException, ExecutionException {
        return checkHistory(
                BucketScenario.recordHistory(
                        directory.path,
                        load.seed.value,
                        load.segmentCount,
                        logBucketCount,
                        Duration.ofSeconds(load.seconds)),
                check);
    }

    @Command(name = "zombie", description = "Check a local cluster whose owner is paused for 30 s during its uploads.")
    int runZombie(
            @Mixin DirectoryOption directory,
            @Mixin CheckOptions check,
            @Mixin SeedOption seed,
            @Option(
                            names = "--store",
                            paramLabel = "URI",
                            description = "An empty location with an HTTP endpoint, instead of the emulator.")
                    @Nullable
                    String storeUri,
            @Option(names = "--log-buckets", defaultValue = "0", paramLabel = "N", description = "0, 1 or 3.")
                    int logBucketCount)
            throws IOException, InterruptedException, ExecutionException {
        return checkHistory(
                ZombieScenario.recordHistory(directory.path, seed.value, storeUri, logBucketCount, this::printLine),
                check);
    }

    @Command(
            name = "retention",
            description = "Check a local node under wrong clocks, suspensions and a pause of retention.")
    int runRetention(@Mixin DirectoryOption directory, @Mixin CheckOptions check, @Mixin SeedOption seed)
            throws IOException, InterruptedException, ExecutionException {
        return checkHistory(RetentionScenario.recordHistory(directory.path, seed.value), check);
    }

    @Command(name = "outage", description = "Measure memory, retries and the drain time of a store outage.")
    void measureOutage(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--seconds",
                            defaultValue = "300",
                            paramLabel = "N",
                            description = "The duration of the outage.")
                    long seconds)
            throws InterruptedException {
        BackpressureScenario.measureOutage(directory.path, Duration.ofSeconds(seconds), this::printLine);
    }

    @Command(name = "overload", description = "Measure memory and the drain time at three times a node's capacity.")
    void measureOverload(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--seconds",
                            defaultValue = "60",
                            paramLabel = "N",
                            description = "The duration of the overload.")
                    long seconds)
            throws InterruptedException {
        BackpressureScenario.measureOverload(directory.path, Duration.ofSeconds(seconds), this::printLine);
    }

    @Command(name = "record", description = "Record a workload on a running cluster in a new history file.")
    void recordHistory(@Mixin TargetOptions target, @Mixin LoadOptions load)
            throws IOException, InterruptedException, ExecutionException {
        try (HistoryFile history = HistoryFile.create(target.historyPath)) {
            Recorder.recordDuring(
                    target.addresses,
                    history,
                    load.seed.value,
                    load.segmentCount,
                    Features.NONE,
                    () -> Thread.sleep(Duration.ofSeconds(load.seconds)));
        }
    }

    @Command(name = "read-back", description = "Read all segments of a history, and append the results to it.")
    void readSegments(@Mixin TargetOptions target) throws IOException, InterruptedException, ExecutionException {
        FinalReader.readSegments(target.addresses, target.historyPath);
    }

    @Command(name = "check", description = "Check a history that ends with a read-back. Needs no cluster.")
    int checkHistory(
            @Parameters(paramLabel = "HISTORY", description = "The history file.") Path historyPath,
            @Mixin CheckOptions check)
            throws IOException {
        CheckReport report =
                CheckReport.checkCalls(HistoryFile.readCalls(historyPath), Duration.ofSeconds(check.maxLatencySeconds));
        report.callCounts().forEach((category, count) -> printLine("%9s %s".formatted(count, category)));
        printLine("longest call: %s ms".formatted(report.maxObservedLatency().toMillis()));
        report.violations().forEach((guarantee, messages) -> {
            printLine("%s: %s violations".formatted(guarantee, messages.size()));
            messages.stream().limit(MAX_PRINTED_VIOLATIONS).forEach(message -> printLine("  " + message));
        });
        printLine("violations: "
                + report.violations().values().stream().mapToInt(List::size).sum());
        return report.violations().isEmpty() ? 0 : 1;
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
