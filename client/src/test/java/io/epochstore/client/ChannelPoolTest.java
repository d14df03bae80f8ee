package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ChannelPoolTest {
    @Test
    void connectTimeoutEndsAfterTheSecondRetransmissionOfTheSyn() throws Exception {
        var eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var socket = new NioSocketChannel();
        try (var node = new ScriptedNode("cluster");
                var pool = new ChannelPool(InsecureChannelCredentials.create(), null)) {
            ManagedChannel channel = pool.configureChannel(node.getAddress())
                    .eventLoopGroup(eventLoops)
                    .channelFactory(() -> socket)
                    .build();
            channel.getState(/* requestConnection= */ true);
            ScriptedClusterFixture.waitUntil(socket::isActive);
            channel.shutdownNow();

            // Linux retransmits after 1, 3 and 7 seconds.
            assertThat(socket.config().getConnectTimeoutMillis()).isStrictlyBetween(3000, 7000);
        } finally {
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
