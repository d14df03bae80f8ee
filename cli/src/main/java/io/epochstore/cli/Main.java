package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.cli.bench.BenchCommand;
import io.epochstore.cli.bench.DemoCommand;
import io.epochstore.cli.client.ClusterCommands;
import io.epochstore.cli.client.ContainerCommands;
import io.epochstore.cli.client.GcCommands;
import io.epochstore.cli.client.SegmentCommands;
import io.epochstore.cli.store.ExportCommand;
import io.epochstore.cli.store.FsckCommand;
import io.epochstore.cli.store.InspectCommand;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of every Epochstore process. */
@Command(
        name = "epochstore",
        description = "Long-term storage for stream segments on an object store.",
        version = "epochstore 0.1.0",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            FormatCommand.class,
            NodeCommand.class,
            ZooKeeperCommand.class,
            FsckCommand.class,
            InspectCommand.class,
            ExportCommand.class,
            DevCommand.class,
            DemoCommand.class,
            BenchCommand.class,
            VerifyCommands.class,
            SegmentCommands.class,
            ContainerCommands.class,
            ClusterCommands.class,
            GcCommands.class,
            CommandLine.HelpCommand.class,
            EmulatorCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    /** Returns the parser of all commands. */
    public static CommandLine createCommandLine() {
        return new CommandLine(new Main())
                .setExecutionExceptionHandler(new ErrorReporter())
                .setParameterExceptionHandler(new ErrorReporter())
                // Segment names and JSON are UTF-8 in every locale.
                .setOut(new PrintWriter(System.out, true, UTF_8))
                .setCaseInsensitiveEnumValuesAllowed(true)
                // A segment name may start with @.
                .setExpandAtFiles(false);
    }
}
