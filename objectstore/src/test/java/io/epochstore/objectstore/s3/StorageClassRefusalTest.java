package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Uses a stub of a store on a loopback port, which supports one class besides the default. */
class StorageClassRefusalTest {
    private final List<String> createdClasses = new CopyOnWriteArrayList<>();
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    private final S3Stores stores;

    StorageClassRefusalTest() throws IOException {
        server.createContext("/", this::serveRequest);
        server.start();
        var uris = StoreUri.parseList(
                "s3://data?endpoint=http://127.0.0.1:" + server.getAddress().getPort());
        stores = S3Stores.open(uris, SystemEnvironment.create(), ByteBufAllocator.DEFAULT, "test");
    }

    @AfterEach
    void stopServer() {
        stores.close();
        server.stop(0);
    }

    @Test
    void probeNamesTheBucketThatRefusesTheClass() {
        stores.verifyStorageClass(StorageClass.STANDARD_IA);

        assertThat(createdClasses).containsExactly("STANDARD_IA");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> stores.verifyStorageClass(StorageClass.GLACIER_IR))
                .withMessage("storage-class GLACIER_IR is not supported by bucket data");
    }

    @Test
    void refusedUploadIsRepeatedInTheDefaultClass() {
        var content = new ChecksummedBuffer(
                ByteBufAllocator.DEFAULT, List.of(Unpooled.wrappedBuffer(new byte[1])), 0, StorageClass.GLACIER_IR);

        assertThat(stores.getRetryingStore().create("c0/key", content)).isEqualTo(CreateResult.CREATED);

        assertThat(createdClasses).containsExactly("default");
        content.release();
    }

    private void serveRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            var _ = exchange.getRequestBody().readAllBytes();
            String storageClass =
                    Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("x-amz-storage-class"), "default");
            if (!exchange.getRequestMethod().equals("PUT")) {
                sendDocument(exchange, 200, "<DeleteResult/>");
            } else if (storageClass.equals("GLACIER_IR")) {
                sendDocument(exchange, 400, "<Error><Code>InvalidStorageClass</Code></Error>");
            } else {
                createdClasses.add(storageClass);
                exchange.sendResponseHeaders(200, -1);
            }
        }
    }

    private static void sendDocument(HttpExchange exchange, int statusCode, String document) throws IOException {
        byte[] body = document.getBytes(UTF_8);
        exchange.sendResponseHeaders(statusCode, body.length);
        exchange.getResponseBody().write(body);
    }
}
