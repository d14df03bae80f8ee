package io.epochstore.server.simulation;

import com.google.common.base.Throwables;
import io.epochstore.server.simulation.History.LoggedException;
import io.epochstore.simulator.Simulation;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Captures the log lines of one run, which slf4j-simple writes to {@link System#err}, and records each logged exception in
 * the history. With {@code -Dsimulation.trace=true}, prints each line with the simulated time and its process.
 */
final class RunLog {
    private static final boolean TRACE = Boolean.getBoolean("simulation.trace");
    private static final ThreadLocal<RunLog> CURRENT = new InheritableThreadLocal<>();
    private static final PrintStream ORIGINAL = System.err;

    static {
        System.setErr(new DispatchingStream());
    }

    private final Simulation simulation;
    private final History history;
    private String lastLine = "";

    RunLog(Simulation simulation, History history) {
        this.simulation = simulation;
        this.history = history;
    }

    /** Captures the lines of the calling thread, and of the threads that it starts, during {@code run}. */
    void captureDuring(Runnable run) {
        CURRENT.set(this);
        try {
            run.run();
        } finally {
            CURRENT.remove();
        }
    }

    /** {@link Throwable#printStackTrace} passes the exception itself as its first line. */
    private void recordLine(@Nullable Object line) {
        if (line instanceof Throwable exception && lastLine.contains(" ERROR ")) {
            history.addEvent(new LoggedException(lastLine + "\n" + Throwables.getStackTraceAsString(exception)));
        }
        lastLine = String.valueOf(line);
        if (TRACE) {
            ORIGINAL.printf(
                    "%8.3f %-9s %s%n",
                    simulation.getElapsedTime().toMillis() / 1e3,
                    simulation.getCurrentProcessName(),
                    lastLine.replaceFirst("^.*?\\] (\\w+) [a-z.]+", "$1 "));
        }
    }

    private static final class DispatchingStream extends PrintStream {
        DispatchingStream() {
            super(ORIGINAL, true, StandardCharsets.UTF_8);
        }

        @Override
        public void println(@Nullable String line) {
            println((Object) line);
        }

        @Override
        public void println(@Nullable Object line) {
            RunLog log = CURRENT.get();
            if (log == null) {
                ORIGINAL.println(line);
            } else {
                log.recordLine(line);
            }
        }
    }
}
