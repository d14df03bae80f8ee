package io.epochstore.objectstore.s3;

import static io.epochstore.objectstore.s3.ObjectStoreContract.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays responses that Amazon S3 or a proxy can send, and that the emulator does not. */
class S3ResponsesTest {
    @AutoClose
    private final FixedResponseServer server = new FixedResponseServer();

    @AutoClose
    private final S3Stores stores = S3Stores.open(
            StoreUri.parseList("s3://data/prod?endpoint=http://127.0.0.1:" + server.getPort()),
            SystemEnvironment.create(),
            ByteBufAllocator.DEFAULT,
            "test");

    private final ObjectStore store = stores.getStore();

    S3ResponsesTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({"Last-Modified, 1000", "Other-Header, 9000"})
    void creationTimeIsLastModifiedOrElseTheDate(String headerName, long expectedMillis) {
        server.setResponse(
                200, "x", headerName + ": Thu, 01 Jan 1970 00:00:01 GMT", "Date: Thu, 01 Jan 1970 00:00:09 GMT");

        try (ObjectContent content = store.read("key", ByteRange.all()).orElseThrow()) {
            assertThat(content.creationTimeMillis()).isEqualTo(expectedMillis);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "200, InternalError, TRANSIENT",
        "200, SlowDown, THROTTLED",
        "200, UndocumentedError, TRANSIENT",
        "301, PermanentRedirect, REJECTED",
        "307, TemporaryRedirect, TRANSIENT",
        "400, ExpiredToken, TRANSIENT",
        "400, RequestTimeout, TRANSIENT",
        "400, ThrottlingException, THROTTLED",
        "400, KMS.ThrottlingException, THROTTLED",
        "403, AccessDenied, REJECTED",
        "404, NoSuchBucket, REJECTED",
        "409, ConditionalRequestConflict, TRANSIENT",
        "501, NotImplemented, REJECTED",
        "499, ClientDisconnected, TRANSIENT",
        "503, SlowDown, THROTTLED"
    })
    void errorDocumentFailsEveryOperation(int statusCode, String errorCode, Kind expectedKind) {
        server.setResponse(statusCode, formatError(errorCode));
        assertFailure(this::createObject, expectedKind, errorCode);
        assertFailure(() -> store.delete(List.of("key")), expectedKind, errorCode);
        assertFailure(() -> store.list("", null), expectedKind, errorCode);
        if (statusCode != 200) {
            assertFailure(() -> store.exists("key"), expectedKind, errorCode);
        }
    }

    @Test
    void successPageOfProxyConfirmsNothing() {
        server.setResponse(200, "<html>Maintenance</html>");
        assertFailure(this::createObject, Kind.TRANSIENT, "HTTP 200");
        assertFailure(() -> store.delete(List.of("key")), Kind.TRANSIENT, "expected DeleteResult");
        assertFailure(() -> store.list("", null), Kind.TRANSIENT, "expected ListBucketResult");
    }

    @Test
    void notFoundPageOfProxyIsNotAnAbsentKey() {
        server.setResponse(404, "Not found");
        assertFailure(() -> store.exists("key"), Kind.REJECTED, "HTTP 404");
    }

    @Test
    void configurationErrorsNameTheirLikelyCause() {
        server.setResponse(301, formatError("PermanentRedirect"), "x-amz-bucket-region: eu-west-1");
        assertFailure(() -> store.exists("key"), Kind.REJECTED, "region eu-west-1");
        server.setResponse(403, formatError("AccessDenied"));
        assertFailure(() -> store.exists("key"), Kind.REJECTED, "s3:ListBucket");
    }

    @Test
    void requestAfterClockSkewErrorIsSignedWithTheStoreTime() {
        server.setResponse(403, formatError("RequestTimeTooSkewed"), "Date: Sat, 01 Jan 2000 12:00:00 GMT");
        assertFailure(() -> store.exists("key"), Kind.TRANSIENT, "RequestTimeTooSkewed");
        server.setResponse(404, formatError("NoSuchKey"));
        assertThat(store.exists("key")).isFalse();
        assertThat(server.getLastRequestHead()).contains("x-amz-date: 20000101T12");
    }

    @Test
    void partialDeletionIsClassifiedByKey() {
        server.setResponse(200, """
                <?xml version="1.0" encoding="UTF-8"?>
                <DeleteResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
                <Error><Key>prod/a</Key><Code>AccessDenied</Code></Error>
                <Error><Key>prod/b</Key><Code>InternalError</Code></Error>
                <Error><Key>prod/c</Key><Code>SlowDown</Code></Error>
                </DeleteResult>""");
        DeleteResult result = store.delete(List.of("a", "b", "c", "d"));
        assertThat(result.deletedKeys()).containsExactly("d");
        assertThat(result.failures())
                .map(DeleteResult.Failure::kind)
                .containsExactly(Kind.REJECTED, Kind.TRANSIENT, Kind.THROTTLED);
    }

    @Test
    void listingDecodesKeysButNotTheContinuationToken() {
        server.setResponse(200, """
                <ListBucketResult><EncodingType>url</EncodingType><IsTruncated>true</IsTruncated>
                <NextContinuationToken>a+b/c=</NextContinuationToken>
                <Contents><Key>prod/a+b%2B%01%C3%A9</Key><Size>7</Size></Contents>
                </ListBucketResult>""");
        assertThat(store.list("", "d+e/f="))
                .isEqualTo(new ListPage(List.of(new ListPage.Entry("a b+\1é", 7)), "a+b/c="));
        assertThat(server.getLastRequestHead()).contains("continuation-token=d%2Be%2Ff%3D&");
    }

    @Test
    void incompleteDocumentIsNotAResult() {
        server.setResponse(200, "");
        assertFailure(() -> store.delete(List.of("key")), Kind.TRANSIENT, "expected DeleteResult");
        server.setResponse(200, "<?xml version=\"1.0\"?> ");
        assertFailure(() -> store.delete(List.of("key")), Kind.TRANSIENT, "not a valid XML document");
        server.setResponse(200, "<DeleteResult>");
        assertFailure(() -> store.delete(List.of("key")), Kind.TRANSIENT, "not a valid XML document");
        server.setResponse(200, "<DeleteResult><Error><Key>prod/k");
        assertFailure(() -> store.delete(List.of("key")), Kind.TRANSIENT, "not a valid XML document");
        server.setResponse(200, "<ListBucketResult>");
        assertFailure(() -> store.list("", null), Kind.TRANSIENT, "not a valid XML document");
    }

    @Test
    void bodyThatMayNotBeTheRequestedRangeIsNotReturned() {
        server.setResponse(200, "0123456789");
        assertFailure(() -> store.read("key", ByteRange.of(2, 4)), Kind.TRANSIENT, "has 10 bytes");
        server.setResponse(206, "0123", "Content-Range: bytes 0-3/10");
        assertFailure(() -> store.read("key", ByteRange.of(2, 4)), Kind.TRANSIENT, "bytes 0-3/10");
        server.setResponse(206, "6789");
        assertFailure(() -> store.read("key", ByteRange.ofSuffix(4)), Kind.TRANSIENT, "object's size");
        server.setRawResponse("HTTP/1.0 200 OK\r\n\r\n0123");
        assertFailure(() -> store.read("key", ByteRange.all()), Kind.TRANSIENT, "object's size");
    }

    private void createObject() {
        store.create("key", Unpooled.copiedBuffer("content", UTF_8));
    }

    /** S3 sends white space after the declaration while it works on a slow request. */
    private static String formatError(String errorCode) {
        return "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n  <Error><Code>" + errorCode + "</Code></Error>";
    }
}
