package io.epochstore.objectstore.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;

/**
 * The request line and headers of an HTTP/1.1 request, as text. The caller has validated and encoded every part.
 *
 * @param headerLines all headers except Content-Length, each ending in CRLF
 */
public record RequestHead(HttpMethod method, String target, String headerLines) {
    ByteBuf encode(int contentLength, ByteBufAllocator allocator) {
        String end = contentLength == 0 ? "\r\n" : "content-length: " + contentLength + "\r\n\r\n";
        byte[] bytes = (method.name() + " " + target + " HTTP/1.1\r\n" + headerLines + end)
                .getBytes(StandardCharsets.ISO_8859_1);
        return allocator.directBuffer(bytes.length).writeBytes(bytes);
    }

    /** Omits the headers, which hold credentials. */
    @Override
    public String toString() {
        return method + " " + target;
    }
}
