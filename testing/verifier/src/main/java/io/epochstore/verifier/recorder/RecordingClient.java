package io.epochstore.verifier.recorder;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochstore.client.AppendOptions;
import io.epochstore.client.AppendResult;
import io.epochstore.client.AttributeUpdate;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.EpochstoreException;
import io.epochstore.client.OutcomeUnknownException;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentWriter;
import io.epochstore.client.Subscription;
import io.epochstore.client.UnavailableException;
import io.epochstore.harness.task.Tasks;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FragmentDecoder;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Payload;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** A Java client with its own connections, whose calls are recorded. Thread-safe; methods block. */
final class RecordingClient implements AutoCloseable {
    private static final Duration TAIL_TIMEOUT = Duration.ofMinutes(2);
    private static final long MIN_RECORDED_STALL_MICROS = 1_000_000;

    private final String name;
    private final HistoryFile history;
    private final EpochstoreClient client;

    /** One generation of a writer. */
    record Session(SegmentWriter writer, long openedMicros) {}

    RecordingClient(String name, ClientConfig config, HistoryFile history) {
        this.name = name;
        this.history = history;
        this.client = EpochstoreClient.connect(config);
    }

    Optional<Result.Description> createSegment(String segmentName) {
        return requestDescription(
                Call.NO_SEGMENT, new Request.Create(segmentName), () -> client.createSegment(segmentName));
    }

    Optional<Result.Description> findSegment(String segmentName) {
        return requestDescription(
                Call.NO_SEGMENT, new Request.Lookup(segmentName), () -> client.getSegmentInfo(segmentName));
    }

    void sealSegment(long segmentId) {
        requestDescription(segmentId, new Request.Seal(), () -> client.sealSegment(segmentId));
    }

    void truncateSegment(long segmentId, long offset) {
        requestDescription(segmentId, new Request.Truncate(offset), () -> client.truncateSegment(segmentId, offset));
    }

    Optional<Result.Description> setRetention(long segmentId, RetentionPolicy policy) {
        return requestDescription(
                segmentId,
                new Request.SetRetention(policy.maxAgeMillis(), policy.maxSizeBytes()),
                () -> client.setRetention(segmentId, policy));
    }

    void deleteSegment(long segmentId) {
        recordCall(segmentId, new Request.Delete(), () -> client.deleteSegment(segmentId), _ -> new Result.Done())
                .join();
    }

    void findOffset(long segmentId, long timeMicros) {
        Instant time = Instant.ofEpochMilli(timeMicros / 1000);
        recordCall(
                        segmentId,
                        new Request.FindOffset(timeMicros),
                        () -> client.findOffset(segmentId, time),
                        Result.Offset::new)
                .join();
    }

    void listSegments(String prefix) {
        Supplier<List<Long>> listing =
                () -> client.listSegments(prefix).map(SegmentInfo::segmentId).toList();
        recordCall(
                        Call.NO_SEGMENT,
                        new Request.ListSegments(),
                        () -> CompletableFuture.supplyAsync(listing, Runnable::run),
                        Result.SegmentIds::new)
                .join();
    }

    void readRange(long segmentId, long offset, int maxLength) {
        recordCall(
                        segmentId,
                        new Request.Read(offset, maxLength),
                        () -> client.read(segmentId, offset, maxLength),
                        bytes -> {
                            var decoder = new FragmentDecoder(offset);
                            decoder.addBytes(offset, bytes);
                            return decoder.toResult(false);
                        })
                .join();
    }

    /** Subscribes for {@code duration}, and then until the subscription has reached the segment's length. */
    void tailSegment(long segmentId, long offset, Duration duration) throws InterruptedException {
        long startMicros = history.getTimeMicros();
        var decoder = new FragmentDecoder(offset);
        var lastDeliveryMicros = new AtomicLong(startMicros);
        Subscription subscription = client.subscribe(
                segmentId,
                offset,
                (deliveredOffset, bytes) -> {
                    recordStall(segmentId, lastDeliveryMicros);
                    decoder.addBytes(deliveredOffset, bytes);
                },
                Thread::startVirtualThread);
        CompletableFuture<Long> completion = subscription.getCompletion();
        Tasks.waitUntil(duration, completion::isDone);
        long length = requestDescription(segmentId, new Request.GetInfo(), () -> client.getSegmentInfo(segmentId))
                .map(Result.Description::length)
                .orElse(0L);
        Tasks.waitUntil(TAIL_TIMEOUT, () -> completion.isDone() || decoder.getNextOffset() >= length);
        Future.State state = completion.state();
        subscription.close();
        recordStall(segmentId, lastDeliveryMicros);
        history.addCall(
                name,
                startMicros,
                segmentId,
                new Request.Tail(offset),
                decoder.toResult(state == Future.State.SUCCESS));
        if (state == Future.State.FAILED) {
            history.addCall(
                    name,
                    startMicros,
                    segmentId,
                    new Request.Tail(decoder.getNextOffset()),
                    classifyFailure(completion.exceptionNow()));
        }
    }

    /** Opens a writer at {@code firstSequence} or, if that is empty, after its last applied append. */
    Optional<Session> openWriter(long segmentId, UUID writerId, OptionalLong firstSequence) {
        var session = new AtomicReference<Session>();
        recordCall(
                        segmentId,
                        new Request.OpenWriter(writerId),
                        () -> firstSequence.isPresent()
                                ? client.resumeWriter(segmentId, writerId, firstSequence.getAsLong())
                                : client.openWriter(segmentId, writerId),
                        writer -> {
                            session.set(new Session(writer, history.getTimeMicros()));
                            return new Result.Opened(writer.getLastSequenceAtOpen());
                        })
                .join();
        return Optional.ofNullable(session.get());
    }

    /** Returns a future of whether the append was acknowledged. A session is confined to one thread. */
    CompletableFuture<Boolean> startAppend(Session session, Payload payload, long expectedOffset) {
        return startAppend(
                session,
                payload,
                expectedOffset,
                bytes -> expectedOffset == Request.Append.ANY_OFFSET
                        ? session.writer().append(bytes)
                        : session.writer().appendAt(expectedOffset, bytes));
    }

    /** Like {@link #startAppend}, with the update that {@link Request.ScanAttributes} expects. Its condition fails if it applies twice. */
    CompletableFuture<Boolean> startIndexedAppend(Session session, Payload payload) {
        AttributeUpdate update = new AttributeUpdate()
                .requireAbsent(Request.ScanAttributes.NAMESPACE, payload.id())
                .put(
                        Request.ScanAttributes.NAMESPACE,
                        payload.id(),
                        ByteString.copyFrom(Ints.toByteArray(payload.id())));
        return startAppend(
                session,
                payload,
                Request.Append.ANY_OFFSET,
                bytes -> session.writer().append(bytes, new AppendOptions().setAttributeUpdate(update)));
    }

    /** Records an operation of several requests, whose failure may therefore follow an effect unless the cluster has refused it. */
    Result recordBlockingCall(long segmentId, Request request, Supplier<Result> operation) {
        long startMicros = history.getTimeMicros();
        Result result;
        try {
            result = operation.get();
        } catch (EpochstoreException | CompletionException failure) {
            result = classifyFailure(failure) instanceof Result.Refused refusal
                    ? refusal
                    : new Result.Unknown(failure.toString());
        }
        history.addCall(name, startMicros, segmentId, request, result);
        return result;
    }

    /** Returns the client, whose calls are not recorded. */
    EpochstoreClient getClient() {
        return client;
    }

    private CompletableFuture<Boolean> startAppend(
            Session session,
            Payload payload,
            long expectedOffset,
            Function<ByteString, CompletableFuture<AppendResult>> append) {
        SegmentWriter writer = session.writer();
        var request = new Request.Append(
                writer.getWriterId(), session.openedMicros(), writer.getNextSequence(), payload, expectedOffset);
        ByteString bytes = payload.encodeBytes();
        return recordCall(
                        writer.getSegmentId(),
                        request,
                        () -> append.apply(bytes),
                        result -> result.offset() == AppendResult.UNKNOWN_OFFSET
                                ? new Result.Done()
                                : new Result.Offset(result.offset()))
                .thenApply(result -> result instanceof Result.Offset || result instanceof Result.Done);
    }

    @Override
    public void close() {
        client.abort();
    }

    /** Ends the stall that began at {@code lastDeliveryMicros}, and advances that time. */
    private void recordStall(long segmentId, AtomicLong lastDeliveryMicros) {
        long endMicros = history.getTimeMicros();
        long startMicros = lastDeliveryMicros.getAndSet(endMicros);
        if (endMicros - startMicros >= MIN_RECORDED_STALL_MICROS) {
            history.addCall(
                    name, startMicros, Call.NO_SEGMENT, new Request.AwaitDelivery(segmentId), new Result.Done());
        }
    }

    private Optional<Result.Description> requestDescription(
            long segmentId, Request request, Supplier<CompletableFuture<SegmentInfo>> operation) {
        Result result = recordCall(
                        segmentId,
                        request,
                        operation,
                        info -> new Result.Description(
                                info.segmentId(), info.name(), info.startOffset(), info.length(), info.sealed()))
                .join();
        return result instanceof Result.Description description ? Optional.of(description) : Optional.empty();
    }

    private <T> CompletableFuture<Result> recordCall(
            long segmentId, Request request, Supplier<CompletableFuture<T>> operation, Function<T, Result> converter) {
        long startMicros = history.getTimeMicros();
        return operation
                .get()
                .handleAsync(
                        (value, failure) -> {
                            Result result = failure == null ? converter.apply(value) : classifyFailure(failure);
                            history.addCall(name, startMicros, segmentId, request, result);
                            return result;
                        },
                        Thread::startVirtualThread);
    }

    private static Result classifyFailure(Throwable failure) {
        return switch (failure) {
            case CompletionException wrapper -> classifyFailure(requireNonNull(wrapper.getCause()));
            case RequestRefusedException refusal -> new Result.Refused(refusal.getReason(), refusal.toString());
            case UnavailableException _ -> new Result.NotApplied(failure.toString());
            case OutcomeUnknownException _ -> new Result.Unknown(failure.toString());
            default -> throw new IllegalStateException("the client failed with an undocumented exception", failure);
        };
    }
}
