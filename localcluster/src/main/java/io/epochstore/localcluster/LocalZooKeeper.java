package io.epochstore.localcluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import io.epochstore.runtime.network.LoopbackPorts;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The single ZooKeeper server of a {@link LocalCluster}. Thread-safe. */
public final class LocalZooKeeper {
    private static final Pattern TRANSACTION_ID = Pattern.compile("Zxid: 0x(\\p{XDigit}+)");
    private static final int STATUS_TIMEOUT_MILLIS = 2_000;

    private final Path dataDirectory;
    private final Function<List<String>, ChildProcess> launcher;
    private final List<ChildProcess> processes = new ArrayList<>();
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

    /** Returns the usage of all of the server's processes, including those that have exited. */
    public synchronized ResourceUsage sampleUsage() {
        return processes.stream().map(ChildProcess::sampleUsage).reduce(ResourceUsage.NONE, ResourceUsage::plus);
    }

    /** Returns the id of the last transaction, which grows by one with each write. Empty if the server is down or uses TLS. */
    public OptionalLong readTransactionId() {
        HostAndPort address = HostAndPort.fromString(getAddress());
        try (var socket = new Socket(address.getHost(), address.getPort())) {
            socket.setSoTimeout(STATUS_TIMEOUT_MILLIS);
            socket.getOutputStream().write("srvr".getBytes(US_ASCII));
            Matcher matcher =
                    TRANSACTION_ID.matcher(new String(socket.getInputStream().readAllBytes(), US_ASCII));
            return matcher.find() ? OptionalLong.of(Long.parseLong(matcher.group(1), 16)) : OptionalLong.empty();
        } catch (IOException _) {
            return OptionalLong.empty();
        }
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
        processes.add(launcher.apply(
                List.of("zookeeper", "--port", Integer.toString(port), "--data-directory", dataDirectory.toString())));
        return processes.getLast();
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
