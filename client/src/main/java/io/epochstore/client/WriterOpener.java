package io.epochstore.client;

import com.google.common.collect.Lists;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.OpenWriterItem;
import io.epochstore.protocol.v1.OpenWriterReply;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Opens writers in one batch per container and linger interval. Its state is confined to the event loop. */
final class WriterOpener {
    /** One retryable item repeats the whole batch. That is harmless, because its token makes it idempotent. */
    private static final UnaryMethod<OpenWriterRequest, OpenWriterResponse> OPEN_WRITER = UnaryMethod.ofMutation(
            SegmentServiceGrpc.getOpenWriterMethod(),
            response -> response.getRepliesList().stream()
                    .map(OpenWriterReply::getError)
                    .filter(Errors::isRetryable)
                    .findFirst()
                    .orElse(ErrorDetail.getDefaultInstance()));

    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final Duration linger;
    private final Duration timeout;
    private final Map<Integer, List<PendingOpen>> pendingByContainer = new HashMap<>();

    WriterOpener(CallDispatcher dispatcher, RoutingTable routes, ClientConfig config) {
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.linger = config.linger;
        this.timeout = config.requestTimeout;
    }

    /** Starts a new generation of a writer. Thread-safe. The future completes on the event loop. */
    CompletableFuture<OpenWriterReply> openWriter(long segmentId, UUID writerId) {
        OpenWriterItem item = OpenWriterItem.newBuilder()
                .setSegmentId(segmentId)
                .setExpectedVersion(0)
                .setWriterIdHigh(writerId.getMostSignificantBits())
                .setWriterIdLow(writerId.getLeastSignificantBits())
                .build();
        var pending = new PendingOpen(item, new CompletableFuture<>());
        dispatcher.getLoop().execute(() -> queueOpen(pending));
        return pending.result();
    }

    private void queueOpen(PendingOpen pending) {
        if (pendingByContainer.isEmpty()) {
            dispatcher.getLoop().schedule(linger, this::sendBatches);
        }
        pendingByContainer
                .computeIfAbsent(Routing.getContainerOfSegment(pending.item().getSegmentId()), id -> new ArrayList<>())
                .add(pending);
    }

    private void sendBatches() {
        for (List<PendingOpen> pending : pendingByContainer.values()) {
            Lists.partition(pending, ProtocolLimits.MAX_BATCH_ITEMS).forEach(this::sendBatch);
        }
        pendingByContainer.clear();
    }

    private void sendBatch(List<PendingOpen> batch) {
        OpenWriterRequest request = OpenWriterRequest.newBuilder()
                .addAllWriters(Lists.transform(batch, PendingOpen::item))
                .setOpenToken(dispatcher.getLoop().createToken())
                .build();
        UnaryOperation.send(
                        dispatcher,
                        () -> routes.getRouteOfSegment(request.getWriters(0).getSegmentId()),
                        OPEN_WRITER,
                        request,
                        timeout)
                .thenAccept(response -> {
                    for (int index = 0; index < batch.size(); index++) {
                        applyReply(batch.get(index), response.getReplies(index));
                    }
                })
                .exceptionally(failure -> {
                    batch.forEach(pending -> pending.result().completeExceptionally(failure));
                    return null;
                });
    }

    /** An item names the generation that it fences, so its delayed copy cannot fence a later one. */
    private void applyReply(PendingOpen pending, OpenWriterReply reply) {
        if (reply.getError().getReason() == ErrorReason.VERSION_MISMATCH) {
            OpenWriterItem item = pending.item().toBuilder()
                    .setExpectedVersion(reply.getError().getCurrentVersion())
                    .build();
            queueOpen(new PendingOpen(item, pending.result()));
        } else {
            pending.completeResult(reply);
        }
    }

    private record PendingOpen(OpenWriterItem item, CompletableFuture<OpenWriterReply> result) {
        void completeResult(OpenWriterReply reply) {
            if (reply.hasError()) {
                var refusal = new RequestRefusedException(reply.getError());
                result.completeExceptionally(
                        Errors.isAmbiguous(reply.getError()) ? new OutcomeUnknownException(refusal) : refusal);
            } else {
                result.complete(reply);
            }
        }
    }
}
