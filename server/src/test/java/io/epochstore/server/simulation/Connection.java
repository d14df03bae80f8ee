package io.epochstore.server.simulation;

import io.epochstore.runtime.Cancellable;
import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection, whose frames are actions that run in the receiving process, in order. A lost packet is retransmitted
 * with exponential backoff, so a connection stays stalled for a while after its link has healed.
 */
final class Connection {
    private static final Duration SYN_RETRANSMISSION_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration SLOW_PACKET_INTERVAL = Duration.ofSeconds(1);
    static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

    /** How many packets a socket can send while their acknowledgements are lost. */
    private static final int CONGESTION_WINDOW_PACKETS = 10;

    private final SimulatedNetwork network;
    private final Timeouts timeouts;
    private final Socket client;
    private final Socket server;
    private final CompletableFuture<Endpoint> handshake = new CompletableFuture<>();
    private boolean accepted;

    /**
     * The limits of a connection.
     *
     * @param keepAlive how long a packet may stay undelivered before the connection is reset
     */
    record Timeouts(Duration connect, Duration keepAlive) {}

    Connection(SimulatedNetwork network, Endpoint clientEndpoint, String serverHost, Timeouts timeouts) {
        this.network = network;
        this.timeouts = timeouts;
        this.client = new Socket(clientEndpoint.host());
        this.server = new Socket(serverHost);
        client.bind(clientEndpoint);
    }

    Socket getClientSocket() {
        return client;
    }

    Socket getServerSocket() {
        return server;
    }

    /** Returns a future that completes in the client, with the server, once the server's process has answered. */
    CompletableFuture<Endpoint> getHandshake() {
        return handshake;
    }

    void startHandshake() {
        if (network.hasFault(LinkFault.Kind.UNRESOLVED, client.host, server.host)) {
            client.fail(new UnknownHostException(server.host));
        } else if (network.hasFault(LinkFault.Kind.NO_ROUTE, client.host, server.host)) {
            client.fail(new NoRouteToHostException("No route to host"));
        } else {
            client.sendPacket(this::acceptConnection);
            network.schedule(timeouts.connect(), () -> {
                if (!accepted) {
                    client.fail(new ConnectTimeoutException("connection timed out"));
                }
            });
        }
    }

    void reset() {
        client.fail(createResetException());
        server.fail(createResetException());
    }

    /** Loses the packets that {@code host} sends on this connection alone, for {@code duration}. */
    void losePackets(String host, Duration duration) {
        Socket socket = client.host.equals(host) ? client : server;
        socket.lossCount++;
        network.schedule(duration, () -> socket.lossCount--);
    }

    void closeSocketsOf(Endpoint endpoint) {
        Stream.of(client, server)
                .filter(socket -> endpoint.equals(socket.endpoint))
                .forEach(Socket::close);
    }

    boolean hasHost(String host) {
        return client.host.equals(host) || server.host.equals(host);
    }

    boolean isClosedAtBothEnds() {
        return client.closed && (server.closed || server.endpoint == null);
    }

    private void acceptConnection() {
        Endpoint listener = network.findListener(server.host).orElse(null);
        if (listener == null) {
            server.sendPacket(() -> client.fail(createRefusalException()));
        } else if (!client.closed) {
            server.bind(listener);
            server.sendPacket(() -> accepted = true);
            server.execute(() -> server.send(() -> handshake.complete(listener)));
        }
    }

    private static IOException createRefusalException() {
        return new ConnectException("Connection refused");
    }

    private static IOException createResetException() {
        return new SocketException("Connection reset");
    }

    /** One end of the connection. */
    final class Socket implements Executor {
        private final String host;
        private final Queue<Runnable> undeliveredPackets = new ArrayDeque<>();
        private final Set<Consumer<IOException>> closeListeners = new LinkedHashSet<>();
        private @Nullable Endpoint endpoint;
        private Executor executor = _ -> {};
        private int lossCount;
        private int unacknowledgedPacketCount;
        private Duration stallDuration = Duration.ZERO;
        private boolean closed;

        private Socket(String host) {
            this.host = host;
        }

        /** Runs {@code action} in this socket's process, in order with the frames that it receives. */
        @Override
        public void execute(Runnable action) {
            executor.execute(action);
        }

        /** Runs {@code frame} in the peer's process, unless either socket closes first. */
        void send(Runnable frame) {
            if (!closed) {
                sendPacket(() -> {
                    if (!getPeer().closed) {
                        getPeer().execute(frame);
                    }
                });
            }
        }

        /** Calls {@code listener} in this socket's process when the socket closes, unless the result is cancelled. */
        Cancellable addCloseListener(Consumer<IOException> listener) {
            closeListeners.add(listener);
            return () -> closeListeners.remove(listener);
        }

        boolean isClosed() {
            return closed;
        }

        void close() {
            fail(new ClosedChannelException());
        }

        private void bind(Endpoint owner) {
            endpoint = owner;
            executor = owner.getScheduler().newSerialExecutor();
        }

        private void fail(IOException cause) {
            if (closed) {
                return;
            }
            closed = true;
            execute(() -> List.copyOf(closeListeners).forEach(listener -> listener.accept(cause)));
            if (!getPeer().closed && getPeer().endpoint != null) {
                sendPacket(() -> getPeer().fail(createResetException()));
            }
        }

        private Socket getPeer() {
            return equals(client) ? server : client;
        }

        private void sendPacket(Runnable packet) {
            if (undeliveredPackets.isEmpty()) {
                network.schedule(isLinkSlow() ? SLOW_PACKET_INTERVAL : network.drawLatency(), this::deliverPackets);
            }
            undeliveredPackets.add(packet);
        }

        private void deliverPackets() {
            String peerHost = getPeer().host;
            if (network.hasFault(LinkFault.Kind.REJECT, client.host, server.host)) {
                undeliveredPackets.clear();
                client.fail(accepted ? createResetException() : createRefusalException());
                server.fail(createResetException());
                return;
            }
            boolean acknowledged = !network.losesPackets(peerHost, host);
            while (!undeliveredPackets.isEmpty()) {
                if (lossCount > 0
                        || network.losesPackets(host, peerHost)
                        || (!acknowledged && unacknowledgedPacketCount >= CONGESTION_WINDOW_PACKETS)) {
                    scheduleRetransmission();
                    return;
                }
                unacknowledgedPacketCount = acknowledged ? 0 : unacknowledgedPacketCount + 1;
                stallDuration = Duration.ZERO;
                undeliveredPackets.remove().run();
                if (!undeliveredPackets.isEmpty() && isLinkSlow()) {
                    network.schedule(SLOW_PACKET_INTERVAL, this::deliverPackets);
                    return;
                }
            }
        }

        private boolean isLinkSlow() {
            return network.hasFault(LinkFault.Kind.SLOW, host, getPeer().host);
        }

        private void scheduleRetransmission() {
            Duration delay = stallDuration.plus(accepted ? RETRANSMISSION_TIMEOUT : SYN_RETRANSMISSION_TIMEOUT);
            Duration untilReset = timeouts.keepAlive().minus(stallDuration);
            if (delay.compareTo(untilReset) < 0) {
                stallDuration = stallDuration.plus(delay);
                network.schedule(delay, this::deliverPackets);
            } else {
                network.schedule(untilReset, Connection.this::reset);
            }
        }
    }
}
