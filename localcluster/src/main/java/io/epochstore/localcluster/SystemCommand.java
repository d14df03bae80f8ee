package io.epochstore.localcluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs short operating system utilities. */
final class SystemCommand {
    private SystemCommand() {}

    /** Runs {@code command} and returns its output, or throws {@link ClusterException} if its exit code is not 0. */
    static String run(String... command) {
        String commandLine = String.join(" ", command);
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
            int exitCode = process.onExit().join().exitValue();
            if (exitCode != 0) {
                throw new ClusterException("'%s' exited with code %d: %s".formatted(commandLine, exitCode, output));
            }
            return output;
        } catch (IOException e) {
            throw new ClusterException("cannot run '" + commandLine + "'", e);
        }
    }
}
