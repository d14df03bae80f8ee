package io.epochstore.server;

import com.google.common.net.HostAndPort;
import io.epochstore.runtime.network.LoopbackPorts;
import io.epochstore.server.zookeeper.EmbeddedZooKeeper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One or more ZooKeeper servers in this JVM, which keep their ports across restarts. */
final class TestEnsemble implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final List<HostAndPort> addresses = new ArrayList<>();
    private final List<String> quorumAddresses = new ArrayList<>();
    private final Map<Integer, EmbeddedZooKeeper> servers = new ConcurrentHashMap<>();
    private Path directory;

    TestEnsemble(Path directory, int serverCount) {
        this.directory = directory;
        for (int index = 0; index < serverCount; index++) {
            addresses.add(HostAndPort.fromParts(HOST, LoopbackPorts.findFreePort()));
            quorumAddresses.add(HOST + ":" + LoopbackPorts.findFreePort() + ":" + LoopbackPorts.findFreePort());
        }
        startServers();
    }

    String getConnectString() {
        return addresses.stream().map(HostAndPort::toString).collect(Collectors.joining(","));
    }

    void startServer(int index) {
        EmbeddedZooKeeper.Ensemble ensemble = addresses.size() == 1
                ? EmbeddedZooKeeper.Ensemble.STANDALONE
                : new EmbeddedZooKeeper.Ensemble(index + 1, quorumAddresses);
        try {
            servers.put(
                    index,
                    EmbeddedZooKeeper.start(
                            addresses.get(index), directory.resolve("zookeeper-" + index), ensemble, Optional.empty()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    void stopServer(int index) {
        servers.remove(index).close();
    }

    void restartEmpty() {
        close();
        directory = directory.resolve("empty");
        startServers();
    }

    @Override
    public void close() {
        servers.keySet().forEach(this::stopServer);
    }

    /** Starts all servers concurrently. */
    private void startServers() {
        IntStream.range(0, addresses.size())
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> startServer(index), Thread.ofPlatform().daemon()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
