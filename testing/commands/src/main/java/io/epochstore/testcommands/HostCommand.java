package io.epochstore.testcommands;

import io.epochstore.harness.benchmark.HostRun;
import io.epochstore.harness.report.HostResult;
import io.epochstore.harness.report.JsonFiles;
import io.epochstore.localcluster.NodeHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The supervisor of one node in a distributed run. */
@Command(
        name = "host",
        description = {
            "Runs one node, injects its kills, pauses and restarts, and measures its CPU time and memory.",
            "SIGTERM kills the node and writes the result."
        })
final class HostCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private ScheduleOptions scheduleOptions;

    @Option(
            names = "--index",
            showDefaultValue = Visibility.NEVER,
            required = true,
            paramLabel = "INDEX",
            description = "This host's index, from 0.")
    private int nodeIndex;

    @Option(names = "--port", paramLabel = "PORT", defaultValue = "7400", description = "The node's port.")
    private int port;

    @Option(
            names = "--zookeeper",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Comma-separated ZooKeeper servers.")
    private String zooKeeperAddress;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            converter = OutputFileConverter.class,
            description = "Receives the host result. The node's log is written to the same directory.")
    private Path output;

    @Parameters(
            index = "1..*",
            paramLabel = "NODE_OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "After --, the other options of 'epochstore node'.")
    private List<String> nodeOptions = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        var spec = new NodeHost.Spec(
                output.toAbsolutePath().resolveSibling(""),
                port,
                zooKeeperAddress,
                nodeOptions,
                /* usesEmulator= */ false);
        var listener = new ProgressPrinter(command.commandLine().getErr());
        try (HostRun run = new HostRun(scheduleOptions.parseSchedule(), nodeIndex, spec, listener)) {
            String address = run.startNode();
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(() -> run.finishRun().ifPresent(this::writeResult), "host-result"));
            command.commandLine().getOut().println("ready " + address);
            Thread.currentThread().join();
            return ExitCode.OK;
        }
    }

    private void writeResult(HostResult result) {
        try {
            JsonFiles.writeValue(output, result);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the host result to " + output, e);
        }
    }
}
