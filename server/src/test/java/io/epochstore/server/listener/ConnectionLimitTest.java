package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.security.ListenerSecurity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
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
                assertThat(isAccepted(first)).isTrue();
                assertThat(isAccepted(host, port)).isFalse();
            }
            while (!isAccepted(host, port)) {
                Thread.sleep(10);
            }
        }
    }

    private static boolean isAccepted(InetAddress host, int port) throws IOException {
        try (var socket = new Socket(host, port)) {
            return isAccepted(socket);
        }
    }

    /** A server answers the HTTP/2 preface on each connection that it keeps, and closes or resets the others. */
    private static boolean isAccepted(Socket socket) throws IOException {
        try {
            socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
            return socket.getInputStream().read() >= 0;
        } catch (SocketException _) {
            return false;
        }
    }
}
