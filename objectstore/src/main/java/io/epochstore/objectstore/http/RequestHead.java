package io.epochstore.objectstore.http;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.HttpMethod;

/** The request line and headers of one request, without Content-Length, which the transport adds. Not thread-safe. */
public final class RequestHead {
    private static final String CRLF = "\r\n";

    private final StringBuilder text = new StringBuilder(640);

    /** Starts a request for {@code target}, a percent-encoded path and query. */
    public RequestHead(HttpMethod method, String target) {
        checkArgument(!method.equals(HttpMethod.HEAD), "HEAD is unsupported: its response has a length but no body");
        checkArgument(isSingleLine(target) && target.indexOf(' ') < 0, "target '%s' is not percent-encoded", target);
        text.append(method.name()).append(' ').append(target).append(" HTTP/1.1" + CRLF);
    }

    public RequestHead addHeader(String name, String value) {
        // The message omits the value, which may be a credential.
        checkArgument(isSingleLine(value), "the value of header %s contains a line break", name);
        text.append(name).append(": ").append(value).append(CRLF);
        return this;
    }

    /** Returns the bytes that precede a body of {@code contentLength} bytes. */
    public byte[] encode(int contentLength) {
        String lengthHeader = contentLength == 0 ? "" : "content-length: " + contentLength + CRLF;
        return (text + lengthHeader + CRLF).getBytes(ISO_8859_1);
    }

    private static boolean isSingleLine(String value) {
        return value.indexOf('\r') < 0 && value.indexOf('\n') < 0;
    }
}
