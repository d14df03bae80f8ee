package io.epochstore.server.zookeeper;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstore.server.security.TlsIdentity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.embedded.ExitHandler;
import org.apache.zookeeper.server.embedded.ZooKeeperServerEmbedded;

/** A ZooKeeper server in this JVM: standalone, or one member of an ensemble. */
public final class EmbeddedZooKeeper implements AutoCloseable {
    /** An ensemble member starts only when it has joined a quorum. */
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(10);

    private final ZooKeeperServerEmbedded server;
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

    private EmbeddedZooKeeper(ZooKeeperServerEmbedded server, HostAndPort address) {
        this.server = server;
        this.address = address;
    }

    /**
     * Starts a server on {@code bindAddress}, whose port may be 0, and returns when it serves.
     *
     * @param identity if present, every port requires mutual TLS. ZooKeeper keeps this in system properties.
     */
    public static EmbeddedZooKeeper start(
            HostAndPort bindAddress, Path dataDirectory, Ensemble ensemble, Optional<TlsIdentity> identity)
            throws IOException {
        HostAndPort address = resolveFreeAddress(bindAddress);
        Path stateDirectory = Files.createDirectories(dataDirectory.resolve("data"));
        if (!ensemble.servers().isEmpty()) {
            Files.writeString(stateDirectory.resolve("myid"), Integer.toString(ensemble.serverId()));
        }
        try {
            ZooKeeperServerEmbedded server = ZooKeeperServerEmbedded.builder()
                    .baseDir(dataDirectory)
                    .configuration(createConfiguration(address, ensemble, identity))
                    .exitHandler(ExitHandler.LOG_ONLY)
                    .build();
            server.start(STARTUP_TIMEOUT.toMillis());
            return new EmbeddedZooKeeper(server, address);
        } catch (Exception failure) {
            throw new IOException("ZooKeeper did not start on " + address + ": " + failure, failure);
        }
    }

    public HostAndPort getAddress() {
        return address;
    }

    @Override
    public void close() {
        server.close();
    }

    /** Binds the address once, to choose an ephemeral port and to report a port in use before the server starts. */
    private static HostAndPort resolveFreeAddress(HostAndPort address) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(address.getHost(), address.getPort()));
            return HostAndPort.fromParts(address.getHost(), socket.getLocalPort());
        } catch (IOException failure) {
            throw new IOException("cannot listen on " + address + ": " + failure.getMessage(), failure);
        }
    }

    private static Properties createConfiguration(
            HostAndPort address, Ensemble ensemble, Optional<TlsIdentity> identity) {
        var configuration = new Properties();
        String portKey = identity.isPresent() ? "secureClientPort" : "clientPort";
        configuration.setProperty(portKey + "Address", address.getHost());
        configuration.setProperty(portKey, Integer.toString(address.getPort()));
        identity.ifPresent(tls -> {
            configuration.setProperty("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
            configuration.setProperty("sslQuorum", "true");
            configuration.putAll(tls.toZooKeeperProperties("ssl."));
            configuration.putAll(tls.toZooKeeperProperties("ssl.quorum."));
        });
        configuration.setProperty("tickTime", "500");
        configuration.setProperty("initLimit", "40");
        configuration.setProperty("syncLimit", "10");
        configuration.setProperty("maxClientCnxns", "2000");
        configuration.setProperty("autopurge.purgeInterval", "1");
        configuration.setProperty("admin.enableServer", "false");
        for (int index = 0; index < ensemble.servers().size(); index++) {
            configuration.setProperty(
                    "server." + (index + 1), ensemble.servers().get(index));
        }
        return configuration;
    }
}
