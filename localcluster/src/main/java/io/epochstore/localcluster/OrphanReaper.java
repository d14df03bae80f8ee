package io.epochstore.localcluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.Set;
import java.util.TreeSet;

/**
 * Kills the registered processes when this JVM exits for any reason. Thread-safe.
 *
 * <p>A shutdown hook does not run after SIGKILL, and a stopped child cannot watch its parent. So a separate shell
 * reads the list of live process ids from a pipe, and kills the last list when the kernel closes that pipe.
 */
final class OrphanReaper implements AutoCloseable {
    private static final String SCRIPT =
            "trap '' INT TERM HUP; pids=; while read -r line; do pids=$line; done; [ -z \"$pids\" ] || kill -9 $pids";

    private final Set<Long> liveProcessIds = new TreeSet<>();
    private final PrintStream pipe;

    OrphanReaper() {
        try {
            Process shell = new ProcessBuilder("sh", "-c", SCRIPT)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start();
            pipe = new PrintStream(shell.getOutputStream(), true, US_ASCII);
        } catch (IOException e) {
            throw new ClusterException("cannot start sh", e);
        }
    }

    /** Registers {@code process} until it exits, so that a reused process id is never signalled. */
    synchronized void register(Process process) {
        liveProcessIds.add(process.pid());
        writeProcessIds();
        var _ = process.onExit().thenRun(() -> unregister(process));
    }

    private synchronized void unregister(Process process) {
        liveProcessIds.remove(process.pid());
        writeProcessIds();
    }

    private void writeProcessIds() {
        pipe.println(Joiner.on(' ').join(liveProcessIds));
    }

    /** Kills the processes that are still registered. */
    @Override
    public synchronized void close() {
        pipe.close();
    }
}
