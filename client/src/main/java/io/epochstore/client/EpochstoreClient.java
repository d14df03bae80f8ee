package io.epochstore.client;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.epochstore.client.append.AppendPipeline;
import io.epochstore.client.append.WriterOpener;
import io.epochstore.client.append.WriterRemoval;
import io.epochstore.client.append.WriterSession;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.client.call.VersionCheck;
import io.epochstore.client.loop.CallbackQueue;
import io.epochstore.client.loop.EventLoop;
import io.epochstore.client.read.RangeRead;
import io.epochstore.client.read.SegmentListing;
import io.epochstore.client.read.SubscriptionStreams;
import io.epochstore.client.read.TailSubscription;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.Destination;
import io.epochstore.client.route.OwnerCalls;
import io.epochstore.client.route.RouteWatcher;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.client.route.UnaryOperation;
import io.epochstore.protocol.v1.CreateSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.FindEventTimeRangeRequest;
import io.epochstore.protocol.v1.FindEventTimeRangeResponse;
import io.epochstore.protocol.v1.FindOffsetRequest;
import io.epochstore.protocol.v1.FindOffsetResponse;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.ScanAttributesResponse;
import io.epochstore.protocol.v1.SealSegmentRequest;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SetRetentionRequest;
import io.epochstore.protocol.v1.TruncateSegmentRequest;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection to an Epochstore cluster. Thread-safe; a process normally needs one.
 *
 * <pre>{@code
 * try (EpochstoreClient client = EpochstoreClient.connect("127.0.0.1:7400")) {
 *     long segmentId = client.createSegment("trucks/17").join().segmentId();
 *     SegmentWriter writer = client.openWriter(segmentId).join();
 *     long offset = writer.append(payload).join().offset();
 *     ByteString data = client.read(segmentId, offset, payload.length).join();
 * }
 * }</pre>
 *
 * <p>The client follows takeovers and retries until the request timeout, so a caller sees a takeover as latency, or rarely as an
 * {@link OutcomeUnknownException}. A future fails with an {@link EpochstoreException}. Futures complete on the client's single callback thread: a
 * dependent stage that blocks delays all other results, and must not wait for another future of this client.
 * Cancelling or completing a future does not affect its request.
 */
public final class EpochstoreClient implements AutoCloseable {
    private static final UnaryMethod<GetSegmentInfoRequest, SegmentResponse> GET_INFO =
            UnaryMethod.ofQuery(SegmentServiceGrpc.getGetSegmentInfoMethod(), SegmentResponse::getError);
    private static final UnaryMethod<FindOffsetRequest, FindOffsetResponse> FIND_OFFSET =
            UnaryMethod.ofQuery(SegmentServiceGrpc.getFindOffsetMethod(), FindOffsetResponse::getError);
    private static final UnaryMethod<FindEventTimeRangeRequest, FindEventTimeRangeResponse> FIND_EVENT_TIME_RANGE =
            UnaryMethod.ofQuery(SegmentServiceGrpc.getFindEventTimeRangeMethod(), FindEventTimeRangeResponse::getError);
    private static final UnaryMethod<ScanAttributesRequest, ScanAttributesResponse> SCAN_ATTRIBUTES =
            UnaryMethod.ofQuery(SegmentServiceGrpc.getScanAttributesMethod(), ScanAttributesResponse::getError);
    private static final UnaryMethod<UpdateAttributesRequest, SegmentResponse> UPDATE_ATTRIBUTES =
            UnaryMethod.ofMutation(SegmentServiceGrpc.getUpdateAttributesMethod(), SegmentResponse::getError)
                    .withoutRepetition();
    private static final UnaryMethod<DeleteSegmentRequest, DeleteSegmentResponse> DELETE = UnaryMethod.ofMutation(
            SegmentServiceGrpc.getDeleteSegmentMethod(),
            response -> response.getError().getReason() == ErrorReason.SEGMENT_NOT_FOUND
                    ? ErrorDetail.getDefaultInstance()
                    : response.getError());

    private static final UnaryMethod<CreateSegmentRequest, SegmentResponse> CREATE = UnaryMethod.ofMutation(
                    SegmentServiceGrpc.getCreateSegmentMethod(), SegmentResponse::getError)
            .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));
    private static final UnaryMethod<SetRetentionRequest, SegmentResponse> SET_RETENTION = UnaryMethod.ofMutation(
                    SegmentServiceGrpc.getSetRetentionMethod(), SegmentResponse::getError)
            .withVersionCheck(VersionCheck.ofOverwrite((request, version) ->
                    request.toBuilder().setExpectedVersion(version).build()));

    private final CallDispatcher dispatcher;
    private final EventLoop loop;
    private final CallbackQueue callbacks;
    private final RoutingTable routes;
    private final Duration requestTimeout;
    private final boolean isRequestTimeoutSet;
    private final WriterOpener writerOpener;
    private final AppendPipeline appendPipeline;
    private final SubscriptionStreams subscriptionStreams;
    private final AdminClient admin;
    private final OwnerCalls ownerCalls;

    private EpochstoreClient(
            CallDispatcher dispatcher, RoutingTable routes, RouteWatcher watcher, ClientConfig config) {
        this.dispatcher = dispatcher;
        this.loop = dispatcher.getLoop();
        this.callbacks = loop.getCallbacks();
        this.routes = routes;
        this.requestTimeout = config.requestTimeout;
        this.isRequestTimeoutSet = config.isRequestTimeoutSet;
        this.writerOpener = new WriterOpener(dispatcher, routes, config.linger, requestTimeout);
        this.appendPipeline =
                new AppendPipeline(dispatcher, routes, config.appendBufferBytes, config.linger, requestTimeout);
        this.subscriptionStreams = new SubscriptionStreams(dispatcher, routes, config.subscriptionWindowBytes);
        this.admin = new AdminClient(dispatcher, routes, watcher.getResponsiveNode(), config);
        this.ownerCalls = new OwnerCalls(dispatcher, routes, requestTimeout, config.maintenanceTimeout);
        loop.execute(() -> watcher.setReplacementListener(subscriptionStreams::failSubscriptions));
    }

    /** Connects with the default settings through any one of the {@code host:port} addresses. */
    public static EpochstoreClient connect(String... bootstrapAddresses) {
        return connect(new ClientConfig(List.of(bootstrapAddresses)));
    }

    /**
     * Connects to a cluster, and blocks until a bootstrap node has sent its routes.
     *
     * @throws UnavailableException if none has within the connect timeout
     * @throws RequestRefusedException if a node refuses the credentials
     */
    public static EpochstoreClient connect(ClientConfig config) {
        var dispatcher =
                new CallDispatcher(new SystemTransport(config), PublicExceptions.INSTANCE, config.requestTimeout);
        try {
            return dispatcher.awaitResult(startClient(config, dispatcher));
        } catch (EpochstoreException failure) {
            dispatcher.getLoop().execute(dispatcher::close);
            throw failure;
        }
    }

    /** Connects as {@link #connect(ClientConfig)} does, but without blocking, and through a simulator's transport. */
    public static CompletableFuture<EpochstoreClient> connectAsync(ClientConfig config, NodeTransport transport) {
        var dispatcher = new CallDispatcher(transport, PublicExceptions.INSTANCE, config.requestTimeout);
        return dispatcher.getLoop().getCallbacks().toCallbackFuture(startClient(config, dispatcher));
    }

    private static CompletableFuture<EpochstoreClient> startClient(ClientConfig config, CallDispatcher dispatcher) {
        var watcher = new RouteWatcher(dispatcher, config.bootstrapAddresses, config.connectTimeout);
        return watcher.start()
                .thenApply(routes -> new EpochstoreClient(dispatcher, routes, watcher, config))
                .whenComplete((client, failure) -> {
                    if (failure != null) {
                        dispatcher.getLoop().execute(dispatcher::close);
                    }
                });
    }

    /** Returns the number of containers, which is fixed for a cluster. */
    public int getContainerCount() {
        return routes.getContainerCount();
    }

    /** Returns the administrative calls, which share this client's connections. */
    public AdminClient getAdmin() {
        return admin;
    }

    /** Returns the calls that undo removals, erase segments and measure stored bytes. */
    public RemovalClient getRemovals() {
        return new RemovalClient(this, ownerCalls);
    }

    /** Returns the calls for legal holds and prefix defaults. */
    public RuleClient getRules() {
        return new RuleClient(ownerCalls);
    }

    /** Creates an empty segment with the {@linkplain RuleClient#setDefaults default policy} of its prefix, or else without limits. */
    public CompletableFuture<SegmentInfo> createSegment(String name) {
        return createSegment(name, CreateSegmentRequest.newBuilder());
    }

    /**
     * Creates an empty segment at most once, or fails with {@link ErrorReason#SEGMENT_EXISTS}. Fails with
     * {@link OutcomeUnknownException} if a reply is lost and, by the time of the retry, the name may have been deleted or
     * belongs to another call's segment.
     *
     * @param name 1 to 255 bytes of UTF-8 without control characters
     */
    public CompletableFuture<SegmentInfo> createSegment(String name, RetentionPolicy retention) {
        return createSegment(name, CreateSegmentRequest.newBuilder().setRetention(retention.toMessage()));
    }

    private CompletableFuture<SegmentInfo> createSegment(String name, CreateSegmentRequest.Builder settings) {
        CreateSegmentRequest request =
                settings.setName(name).setCreationToken(loop.createToken()).build();
        return requestSegment(() -> routes.getRouteOfName(name), CREATE, request);
    }

    /** Returns the current state of the segment called {@code name}. */
    public CompletableFuture<SegmentInfo> getSegmentInfo(String name) {
        return requestSegment(
                () -> routes.getRouteOfName(name),
                GET_INFO,
                GetSegmentInfoRequest.newBuilder().setName(name).build());
    }

    /** Returns the current state of a segment. */
    public CompletableFuture<SegmentInfo> getSegmentInfo(long segmentId) {
        return requestSegment(
                locateSegment(segmentId),
                GET_INFO,
                GetSegmentInfoRequest.newBuilder().setSegmentId(segmentId).build());
    }

    /**
     * Lists the segments whose names start with {@code namePrefix}, in the order of their UTF-8 bytes. This method and
     * the stream block for pages and throw {@link EpochstoreException}. The listing is not a snapshot, but it includes
     * every segment that exists throughout it.
     */
    public Stream<SegmentInfo> listSegments(String namePrefix) {
        return new SegmentListing(dispatcher, routes, namePrefix, requestTimeout)
                .streamSegments()
                .map(SegmentInfo::fromMessage);
    }

    /** Makes a segment refuse all later appends, and returns its final length. Idempotent. */
    public CompletableFuture<SegmentInfo> sealSegment(long segmentId) {
        SealSegmentRequest request =
                SealSegmentRequest.newBuilder().setSegmentId(segmentId).build();
        return mutateSegment(locateSegment(segmentId), SegmentServiceGrpc.getSealSegmentMethod(), request);
    }

    /** Discards the bytes below {@code offset}. An offset at or below the start offset changes nothing. */
    public CompletableFuture<SegmentInfo> truncateSegment(long segmentId, long offset) {
        TruncateSegmentRequest request = TruncateSegmentRequest.newBuilder()
                .setSegmentId(segmentId)
                .setOffset(offset)
                .build();
        return mutateSegment(locateSegment(segmentId), SegmentServiceGrpc.getTruncateSegmentMethod(), request);
    }

    /**
     * Replaces the retention policy of a segment, at most once. Fails with {@link OutcomeUnknownException} if a reply is
     * lost and another call has set a different policy by the time of the retry.
     */
    public CompletableFuture<SegmentInfo> setRetention(long segmentId, RetentionPolicy retention) {
        return setRetention(SetRetentionRequest.newBuilder()
                .setSegmentId(segmentId)
                .setRetention(retention.toMessage())
                .build());
    }

    CompletableFuture<SegmentInfo> setRetention(SetRetentionRequest request) {
        return requestSegment(locateSegment(request.getSegmentId()), SET_RETENTION, request);
    }

    /**
     * Replaces the retention policy of a segment with the result of {@code updateFunction}, without undoing a concurrent
     * change. The function runs on the callback thread, and again after each such change, so it must be idempotent. Fails with
     * {@link ErrorReason#VERSION_MISMATCH} under continuous contention, and otherwise as {@link #setRetention} does.
     */
    public CompletableFuture<SegmentInfo> updateRetention(
            long segmentId, UnaryOperator<RetentionPolicy> updateFunction) {
        return callbacks.toCallbackFuture(
                createRetentionUpdate(segmentId, updateFunction).start());
    }

    /**
     * Like {@link #updateRetention(long, UnaryOperator)}, with one request instead of three if the policy has not changed since
     * {@link #getSegmentInfo} or {@link #listSegments} returned {@code segment}. The function first runs on the calling thread.
     */
    public CompletableFuture<SegmentInfo> updateRetention(
            SegmentInfo segment, UnaryOperator<RetentionPolicy> updateFunction) {
        return callbacks.toCallbackFuture(createRetentionUpdate(segment.segmentId(), updateFunction)
                .startAtVersion(
                        segment.retentionVersion(),
                        CompletableFuture.completedFuture(segment.retention()).thenApply(updateFunction)));
    }

    private RetentionUpdate createRetentionUpdate(long segmentId, UnaryOperator<RetentionPolicy> updateFunction) {
        return new RetentionUpdate(
                segmentId,
                () -> getSegmentInfo(segmentId)
                        .thenApply(SegmentInfo::retention)
                        .thenApply(updateFunction),
                (method, request) -> sendRequest(locateSegment(segmentId), method, request, Function.identity()));
    }

    /** Deletes a segment and frees its name. Succeeds also if the segment is already deleted. */
    public CompletableFuture<Void> deleteSegment(long segmentId) {
        DeleteSegmentRequest request =
                DeleteSegmentRequest.newBuilder().setSegmentId(segmentId).build();
        return sendRequest(locateSegment(segmentId), DELETE, request, response -> null);
    }

    /**
     * Returns an offset from which a read includes every retained byte committed at or after {@code time}, on the
     * object store's clock. The read may also include earlier bytes, and may start within an append.
     */
    public CompletableFuture<Long> findOffset(long segmentId, Instant time) {
        FindOffsetRequest request = FindOffsetRequest.newBuilder()
                .setSegmentId(segmentId)
                .setTimeMillis(clampTime(time).toEpochMilli())
                .build();
        return sendRequest(locateSegment(segmentId), FIND_OFFSET, request, FindOffsetResponse::getOffset);
    }

    /**
     * Returns the retained bytes from the first append whose {@linkplain AppendOptions#setEventTime event time} is at or after
     * {@code since} to the end of the last whose event time is before {@code until}. If event times are out of order, other
     * appends can lie between these two. Use {@link Instant#MIN} and {@link Instant#MAX} for an open end.
     */
    public CompletableFuture<OffsetRange> findEventTimeRange(long segmentId, Instant since, Instant until) {
        FindEventTimeRangeRequest request = FindEventTimeRangeRequest.newBuilder()
                .setSegmentId(segmentId)
                .setSinceMillis(roundUpToMillis(since))
                .setUntilMillis(roundUpToMillis(until))
                .build();
        return sendRequest(
                locateSegment(segmentId),
                FIND_EVENT_TIME_RANGE,
                request,
                response -> new OffsetRange(response.getStartOffset(), response.getEndOffset()));
    }

    /**
     * Applies {@code update} at most once, or fails with {@link ErrorReason#ATTRIBUTE_MISMATCH}. Fails with
     * {@link OutcomeUnknownException} if a reply is lost; the update can then still apply later, if its conditions hold. An
     * update that is {@linkplain AppendOptions#setAttributeUpdate part of an append} is retried and applies exactly once.
     */
    public CompletableFuture<SegmentInfo> updateAttributes(long segmentId, AttributeUpdate update) {
        UpdateAttributesRequest request = UpdateAttributesRequest.newBuilder()
                .setSegmentId(segmentId)
                .setChanges(update.toMessage())
                .build();
        return requestSegment(locateSegment(segmentId), UPDATE_ATTRIBUTES, request);
    }

    /** Returns the value of one attribute. */
    public CompletableFuture<Optional<ByteString>> getAttribute(long segmentId, long namespace, long index) {
        return scanAttributes(
                segmentId,
                namespace,
                index,
                index,
                1,
                found -> found.findFirst().map(Attribute::value));
    }

    /** Returns the attribute with the highest index that is at most {@code index}. */
    public CompletableFuture<Optional<Attribute>> findFloorAttribute(long segmentId, long namespace, long index) {
        return scanAttributes(segmentId, namespace, Long.MIN_VALUE, index, 1, Stream::findFirst);
    }

    /** Returns up to {@code limit} attributes, at most 256, from {@code lastIndex} down to {@code firstIndex}, both inclusive. */
    public CompletableFuture<List<Attribute>> scanAttributes(
            long segmentId, long namespace, long firstIndex, long lastIndex, int limit) {
        return scanAttributes(segmentId, namespace, firstIndex, lastIndex, limit, Stream::toList);
    }

    private <T> CompletableFuture<T> scanAttributes(
            long segmentId,
            long namespace,
            long firstIndex,
            long lastIndex,
            int limit,
            Function<Stream<Attribute>, T> converter) {
        ScanAttributesRequest request = ScanAttributesRequest.newBuilder()
                .setSegmentId(segmentId)
                .setInterval(AttributeUpdate.createInterval(namespace, firstIndex, lastIndex))
                .setLimit(limit)
                .build();
        return sendRequest(
                locateSegment(segmentId),
                SCAN_ATTRIBUTES,
                request,
                response -> converter.apply(response.getEntriesList().stream()
                        .map(entry -> new Attribute(entry.getIndex(), entry.getValue()))));
    }

    /** Opens a writer with a new random id. */
    public CompletableFuture<SegmentWriter> openWriter(long segmentId) {
        return startWriter(segmentId, loop.createUuid(), /* idExposed= */ false, OptionalLong.empty());
    }

    /**
     * Opens a writer that continues after the last applied append of {@code writerId}, whose sequence is
     * {@link SegmentWriter#getLastSequenceAtOpen}. Any earlier writer with this id, in any process, is fenced.
     */
    public CompletableFuture<SegmentWriter> openWriter(long segmentId, UUID writerId) {
        return startWriter(segmentId, writerId, /* idExposed= */ true, OptionalLong.empty());
    }

    /**
     * Opens a writer whose first append has the sequence {@code firstSequence}, to resend appends whose outcome is
     * unknown. An append whose sequence is already applied succeeds with its original offset, or fails with
     * {@link ErrorReason#RESEND_MISMATCH} if its payload differs. If the node can no longer compare it, and
     * {@link SegmentWriter#verifyReplay} has not, it fails with an {@link OutcomeUnknownException} whose cause has
     * {@link ErrorReason#SEQUENCE_EXPIRED}. Any earlier writer with this id is fenced, unless the call
     * fails with {@link ErrorReason#SEQUENCE_GAP} because a sequence below {@code firstSequence} is not applied.
     */
    public CompletableFuture<SegmentWriter> resumeWriter(long segmentId, UUID writerId, long firstSequence) {
        if (firstSequence < 1) {
            return CompletableFuture.failedFuture(new RequestRefusedException(
                    ErrorReason.INVALID_ARGUMENT, "firstSequence %s is not positive".formatted(firstSequence)));
        }
        return startWriter(segmentId, writerId, /* idExposed= */ true, OptionalLong.of(firstSequence));
    }

    /**
     * Reads {@code maxLength} bytes from {@code offset} into memory, or fewer if the segment's length is reached. A timeout from
     * {@link ClientConfig#setRequestTimeout} covers the whole read. The default one starts again whenever data arrives.
     */
    public CompletableFuture<ByteString> read(long segmentId, long offset, int maxLength) {
        try {
            RangeRead read = RangeRead.open(dispatcher, routes, segmentId, offset, maxLength, requestTimeout);
            return callbacks.toBackgroundFuture(read.readAll(/* isTimeoutTotal= */ isRequestTimeoutSet));
        } catch (RequestRefusedException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    /**
     * Streams {@code maxLength} bytes from {@code offset}, or fewer if the segment's length at the start of the read is
     * reached. {@link Long#MAX_VALUE} reads to that length. The caller must close the stream.
     *
     * @throws RequestRefusedException if an argument is negative, or {@code segmentId} names no container
     */
    public SegmentInputStream openInputStream(long segmentId, long offset, long maxLength) {
        return new SegmentInputStream(
                RangeRead.open(dispatcher, routes, segmentId, offset, maxLength, requestTimeout), offset);
    }

    /**
     * Delivers the bytes of a segment from {@code offset} on, as they become durable. The subscription retries through
     * an outage or {@linkplain SubscriptionListener#onRefused overload} of any length, and fails if another cluster has replaced this one. The listener
     * runs on the callback thread, so it should return quickly.
     *
     * @throws RequestRefusedException if {@code segmentId} names no container
     */
    public Subscription subscribe(long segmentId, long offset, SubscriptionListener listener) {
        return startSubscription(segmentId, offset, listener, null);
    }

    /**
     * Subscribes with a listener that may block. It runs on {@code executor}, one call at a time. The executor must
     * not block or run a task on the submitting thread.
     */
    public Subscription subscribe(long segmentId, long offset, SubscriptionListener listener, Executor executor) {
        return startSubscription(segmentId, offset, listener, requireNonNull(executor, "executor"));
    }

    /**
     * Delivers the bytes of all present and future segments whose names have the prefix of {@code position}, from that position
     * on. It retries as {@link #subscribe} does. The listener runs on the callback thread, so it should return quickly.
     *
     * @throws RequestRefusedException if {@code position} is for another container count
     */
    public PrefixSubscription subscribePrefix(PrefixPosition position, PrefixListener listener) {
        return PrefixConsumer.start(subscriptionStreams, routes, position, listener, null);
    }

    /**
     * Subscribes to a prefix with a listener that may block. It runs on {@code executor}, one call at a time. The executor must
     * not block or run a task on the submitting thread.
     */
    public PrefixSubscription subscribePrefix(PrefixPosition position, PrefixListener listener, Executor executor) {
        return PrefixConsumer.start(
                subscriptionStreams, routes, position, listener, requireNonNull(executor, "executor"));
    }

    /**
     * Fails all later appends, waits until every pending one has succeeded, failed or timed out, and then does what
     * {@link #abort} does. Unless a callback calls it, it returns after the callbacks of all earlier requests have run,
     * for which it waits at most the request timeout. An interrupt stays set and aborts the client. Idempotent.
     */
    @Override
    public void close() {
        try {
            callbacks.awaitAppends(appendPipeline.getBuffer().close());
            abort();
            callbacks.awaitCallbacks(requestTimeout);
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            abort();
        }
    }

    /** Fails all pending and later requests and closes the connections, without waiting. Idempotent. */
    public void abort() {
        var unused = appendPipeline.getBuffer().close();
        loop.execute(dispatcher::close);
    }

    private CompletableFuture<SegmentWriter> startWriter(
            long segmentId, UUID writerId, boolean idExposed, OptionalLong requestedSequence) {
        return callbacks.toCallbackFuture(writerOpener
                .openWriter(segmentId, writerId, requestedSequence.orElse(1) - 1)
                .thenApply(opened -> {
                    long firstSequence = requestedSequence.orElse(opened.getLastSequence() + 1);
                    // An older node does not check this before it fences.
                    if (firstSequence > opened.getLastSequence() + 1) {
                        throw new RequestRefusedException(
                                ErrorReason.SEQUENCE_GAP,
                                "firstSequence %s leaves a gap after sequence %s of writer %s"
                                        .formatted(firstSequence, opened.getLastSequence(), writerId));
                    }
                    var session = new WriterSession(appendPipeline, segmentId, writerId, opened, firstSequence);
                    var removal = new WriterRemoval(dispatcher, locateSegment(segmentId), session, idExposed);
                    // Exactly the nodes that know annotations return receipts, and a container never returns to an
                    // older node.
                    boolean ownerAppliesAnnotations = !routes.getRouteOfSegment(segmentId)
                            .getReceipts()
                            .getReceipts()
                            .isEmpty();
                    return new SegmentWriter(appendPipeline, session, removal, firstSequence, ownerAppliesAnnotations);
                }));
    }

    private Subscription startSubscription(
            long segmentId, long offset, SubscriptionListener listener, @Nullable Executor executor) {
        var subscription = new TailSubscription(
                subscriptionStreams,
                routes.getRouteOfSegment(segmentId),
                segmentId,
                offset,
                SegmentSubscription.adaptListener(listener),
                executor);
        loop.executeInBackground(() -> subscriptionStreams.startSubscription(subscription));
        return new SegmentSubscription(subscription);
    }

    @VisibleForTesting
    AppendPipeline getAppendPipeline() {
        return appendPipeline;
    }

    /** A stored time is a whole millisecond, so it is at or after {@code time} exactly if it is at or after the result. */
    private static long roundUpToMillis(Instant time) {
        return clampTime(time).plusNanos(999_999).toEpochMilli();
    }

    private static Instant clampTime(Instant time) {
        return Comparators.min(Comparators.max(time, Instant.EPOCH), Instant.ofEpochMilli(Long.MAX_VALUE));
    }

    private Supplier<Destination> locateSegment(long segmentId) {
        return () -> routes.getRouteOfSegment(segmentId);
    }

    private <Q> CompletableFuture<SegmentInfo> mutateSegment(
            Supplier<Destination> destination, MethodDescriptor<Q, SegmentResponse> method, Q request) {
        return requestSegment(destination, UnaryMethod.ofMutation(method, SegmentResponse::getError), request);
    }

    private <Q> CompletableFuture<SegmentInfo> requestSegment(
            Supplier<Destination> destination, UnaryMethod<Q, SegmentResponse> method, Q request) {
        return sendRequest(destination, method, request, response -> SegmentInfo.fromMessage(response.getSegment()));
    }

    private <Q, R, T extends @Nullable Object> CompletableFuture<T> sendRequest(
            Supplier<Destination> destination, UnaryMethod<Q, R> method, Q request, Function<R, T> converter) {
        return callbacks.toCallbackFuture(UnaryOperation.send(dispatcher, destination, method, request, requestTimeout)
                .thenApply(converter));
    }
}
