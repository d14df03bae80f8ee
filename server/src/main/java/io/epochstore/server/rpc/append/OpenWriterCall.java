package io.epochstore.server.rpc.append;

import static io.epochstore.protocol.Routing.getContainerOfSegment;
import static io.epochstore.server.rpc.call.Calls.completeCall;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.stub.StreamObserver;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One {@code OpenWriter} call: splits the items by container, and responds when every container has. */
public final class OpenWriterCall {
    /** Covers an item and its reply with an error message. By default, one tenant can hold about 135,000. */
    private static final int REPLY_BYTES = 464;

    private final CallContext context;
    private final RequestRouter router;
    private final int itemCount;
    private final Consumer<Collection<OpenWriterReply>> onComplete;

    /** By item index. Guarded by this. */
    private final Map<Integer, OpenWriterReply> replies = new TreeMap<>();

    private OpenWriterCall(
            CallContext context,
            RequestRouter router,
            int itemCount,
            Consumer<Collection<OpenWriterReply>> onComplete) {
        this.context = context;
        this.router = router;
        this.itemCount = itemCount;
        this.onComplete = onComplete;
    }

    public static void startCall(
            CallContext context,
            RequestRouter router,
            OpenWriterRequest request,
            StreamObserver<OpenWriterResponse> responses) {

        int itemCount = request.getWritersCount();
        Map<Integer, List<Integer>> indexesByContainer = IntStream.range(0, itemCount)
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> getContainerOfSegment(request.getWriters(index).getSegmentId())));
        // A container charges an item only until it has replied, but the call keeps that reply for its slowest
        // container. It charges none while the call's receipts are verified.
        CallMemory memory = context.getMemory();
        int chargeBytes = indexesByContainer.size() > 1 || context.receipts().isPresent() ? itemCount * REPLY_BYTES : 0;
        boolean admitted = chargeBytes == 0 || memory.tryChargeWork(chargeBytes);
        var call = new OpenWriterCall(context, router, itemCount, replies -> {
            memory.releaseWork(admitted ? chargeBytes : 0);
            completeCall(
                    responses,
                    OpenWriterResponse.newBuilder().addAllReplies(replies).build());
        });
        call.respondIfComplete();
        indexesByContainer.forEach(
                admitted
                        ? (containerId, indexes) -> call.openWriters(request, containerId, indexes)
                        : call::refuseItems);
    }

    private void refuseItems(int containerId, List<Integer> itemIndexes) {
        ErrorDetail error = router.toError(
                containerId,
                new ContainerException(ErrorCode.OVERLOADED, "OpenWriter calls hold their share of the calls budget"));
        addReplies(itemIndexes, _ -> OpenWriterReply.newBuilder().setError(error));
    }

    private void openWriters(OpenWriterRequest request, int containerId, List<Integer> itemIndexes) {
        List<WriterOpening> openings = itemIndexes.stream()
                .map(request::getWriters)
                .map(item -> new WriterOpening(
                        new WriterKey(item.getSegmentId(), new UUID(item.getWriterIdHigh(), item.getWriterIdLow())),
                        Calls.toOptional(item.hasExpectedVersion(), item.getExpectedVersion()),
                        item.getMinLastSequence()))
                .toList();
        router.dispatchRequest(
                context,
                containerId,
                container -> container.openWritersConditionally(openings, request.getOpenToken()),
                outcomes -> addReplies(itemIndexes, position -> toReply(containerId, outcomes.get(position))),
                error -> addReplies(
                        itemIndexes, _ -> OpenWriterReply.newBuilder().setError(error)));
    }

    private OpenWriterReply.Builder toReply(int containerId, Outcome<OpenedWriter> outcome) {
        OpenWriterReply.Builder reply = OpenWriterReply.newBuilder();
        return switch (outcome) {
            case Outcome.Success(OpenedWriter writer) ->
                reply.setGeneration(writer.generation())
                        .setLastSequence(writer.lastSequence())
                        .setDigest(writer.digest().value())
                        .setDigestAppendCount(writer.digest().appendCount());
            case Outcome.Failure<OpenedWriter> failure ->
                reply.setError(router.toError(containerId, failure.toException()));
        };
    }

    private synchronized void addReplies(
            List<Integer> itemIndexes, IntFunction<OpenWriterReply.Builder> replyAtPosition) {
        for (int position = 0; position < itemIndexes.size(); position++) {
            replies.put(
                    itemIndexes.get(position), replyAtPosition.apply(position).build());
        }
        respondIfComplete();
    }

    private synchronized void respondIfComplete() {
        if (replies.size() == itemCount) {
            onComplete.accept(replies.values());
        }
    }
}
