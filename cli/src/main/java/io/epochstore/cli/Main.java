package io.epochstore.cli;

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
            DevCommand.class,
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
                .setCaseInsensitiveEnumValuesAllowed(true)
                // A segment name may start with @.
                .setExpandAtFiles(false);
    }
}
