package io.epochstore.server;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.epochstore.server.zookeeper.EmbeddedZooKeeper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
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

    TestEnsemble(Path directory, int serverCount) throws IOException {
        this.directory = directory;
        try (Closer sockets = Closer.create()) {
            for (int index = 0; index < serverCount; index++) {
                addresses.add(HostAndPort.fromParts(HOST, reservePort(sockets)));
                quorumAddresses.add(HOST + ":" + reservePort(sockets) + ":" + reservePort(sockets));
            }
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

    private static int reservePort(Closer sockets) throws IOException {
        return sockets.register(new ServerSocket(0, 1, InetAddress.ofLiteral(HOST)))
                .getLocalPort();
    }

    /** A server starts only once it has a quorum, so all start concurrently. */
    private void startServers() {
        IntStream.range(0, addresses.size())
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> startServer(index), Thread.ofPlatform().daemon()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
