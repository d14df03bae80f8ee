package io.epochstore.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.rpc.NettyPeerChannelFactory;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.ManagedChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RelayKeepaliveTest {
    /** Completes the HTTP/2 handshake. */
    private static final byte[] EMPTY_SETTINGS_FRAME = {0, 0, 0, 4, 0, 0, 0, 0, 0};

    @Test
    void callOnSilentConnectionFailsWithinTheRecoveryBound() throws Exception {
        InetAddress host = InetAddress.ofLiteral("127.0.0.1");
        try (var eventLoops = new EventLoopPool("relay", 1);
                var listener = new ServerSocket(0, 0, host)) {
            ManagedChannel channel = new NettyPeerChannelFactory(eventLoops, host, ListenerSecurity.NONE)
                    .openRelayChannel("127.0.0.1:" + listener.getLocalPort());
            var response = SegmentServiceGrpc.newFutureStub(channel)
                    .withDeadlineAfter(Duration.ofSeconds(30))
                    .ping(PingRequest.getDefaultInstance());
            try (Socket connection = listener.accept()) {
                connection.getOutputStream().write(EMPTY_SETTINGS_FRAME);

                assertThatThrownBy(response::get).hasMessageContaining("UNAVAILABLE: Keepalive failed");
            } finally {
                channel.shutdownNow();
            }
        }
    }
}
