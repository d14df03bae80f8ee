package io.epochstore.objectstore.http;

import io.netty.handler.codec.http.FullHttpResponse;
import java.net.SocketTimeoutException;

/** A response body made progress, but so little that another connection may complete it sooner. */
public final class SlowResponseException extends SocketTimeoutException {
    private static final long serialVersionUID = 1;

    private final transient FullHttpResponse partialResponse;

    public SlowResponseException(String message, FullHttpResponse partialResponse) {
        super(message);
        this.partialResponse = partialResponse;
    }

    /** Returns what has arrived, in a buffer whose writable bytes are the missing ones. The receiver of the exception releases it. */
    public FullHttpResponse getPartialResponse() {
        return partialResponse;
    }
}
