package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.security.ListenerSecurity;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionLimitTest {
    @Test
    void closesConnectionAboveLimitUntilOneEnds() throws Exception {
        InetAddress host = InetAddress.getLoopbackAddress();
        try (var loops = new EventLoopPool("test", 1);
                var server = new RpcServer(
                        new InetSocketAddress(host, 0),
                        ListenerSecurity.NONE,
                        new ListenerLimits(1, 1),
                        "cluster",
                        loops,
                        ByteBufAllocator.DEFAULT)) {
            int port = server.resolvePort();
            try (var first = new Socket(host, port)) {
                assertThat(first.getInputStream().read()).isNotNegative();
                assertThat(isAccepted(host, port)).isFalse();
            }
            while (!isAccepted(host, port)) {
                Thread.sleep(10);
            }
        }
    }

    /** A server sends its HTTP/2 settings on each connection that it keeps. */
    private static boolean isAccepted(InetAddress host, int port) throws IOException {
        try (var socket = new Socket(host, port)) {
            return socket.getInputStream().read() >= 0;
        }
    }
}
