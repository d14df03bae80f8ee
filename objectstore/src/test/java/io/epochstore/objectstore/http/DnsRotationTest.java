package io.epochstore.objectstore.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes the addresses of a host name that two servers share. */
class DnsRotationTest {
    private static final String OLD_ADDRESS = "127.0.0.2";
    private static final String NEW_ADDRESS = "127.0.0.3";
    private static final String ADDRESS_HEADER = "server-address";

    private final EventLoopPool eventLoops = new EventLoopPool("test", 1);
    private final ManualClock clock = new ManualClock();
    private HttpServer oldServer;
    private HttpServer newServer;
    private HttpTransport transport;

    private static final class ManualClock implements Clock {
        volatile Duration elapsed = Duration.ZERO;

        @Override
        public long nanoTime() {
            return elapsed.toNanos();
        }

        @Override
        public long currentTimeMillis() {
            return elapsed.toMillis();
        }
    }

    @BeforeEach
    void startServers() throws IOException {
        oldServer = startServer(OLD_ADDRESS, 0);
        int port = oldServer.getAddress().getPort();
        newServer = startServer(NEW_ADDRESS, port);
        Environment system = SystemEnvironment.create();
        transport = new HttpTransport(
                URI.create("http://" + TestResolverProvider.HOST + ":" + port),
                Duration.ofMinutes(1),
                new Environment(clock, system.random(), system.scheduler()),
                eventLoops,
                ByteBufAllocator.DEFAULT);
    }

    @AfterEach
    void stopServers() {
        transport.close();
        var _ = eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).awaitUninterruptibly();
        oldServer.stop(0);
        newServer.stop(0);
    }

    @Test
    void busyConnectionLeavesRemovedAddressAfterTwoMinutes() throws IOException {
        TestResolverProvider.setAddresses(OLD_ADDRESS);
        assertThat(requestServerAddress("/keep-alive")).isEqualTo(OLD_ADDRESS);
        TestResolverProvider.setAddresses(NEW_ADDRESS);
        for (int seconds = 3; seconds <= 123; seconds += 3) {
            clock.elapsed = Duration.ofSeconds(seconds);
            assertThat(requestServerAddress("/keep-alive")).isEqualTo(OLD_ADDRESS);
        }
        assertThat(requestServerAddress("/keep-alive")).isEqualTo(NEW_ADDRESS);
    }

    @Test
    void addressThatRefusesConnectionsFailsNoRequest() throws IOException {
        TestResolverProvider.setAddresses(OLD_ADDRESS, NEW_ADDRESS);
        oldServer.stop(0);
        for (int index = 0; index < 30; index++) {
            assertThat(requestServerAddress("/close")).isEqualTo(NEW_ADDRESS);
        }
    }

    @Test
    void requestAfterAServerErrorResolvesTheHostAgain() throws IOException {
        TestResolverProvider.setAddresses(OLD_ADDRESS);
        assertThat(requestServerAddress("/keep-alive?404")).isEqualTo(OLD_ADDRESS);
        TestResolverProvider.setAddresses(NEW_ADDRESS);
        assertThat(requestServerAddress("/keep-alive?500")).isEqualTo(OLD_ADDRESS);

        assertThat(requestServerAddress("/keep-alive")).isEqualTo(NEW_ADDRESS);
    }

    private String requestServerAddress(String path) throws IOException {
        FullHttpResponse response = HttpTransport.awaitResponse(
                transport.send(new RequestHead(HttpMethod.GET, path, ""), Unpooled.EMPTY_BUFFER));
        response.release();
        return response.headers().get(ADDRESS_HEADER);
    }

    /** Starts a server that reports its address, and takes the Connection header from the request's path and the status from its query. */
    private static HttpServer startServer(String address, int port) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(address), port), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set(ADDRESS_HEADER, address);
                exchange.getResponseHeaders()
                        .set("Connection", exchange.getRequestURI().getPath().substring(1));
                String query = exchange.getRequestURI().getQuery();
                exchange.sendResponseHeaders(query == null ? 200 : Integer.parseInt(query), -1);
            }
        });
        server.start();
        return server;
    }
}
