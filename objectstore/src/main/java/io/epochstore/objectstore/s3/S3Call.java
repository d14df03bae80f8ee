package io.epochstore.objectstore.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;

/**
 * A request and the decoder of its response.
 *
 * @param operation for error messages, like {@code key}
 * @param body borrowed until the call ends
 */
record S3Call<T>(String operation, String key, S3Request request, ByteBuf body, ResponseDecoder<T> decoder) {
    S3Call(String operation, String key, S3Request request, ResponseDecoder<T> decoder) {
        this(operation, key, request, Unpooled.EMPTY_BUFFER, decoder);
    }

    /** Borrows the response. Must not block, since it may run on an event loop. */
    interface ResponseDecoder<T> {
        T decode(FullHttpResponse response) throws IOException;
    }
}
