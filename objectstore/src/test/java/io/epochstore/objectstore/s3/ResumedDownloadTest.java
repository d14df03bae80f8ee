package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.objectstore.http.SlowResponseException;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A download of the bytes 2 to 7 of the object "0123456789". */
class ResumedDownloadTest {
    private static final String ETAG = "first";

    private final List<FullHttpResponse> responses = new ArrayList<>();
    private final List<String> ranges = new ArrayList<>();

    @Test
    void slowPartsContinueAtTheirOffsets() {
        Queue<CompletableFuture<FullHttpResponse>> parts = new ArrayDeque<>(List.of(
                CompletableFuture.failedFuture(createSlowFailure("bytes 4-7/10", "4", 4)),
                CompletableFuture.completedFuture(createResponse(206, "bytes 5-7/10", ETAG, "567", 3))));

        FullHttpResponse response = resumeDownload(parts::remove).join();

        assertThat(response.content().toString(US_ASCII)).isEqualTo("234567");
        assertThat(ranges).containsExactly("bytes=4-7", "bytes=5-7");
        response.release();
        assertThat(responses).allMatch(part -> part.refCnt() == 0);
    }

    @ParameterizedTest
    @CsvSource({
        "206, bytes 4-7/10, second, 4567",
        "206, bytes 3-6/10, first, 3456",
        "206, bytes 4-7/11, first, 4567",
        "206, bytes 4-9/10, first, 456789",
        "200, '', first, 0123456789",
        "503, bytes 4-7/10, first, busy"
    })
    void partOfOtherBytesFailsTheDownload(int statusCode, String contentRange, String etag, String text) {
        FullHttpResponse part = createResponse(statusCode, contentRange, etag, text, text.length());

        var result = resumeDownload(() -> CompletableFuture.completedFuture(part));

        assertThat(result.exceptionNow()).hasMessageContaining("does not continue the download at offset 4");
        assertThat(responses).allMatch(response -> response.refCnt() == 0);
    }

    private CompletableFuture<FullHttpResponse> resumeDownload(Supplier<CompletableFuture<FullHttpResponse>> nextPart) {
        return ResumedDownload.resumeAfter(createSlowFailure("bytes 2-7/10", "23", 6), range -> {
            ranges.add(range);
            return nextPart.get();
        });
    }

    private SlowResponseException createSlowFailure(String contentRange, String text, int length) {
        return new SlowResponseException("slow", createResponse(206, contentRange, ETAG, text, length));
    }

    private FullHttpResponse createResponse(int statusCode, String contentRange, String etag, String text, int length) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(statusCode),
                Unpooled.buffer(length, length).writeBytes(text.getBytes(US_ASCII)));
        response.headers().set(HttpHeaderNames.CONTENT_RANGE, contentRange).set(HttpHeaderNames.ETAG, etag);
        responses.add(response);
        return response;
    }
}
