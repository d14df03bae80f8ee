package io.epochstore.server.rpc.forward;

import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Receipts;
import io.epochstore.server.listener.AccessInterceptor;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.listener.RequestLimit;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget.Account;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Copies the serialized messages, the status and the cancellation of one call between its client and the owner. Each direction
 * reads its next message only when the receiver is ready. Each side's callbacks are serial, and only they send to the other side.
 */
final class RelayedCall extends ServerCall.Listener<InputStream> {
    /** What the owner can send on a stream that this node does not read. */
    private static final int PEER_WINDOW_BYTES = NettyChannelBuilder.DEFAULT_FLOW_CONTROL_WINDOW;

    /** The heap of the call to the owner, with a request of up to {@link #PREPAID_REQUEST_BYTES}. */
    private static final int OWNER_CALL_BYTES = 4 << 10;

    private static final int PREPAID_REQUEST_BYTES = 1 << 10;

    /** The heap of a request in gRPC's and Netty's queues. */
    private static final int REQUEST_OVERHEAD_BYTES = 512;

    private final ServerCall<InputStream, InputStream> client;
    private final ClientCall<byte[], byte[]> owner;
    private final RelayChannels.SharedChannel channel;
    private final MethodDescriptor<byte[], byte[]> method;
    private final CallControl control;
    private final Account unsentRequests;
    private final Account unreadResponses;
    private final AtomicBoolean awaitsOwner = new AtomicBoolean();
    private final AtomicBoolean awaitsClient = new AtomicBoolean();

    /** Confined to the client's callbacks. */
    private boolean requestDropped;

    private RelayedCall(
            CallControl control, ServerCall<InputStream, InputStream> client, RelayChannels.SharedChannel channel) {
        this.control = control;
        this.unsentRequests = control.getMemory().openRequestAccount();
        this.unreadResponses = control.getMemory().openResponseAccount();
        this.client = client;
        this.channel = channel;
        var marshaller = new ByteArrayMarshaller();
        this.method =
                client.getMethodDescriptor().toBuilder(marshaller, marshaller).build();
        this.owner = channel.getChannel()
                .newCall(
                        method,
                        CallOptions.DEFAULT
                                .withMaxInboundMessageSize(ProtocolLimits.MAX_MESSAGE_BYTES)
                                .withStreamTracerFactory(new ResponseMeterFactory()));
    }

    /** Starts the call to the owner, and releases {@code channel} when that has ended. */
    static ServerCall.Listener<InputStream> startCall(
            CallControl control,
            ServerCall<InputStream, InputStream> client,
            RelayChannels.SharedChannel channel,
            Metadata headers) {
        CallMemory memory = control.getMemory();
        if (!memory.tryChargeState(OWNER_CALL_BYTES)) {
            channel.release(/* connectionFailure= */ false);
            return AccessInterceptor.refuseCall(
                    client, Status.RESOURCE_EXHAUSTED.withDescription(memory.describeRefusal()));
        }
        var call = new RelayedCall(control, client, channel);
        // gRPC reports no readiness for a call with a single request.
        boolean singleRequest = call.method.getType().clientSendsOneMessage();
        call.awaitsOwner.set(!singleRequest);
        call.owner.start(call.new OwnerListener(), headers);
        call.owner.request(1);
        if (singleRequest) {
            client.request(1);
        }
        return call;
    }

    @Override
    public void onMessage(InputStream message) {
        byte[] request = RequestLimit.forMethod(method).readRequest(message);
        boolean singleRequest = method.getType().clientSendsOneMessage();
        boolean prepaid = singleRequest && request.length <= PREPAID_REQUEST_BYTES;
        if (!prepaid && !control.chargeOrAbort(unsentRequests, REQUEST_OVERHEAD_BYTES + request.length)) {
            requestDropped = true;
            return;
        }
        owner.sendMessage(request);
        if (!singleRequest) {
            awaitsOwner.set(true);
            resumeRequests();
        }
    }

    @Override
    public void onHalfClose() {
        if (!requestDropped) {
            owner.halfClose();
        }
    }

    @Override
    public void onReady() {
        resumeResponses();
    }

    @Override
    public void onCancel() {
        owner.cancel("the client's call has ended", null);
    }

    /** The owner's call is still open if this node has refused a request. */
    @Override
    public void onComplete() {
        onCancel();
    }

    private void resumeRequests() {
        if (owner.isReady() && awaitsOwner.compareAndSet(true, false)) {
            unsentRequests.releaseAll();
            client.request(1);
        }
    }

    private void resumeResponses() {
        if (client.isReady() && awaitsClient.compareAndSet(true, false)) {
            unreadResponses.releaseAll();
            owner.request(1);
        }
    }

    private final class OwnerListener extends ClientCall.Listener<byte[]> {
        private final Metadata responseHeaders = new Metadata();
        private boolean headersSent;

        @Override
        public void onHeaders(Metadata headers) {
            Receipts.copyHeader(headers, responseHeaders);
        }

        @Override
        public void onMessage(byte[] response) {
            if (!headersSent) {
                headersSent = true;
                client.sendHeaders(responseHeaders);
            }
            // The client's call charges the response from here on.
            unreadResponses.releaseAll();
            client.sendMessage(new ByteArrayInputStream(response));
            if (method.getType().serverSendsOneMessage()) {
                return;
            }
            if (client.isReady() || control.chargeOrAbort(unreadResponses, PEER_WINDOW_BYTES)) {
                awaitsClient.set(true);
                resumeResponses();
            }
        }

        @Override
        public void onReady() {
            resumeRequests();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            unsentRequests.close();
            unreadResponses.close();
            channel.release(
                    /* connectionFailure= */ status.getCode() == Status.Code.UNAVAILABLE && status.getCause() != null);
            if (client.isCancelled()) {
                return;
            }
            // The owner has then refused this node, which says nothing about the client's credentials.
            boolean relayRefused = status.getCode() == Status.Code.UNAUTHENTICATED;
            client.close(
                    relayRefused
                            ? Status.UNAVAILABLE.withDescription("the owner accepts no forwarded call from this node")
                            : status,
                    new Metadata());
        }
    }

    /** Charges a response while it arrives. */
    private final class ResponseMeterFactory extends ClientStreamTracer.Factory {
        @Override
        public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
                @Override
                public void inboundWireSize(long bytes) {
                    if (control.chargeOrAbort(unreadResponses, bytes)) {
                        unreadResponses.recordTransfer(bytes);
                    }
                }
            };
        }
    }

    private static final class ByteArrayMarshaller implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream message) {
            try {
                return message.readAllBytes();
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }
}
