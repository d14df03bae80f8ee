package io.epochstore.testcommands;

import io.epochstore.harness.fleet.FleetBenchmark;
import io.epochstore.harness.fleet.FleetOptions;
import io.epochstore.harness.fleet.HostList;
import io.epochstore.harness.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A whole run on several machines. */
@Command(
        name = "fleet",
        description = {
            "Runs a workload on the machines of a host list. Start the same command on each of them.",
            "The controller's machine prints the report. The network must be trusted, since nothing uses TLS."
        })
final class FleetCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Mixin
    private NodeSettingOptions nodeSettings;

    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "FILE",
            description = "Lines of a host and its roles: node, zookeeper, emulator, generator or controller.")
    private Path hostFile;

    @Option(
            names = "--log-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives this machine's logs and ZooKeeper data, and the controller's timeline.csv.")
    private Path logDirectory;

    @Option(
            names = "--first-port",
            defaultValue = "7400",
            paramLabel = "PORT",
            description = "Each role of a host takes the next three ports from this one on.")
    private int firstPort;

    @Option(
            names = "--emulator-mb",
            defaultValue = "0",
            paramLabel = "MB",
            description = "The memory that each emulator makes resident before the run.")
    private long emulatorMb;

    @Option(
            names = "--notice-seconds",
            defaultValue = "3",
            paramLabel = "N",
            description = "How long before the load the controller prints its start time.")
    private double noticeSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        var printer = new ProgressPrinter(command.commandLine().getErr());
        Optional<Report> report = new FleetBenchmark(
                        workloadOptions.parseWorkload(),
                        HostList.parseLines(Files.readAllLines(hostFile), firstPort),
                        new FleetOptions(
                                logDirectory.toAbsolutePath(), nodeSettings.toNodeOptions(), emulatorMb, noticeSeconds),
                        printer,
                        printer::printMessage)
                .runLocalMembers();
        return report.isPresent() ? reportOptions.publishReport(report.get()) : ExitCode.OK;
    }
}
