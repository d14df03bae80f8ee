package io.epochstore.server.rpc.read;

import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.listener.BoundedRequestParser;
import io.epochstore.server.listener.FrameCall;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.util.concurrent.CompletableFuture;

/** A {@link SubscriptionStream} on the frame transport. */
final class SubscribeFrameHandler implements FrameMethod.Handler {
    private static final MethodDescriptor.Marshaller<SubscribeRequest> PARSER =
            BoundedRequestParser.forMethod(SegmentServiceGrpc.getSubscribeMethod());

    private final EvictingBudget.Account sendAccount;
    private final SubscriptionStream stream;
    private final SubscribeLimiter limiter;

    SubscribeFrameHandler(
            RequestRouter router,
            SubscribeLimiter limiter,
            SerialExecutor retryExecutor,
            EvictingBudget.Account sendAccount,
            FrameCall call) {
        this.limiter = limiter;
        this.sendAccount = sendAccount;
        this.stream = new SubscriptionStream(
                router.restrictToScope(call.getAccess().scope()),
                retryExecutor,
                call.getControl().getMemory(),
                sendAccount,
                new EventFrameEncoder(call));
    }

    @Override
    public CompletableFuture<?> onRequest(ByteBuf body) {
        return SubscribeCall.applyRequest(PARSER.parse(new ByteBufInputStream(body)), stream, limiter);
    }

    @Override
    public void onClose() {
        stream.close();
        sendAccount.close();
    }
}
