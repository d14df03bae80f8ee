package io.epochstore.server.listener;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import io.epochstore.protocol.UserText;
import io.epochstore.server.metrics.LogRateLimiter;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Filter;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Limits the rate and the text of gRPC's warnings about frames and handshakes, which need no credentials. Thread-safe. */
final class TransportLogFilter implements Filter {
    /** The log manager references a logger weakly, so this field keeps the filters installed. */
    private static final ImmutableList<Logger> TRANSPORT_LOGS = ImmutableList.of(
            Logger.getLogger("io.grpc.netty.NettyServerHandler"),
            Logger.getLogger("io.grpc.netty.NettyServerStream"),
            Logger.getLogger("io.grpc.netty.NettyServerTransport.connections"));

    /** One frequent error does not hide the others. */
    private final Map<Http2Error, LogRateLimiter> limiters = new ConcurrentHashMap<>();

    static void installFilters() {
        TRANSPORT_LOGS.forEach(log -> log.setFilter(new TransportLogFilter()));
    }

    @Override
    public boolean isLoggable(LogRecord entry) {
        Throwable thrown = entry.getThrown();
        Http2Error error = thrown instanceof Http2Exception failure ? failure.error() : Http2Error.NO_ERROR;
        if ((thrown != null && isCancellation(thrown))
                || !limiters.computeIfAbsent(error, _ -> new LogRateLimiter(System::nanoTime))
                        .tryAcquire()) {
            return false;
        }
        if (thrown != null && !Throwables.getCausalChain(thrown).stream().allMatch(TransportLogFilter::isPrintable)) {
            entry.setMessage(entry.getMessage() + ": " + Throwables.getRootCause(thrown));
            entry.setThrown(null);
        }
        entry.setMessage(UserText.sanitizeText(entry.getMessage()));
        return true;
    }

    /** Netty reports the queued responses of a call that its client has cancelled as a stream error. */
    private static boolean isCancellation(Throwable thrown) {
        return thrown instanceof Http2Exception.StreamException failure
                && failure.error() == Http2Error.STREAM_CLOSED
                && "Stream closed before write could take place".equals(failure.getMessage());
    }

    private static boolean isPrintable(Throwable thrown) {
        String text = thrown.toString();
        return UserText.sanitizeText(text).equals(text);
    }
}
