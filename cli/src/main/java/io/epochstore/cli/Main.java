package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.epochstore.cli.backup.BackupCommands;
import io.epochstore.cli.backup.RestoreCommand;
import io.epochstore.cli.client.ClusterCommands;
import io.epochstore.cli.client.ContainerCommands;
import io.epochstore.cli.client.DefaultsCommands;
import io.epochstore.cli.client.GcCommands;
import io.epochstore.cli.client.HoldCommands;
import io.epochstore.cli.client.PinCommands;
import io.epochstore.cli.client.SegmentCommands;
import io.epochstore.cli.output.StandardOutput;
import io.epochstore.cli.store.BucketCommands;
import io.epochstore.cli.store.ExportCommand;
import io.epochstore.cli.store.FsckCommand;
import io.epochstore.cli.store.InspectCommand;
import io.epochstore.cli.store.RepairCommand;
import io.epochstore.protocol.Release;
import java.io.PrintWriter;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of every Epochstore process. */
@Command(
        name = "epochstore",
        description = "Long-term storage for stream segments on an object store.",
        version = "epochstore " + Release.VERSION,
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Class<?>> PRODUCT_COMMANDS = List.of(
            FormatCommand.class,
            NodeCommand.class,
            ZooKeeperCommand.class,
            FsckCommand.class,
            RepairCommand.class,
            InspectCommand.class,
            ExportCommand.class,
            BackupCommands.class,
            RestoreCommand.class,
            DevCommand.class,
            SegmentCommands.class,
            ContainerCommands.class,
            ClusterCommands.class,
            BucketCommands.class,
            GcCommands.class,
            PinCommands.class,
            HoldCommands.class,
            DefaultsCommands.class,
            CommandLine.HelpCommand.class,
            EmulatorCommand.class);

    private static final List<Class<?>> COMMANDS = Stream.concat(
                    PRODUCT_COMMANDS.stream(),
                    ServiceLoader.load(CommandProvider.class).stream()
                            .flatMap(provider -> provider.get().getCommands().stream()))
            .toList();

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine(selectCommands(arguments)).execute(arguments));
    }

    /** Returns the parser of all commands. */
    public static CommandLine createCommandLine() {
        return createCommandLine(COMMANDS);
    }

    /** Returns only the named command, if there is one. Building every command's parser would dominate start-up. */
    private static List<Class<?>> selectCommands(String[] arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && requireNonNull(command.getAnnotation(Command.class))
                                .name()
                                .equals(arguments[0]))
                .toList();
        return named.isEmpty() || named.contains(CommandLine.HelpCommand.class) ? COMMANDS : named;
    }

    private static CommandLine createCommandLine(List<Class<?>> commands) {
        var commandLine = new CommandLine(new Main());
        commands.forEach(commandLine::addSubcommand);
        return commandLine
                .setExecutionStrategy(Main::executeCommand)
                .setExecutionExceptionHandler(new ErrorReporter())
                .setParameterExceptionHandler(new ErrorReporter())
                // Segment names and JSON are UTF-8 in every locale.
                .setOut(new PrintWriter(System.out, true, UTF_8))
                .setCaseInsensitiveEnumValuesAllowed(true)
                // A segment name may start with @.
                .setExpandAtFiles(false);
    }

    /** Runs the selected command, which does not succeed unless its whole output was written. */
    private static int executeCommand(CommandLine.ParseResult arguments) {
        int exitCode = new CommandLine.RunLast().execute(arguments);
        CommandLine commandLine = arguments.commandSpec().commandLine();
        if (exitCode == 0 && StandardOutput.hasFailed(commandLine.getOut())) {
            throw new CommandLine.ExecutionException(commandLine, StandardOutput.FAILURE_MESSAGE);
        }
        return exitCode;
    }
}
