package io.epochstore.localcluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Runs {@code epochstore} commands other than nodes for a cluster of several machines, with the emulator's credentials. Thread-safe. */
public final class ToolHost implements AutoCloseable {
    private final ProcessLauncher launcher;
    private final String logName;

    /** The output of all commands is appended to {@code <logName>.log}. */
    public ToolHost(Path logDirectory, String logName) {
        this.launcher = new ProcessLauncher(logDirectory, /* emulatorCredentials= */ true, Optional.empty());
        this.logName = logName;
    }

    /** Blocks until the server that {@code arguments} start accepts requests. */
    public void startServer(List<String> arguments) {
        var _ = launchCommand(arguments).awaitReady();
    }

    /** Blocks until the command {@code arguments} has succeeded. */
    public void runCommand(List<String> arguments) {
        launchCommand(arguments).awaitSuccess();
    }

    /** Kills the servers. */
    @Override
    public void close() {
        launcher.close();
    }

    private ChildProcess launchCommand(List<String> arguments) {
        return launcher.launch(logName, JvmKind.TOOL, /* jvmOptions= */ List.of(), /* cores= */ List.of(), arguments);
    }
}
