package io.epochstore.client.call;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import io.epochstore.protocol.NodeAddresses;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.TrustStores;
import io.grpc.ChannelCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ManagedChannel;
import io.grpc.ProxyDetector;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The gRPC channel of each connection. Confined to the event loop. */
public final class ChannelPool implements AutoCloseable {
    private static final int RECEIVE_WINDOW_BYTES = 8 << 20;
    private static final int MAX_SOCKET_READ_BYTES = 1 << 20;

    /** HTTP/2 writes at most the high mark in one system call, which by default is 64 KiB. */
    private static final WriteBufferWaterMark SOCKET_WRITE_BYTES = new WriteBufferWaterMark(512 << 10, 1 << 20);

    /** Bounds the rate at which the channel to an unreachable node is replaced. */
    private static final Duration MIN_CHANNEL_AGE = Duration.ofSeconds(1);

    /** Netty would wait 30 s for an address that no longer exists. This allows two retransmissions of the SYN. */
    private static final int CONNECT_TIMEOUT_MILLIS = 4000;

    /** Covers the TCP, proxy, TLS and HTTP/2 handshakes together. */
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 15;

    private static final long KEEPALIVE_SECONDS = 15;

    private final ChannelCredentials credentials;
    private final Map<Connection, ChannelEntry> channels = new HashMap<>();
    private final @Nullable InetSocketAddress proxy;
    private final Executor handshakeTimer;

    public ChannelPool(ChannelCredentials credentials, @Nullable InetSocketAddress proxy) {
        this(
                credentials,
                proxy,
                CompletableFuture.delayedExecutor(HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS, Runnable::run));
    }

    /** {@code handshakeTimer} runs each task after the handshake timeout, on any thread. */
    @VisibleForTesting
    public ChannelPool(ChannelCredentials credentials, @Nullable InetSocketAddress proxy, Executor handshakeTimer) {
        this.handshakeTimer = handshakeTimer;
        this.credentials = convertRootCertificates(credentials);
        this.proxy = proxy;
    }

    /** Closes the connections to all addresses except {@code addresses}, once their calls have ended. */
    public void retainConnections(Set<String> addresses) {
        for (Connection key : List.copyOf(channels.keySet())) {
            if (!addresses.contains(key.address())) {
                ManagedChannel channel = requireNonNull(channels.remove(key)).channel();
                // The handshake timeout has no effect on a channel that is shut down.
                if (channel.getState(false) == ConnectivityState.CONNECTING) {
                    channel.shutdownNow();
                } else {
                    channel.shutdown();
                }
            }
        }
    }

    /** Closes one connection at once, which fails its calls. */
    public void closeConnection(Connection key) {
        ChannelEntry entry = channels.remove(key);
        if (entry != null) {
            entry.channel().shutdownNow();
        }
    }

    @Override
    public void close() {
        channels.values().forEach(entry -> entry.channel().shutdownNow());
        channels.clear();
    }

    /**
     * Returns a channel that connects now if it is not connected, since callers have their own backoff. That of gRPC would
     * ignore a restarted node for up to two minutes, and only a new channel forgets that node's old IP address.
     */
    public ManagedChannel prepareChannel(Connection key) {
        ChannelEntry entry = channels.get(key);
        if (entry != null && entry.channel().getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
            if (System.nanoTime() - entry.createdNanos() < MIN_CHANNEL_AGE.toNanos()) {
                entry.channel().resetConnectBackoff();
            } else {
                channels.remove(key);
                entry.channel().shutdown();
            }
        }
        return channels.computeIfAbsent(key, this::openChannel).channel();
    }

    private ChannelEntry openChannel(Connection key) {
        ManagedChannel channel = configureChannel(key.address()).build();
        enforceHandshakeTimeout(channel);
        return new ChannelEntry(channel, System.nanoTime());
    }

    /**
     * gRPC waits without limit for a node that accepted the TCP connection and then lost power, since keepalive starts only
     * after the handshake. Entering idle closes that socket, and the waiting calls start another connection. Thread-safe.
     */
    private void enforceHandshakeTimeout(ManagedChannel channel) {
        ConnectivityState state = channel.getState(false);
        if (state == ConnectivityState.SHUTDOWN) {
            return;
        }
        var stateChanged = new AtomicBoolean();
        channel.notifyWhenStateChanged(state, () -> {
            stateChanged.set(true);
            enforceHandshakeTimeout(channel);
        });
        if (state == ConnectivityState.CONNECTING) {
            handshakeTimer.execute(() -> {
                if (!stateChanged.get()) {
                    channel.enterIdle();
                }
            });
        }
    }

    @VisibleForTesting
    public NettyChannelBuilder configureChannel(String nodeAddress) {
        NettyChannelBuilder builder = NettyChannelBuilder.forTarget(
                NodeAddresses.toTarget(nodeAddress), FrameCopyingNegotiator.wrapCredentials(credentials));
        if (proxy != null) {
            ProxyDetector detector = createProxyDetector(proxy);
            builder.proxyDetector(detector).setNameResolverArg(NodeAddresses.CONFIGURED_PROXY, detector);
        }
        return builder.directExecutor()
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .withOption(ChannelOption.WRITE_BUFFER_WATER_MARK, SOCKET_WRITE_BYTES)
                .withOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new AdaptiveRecvByteBufAllocator(1024, 16 << 10, MAX_SOCKET_READ_BYTES).maxMessagesPerRead(16))
                .disableRetry()
                .disableServiceConfigLookUp()
                .flowControlWindow(RECEIVE_WINDOW_BYTES)
                .maxInboundMessageSize(ProtocolLimits.MAX_MESSAGE_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS);
    }

    private record ChannelEntry(ManagedChannel channel, long createdNanos) {}

    private static ProxyDetector createProxyDetector(InetSocketAddress proxy) {
        return target -> HttpConnectProxiedSocketAddress.newBuilder()
                .setProxyAddress(proxy)
                .setTargetAddress((InetSocketAddress) target)
                .build();
    }

    /** Returns {@code credentials} for a gRPC channel, with a trust manager from {@link TrustStores} for their root certificates. */
    private static ChannelCredentials convertRootCertificates(ChannelCredentials credentials) {
        if (credentials instanceof CompositeChannelCredentials composite) {
            return CompositeChannelCredentials.create(
                    convertRootCertificates(composite.getChannelCredentials()), composite.getCallCredentials());
        }
        if (!(credentials instanceof TlsChannelCredentials tls)
                || tls.getRootCertificates() == null
                || !tls.incomprehensible(EnumSet.of(TlsChannelCredentials.Feature.MTLS))
                        .isEmpty()) {
            return credentials;
        }
        try {
            var authorities = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            authorities.init(TrustStores.createTrustStore(CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(tls.getRootCertificates()))));
            var builder = TlsChannelCredentials.newBuilder().trustManager(authorities.getTrustManagers());
            if (tls.getPrivateKey() != null) {
                builder.keyManager(
                        new ByteArrayInputStream(tls.getCertificateChain()),
                        new ByteArrayInputStream(tls.getPrivateKey()),
                        tls.getPrivateKeyPassword());
            }
            return builder.build();
        } catch (IOException | GeneralSecurityException invalid) {
            throw new IllegalArgumentException("invalid TLS root certificates: " + invalid.getMessage(), invalid);
        }
    }
}
