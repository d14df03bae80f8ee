package io.epochstore.objectstore.s3;

import static java.util.Objects.requireNonNull;

import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.http.SlowResponseException;
import io.epochstore.runtime.Futures;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.net.ProtocolException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Completes a slow download with requests for its missing bytes. Confined to the callback of its latest request. */
final class ResumedDownload {
    private static final Pattern CONTENT_RANGE = Pattern.compile("bytes (\\d{1,18})-\\d+/(\\d{1,18})");

    private final FullHttpResponse download;
    private final Function<String, CompletableFuture<FullHttpResponse>> requestRange;
    private final CompletableFuture<FullHttpResponse> result = new CompletableFuture<>();

    private record Position(long startOffset, long objectSize) {}

    private ResumedDownload(
            FullHttpResponse download, Function<String, CompletableFuture<FullHttpResponse>> requestRange) {
        this.download = download;
        this.requestRange = requestRange;
    }

    /**
     * Returns the whole response of a request that has failed with {@code failure}, if that was only slow.
     *
     * @param requestRange sends the request again with the given Range header; null unless it reads an object
     */
    static CompletableFuture<FullHttpResponse> resumeAfter(
            Throwable failure, @Nullable Function<String, CompletableFuture<FullHttpResponse>> requestRange) {
        if (!(Futures.unwrap(failure) instanceof SlowResponseException slow)) {
            return CompletableFuture.failedFuture(failure);
        }
        if (requestRange == null || findPosition(slow.getPartialResponse()) == null) {
            slow.getPartialResponse().release();
            return CompletableFuture.failedFuture(failure);
        }
        var resumed = new ResumedDownload(slow.getPartialResponse(), requestRange);
        resumed.requestRest();
        return resumed.result;
    }

    private void requestRest() {
        ByteBuf body = download.content();
        if (!body.isWritable()) {
            result.complete(download);
            return;
        }
        Position first = requireNonNull(findPosition(download));
        var next = new Position(first.startOffset() + body.readableBytes(), first.objectSize());
        String range = S3Protocol.formatRange(ByteRange.of(next.startOffset(), body.writableBytes()));
        Futures.addCallback(
                CompletableFuture.completedFuture(requireNonNull(range)).thenCompose(requestRange),
                part -> addPart(part, next),
                failure -> {
                    if (failure instanceof SlowResponseException slow) {
                        addPart(slow.getPartialResponse(), next);
                    } else {
                        fail(failure);
                    }
                });
    }

    /** Releases {@code part}. A key can have other content after a restore, so the parts must have one ETag. */
    private void addPart(FullHttpResponse part, Position expected) {
        int length = part.content().readableBytes();
        boolean isContinuation = expected.equals(findPosition(part))
                && 0 < length
                && length <= download.content().writableBytes()
                && Objects.equals(
                        part.headers().get(HttpHeaderNames.ETAG),
                        download.headers().get(HttpHeaderNames.ETAG));
        if (isContinuation) {
            download.content().writeBytes(part.content());
        }
        int statusCode = part.status().code();
        part.release();
        if (isContinuation) {
            requestRest();
        } else {
            fail(new ProtocolException("a response with status %d does not continue the download at offset %d"
                    .formatted(statusCode, expected.startOffset())));
        }
    }

    private void fail(Throwable failure) {
        download.release();
        result.completeExceptionally(failure);
    }

    /** Returns null unless the body is part of an object. */
    private static @Nullable Position findPosition(FullHttpResponse response) {
        if (response.status().code() == 200) {
            return new Position(0, response.content().capacity());
        }
        Matcher range = CONTENT_RANGE.matcher(response.headers().get(HttpHeaderNames.CONTENT_RANGE, ""));
        return response.status().code() == 206 && range.matches()
                ? new Position(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)))
                : null;
    }
}
