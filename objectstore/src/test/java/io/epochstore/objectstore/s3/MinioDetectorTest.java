package io.epochstore.objectstore.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The responses have the status, headers and form of body that MinIO 2025-01-20 gives. */
class MinioDetectorTest {
    @ParameterizedTest
    @CsvSource({
        "Server: MinIO, '', 1",
        "X-Amz-Id-2: 0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef, '', 1",
        "Server: MinIO, <Error><Code>AccessDenied</Code></Error>, 0",
        "Server: AmazonS3, '', 0"
    })
    void reportsOnlyDistributedMode(String header, String body, int expectedFindingCount) throws IOException {
        try (var server = new FixedResponseServer();
                S3Stores stores = openStores(server)) {
            server.setResponse(403, body, header);

            assertThat(stores.findUnsafeServers()).hasSize(expectedFindingCount);
            assertThat(stores.getBuckets().getFirst().locksKeyDuringUpload()).isEqualTo(!header.contains("AmazonS3"));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "403, <html>Forbidden</html>",
        "403, <Error><Code>AccessDenied</Code></Error>",
        "404, ''",
        "302, ''",
        "200, <html>Login</html>"
    })
    void reportsMinioBehindAProxyThatHidesItsMode(int statusCode, String body) throws IOException {
        try (var server = new FixedResponseServer();
                S3Stores stores = openStores(server)) {
            server.setResponse(statusCode, body, "Server: nginx");
            server.retainResponse("/minio/");
            server.setResponse(404, "<Error><Code>NoSuchKey</Code></Error>", "X-Amz-Id-2: " + "0".repeat(64));

            assertThat(stores.findUnsafeServers()).singleElement().asString().contains("may be on distributed MinIO");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recognizesMinioBehindAProxyThatRemovesItsHeaders(boolean distributed) throws IOException {
        String errorFormat = "<Error><Code>%s</Code><HostId>" + "0".repeat(64) + "</HostId></Error>";
        try (var server = new FixedResponseServer();
                S3Stores stores = openStores(server)) {
            server.setResponse(
                    distributed ? 403 : 404, distributed ? "" : errorFormat.formatted("NoSuchBucket"), "Server: nginx");
            server.retainResponse("/minio/");
            server.setResponse(404, errorFormat.formatted("NoSuchKey"), "Server: nginx");

            assertThat(stores.findUnsafeServers()).hasSize(distributed ? 1 : 0);
            assertThat(stores.getBuckets().getFirst().locksKeyDuringUpload()).isTrue();
        }
    }

    /** Other stores on a file system also reject long names. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recognizesMinioBehindAProxyThatKeepsOnlyItsStatusCodes(boolean rejectsPaddedDot) throws IOException {
        try (var server = new FixedResponseServer();
                S3Stores stores = openStores(server)) {
            server.setResponse(400, "<html>Bad Request</html>", "Server: nginx");
            server.retainResponse("/data/probe/nnn");
            if (rejectsPaddedDot) {
                server.retainResponse("/data/probe/.%20/");
            }
            server.setResponse(404, "<Error><Code>NoSuchKey</Code></Error>", "Server: nginx");

            assertThat(stores.findUnsafeServers()).hasSize(rejectsPaddedDot ? 1 : 0);
            assertThat(stores.getBuckets().getFirst().locksKeyDuringUpload()).isEqualTo(rejectsPaddedDot);
        }
    }

    private static S3Stores openStores(FixedResponseServer server) {
        return S3Stores.open(
                StoreUri.parseList("s3://data?endpoint=http://127.0.0.1:" + server.getPort()),
                SystemEnvironment.create(),
                ByteBufAllocator.DEFAULT,
                "test");
    }
}
