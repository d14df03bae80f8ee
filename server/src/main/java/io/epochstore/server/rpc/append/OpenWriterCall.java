package io.epochstore.server.rpc.append;

import static io.epochstore.protocol.Routing.getContainerOfSegment;
import static io.epochstore.server.rpc.call.Calls.completeCall;

import io.epochstore.core.api.OpenedWriter;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.api.WriterOpening;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One {@code OpenWriter} call: splits the items by container, and responds when every container has. */
public final class OpenWriterCall {
    private final RequestRouter router;
    private final OpenWriterRequest request;
    private final StreamObserver<OpenWriterResponse> responses;

    /** By item index. Guarded by this. */
    private final Map<Integer, OpenWriterReply> replies = new TreeMap<>();

    public OpenWriterCall(
            RequestRouter router, OpenWriterRequest request, StreamObserver<OpenWriterResponse> responses) {
        this.router = router;
        this.request = request;
        this.responses = responses;
    }

    public void start() {
        respondIfComplete();
        IntStream.range(0, request.getWritersCount())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> getContainerOfSegment(request.getWriters(index).getSegmentId())))
                .forEach(this::openWriters);
    }

    private void openWriters(int containerId, List<Integer> itemIndexes) {
        List<WriterOpening> openings = itemIndexes.stream()
                .map(request::getWriters)
                .map(item -> new WriterOpening(
                        new WriterKey(item.getSegmentId(), new UUID(item.getWriterIdHigh(), item.getWriterIdLow())),
                        Calls.toOptional(item.hasExpectedVersion(), item.getExpectedVersion())))
                .toList();
        router.dispatchRequest(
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
                reply.setGeneration(writer.generation()).setLastSequence(writer.lastSequence());
            case Outcome.Failure<OpenedWriter> failure ->
                reply.setError(router.toError(containerId, failure.code(), failure.message(), failure.offset()));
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
        if (replies.size() == request.getWritersCount()) {
            completeCall(
                    responses,
                    OpenWriterResponse.newBuilder()
                            .addAllReplies(replies.values())
                            .build());
        }
    }
}
