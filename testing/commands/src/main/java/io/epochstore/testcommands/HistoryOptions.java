package io.epochstore.testcommands;

import io.epochstore.harness.history.History;
import io.epochstore.harness.history.HistoryPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The description of a preloaded history. */
final class HistoryOptions {
    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "The output of 'bench preload', if the workload has history.")
    private @Nullable Path file;

    Optional<History> loadHistory() throws IOException {
        return file == null ? Optional.empty() : Optional.of(new History(HistoryPlan.load(file)));
    }
}
