package io.epochstore.server.listener;

import io.epochstore.protocol.UserText;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.runtime.eventloop.TenantQueues;
import io.epochstore.server.memory.EvictingBudget.Account;
import io.grpc.Context;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wraps every admitted call. It charges responses until they are sent, and turns exceptions into a status. Thread-safe. */
final class GuardedCall extends ForwardingServerCall.SimpleForwardingServerCall<InputStream, InputStream> {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedCall.class);

    /** The heap of a response in gRPC's and Netty's queues. */
    private static final int RESPONSE_OVERHEAD_BYTES = 512;

    private static final int DEFAULT_READY_THRESHOLD_BYTES = 32 << 10;

    private final CallControl control = CallControl.getCurrent();
    private final Account account = control.getMemory().openResponseAccount();

    /** What was sent since the queue was last empty. Like {@code closed}, it changes under the monitor. */
    private final AtomicLong queuedBytes = new AtomicLong();

    private volatile boolean closed;
    private volatile int readyThresholdBytes = DEFAULT_READY_THRESHOLD_BYTES;

    /** Confined to the connection's event loop. */
    private ServerCall.Listener<InputStream> handler = new ServerCall.Listener<>() {};

    private GuardedCall(ServerCall<InputStream, InputStream> call) {
        super(call);
        // gRPC reports only one threshold, and a charge ends when the queue is empty. The handler's is applied here.
        call.setOnReadyThreshold(1);
    }

    static ServerCall.Listener<InputStream> startCall(
            ServerCall<InputStream, InputStream> call,
            Metadata headers,
            ServerCallHandler<InputStream, InputStream> next) {
        RequestMeter meter = MeteredStream.acceptRequests(call.getMethodDescriptor());
        var guarded = new GuardedCall(call);
        guarded.invokeHandler(() -> guarded.handler = next.startCall(guarded, headers));
        return guarded.new GuardedListener(meter);
    }

    @Override
    public void setOnReadyThreshold(int bytes) {
        readyThresholdBytes = bytes;
    }

    @Override
    public boolean isReady() {
        long bytes = queuedBytes.get();
        return !closed && ((bytes > 0 && bytes < readyThresholdBytes) || super.isReady());
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
        if (!closed) {
            super.sendHeaders(headers);
        }
    }

    @Override
    public synchronized void sendMessage(InputStream response) {
        if (closed) {
            return;
        }
        int sizeBytes = RESPONSE_OVERHEAD_BYTES + getSizeBytes(response);
        int prechargedBytes = response instanceof PrechargedResponse precharged ? precharged.getPrechargedBytes() : 0;
        if (control.chargeOrAbort(account, sizeBytes - prechargedBytes)) {
            queuedBytes.addAndGet(sizeBytes);
            super.sendMessage(response);
        } else {
            closed = true;
        }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
        if (!closed) {
            closed = true;
            String description = status.getDescription();
            super.close(
                    description == null ? status : status.withDescription(UserText.sanitizeText(description)),
                    trailers);
        }
    }

    /** Every response marshaller returns a stream of known length. */
    private static int getSizeBytes(InputStream response) {
        try {
            return response.available();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /**
     * The work of a call with one request starts when that is complete. A call that has reached its deadline by its turn is
     * closed, and costs nothing more. Pings and the calls of operators and peers must show a busy node to be alive.
     */
    private static boolean isQueued(MethodDescriptor<?, ?> method) {
        return method.getType().clientSendsOneMessage()
                && SegmentServiceGrpc.SERVICE_NAME.equals(method.getServiceName())
                && !method.getFullMethodName()
                        .equals(SegmentServiceGrpc.getPingMethod().getFullMethodName());
    }

    private synchronized void releaseIfSent() {
        if (super.isReady()) {
            queuedBytes.set(0);
            account.releaseAll();
        }
    }

    private synchronized void markEnded() {
        closed = true;
        account.close();
    }

    private void invokeHandler(Runnable callback) {
        if (closed) {
            return;
        }
        try {
            callback.run();
        } catch (StatusRuntimeException refusal) {
            close(refusal.getStatus(), new Metadata());
        } catch (RuntimeException | Error defect) {
            close(CallControl.toStatus(defect), new Metadata());
            LOG.error("The handler of {} failed", getMethodDescriptor().getFullMethodName(), defect);
        }
    }

    private final class GuardedListener extends ServerCall.Listener<InputStream> {
        private final RequestMeter meter;
        /** The only request of a call, while the call awaits its turn. Parsed, it could be fifty times as large. */
        private byte @Nullable [] unparsedRequest;

        GuardedListener(RequestMeter meter) {
            this.meter = meter;
        }

        @Override
        public void onMessage(InputStream request) {
            invokeHandler(() -> {
                if (getMethodDescriptor().getType().clientSendsOneMessage() && unparsedRequest == null) {
                    unparsedRequest =
                            RequestLimit.forMethod(getMethodDescriptor()).readRequest(request);
                    meter.recordHeapCopy(unparsedRequest.length);
                } else {
                    parseRequest();
                    handler.onMessage(request);
                }
            });
        }

        private void parseRequest() {
            byte[] request = unparsedRequest;
            if (request != null) {
                unparsedRequest = null;
                handler.onMessage(new ByteArrayInputStream(request));
            }
        }

        private void finishRequests() {
            invokeHandler(this::parseRequest);
            invokeHandler(handler::onHalfClose);
        }

        @Override
        public void onHalfClose() {
            if (isQueued(getMethodDescriptor())) {
                TenantQueues.executeInTurn(
                        control.getMemory().getTenant(), Context.current().wrap(this::finishRequests));
            } else {
                finishRequests();
            }
        }

        @Override
        public void onReady() {
            releaseIfSent();
            invokeHandler(handler::onReady);
        }

        @Override
        public void onCancel() {
            markEnded();
            unparsedRequest = null;
            handler.onCancel();
        }

        @Override
        public void onComplete() {
            markEnded();
            unparsedRequest = null;
            handler.onComplete();
        }
    }
}
