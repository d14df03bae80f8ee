package io.epochstore.server.monitoring;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One path of the HTTP listener.
 *
 * @param handler runs on the listener's thread, and must not block
 */
record Endpoint(Access access, Supplier<CompletableFuture<Response>> handler) {
    enum Access {
        ANONYMOUS,
        CLUSTER_READER
    }

    record Response(HttpResponseStatus status, String contentType, String body) {
        static Response ofText(HttpResponseStatus status, String line) {
            return new Response(status, "text/plain; charset=utf-8", line + "\n");
        }
    }
}
