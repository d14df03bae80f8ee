package io.epochstore.server.rpc;

import io.epochstore.protocol.NodeAddresses;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.Attributes;
import io.grpc.ChannelCredentials;
import io.grpc.Deadline;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Opens TCP channels on the node's event loops. */
public final class NettyPeerChannelFactory implements PeerChannelFactory {
    private static final long RELAY_KEEPALIVE_SECONDS = 10;

    private final EventLoopPool eventLoops;
    private final InetAddress bindAddress;
    private final ChannelCredentials credentials;

    /** Creates a factory whose connections originate from {@code bindAddress}, which may be the wildcard address. */
    public NettyPeerChannelFactory(EventLoopPool eventLoops, InetAddress bindAddress, ListenerSecurity security) {
        this.eventLoops = eventLoops;
        this.bindAddress = bindAddress;
        this.credentials = security.getIdentity()
                .map(identity -> TlsChannelCredentials.newBuilder()
                        .keyManager(identity.getKeys().getKeyManagers())
                        .trustManager(identity.getAuthorities().getTrustManagers())
                        .build())
                .orElseGet(InsecureChannelCredentials::create);
    }

    @Override
    public ManagedChannel openChannel(String address) {
        return configureChannel(address).build();
    }

    @Override
    public ManagedChannel openRelayChannel(String address) {
        return configureChannel(address)
                .keepAliveTime(RELAY_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(RELAY_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .build();
    }

    private NettyChannelBuilder configureChannel(String address) {
        return NettyChannelBuilder.forTarget(NodeAddresses.toTarget(address), credentials)
                .directExecutor()
                .disableRetry()
                .proxyDetector(_ -> null) // The JVM's proxy settings are for the store.
                .flowControlWindow(NettyChannelBuilder.DEFAULT_FLOW_CONTROL_WINDOW) // A fixed window needs no pings.
                .localSocketPicker(new NettyChannelBuilder.LocalSocketPicker() {
                    @Override
                    public @Nullable SocketAddress createSocketAddress(SocketAddress remote, Attributes attributes) {
                        return bindAddress.isAnyLocalAddress() ? null : new InetSocketAddress(bindAddress, 0);
                    }
                })
                .eventLoopGroup(eventLoops)
                .channelFactory(EventLoopPool::createSocketChannel, InetSocketAddress.class);
    }

    @Override
    public Deadline.Ticker getTicker() {
        return Deadline.getSystemTicker();
    }
}
