package io.epochstore.server.listener;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import java.util.concurrent.TimeoutException;

/**
 * Lets a call reset its HTTP/2 stream, which frees the responses that its client has not accepted. Finishing the call only
 * queues a status behind them. Thread-safe.
 *
 * <p>gRPC has no method for this, but it resets a stream whose context times out. Each call therefore gets a cancellable
 * parent context.
 */
public final class StreamResetter {
    private static final Context.Key<StreamResetter> KEY = Context.key("stream-resetter");

    /** Must be added to the server. */
    public static final ServerStreamTracer.Factory TRACER_FACTORY = new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
            return new ServerStreamTracer() {
                @Override
                public Context filterContext(Context context) {
                    Context.CancellableContext parent = context.withCancellation();
                    return parent.withValue(KEY, new StreamResetter(parent));
                }
            };
        }
    };

    private final Context.CancellableContext parent;

    private StreamResetter(Context.CancellableContext parent) {
        this.parent = parent;
    }

    /** Returns the resetter of the current call. Valid only in a service method. */
    public static StreamResetter getCurrent() {
        return requireNonNull(KEY.get(), "the current call has no stream resetter");
    }

    /** Cancels the call. Does not block, and has no effect once the stream has closed. */
    public void resetStream() {
        parent.cancel(new TimeoutException("the client does not receive its responses"));
    }
}
