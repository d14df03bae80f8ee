package io.epochstore.server.listener;

import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.logging.Filter;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/**
 * Drops gRPC's warning for a client that cancels a call or disconnects while responses are queued. Netty reports the
 * discarded responses as a stream error, and gRPC logs each stream error with its stack trace.
 */
final class CancellationLogFilter implements Filter {
    /** The log manager references a logger weakly, so this field keeps the filter installed. */
    private static final Logger TRANSPORT_LOG = Logger.getLogger("io.grpc.netty.NettyServerHandler");

    private CancellationLogFilter() {}

    static void installFilter() {
        TRANSPORT_LOG.setFilter(new CancellationLogFilter());
    }

    @Override
    public boolean isLoggable(LogRecord entry) {
        return !(entry.getThrown() instanceof Http2Exception.StreamException failure
                && failure.error() == Http2Error.STREAM_CLOSED
                && "Stream closed before write could take place".equals(failure.getMessage()));
    }
}
