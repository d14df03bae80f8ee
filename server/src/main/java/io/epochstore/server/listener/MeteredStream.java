package io.epochstore.server.listener;

import io.epochstore.server.memory.CallMemory;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.netty.handler.codec.http2.Http2Exception;
import org.jspecify.annotations.Nullable;

/** Connects an HTTP/2 stream to its gRPC call. Confined to the connection's event loop, on which gRPC starts the call. */
final class MeteredStream extends ServerStreamTracer {
    private static final ScopedValue<MeteredStream> STARTING = ScopedValue.newInstance();

    /** Must be added to the server. */
    static final ServerStreamTracer.Factory TRACER_FACTORY = new ServerStreamTracer.Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
            return STARTING.get();
        }
    };

    private final CallControl control;
    private @Nullable RequestMeter requestMeter;

    /** The response bytes that no window update has acknowledged. */
    private long unconsumedBytes;

    /** Whether a timer will repeat the reservation of a large request. */
    boolean isReservationScheduled;

    /** Passes the headers of a stream to gRPC. */
    @FunctionalInterface
    interface HeaderDelivery {
        void deliverHeaders() throws Http2Exception;
    }

    MeteredStream(CallControl control) {
        this.control = control;
    }

    /** Lets the starting call receive requests. Those of a call that was refused are discarded on arrival. */
    static RequestMeter acceptRequests(MethodDescriptor<?, ?> method) {
        MeteredStream stream = STARTING.get();
        stream.requestMeter = new RequestMeter(method, stream.getMemory().openRequestAccount());
        return stream.requestMeter;
    }

    void startCall(HeaderDelivery delivery) throws Http2Exception {
        var _ = ScopedValue.where(STARTING, this).call(() -> {
            delivery.deliverHeaders();
            return this;
        });
    }

    /** A receiver that consumes its data returns the window when half of it is used, or earlier. */
    void addUnconsumedBytes(int bytes, int windowBytes) {
        unconsumedBytes += bytes;
        getMemory().setClientBacklogged(unconsumedBytes > windowBytes / 2);
    }

    CallMemory getMemory() {
        return control.getMemory();
    }

    /** Returns null unless the call accepts requests. */
    @Nullable
    RequestMeter getRequestMeter() {
        return requestMeter;
    }

    @Override
    public Context filterContext(Context context) {
        return control.addToContext(context);
    }

    @Override
    public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
        if (requestMeter != null) {
            requestMeter.recordDelivery(wireBytes);
        }
    }

    @Override
    public void streamClosed(Status status) {
        if (requestMeter != null) {
            requestMeter.close();
            requestMeter = null;
        }
    }
}
