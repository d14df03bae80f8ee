package io.epochstore.server.rpc.read;

import io.epochstore.core.api.MemoryPool;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.metrics.NodeMetrics;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.stub.ServerCalls;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Binds {@code Read} and {@code Subscribe}, with a response marshaller that keeps the payloads off the heap. */
public final class ReadMethods {
    private static final long RANGE_SEND_BYTES = 192 << 20;
    private static final long SUBSCRIPTION_SEND_BYTES = 96 << 20;

    private final RequestRouter router;
    private final Scheduler scheduler;
    private final EvictingBudget rangeBudget;
    private final EvictingBudget subscriptionBudget;

    /** Also adds the budgets for bytes that have left their container and await a client to {@code memoryPool}. */
    public ReadMethods(RequestRouter router, MemoryPool memoryPool, Scheduler scheduler) {
        this.router = router;
        this.scheduler = scheduler;
        this.rangeBudget = createBudget("reads", RANGE_SEND_BYTES, memoryPool, router.getMetrics());
        this.subscriptionBudget =
                createBudget("subscriptions", SUBSCRIPTION_SEND_BYTES, memoryPool, router.getMetrics());
    }

    public FrameMethod createFrameMethod() {
        return new FrameMethod(
                SegmentServiceGrpc.getSubscribeMethod(),
                call -> new SubscribeFrameHandler(
                        router,
                        scheduler.newSerialExecutor(),
                        call.getControl().getMemory().openResponseAccount(subscriptionBudget),
                        call));
    }

    public List<ServerMethodDefinition<?, ?>> createDefinitions() {
        var readPermits = new Semaphore(RangeReadCall.MAX_CONCURRENT_READS);
        ServerCalls.ServerStreamingMethod<ReadRequest, PayloadResponse> read = (request, responses) ->
                new RangeReadCall(router.restrictToCaller(), scheduler, openAccount(rangeBudget), request, responses)
                        .start(readPermits);
        ServerCalls.BidiStreamingMethod<SubscribeRequest, PayloadResponse> subscribe = responses -> new SubscribeCall(
                router.restrictToCaller(), scheduler.newSerialExecutor(), openAccount(subscriptionBudget), responses);
        return List.of(
                ServerMethodDefinition.create(
                        replaceResponseMarshaller(SegmentServiceGrpc.getReadMethod()),
                        ServerCalls.asyncServerStreamingCall(read)),
                ServerMethodDefinition.create(
                        replaceResponseMarshaller(SegmentServiceGrpc.getSubscribeMethod()),
                        ServerCalls.asyncBidiStreamingCall(subscribe)));
    }

    private static EvictingBudget createBudget(String name, long capacityBytes, MemoryPool pool, NodeMetrics metrics) {
        var budget = new EvictingBudget(
                name,
                pool.createBudget(capacityBytes, MemoryPool.Priority.HIGH),
                ListenerBudgets.RESPONSE_STALL_TIMEOUT,
                metrics::getNanoTime);
        budget.registerMetrics(metrics.getRegistry());
        return budget;
    }

    private static EvictingBudget.Account openAccount(EvictingBudget budget) {
        return CallControl.getCurrent().getMemory().openResponseAccount(budget);
    }

    private static <Q> MethodDescriptor<Q, PayloadResponse> replaceResponseMarshaller(
            MethodDescriptor<Q, ?> generated) {
        return generated.toBuilder(generated.getRequestMarshaller(), PayloadResponse.MARSHALLER)
                .build();
    }
}
