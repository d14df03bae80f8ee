package io.epochstore.kafka.wire;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/** Serves the requests of authenticated connections. */
@FunctionalInterface
public interface RequestHandler {
    /**
     * Starts {@code request} on a task, and may block. The connection's next request starts when this method returns, so a
     * handler whose requests may overlap returns an incomplete future. A failure closes the connection.
     *
     * @return the response, or empty if the protocol has none
     */
    CompletableFuture<Optional<ApiMessage>> handleRequest(Request request);
}
