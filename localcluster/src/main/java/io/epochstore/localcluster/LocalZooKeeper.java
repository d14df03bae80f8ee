package io.epochstore.localcluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import io.epochstore.runtime.network.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** The single ZooKeeper server of a {@link LocalCluster}. Thread-safe. */
public final class LocalZooKeeper {
    private final Path dataDirectory;
    private final Function<List<String>, ChildProcess> launcher;
    private ChildProcess process;

    /** Launches a server without data: sessions of an earlier cluster would only delay the first assignment. */
    LocalZooKeeper(Path dataDirectory, Function<List<String>, ChildProcess> launcher) {
        this.dataDirectory = dataDirectory;
        this.launcher = launcher;
        deleteData();
        process = launchServer(LoopbackPorts.findFreePort());
    }

    /** Returns the server's {@code host:port}, which restarts preserve. Blocks while the server starts. */
    public synchronized String getAddress() {
        return process.awaitReady();
    }

    /** Sends SIGKILL and waits for the exit. */
    public synchronized void kill() {
        process.kill();
    }

    /** Restarts the server with its data, unless it is running. */
    public synchronized void restart() {
        if (!process.isAlive()) {
            process = launchServer(HostAndPort.fromString(getAddress()).getPort());
            process.awaitReady();
        }
    }

    /** Kills the server, deletes its data and restarts it. */
    public synchronized void restartEmpty() {
        kill();
        deleteData();
        restart();
    }

    private ChildProcess launchServer(int port) {
        return launcher.apply(
                List.of("zookeeper", "--port", Integer.toString(port), "--data-directory", dataDirectory.toString()));
    }

    private void deleteData() {
        try {
            if (Files.exists(dataDirectory)) {
                MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot delete " + dataDirectory, e);
        }
    }
}
