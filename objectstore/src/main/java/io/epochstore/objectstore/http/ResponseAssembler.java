package io.epochstore.objectstore.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * Collects one response's body in a single contiguous buffer. Confined to the channel's event loop.
 *
 * <p>Netty's {@code HttpObjectAggregator} cannot receive in place, which costs 0.19 CPU-seconds for each GB
 * (journal/decisions/s3-transport.md).
 */
final class ResponseAssembler {
    private static final int MAX_BODY_BYTES = 1 << 30;
    /** Only XML documents arrive without a Content-Length. */
    private static final int MAX_CHUNKED_BODY_BYTES = 16 << 20;

    private final ByteBufAllocator allocator;
    private @Nullable FullHttpResponse response;
    private boolean hasContentLength;
    private boolean receivingInPlace;

    ResponseAssembler(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Adds a borrowed {@code message}. Returns the response, which the caller then owns, once it is complete. */
    @Nullable
    FullHttpResponse add(HttpObject message) throws ProtocolException {
        if (message.decoderResult().isFailure()) {
            throw new ProtocolException(
                    "malformed response: " + message.decoderResult().cause());
        }
        if (message instanceof HttpResponse head && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            response = new DefaultFullHttpResponse(
                    head.protocolVersion(),
                    head.status(),
                    allocateBody(head),
                    head.headers(),
                    EmptyHttpHeaders.INSTANCE);
        }
        if (response == null || !(message instanceof HttpContent part)) {
            return null;
        }
        ByteBuf body = response.content();
        if (receivingInPlace) {
            body.writerIndex(body.writerIndex() + part.content().readableBytes());
        } else if (part.content().isReadable()) {
            body.writeBytes(part.content());
        }
        if (!(part instanceof LastHttpContent)) {
            return null;
        }
        if (hasContentLength && body.isWritable()) {
            throw new ProtocolException(
                    "response ended after " + body.readableBytes() + " of " + body.capacity() + " bytes");
        }
        return response;
    }

    /**
     * Returns a retained, empty view of the rest of the body, or null unless a body of known length is incomplete. From
     * then on, the caller must receive the rest of the body into such views only.
     */
    @Nullable
    ByteBuf lendUnfilledBody() {
        if (response == null
                || !hasContentLength
                || !response.content().isWritable()
                || !response.content().isDirect()) {
            return null;
        }
        receivingInPlace = true;
        ByteBuf body = response.content();
        return body.retainedSlice(body.writerIndex(), body.writableBytes()).clear();
    }

    /** Returns how much of the body has yet to arrive, or 0 if that is unknown. */
    int getMissingBytes() {
        return response != null && hasContentLength ? response.content().writableBytes() : 0;
    }

    /** Passes the incomplete response to the caller. No message may be added afterwards. */
    FullHttpResponse takePartialResponse() {
        FullHttpResponse partial = requireNonNull(response);
        response = null;
        return partial;
    }

    /** Releases an incomplete response. */
    void discard() {
        if (response != null) {
            response.release();
        }
    }

    private ByteBuf allocateBody(HttpResponse head) throws ProtocolException {
        long length = HttpUtil.getContentLength(head, -1L);
        if (length > MAX_BODY_BYTES) {
            throw new ProtocolException("response of " + length + " bytes exceeds the limit of " + MAX_BODY_BYTES);
        }
        hasContentLength = length >= 0;
        if (length == 0) {
            return Unpooled.EMPTY_BUFFER;
        }
        return hasContentLength
                ? allocator.buffer((int) length, (int) length)
                : allocator.buffer(0, MAX_CHUNKED_BODY_BYTES);
    }
}
