package io.epochstore.server.rpc.append;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.server.listener.AccessInterceptor;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.stub.ServerCalls;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.Executor;

/** Binds {@code Append}, with a request marshaller that keeps the payloads off the heap. */
public final class AppendMethod {
    private AppendMethod() {}

    /** {@code flushExecutor} runs a task after the current one, so that one response carries a commit's replies. */
    public static ServerMethodDefinition<?, ?> createDefinition(
            RequestRouter router,
            MemoryBudget appendBudget,
            ByteBufAllocator allocator,
            Executor flushExecutor,
            Runnable directAppendListener) {
        MethodDescriptor<AppendRequest, AppendResponse> generated = SegmentServiceGrpc.getAppendMethod();
        return ServerMethodDefinition.create(
                generated.toBuilder(ReceivedAppends.MARSHALLER, generated.getResponseMarshaller())
                        .build(),
                ServerCalls.asyncBidiStreamingCall(responses -> new AppendCall(
                        router.restrictToCaller(),
                        appendBudget,
                        allocator,
                        flushExecutor,
                        AccessInterceptor.isCallForwarded() ? () -> {} : directAppendListener,
                        responses)));
    }
}
