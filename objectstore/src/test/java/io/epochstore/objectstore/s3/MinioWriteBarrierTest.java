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
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As on MinIO 2025-01-20 and ext4, an object of the test's server survives a power loss after a later write in its erasure set. */
class MinioWriteBarrierTest {
    private static final int ERASURE_SET_COUNT = 2;

    private final Environment environment = SystemEnvironment.create();
    private final Set<String> storedKeys = ConcurrentHashMap.newKeySet();
    private final Set<String> durableKeys = ConcurrentHashMap.newKeySet();
    private final HttpServer server;
    private final S3Stores stores;
    private volatile String serverName = "MinIO";
    private volatile int barrierStatus = 204;
    private volatile boolean losesNextChunk;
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
    void confirmedObjectSurvivesAPowerLossInEveryErasureSet(boolean isAsync) {
        for (int index = 0; index < 32; index++) {
            assertThat(createObject("chunk" + index, isAsync)).isEqualTo(CreateResult.CREATED);
            assertThat(durableKeys).contains("chunk" + index);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createFailsIfItsObjectIsLostBeforeTheBarrier(boolean isAsync) {
        losesNextChunk = true;

        assertThatThrownBy(() -> createObject("chunk", isAsync))
                .isInstanceOfSatisfying(
                        ObjectStoreException.class,
                        failure -> assertThat(failure.isRetryable()).isTrue());
    }

    @Test
    void probeOfStartingProcessNamesTheMissingPermission() {
        barrierStatus = 403;

        assertThatThrownBy(() -> createObject(new ProbeObjects(stores.getStore(), environment).generateKey(), false))
                .hasMessageContaining("s3:DeleteObjectTagging");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void createFailsWithItsBarrierAndTheRetryMakesItDurable(boolean isAsync) {
        barrierStatus = 500;
        assertThatThrownBy(() -> createObject("chunk", isAsync))
                .isInstanceOfSatisfying(
                        ObjectStoreException.class,
                        failure -> assertThat(failure.isRetryable()).isTrue());

        barrierStatus = 204;
        assertThat(createObject("chunk", isAsync)).isEqualTo(CreateResult.ALREADY_EXISTS);
        assertThat(durableKeys).contains("chunk");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherStoreGetsNoBarrier(boolean isAsync) {
        serverName = "AmazonS3";
        barrierStatus = 500;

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
            exchange.getRequestBody().readAllBytes();
            String key = exchange.getRequestURI().getPath().replaceFirst("/data/?", "");
            if (exchange.getRequestMethod().equals("GET")) {
                exchange.getResponseHeaders().set("Content-Range", "bytes 0-0/1");
                exchange.sendResponseHeaders(206, 1);
                exchange.getResponseBody().write(0);
                return;
            }
            exchange.getResponseHeaders().set("Server", serverName);
            if (exchange.getRequestMethod().equals("PUT")) {
                exchange.sendResponseHeaders(handlePut(key), -1);
            } else if (storedKeys.contains(key)
                    && exchange.getRequestURI().getQuery().startsWith("tagging")) {
                if (barrierStatus == 204) {
                    commitErasureSet(key);
                }
                exchange.sendResponseHeaders(barrierStatus, -1);
            } else {
                exchange.sendResponseHeaders(404, 0);
                exchange.getResponseBody().write("<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
            }
        }
    }

    private int handlePut(String key) {
        if (storedKeys.contains(key)) {
            return 412;
        }
        commitErasureSet(key);
        if (!losesNextChunk) {
            storedKeys.add(key);
        }
        int statusCode = failsNextChunk ? 500 : 200;
        failsNextChunk = false;
        losesNextChunk = false;
        return statusCode;
    }

    private void commitErasureSet(String key) {
        storedKeys.stream()
                .filter(other -> (other.hashCode() - key.hashCode()) % ERASURE_SET_COUNT == 0)
                .forEach(durableKeys::add);
    }
}
