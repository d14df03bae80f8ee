package io.epochstore.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.net.HostAndPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProxyTest extends ScriptedClusterFixture {
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @AfterEach
    void stopThreads() {
        threads.shutdownNow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1:7400", "store_node_2:7400", "[::1]:7400"})
    @SuppressWarnings("FutureReturnValueIgnored") // Each transfer fails when the test closes its socket.
    void connectsThroughTheProxy(String address) throws Exception {
        HostAndPort nodeAddress = HostAndPort.fromString(nodeA.getAddress());
        try (var proxy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            ClientConfig config =
                    new ClientConfig(List.of(address)).setProxy((InetSocketAddress) proxy.getLocalSocketAddress());
            Future<?> connection = threads.submit(() -> reconnectClient(config));

            try (Socket fromClient = proxy.accept();
                    var toNode = new Socket(nodeAddress.getHost(), nodeAddress.getPort())) {
                assertThat(readHeaderLines(fromClient)).first().isEqualTo("CONNECT " + address + " HTTP/1.1");
                fromClient.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
                threads.submit(() -> fromClient.getInputStream().transferTo(toNode.getOutputStream()));
                threads.submit(() -> toNode.getInputStream().transferTo(fromClient.getOutputStream()));

                connection.get();
                assertThat(client.getContainerCount()).isEqualTo(2);
            }
        }
    }

    @Test
    void refusesUnresolvedProxy() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> createConfig().setProxy(InetSocketAddress.createUnresolved("proxy.invalid", 3128)))
                .withMessageContaining("proxy.invalid");
    }

    private static List<String> readHeaderLines(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
    }
}
