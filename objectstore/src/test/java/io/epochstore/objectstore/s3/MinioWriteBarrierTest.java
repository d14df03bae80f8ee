package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As on MinIO 2025-01-20 and ext4, an object of the test's server survives a power loss once a later one has been created. */
class MinioWriteBarrierTest {
    private final Environment environment = SystemEnvironment.create();
    private final Set<String> storedKeys = ConcurrentHashMap.newKeySet();
    private final Set<String> durableKeys = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<String> deleteRequest = new CompletableFuture<>();
    private final HttpServer server;
    private final S3Stores stores;
    private volatile String serverName = "MinIO";
    private volatile boolean failsProbes;
    private volatile boolean failsNextChunk;

    MinioWriteBarrierTest() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", this::handleRequest);
        server.start();
        stores = S3Stores.open(
                StoreUri.parseList("s3://data?endpoint=http://127.0.0.1:"
                        + server.getAddress().getPort()),
                environment,
                ByteBufAllocator.DEFAULT,
                "test");
    }

    @AfterEach
    void stopServer() {
        stores.close();
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void confirmedObjectSurvivesAPowerLossAndItsBarrierIsDeleted(boolean isAsync) {
        for (int index = 0; index < MinioWriteBarrier.DELETE_BATCH_SIZE; index++) {
            assertThat(createObject("chunk" + index, isAsync)).isEqualTo(CreateResult.CREATED);
            assertThat(durableKeys).contains("chunk" + index);
        }

        assertThat(deleteRequest.join())
                .contains(storedKeys.stream().filter(ProbeObjects::isProbeKey).toList())
                .doesNotContain("chunk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createFailsWithItsBarrierAndTheRetryMakesItDurable(boolean isAsync) {
        failsProbes = true;
        assertThatThrownBy(() -> createObject("chunk", isAsync))
                .isInstanceOfSatisfying(
                        ObjectStoreException.class,
                        failure -> assertThat(failure.isRetryable()).isTrue());

        failsProbes = false;
        assertThat(createObject("chunk", isAsync)).isEqualTo(CreateResult.ALREADY_EXISTS);
        assertThat(durableKeys).contains("chunk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherStoreGetsNoBarrier(boolean isAsync) {
        serverName = "AmazonS3";

        assertThat(createObject("chunk", isAsync)).isEqualTo(CreateResult.CREATED);

        assertThat(storedKeys).containsExactly("chunk");
    }

    @Test
    void retryThatFindsItsKeyWithAGetMakesItDurable() {
        failsNextChunk = true;

        assertThat(stores.getRetryingStore().create("chunk", Unpooled.wrappedBuffer(new byte[1])))
                .isEqualTo(CreateResult.ALREADY_EXISTS);

        assertThat(durableKeys).contains("chunk");
    }

    private CreateResult createObject(String key, boolean isAsync) {
        ByteBuf content = Unpooled.wrappedBuffer(new byte[1]);
        return isAsync
                ? environment.scheduler().await(stores.getStore().createAsync(key, content, environment.scheduler()))
                : stores.getStore().create(key, content);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String key = exchange.getRequestURI().getPath().replaceFirst("/data/?", "");
            if (exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Content-Range", "bytes 0-0/1");
                exchange.sendResponseHeaders(206, 1);
                exchange.getResponseBody().write(0);
                return;
            }
            int statusCode = 200;
            if (exchange.getRequestMethod().equals("POST")) {
                deleteRequest.complete(body);
            } else if (failsProbes && ProbeObjects.isProbeKey(key)) {
                statusCode = 500;
            } else if (storedKeys.contains(key)) {
                statusCode = 412;
            } else {
                durableKeys.addAll(storedKeys);
                storedKeys.add(key);
                statusCode = failsNextChunk ? 500 : 200;
                failsNextChunk = false;
            }
            exchange.getResponseHeaders().set("Server", serverName);
            exchange.sendResponseHeaders(statusCode, -1);
        }
    }
}
