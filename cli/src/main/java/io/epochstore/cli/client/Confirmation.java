package io.epochstore.cli.client;

import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import java.io.Console;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Option;

/** The options that preview or confirm a change. */
final class Confirmation {
    @Option(names = "--dry-run", description = "Print what would change, and change nothing.")
    private boolean dryRun;

    @Option(names = "--yes", description = "Do not ask for confirmation.")
    private boolean confirmed;

    boolean isDryRun() {
        return dryRun;
    }

    /** Returns whether a destructive change needs {@link #confirmChange}. A script that names one segment does not. */
    boolean isRequired(boolean singleSegment) {
        return !confirmed && !dryRun && (!singleSegment || findTerminal().isPresent());
    }

    /** Returns only if the user agrees to {@code effect}, which continues the words "This would". */
    void confirmChange(String effect) {
        Console console = findTerminal()
                .orElseThrow(() -> new IllegalArgumentException(
                        "this would " + effect + "; add --yes to confirm it, or --dry-run to list them"));
        String answer = console.readLine("This would %s. Continue? [y/N] ", effect);
        if (answer == null || !Set.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT))) {
            throw new CommandFailedException(ExitCodes.FAILURE, "not confirmed; nothing has changed");
        }
    }

    private static Optional<Console> findTerminal() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal);
    }
}
