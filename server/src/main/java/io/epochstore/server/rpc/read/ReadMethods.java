package io.epochstore.server.rpc.read;

import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.stub.ServerCalls;
import java.util.List;

/** Binds {@code Read} and the methods for subscriptions, with a response marshaller that keeps the payloads off the heap. */
public final class ReadMethods {

    private final RequestRouter router;
    private final Scheduler scheduler;
    private final SubscribeLimiter limiter = new SubscribeLimiter();

    public ReadMethods(RequestRouter router, Scheduler scheduler) {
        this.router = router;
        this.scheduler = scheduler;
    }

    public FrameMethod createFrameMethod() {
        return new FrameMethod(
                SegmentServiceGrpc.getSubscribeMethod(),
                call -> new SubscribeFrameHandler(
                        router,
                        limiter,
                        scheduler.newSerialExecutor(),
                        call.getControl().getMemory().openDeliveryAccount(),
                        call));
    }

    public List<ServerMethodDefinition<?, ?>> createDefinitions() {

        ServerCalls.ServerStreamingMethod<ReadRequest, PayloadResponse> read = (request, responses) ->
                new RangeReadCall(CallContext.capture(), router, scheduler, request, responses).start();
        ServerCalls.BidiStreamingMethod<SubscribeRequest, PayloadResponse> subscribe = responses ->
                new SubscribeCall(CallContext.capture(), router, limiter, scheduler.newSerialExecutor(), responses);
        return List.of(
                definePrefixMethod(SegmentServiceGrpc.getSubscribePrefixMethod(), /* isMultiplexed= */ false),
                definePrefixMethod(SegmentServiceGrpc.getSubscribePrefixesMethod(), /* isMultiplexed= */ true),
                ServerMethodDefinition.create(
                        replaceResponseMarshaller(SegmentServiceGrpc.getReadMethod()),
                        ServerCalls.asyncServerStreamingCall(read)),
                ServerMethodDefinition.create(
                        replaceResponseMarshaller(SegmentServiceGrpc.getSubscribeMethod()),
                        ServerCalls.asyncBidiStreamingCall(subscribe)));
    }

    private ServerMethodDefinition<?, ?> definePrefixMethod(
            MethodDescriptor<PrefixRequest, ?> method, boolean isMultiplexed) {
        return ServerMethodDefinition.create(
                replaceResponseMarshaller(method),
                ServerCalls.asyncBidiStreamingCall(
                        responses -> new SubscribePrefixCall(CallContext.capture(), router, responses, isMultiplexed)));
    }

    private static <Q> MethodDescriptor<Q, PayloadResponse> replaceResponseMarshaller(
            MethodDescriptor<Q, ?> generated) {
        return generated.toBuilder(generated.getRequestMarshaller(), PayloadResponse.MARSHALLER)
                .build();
    }
}
