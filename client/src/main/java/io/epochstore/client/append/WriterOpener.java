package io.epochstore.client.append;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstore.client.call.Errors;
import io.epochstore.client.call.ExceptionFactory;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.client.route.UnaryOperation;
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
import java.util.concurrent.CompletionException;

/**
 * Opens writers in one batch per container and linger interval. Its state is confined to the event loop.
 *
 * <p>The openings of one writer id run one after another, so that each fences the previous one. In one batch they would
 * share a token, which marks the second as a retry of the first.
 */
public final class WriterOpener {
    private static final UnaryMethod<OpenWriterRequest, OpenWriterResponse> OPEN_WRITER =
            UnaryMethod.ofMutation(SegmentServiceGrpc.getOpenWriterMethod(), WriterOpener::getBatchError);

    private final CallDispatcher dispatcher;
    private final ExceptionFactory exceptions;
    private final EventLoop loop;
    private final RoutingTable routes;
    private final Duration linger;
    private final Duration timeout;
    private final Map<Integer, List<PendingOpen>> pendingByContainer = new HashMap<>();
    private final Map<WriterKey, CompletableFuture<OpenWriterReply>> lastResultByWriter = new HashMap<>();

    public WriterOpener(CallDispatcher dispatcher, RoutingTable routes, Duration linger, Duration timeout) {
        this.dispatcher = dispatcher;
        this.loop = dispatcher.getLoop();
        this.routes = routes;
        this.linger = linger;
        this.timeout = timeout;
        this.exceptions = dispatcher.getExceptions();
        loop.execute(() -> dispatcher.addPendingWork(this::failUnsentOpens));
    }

    /** Starts a new generation of a writer. Thread-safe. The future completes on the event loop. */
    public CompletableFuture<OpenWriterReply> openWriter(long segmentId, UUID writerId, long minLastSequence) {
        OpenWriterItem item = OpenWriterItem.newBuilder()
                .setSegmentId(segmentId)
                .setExpectedVersion(0)
                .setMinLastSequence(minLastSequence)
                .setWriterIdHigh(writerId.getMostSignificantBits())
                .setWriterIdLow(writerId.getLeastSignificantBits())
                .build();
        var pending = new PendingOpen(item, new CompletableFuture<>(), /* possiblyApplied= */ false);
        loop.execute(() -> startOpen(new WriterKey(segmentId, writerId), pending));
        return pending.result();
    }

    private void startOpen(WriterKey key, PendingOpen pending) {
        CompletableFuture<OpenWriterReply> previous = lastResultByWriter.put(key, pending.result());
        var unusedRemoval =
                pending.result().whenComplete((reply, failure) -> lastResultByWriter.remove(key, pending.result()));
        if (dispatcher.isClosed()) {
            failOpens(List.of(pending), exceptions.createClosedClient());
        } else if (previous == null) {
            queueOpen(pending);
        } else {
            long startNanos = loop.nanoTime();
            var unused = previous.whenCompleteAsync(
                    (reply, failure) -> sendBatch(List.of(pending), timeout.minus(loop.getTimeSince(startNanos))),
                    loop);
        }
    }

    private void queueOpen(PendingOpen pending) {
        if (pendingByContainer.isEmpty()) {
            loop.schedule(linger, this::sendBatches);
        }
        pendingByContainer
                .computeIfAbsent(Routing.getContainerOfSegment(pending.item().getSegmentId()), id -> new ArrayList<>())
                .add(pending);
    }

    private void sendBatches() {
        for (List<PendingOpen> pending : pendingByContainer.values()) {
            Lists.partition(pending, ProtocolLimits.MAX_BATCH_ITEMS).forEach(batch -> sendBatch(batch, timeout));
        }
        pendingByContainer.clear();
    }

    private void sendBatch(List<PendingOpen> batch, Duration remainingTime) {
        if (remainingTime.isNegative()) {
            failOpens(batch, exceptions.createTimeout("OpenWriter", timeout, null));
            return;
        }
        OpenWriterRequest request = OpenWriterRequest.newBuilder()
                .addAllWriters(Lists.transform(batch, PendingOpen::item))
                .setOpenToken(loop.createToken())
                .build();
        long startNanos = loop.nanoTime();
        UnaryOperation.send(
                        dispatcher,
                        () -> routes.getRouteOfSegment(request.getWriters(0).getSegmentId()),
                        OPEN_WRITER,
                        request,
                        remainingTime)
                .thenAccept(
                        response -> applyResponse(batch, response, remainingTime.minus(loop.getTimeSince(startNanos))))
                .exceptionally(failure -> {
                    failOpens(batch, failure);
                    return null;
                });
    }

    /** Returns the error that repeats the whole batch, which its token makes idempotent, or else the default instance. */
    private static ErrorDetail getBatchError(OpenWriterResponse response) {
        List<ErrorDetail> errors = Lists.transform(response.getRepliesList(), OpenWriterReply::getError);
        return errors.stream()
                .filter(error -> error.getReason() == ErrorReason.OUTCOME_UNKNOWN)
                .findFirst()
                .orElse(
                        errors.stream().allMatch(Errors::isRetryable)
                                ? errors.get(0)
                                : ErrorDetail.getDefaultInstance());
    }

    /** An item names the generation that it fences, so its delayed copy cannot fence a later one. */
    private void applyResponse(List<PendingOpen> batch, OpenWriterResponse response, Duration remainingTime) {
        List<PendingOpen> retries = new ArrayList<>();
        for (int index = 0; index < batch.size(); index++) {
            PendingOpen pending = batch.get(index);
            OpenWriterReply reply = response.getReplies(index);
            if (reply.getError().getReason() == ErrorReason.VERSION_MISMATCH) {
                retries.add(pending.withVersion(reply.getError().getCurrentVersion()));
            } else if (Errors.isRetryable(reply.getError())) {
                retries.add(pending.withVersion(pending.item().getExpectedVersion()));
            } else {
                completeOpen(pending, reply);
            }
        }
        if (!retries.isEmpty()) {
            sendBatch(retries, remainingTime);
        }
    }

    private void failUnsentOpens(RuntimeException cause) {
        pendingByContainer.values().forEach(pending -> failOpens(pending, cause));
        pendingByContainer.clear();
    }

    private void failOpens(List<PendingOpen> batch, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
        batch.forEach(pending -> failOpen(pending, cause, pending.possiblyApplied()));
    }

    private void completeOpen(PendingOpen pending, OpenWriterReply reply) {
        ErrorDetail error = reply.getError();
        if (reply.hasError()) {
            failOpen(pending, exceptions.createRefusal(error), Errors.isAmbiguous(error) || pending.mayHaveFenced());
        } else {
            pending.result().complete(reply);
        }
    }

    private void failOpen(PendingOpen pending, Throwable failure, boolean outcomeUnknown) {
        boolean definite = exceptions.isRefusal(failure) || exceptions.isUnavailable(failure);
        pending.result()
                .completeExceptionally(outcomeUnknown && definite ? exceptions.createOutcomeUnknown(failure) : failure);
    }

    private record WriterKey(long segmentId, UUID writerId) {}

    /** {@code possiblyApplied} states that an attempt in an earlier batch may have fenced a generation. */
    private record PendingOpen(
            OpenWriterItem item, CompletableFuture<OpenWriterReply> result, boolean possiblyApplied) {
        PendingOpen withVersion(long expectedVersion) {
            return new PendingOpen(
                    item.toBuilder().setExpectedVersion(expectedVersion).build(), result, mayHaveFenced());
        }

        /** A reply describes only the last attempt of its batch. Version 0 fences nothing. */
        boolean mayHaveFenced() {
            return possiblyApplied || item.getExpectedVersion() != 0;
        }
    }
}
