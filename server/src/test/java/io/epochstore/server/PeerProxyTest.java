package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.PingResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.rpc.NettyPeerChannelFactory;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It replaces the JVM's proxy selector")
@Timeout(60)
class PeerProxyTest {
    @Test
    void connectionToPeerIgnoresProxyOfJvm() throws Exception {
        var service = new SegmentServiceGrpc.SegmentServiceImplBase() {
            @Override
            public void ping(PingRequest request, StreamObserver<PingResponse> responses) {
                Calls.completeCall(responses, PingResponse.getDefaultInstance());
            }
        };
        ProxySelector original = ProxySelector.getDefault();
        try (var eventLoops = new EventLoopPool("peer", 1);
                var peer = new TestListener(ListenerSecurity.NONE, ListenerLimits.DEFAULT, service)) {
            // The listener refuses CONNECT, as a proxy that permits only the store does.
            ProxySelector.setDefault(ProxySelector.of(new InetSocketAddress(TestListener.HOST, peer.getPort())));
            ManagedChannel channel = new NettyPeerChannelFactory(eventLoops, TestListener.HOST, ListenerSecurity.NONE)
                    .openChannel(peer.getAddress());
            try {
                assertThat(SegmentServiceGrpc.newBlockingV2Stub(channel).ping(PingRequest.getDefaultInstance()))
                        .isEqualTo(PingResponse.getDefaultInstance());
            } finally {
                channel.shutdownNow();
            }
        } finally {
            ProxySelector.setDefault(original);
        }
    }
}
