package io.epochstore.server.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.epochstore.server.security.TlsIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.CompletionException;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;

/** A ZooKeeper server in this JVM: standalone, or one member of an ensemble. */
public final class EmbeddedZooKeeper implements AutoCloseable {
    private final ServerRunner server;
    private final HostAndPort address;

    /**
     * A server's position in an ensemble.
     *
     * @param serverId the 1-based index of this server in {@code servers}
     * @param servers {@code host:quorumPort:electionPort} of each server, in the same order on all of them
     */
    public record Ensemble(int serverId, List<String> servers) {
        public static final Ensemble STANDALONE = new Ensemble(0, List.of());

        public Ensemble {
            checkArgument(
                    servers.isEmpty() ? serverId == 0 : serverId >= 1 && serverId <= servers.size(),
                    "server id %s does not identify one of the %s ensemble servers, which are numbered from 1",
                    serverId,
                    servers.size());
            servers = List.copyOf(servers);
        }

        /** Returns the host on which this server listens for the others, or empty if it is standalone. */
        public Optional<String> getOwnHost() {
            return servers.isEmpty()
                    ? Optional.empty()
                    : Optional.of(servers.get(serverId - 1).replaceFirst(":[0-9]+:[0-9]+$", ""));
        }
    }

    private EmbeddedZooKeeper(ServerRunner server, HostAndPort address) {
        this.server = server;
        this.address = address;
    }

    /**
     * Starts a server on {@code bindAddress}, whose port may be 0, and returns when it listens. An ensemble member
     * serves only once it has joined a quorum.
     *
     * @param identity if present, every port requires mutual TLS. ZooKeeper keeps this in system properties.
     * @throws IOException as soon as the server fails to start, such as for a port in use or a corrupt snapshot
     */
    public static EmbeddedZooKeeper start(
            HostAndPort bindAddress, Path dataDirectory, Ensemble ensemble, Optional<TlsIdentity> identity)
            throws IOException {
        Path stateDirectory = Files.createDirectories(dataDirectory.resolve("data"));
        if (!ensemble.servers().isEmpty()) {
            Files.writeString(stateDirectory.resolve("myid"), Integer.toString(ensemble.serverId()));
        }
        try {
            var config = new QuorumPeerConfig();
            config.parseProperties(createConfiguration(bindAddress, stateDirectory, ensemble, identity));
            var server = new ServerRunner(config);
            int port = server.startServer().join();
            return new EmbeddedZooKeeper(server, HostAndPort.fromParts(bindAddress.getHost(), port));
        } catch (QuorumPeerConfig.ConfigException | IllegalArgumentException | CompletionException failure) {
            throw new IOException(
                    "ZooKeeper did not start on " + bindAddress + ": " + Throwables.getRootCause(failure), failure);
        }
    }

    public HostAndPort getAddress() {
        return address;
    }

    /** Blocks until the server is closed or has failed. After a failure, it must still be closed. */
    public void awaitTermination() throws InterruptedException {
        server.awaitTermination();
    }

    @Override
    public void close() {
        server.stopServer();
    }

    private static Properties createConfiguration(
            HostAndPort address, Path stateDirectory, Ensemble ensemble, Optional<TlsIdentity> identity)
            throws IOException {
        var configuration = new Properties();
        configuration.setProperty("dataDir", stateDirectory.toAbsolutePath().toString());
        String portKey = identity.isPresent() ? "secureClientPort" : "clientPort";
        configuration.setProperty(portKey + "Address", address.getHost());
        configuration.setProperty(portKey, Integer.toString(address.getPort()));
        if (identity.isPresent()) {
            configuration.setProperty("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
            configuration.setProperty("sslQuorum", "true");
            // In its default FIPS mode, ZooKeeper has the JDK verify a connecting peer's host name, which JDK 25
            // refuses to do on a server socket. Otherwise ZooKeeper verifies it itself.
            configuration.setProperty("fips-mode", "false");
            configuration.putAll(identity.get().exportToZooKeeper(stateDirectory.resolveSibling("authorities.jks")));
        }
        configuration.setProperty("tickTime", "500");
        configuration.setProperty("initLimit", "40");
        configuration.setProperty("syncLimit", "10");
        configuration.setProperty("maxClientCnxns", "2000");
        configuration.setProperty("admin.enableServer", "false");
        for (int index = 0; index < ensemble.servers().size(); index++) {
            configuration.setProperty(
                    "server." + (index + 1), ensemble.servers().get(index));
        }
        return configuration;
    }
}
