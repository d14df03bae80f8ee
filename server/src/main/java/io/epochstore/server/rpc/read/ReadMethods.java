package io.epochstore.server.rpc.read;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.stub.ServerCalls;
import java.util.List;

/** Binds {@code Read} and {@code Subscribe}, with a response marshaller that keeps the payloads off the heap. */
public final class ReadMethods {
    private static final long RANGE_SEND_BYTES = 192 << 20;
    private static final long SUBSCRIPTION_SEND_BYTES = 64 << 20;

    private ReadMethods() {}

    /** Also adds the budgets for bytes that have left their container and await a client to {@code memoryPool}. */
    public static List<ServerMethodDefinition<?, ?>> createDefinitions(
            RequestRouter router, MemoryPool memoryPool, Scheduler scheduler) {
        var rangeReads =
                new RangeReadHandler(scheduler, memoryPool.createBudget(RANGE_SEND_BYTES, MemoryPool.Priority.HIGH));
        MemoryBudget subscriptionBudget = memoryPool.createBudget(SUBSCRIPTION_SEND_BYTES, MemoryPool.Priority.HIGH);
        return List.of(
                ServerMethodDefinition.create(
                        replaceResponseMarshaller(SegmentServiceGrpc.getReadMethod()),
                        ServerCalls.asyncServerStreamingCall((request, responses) ->
                                rangeReads.startRead(router.restrictToCaller(), request, responses))),
                ServerMethodDefinition.create(
                        replaceResponseMarshaller(SegmentServiceGrpc.getSubscribeMethod()),
                        ServerCalls.asyncBidiStreamingCall(responses ->
                                new SubscribeCall(router.restrictToCaller(), subscriptionBudget, responses))));
    }

    private static <Q> MethodDescriptor<Q, PayloadResponse> replaceResponseMarshaller(
            MethodDescriptor<Q, ?> generated) {
        return generated.toBuilder(generated.getRequestMarshaller(), PayloadResponse.MARSHALLER)
                .build();
    }
}
