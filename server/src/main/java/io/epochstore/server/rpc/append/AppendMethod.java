package io.epochstore.server.rpc.append;

import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.memory.AppendCredits;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.stub.ServerCalls;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.Executor;

/**
 * Binds {@code Append} to both transports.
 *
 * @param flushExecutor runs a task after the current one, so that one response carries a commit's replies
 * @param directAppendListener runs for each request that no other node has forwarded
 */
public record AppendMethod(
        RequestRouter router,
        AppendCredits credits,
        ByteBufAllocator allocator,
        Executor flushExecutor,
        Runnable directAppendListener) {

    /** Returns the gRPC method, with a request marshaller that keeps the payloads off the heap. */
    public ServerMethodDefinition<?, ?> createDefinition() {
        MethodDescriptor<AppendRequest, AppendResponse> generated = SegmentServiceGrpc.getAppendMethod();
        return ServerMethodDefinition.create(
                generated.toBuilder(ReceivedAppends.MARSHALLER, generated.getResponseMarshaller())
                        .build(),
                ServerCalls.asyncBidiStreamingCall(
                        responses -> new AppendCall(CallContext.capture(), this, responses)));
    }

    public FrameMethod createFrameMethod() {
        return new FrameMethod(SegmentServiceGrpc.getAppendMethod(), call -> new AppendFrameHandler(this, call));
    }
}
