package io.epochstore.objectstore.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.EventExecutor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTransportTest {
    private static final String PASSWORD = "password";
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

    private final EventLoopPool eventLoops = new EventLoopPool("test", 1);
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
    private HttpServer server;
    private HttpTransport transport;

    @TempDir
    private Path directory;

    @AfterEach
    void stopAndCheckForLeaks() {
        transport.close();
        var _ = eventLoops.shutdownGracefully(50, 10_000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        if (server != null) {
            server.stop(0);
        }
        System.clearProperty("javax.net.ssl.trustStore");
        System.clearProperty("javax.net.ssl.trustStorePassword");
        assertThat(allocator.metric().usedDirectMemory()).as("unreleased bytes").isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/fixed", "/chunked"})
    void transfersBodiesOnOneConnection(String path) throws IOException {
        startEchoServer(HttpServer.create());
        connect("http://127.0.0.1:" + server.getAddress().getPort(), LONG_TIMEOUT);
        for (int length : new int[] {1, 16_384, 2 << 20, 9_000_001}) {
            assertEcho(path, length);
        }
        assertThat(clientPorts).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 100})
    void transfersCompositeBodiesOfMoreComponentsThanOneWriteTakes(int heapPercent) throws IOException {
        startEchoServer(HttpServer.create());
        connect("http://127.0.0.1:" + server.getAddress().getPort(), LONG_TIMEOUT);
        assertEcho("/fixed", createCompositeBody(heapPercent));
    }

    @Test
    void requestsOfSeveralLoopsKeepTheirConnections() throws Exception {
        startEchoServer(HttpServer.create());
        var twoLoops = new EventLoopPool("test", 2);
        try {
            URI origin = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            transport = new HttpTransport(origin, null, LONG_TIMEOUT, SystemEnvironment.create(), twoLoops, allocator);
            for (int round = 0; round < 50; round++) {
                for (EventExecutor loop : twoLoops) {
                    var head = new RequestHead(HttpMethod.PUT, "/fixed", "Host: test\r\n");
                    HttpTransport.awaitResponse(CompletableFuture.completedFuture(head)
                                    .thenComposeAsync(request -> transport.send(request, Unpooled.EMPTY_BUFFER), loop))
                            .release();
                }
            }
            assertThat(clientPorts).hasSizeLessThanOrEqualTo(2);
        } finally {
            transport.close();
            var _ = twoLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    @Test
    void transfersSmallComponentsOverTls() throws Exception {
        trustCertificate(startTlsServer());
        connect("https://localhost:" + server.getAddress().getPort(), LONG_TIMEOUT);
        assertEcho("/fixed", createCompositeBody(/* heapPercent= */ 10));
    }

    private ByteBuf createCompositeBody(int heapPercent) {
        var random = new Random(heapPercent);
        CompositeByteBuf body = allocator.compositeBuffer(Integer.MAX_VALUE);
        for (int index = 0; index < 10_000; index++) {
            byte[] bytes = new byte[random.nextInt(1000)];
            random.nextBytes(bytes);
            ByteBuf component = random.nextInt(100) < heapPercent
                    ? Unpooled.wrappedBuffer(bytes)
                    : allocator.directBuffer(bytes.length).writeBytes(bytes);
            body.addComponent(/* increaseWriterIndex= */ true, component);
        }
        return body;
    }

    @Test
    void deferredResponsesArriveWholeAndReportTheirWait() throws IOException {
        assumeTrue(Epoll.isAvailable());
        startEchoServer(HttpServer.create());
        connect("http://127.0.0.1:" + server.getAddress().getPort(), LONG_TIMEOUT);
        byte[] bytes = {1, 2, 3};
        long unreadNanos = 0;
        // A connection's first response is urgent, and so are those of a loop that has just been busy.
        for (int round = 0; round < 20 && unreadNanos < TimeUnit.MILLISECONDS.toNanos(100); round++) {
            List<ResponseDeferral> deferrals = Stream.generate(
                            () -> new ResponseDeferral(TimeUnit.MILLISECONDS.toNanos(300)))
                    .limit(3)
                    .toList();
            var responses = eventLoops
                    .submit(() -> deferrals.stream()
                            .map(deferral -> deferral.applyTo(() -> transport.send(
                                    new RequestHead(HttpMethod.PUT, "/fixed", ""), Unpooled.wrappedBuffer(bytes))))
                            .toList())
                    .syncUninterruptibly()
                    .getNow();
            for (var pending : responses) {
                FullHttpResponse response = HttpTransport.awaitResponse(pending);
                assertThat(ByteBufUtil.getBytes(response.content())).isEqualTo(bytes);
                response.release();
            }
            unreadNanos = deferrals.getFirst().getUnreadNanos();
        }
        assertThat(Duration.ofNanos(unreadNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
        assertEcho("/fixed", 1000);
    }

    @Test
    void transfersBodiesOverTls() throws Exception {
        trustCertificate(startTlsServer());
        connect("https://localhost:" + server.getAddress().getPort(), LONG_TIMEOUT);
        assertEcho("/fixed", 9_000_001);
        assertEcho("/fixed", 1);
        assertThat(clientPorts).hasSize(1);
    }

    @Test
    void refusesCertificateOfAnotherHost() throws Exception {
        trustCertificate(startTlsServer());
        connect("https://127.0.0.1:" + server.getAddress().getPort(), LONG_TIMEOUT);
        assertThatIOException().isThrownBy(() -> assertEcho("/fixed", 1)).withMessageContaining("subject alternative");
    }

    @Test
    void refusesUntrustedCertificate() throws Exception {
        startTlsServer();
        connect("https://localhost:" + server.getAddress().getPort(), LONG_TIMEOUT);
        assertThatIOException().isThrownBy(() -> assertEcho("/fixed", 1)).withMessageContaining("PKIX");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50_000_000})
    void stalledRequestTimesOut(int length) throws IOException {
        try (var silentServer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            connect("http://127.0.0.1:" + silentServer.getLocalPort(), Duration.ofMillis(100));
            assertThatIOException()
                    .isThrownBy(() -> assertEcho("/fixed", length))
                    .withMessageContaining("no progress");
        }
    }

    @Test
    void repeatedUploadOutlastsABufferingProxy() throws IOException {
        Duration stallTimeout = Duration.ofMillis(200);
        startEchoServer(HttpServer.create());
        server.createContext("/buffered", exchange -> {
            byte[] bytes = exchange.getRequestBody().readAllBytes();
            Thread.startVirtualThread(() -> {
                try (exchange) {
                    Thread.sleep(stallTimeout.multipliedBy(5));
                    exchange.sendResponseHeaders(200, bytes.length);
                    exchange.getResponseBody().write(bytes);
                } catch (IOException | InterruptedException timedOut) {
                    // The client has closed the connection.
                }
            });
        });
        connect("http://127.0.0.1:" + server.getAddress().getPort(), stallTimeout);

        assertThat(IntStream.range(0, 10))
                .anySatisfy(_ -> assertThatNoException().isThrownBy(() -> assertEcho("/buffered", 4 << 20)));
    }

    /** The transport's clock advances by the stall timeout at each reading, so each socket read seems to take that long. */
    @Test
    void slowResponseFailsWithTheBytesThatHaveArrived() throws IOException {
        int length = 4 << 20;
        startEchoServer(HttpServer.create());
        server.createContext("/slow", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, length);
                for (int index = 0; index < length; index++) {
                    exchange.getResponseBody().write(0);
                    exchange.getResponseBody().flush();
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                }
            }
        });
        var nowNanos = new AtomicLong();
        var clock = new SuppliedClock(() -> nowNanos.addAndGet(LONG_TIMEOUT.toNanos()));
        Environment system = SystemEnvironment.create();
        transport = new HttpTransport(
                URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
                LONG_TIMEOUT,
                new Environment(clock, system.random(), system.scheduler()),
                eventLoops,
                allocator);
        var head = new RequestHead(HttpMethod.GET, "/slow", "");

        var result = transport.send(head, Unpooled.EMPTY_BUFFER);

        assertThat(result)
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableThat()
                .withMessageContaining("bytes of the response arrived");
        FullHttpResponse partial = ((SlowResponseException) result.exceptionNow()).getPartialResponse();
        assertThat(partial.content().readableBytes())
                .isPositive()
                .isEqualTo(length - partial.content().writableBytes());
        partial.release();
    }

    @Test
    void closeFailsCurrentAndLaterRequests() throws IOException {
        try (var silentServer = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            connect("http://127.0.0.1:" + silentServer.getLocalPort(), LONG_TIMEOUT);
            CompletableFuture<FullHttpResponse> response =
                    transport.send(new RequestHead(HttpMethod.GET, "/", ""), Unpooled.EMPTY_BUFFER);
            try (Socket socket = silentServer.accept()) {
                assertThat(socket.getInputStream().read()).isEqualTo('G');
                transport.close();
                assertThatIOException()
                        .isThrownBy(() -> HttpTransport.awaitResponse(response))
                        .withMessageContaining("before the end of the response");
            }
            assertThatIOException()
                    .isThrownBy(() -> assertEcho("/fixed", 1))
                    .withMessageContaining("before the request");
        }
    }

    @Test
    void sendsPlainRequestToProxyWithAbsoluteUrl() throws IOException {
        startEchoServer(HttpServer.create());
        var requestUrl = new CompletableFuture<String>();
        server.createContext("/proxied", exchange -> {
            try (exchange) {
                requestUrl.complete(exchange.getRequestURI() + " "
                        + exchange.getRequestHeaders().getFirst("Proxy-Authorization"));
                exchange.sendResponseHeaders(200, -1);
            }
        });
        connectThroughProxy("http://unresolvable.test:9000", server.getAddress().getPort());

        assertEcho("/proxied", 0);

        assertThat(requestUrl).isCompletedWithValue("http://unresolvable.test:9000/proxied Basic dTpw");
    }

    @Test
    void tunnelsTlsThroughProxy() throws Exception {
        trustCertificate(startTlsServer());
        try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var connectRequest = new CompletableFuture<List<String>>();
            Thread.startVirtualThread(() -> serveTunnel(proxy, connectRequest));
            String authority = "localhost:" + server.getAddress().getPort();
            connectThroughProxy("https://" + authority, proxy.getLocalPort());

            assertEcho("/fixed", 3_000_000);

            assertThat(connectRequest.getNow(List.of()))
                    .contains("CONNECT " + authority + " HTTP/1.1", "proxy-authorization: Basic dTpw");
        }
    }

    private void serveTunnel(ServerSocket proxy, CompletableFuture<List<String>> connectRequest) {
        try (Socket client = proxy.accept();
                var origin = new Socket(
                        InetAddress.getLoopbackAddress(), server.getAddress().getPort())) {
            var reader = new BufferedReader(new InputStreamReader(client.getInputStream(), StandardCharsets.US_ASCII));
            connectRequest.complete(
                    reader.lines().takeWhile(line -> !line.isEmpty()).toList());
            client.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            Thread.startVirtualThread(
                    new FutureTask<>(() -> origin.getInputStream().transferTo(client.getOutputStream())));
            client.getInputStream().transferTo(origin.getOutputStream());
        } catch (IOException failure) {
            connectRequest.completeExceptionally(failure);
        }
    }

    private void connectThroughProxy(String origin, int proxyPort) {
        HttpProxy proxy = HttpProxy.findProxy(
                        URI.create("http://any.test"), Map.of("http_proxy", "u:p@127.0.0.1:" + proxyPort))
                .orElseThrow();
        transport = new HttpTransport(
                URI.create(origin), proxy, LONG_TIMEOUT, SystemEnvironment.create(), eventLoops, allocator);
    }

    private void connect(String origin, Duration stallTimeout) {
        transport =
                new HttpTransport(URI.create(origin), stallTimeout, SystemEnvironment.create(), eventLoops, allocator);
    }

    private void assertEcho(String path, int length) throws IOException {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        assertEcho(path, allocator.buffer(length).writeBytes(bytes));
    }

    private void assertEcho(String path, ByteBuf body) throws IOException {
        byte[] bytes = ByteBufUtil.getBytes(body);
        var request = new RequestHead(HttpMethod.PUT, path, "");
        try {
            FullHttpResponse response = HttpTransport.awaitResponse(transport.send(request, body));
            assertThat(ByteBufUtil.getBytes(response.content())).isEqualTo(bytes);
            response.release();
        } finally {
            body.release();
        }
    }

    private void startEchoServer(HttpServer unboundServer) throws IOException {
        server = unboundServer;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                clientPorts.add(exchange.getRemoteAddress().getPort());
                byte[] bytes = exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(
                        200, exchange.getRequestURI().getPath().equals("/chunked") ? 0 : bytes.length);
                exchange.getResponseBody().write(bytes);
            }
        });
        server.start();
    }

    /** Starts a server with a new self-signed certificate for localhost, and returns its key store. */
    private Path startTlsServer() throws Exception {
        Path keyStore = directory.resolve("server.p12");
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Process process = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=localhost",
                        "-ext",
                        "san=dns:localhost",
                        "-keystore",
                        keyStore.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        assertThat(process.waitFor()).isZero();
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(keyStore.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        HttpsServer tlsServer = HttpsServer.create();
        tlsServer.setHttpsConfigurator(new HttpsConfigurator(context));
        startEchoServer(tlsServer);
        return keyStore;
    }

    private static void trustCertificate(Path keyStore) {
        System.setProperty("javax.net.ssl.trustStore", keyStore.toString());
        System.setProperty("javax.net.ssl.trustStorePassword", PASSWORD);
    }
}
