package io.epochstore.cli.output;

import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;

/** Prints a line on standard error at a fixed interval until it is closed, so a short command prints none. */
public final class ProgressReporter implements AutoCloseable {
    private static final long INTERVAL_SECONDS = 5;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    /** Starts the timer, whose thread calls {@code formatProgress}. An empty result prints nothing. */
    public ProgressReporter(CommandSpec command, Supplier<String> formatProgress) {
        PrintWriter output = command.commandLine().getErr();
        var _ = timer.scheduleWithFixedDelay(
                () -> formatProgress.get().lines().forEach(output::println),
                INTERVAL_SECONDS,
                INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        timer.close();
    }
}
