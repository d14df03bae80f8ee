package io.epochstore.server.rpc;

import static io.epochstore.protocol.Routing.getContainerOfSegment;
import static io.epochstore.server.rpc.call.Calls.completeCall;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.IngestPacer;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.SegmentInfo;
import io.epochstore.core.api.WriterKey;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.CreateSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentRequest;
import io.epochstore.protocol.v1.DeleteSegmentResponse;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.FindEventTimeRangeRequest;
import io.epochstore.protocol.v1.FindEventTimeRangeResponse;
import io.epochstore.protocol.v1.FindOffsetRequest;
import io.epochstore.protocol.v1.FindOffsetResponse;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.ListSegmentsRequest;
import io.epochstore.protocol.v1.ListSegmentsResponse;
import io.epochstore.protocol.v1.OpenWriterRequest;
import io.epochstore.protocol.v1.OpenWriterResponse;
import io.epochstore.protocol.v1.PingRequest;
import io.epochstore.protocol.v1.PingResponse;
import io.epochstore.protocol.v1.RemoveWriterRequest;
import io.epochstore.protocol.v1.RemoveWriterResponse;
import io.epochstore.protocol.v1.RetentionLimits;
import io.epochstore.protocol.v1.ScanAttributesRequest;
import io.epochstore.protocol.v1.ScanAttributesResponse;
import io.epochstore.protocol.v1.SealSegmentRequest;
import io.epochstore.protocol.v1.SegmentDescription;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SetRetentionRequest;
import io.epochstore.protocol.v1.TruncateSegmentRequest;
import io.epochstore.protocol.v1.UpdateAttributesRequest;
import io.epochstore.protocol.v1.VerifyReceiptsRequest;
import io.epochstore.protocol.v1.VerifyReceiptsResponse;
import io.epochstore.runtime.Scheduler;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.listener.FrameMethod;
import io.epochstore.server.listener.ServiceDefinitions;
import io.epochstore.server.memory.AppendCredits;
import io.epochstore.server.rpc.append.AppendMethod;
import io.epochstore.server.rpc.append.OpenWriterCall;
import io.epochstore.server.rpc.call.AttributeMessages;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.Calls;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.read.ReadMethods;
import io.grpc.BindableService;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The data API. Containers validate the arguments; this class checks the limits that only the protocol has. */
public final class SegmentService implements SegmentServiceGrpc.AsyncService, BindableService {

    private final RequestRouter router;
    private final AppendMethod append;
    private final List<FrameMethod> frameMethods;

    /** The methods that carry segment data, which replace the generated ones. */
    private final ImmutableList<ServerMethodDefinition<?, ?>> payloadMethods;

    /** {@code directAppendListener} runs for each append request that no other node has forwarded. */
    public SegmentService(
            RequestRouter router,
            MemoryBudget appendBudget,
            IngestPacer pacer,
            ByteBufAllocator allocator,
            Executor flushExecutor,
            Scheduler scheduler,
            Runnable directAppendListener) {
        this.router = router;
        this.append = new AppendMethod(
                router,
                new AppendCredits(
                        appendBudget,
                        pacer,
                        router::getCommitCycle,
                        router.getMetrics()::getNanoTime,
                        scheduler.newSerialExecutor()),
                allocator,
                flushExecutor,
                directAppendListener);
        var reads = new ReadMethods(router, scheduler);
        this.payloadMethods = ImmutableList.<ServerMethodDefinition<?, ?>>builder()
                .add(append.createDefinition())
                .addAll(reads.createDefinitions())
                .build();
        this.frameMethods = List.of(append.createFrameMethod(), reads.createFrameMethod());
    }

    public AppendMethod getAppendMethod() {
        return append;
    }

    public List<FrameMethod> getFrameMethods() {
        return frameMethods;
    }

    @Override
    public ServerServiceDefinition bindService() {
        return ServiceDefinitions.replaceMethods(SegmentServiceGrpc.bindService(this), generated -> {
            String name = generated.getMethodDescriptor().getFullMethodName();
            return payloadMethods.stream()
                    .filter(method ->
                            method.getMethodDescriptor().getFullMethodName().equals(name))
                    .findFirst()
                    .orElse(generated);
        });
    }

    @Override
    public void createSegment(CreateSegmentRequest request, StreamObserver<SegmentResponse> responses) {
        CallContext call = CallContext.capture();
        OptionalLong expectedVersion = Calls.toOptional(request.hasExpectedVersion(), request.getExpectedVersion());
        respondWithSegment(
                call,
                router.getContainerOfName(request.getName()),
                container -> request.hasRetention()
                        ? container.createSegment(
                                request.getName(),
                                toPolicy(request.getRetention()),
                                request.getCreationToken(),
                                expectedVersion)
                        : container
                                .getRules()
                                .createSegmentWithDefaults(
                                        request.getName(), request.getCreationToken(), expectedVersion),
                responses);
    }

    @Override
    public void getSegmentInfo(GetSegmentInfoRequest request, StreamObserver<SegmentResponse> responses) {
        CallContext call = CallContext.capture();
        if (request.hasSegmentId()) {
            long segmentId = request.getSegmentId();
            respondWithSegment(
                    call,
                    getContainerOfSegment(segmentId),
                    container ->
                            QueryLimiter.startQuery(call.getMemory(), 1, () -> container.getSegmentInfo(segmentId)),
                    responses);
        } else {
            String name = request.getName();
            respondWithSegment(
                    call,
                    router.getContainerOfName(name),
                    container -> QueryLimiter.startSizedQuery(
                            call.getMemory(), name.length(), () -> container.getSegmentInfo(name)),
                    responses);
        }
    }

    @Override
    public void sealSegment(SealSegmentRequest request, StreamObserver<SegmentResponse> responses) {
        CallContext call = CallContext.capture();
        long segmentId = request.getSegmentId();
        respondWithSegment(
                call, getContainerOfSegment(segmentId), container -> container.sealSegment(segmentId), responses);
    }

    @Override
    public void truncateSegment(TruncateSegmentRequest request, StreamObserver<SegmentResponse> responses) {
        CallContext call = CallContext.capture();
        respondWithSegment(
                call,
                getContainerOfSegment(request.getSegmentId()),
                container -> container.truncateSegment(request.getSegmentId(), request.getOffset()),
                responses);
    }

    @Override
    public void setRetention(SetRetentionRequest request, StreamObserver<SegmentResponse> responses) {
        CallContext call = CallContext.capture();
        respondWithSegment(
                call,
                getContainerOfSegment(request.getSegmentId()),
                container -> request.hasImportCompletion()
                        ? container
                                .getImports()
                                .finishImport(
                                        request.getSegmentId(),
                                        request.getImportCompletion().getCreationToken(),
                                        request.getImportCompletion().getSeal(),
                                        toPolicy(request.getRetention()))
                        : container.setRetention(
                                request.getSegmentId(),
                                toPolicy(request.getRetention()),
                                OptionalLong.of(request.getExpectedVersion())),
                responses);
    }

    @Override
    public void deleteSegment(DeleteSegmentRequest request, StreamObserver<DeleteSegmentResponse> responses) {
        CallContext call = CallContext.capture();
        router.serveUnaryCall(
                call,
                getContainerOfSegment(request.getSegmentId()),
                container -> container.deleteSegment(
                        request.getSegmentId(),
                        Calls.toOptional(request.hasExpectedRetentionVersion(), request.getExpectedRetentionVersion())),
                segment -> DeleteSegmentResponse.newBuilder()
                        .setSegment(toDescription(segment))
                        .build(),
                error -> DeleteSegmentResponse.newBuilder().setError(error).build(),
                responses);
    }

    @Override
    public void findOffset(FindOffsetRequest request, StreamObserver<FindOffsetResponse> responses) {
        CallContext call = CallContext.capture();
        router.serveUnaryCall(
                call,
                getContainerOfSegment(request.getSegmentId()),
                container -> QueryLimiter.startQuery(
                        call.getMemory(),
                        1,
                        () -> container.findOffset(request.getSegmentId(), request.getTimeMillis())),
                offset -> FindOffsetResponse.newBuilder().setOffset(offset).build(),
                error -> FindOffsetResponse.newBuilder().setError(error).build(),
                responses);
    }

    @Override
    public void findEventTimeRange(
            FindEventTimeRangeRequest request, StreamObserver<FindEventTimeRangeResponse> responses) {
        CallContext call = CallContext.capture();
        router.serveUnaryCall(
                call,
                getContainerOfSegment(request.getSegmentId()),
                container -> QueryLimiter.startQuery(
                        call.getMemory(),
                        1,
                        () -> bindToCall(container, call)
                                .findEventTimeRange(
                                        request.getSegmentId(), request.getSinceMillis(), request.getUntilMillis())),
                range -> FindEventTimeRangeResponse.newBuilder()
                        .setStartOffset(range.startOffset())
                        .setEndOffset(range.endOffset())
                        .build(),
                error -> FindEventTimeRangeResponse.newBuilder().setError(error).build(),
                responses);
    }

    @Override
    public void updateAttributes(UpdateAttributesRequest request, StreamObserver<SegmentResponse> responses) {
        CallContext call = CallContext.capture();
        long segmentId = request.getSegmentId();
        // The call may wait for its receipts, and is then charged for the encoded size.
        ByteString changes = request.getChanges().toByteString();
        respondWithSegment(
                call,
                getContainerOfSegment(segmentId),
                container -> AuditedAttributeUpdates.applyUpdate(
                        container, call.access(), segmentId, AttributeMessages.decodeUpdate(changes)),
                responses);
    }

    @Override
    public void scanAttributes(ScanAttributesRequest request, StreamObserver<ScanAttributesResponse> responses) {
        CallContext call = CallContext.capture();
        router.serveUnaryCall(
                call,
                getContainerOfSegment(request.getSegmentId()),
                container -> QueryLimiter.startAttributeScan(
                        call.getMemory(),
                        request.getLimit(),
                        () -> bindToCall(container, call)
                                .scanAttributes(
                                        request.getSegmentId(),
                                        AttributeMessages.toRange(request.getInterval()),
                                        request.getLimit())),
                scan -> ScanAttributesResponse.newBuilder()
                        .addAllEntries(Lists.transform(scan.attributes(), AttributeMessages::toEntry))
                        .setSegment(toDescription(scan.segment()))
                        .build(),
                error -> ScanAttributesResponse.newBuilder().setError(error).build(),
                responses);
    }

    /** Returns a view whose scans take their turn as the tenant of {@code call}, and end with it. */
    private static Container bindToCall(Container container, CallContext call) {
        return container.withTenant(call.getMemory().getTenant()).withCancellation(call.getMemory()::isClosed);
    }

    @Override
    public void listSegments(ListSegmentsRequest request, StreamObserver<ListSegmentsResponse> responses) {
        CallContext call = CallContext.capture();
        router.serveUnaryCall(
                call,
                request.getContainerId(),
                container -> listPage(call, container, request),
                page -> ListSegmentsResponse.newBuilder()
                        .addAllSegments(Lists.transform(page, SegmentService::toDescription))
                        .setHasMore(page.size() == request.getPageSize())
                        .build(),
                error -> ListSegmentsResponse.newBuilder().setError(error).build(),
                responses);
    }

    @Override
    public void openWriter(OpenWriterRequest request, StreamObserver<OpenWriterResponse> responses) {
        CallContext call = CallContext.capture();
        OpenWriterCall.startCall(call, router.restrictToCaller(call), request, responses);
    }

    @Override
    public void verifyReceipts(VerifyReceiptsRequest request, StreamObserver<VerifyReceiptsResponse> responses) {
        CallContext call = CallContext.capture();
        router.serveUnaryCall(
                call,
                request.getContainerId(),
                _ -> CompletableFuture.completedFuture(VerifyReceiptsResponse.getDefaultInstance()),
                Function.identity(),
                error -> VerifyReceiptsResponse.newBuilder().setError(error).build(),
                responses);
    }

    @Override
    public void ping(PingRequest request, StreamObserver<PingResponse> responses) {
        // A copy, so that a queued response does not retain a large request.
        int length = Math.min(request.getPadding().size(), ProtocolLimits.MAX_SIMPLE_REQUEST_BYTES);
        ByteString padding =
                ByteString.copyFrom(request.getPadding().substring(0, length).toByteArray());
        completeCall(responses, PingResponse.newBuilder().setPadding(padding).build());
    }

    @Override
    public void removeWriter(RemoveWriterRequest request, StreamObserver<RemoveWriterResponse> responses) {
        CallContext call = CallContext.capture();
        var key = new WriterKey(request.getSegmentId(), request.getWriterIdHigh(), request.getWriterIdLow());
        router.serveUnaryCall(
                call,
                getContainerOfSegment(key.segmentId()),
                container -> container.removeWriter(key, request.getGeneration()),
                _ -> RemoveWriterResponse.getDefaultInstance(),
                error -> RemoveWriterResponse.newBuilder().setError(error).build(),
                responses);
    }

    private void respondWithSegment(
            CallContext call,
            int containerId,
            Function<Container, CompletableFuture<SegmentInfo>> operation,
            StreamObserver<SegmentResponse> responses) {
        router.serveUnaryCall(
                call,
                containerId,
                operation,
                segment -> SegmentResponse.newBuilder()
                        .setSegment(toDescription(segment))
                        .build(),
                error -> SegmentResponse.newBuilder().setError(error).build(),
                responses);
    }

    private CompletableFuture<List<SegmentInfo>> listPage(
            CallContext call, Container container, ListSegmentsRequest request) {
        int pageSize = request.getPageSize();
        if (pageSize < 1 || pageSize > ProtocolLimits.MAX_LIST_PAGE_SIZE) {
            throw new RequestException(
                    ErrorReason.INVALID_ARGUMENT,
                    "page_size " + pageSize + " is outside the range 1 to " + ProtocolLimits.MAX_LIST_PAGE_SIZE);
        }
        return QueryLimiter.startListing(
                call.getMemory(),
                bindToCall(container, call),
                request.getNamePrefix(),
                request.getStartAfterName(),
                pageSize);
    }

    static RetentionPolicy toPolicy(RetentionLimits limits) {
        return new RetentionPolicy(limits.getMaxAgeMillis(), limits.getMaxSizeBytes());
    }

    private static SegmentDescription toDescription(SegmentInfo segment) {
        SegmentDescription.Builder description = SegmentDescription.newBuilder();
        segment.fork()
                .ifPresent(fork -> description
                        .getForkBuilder()
                        .setPreviousSegmentId(fork.previousId())
                        .setLength(fork.length())
                        .setLastCommitTimeMillis(fork.lastCommitTimeMillis()));
        return description
                .setSegmentId(segment.segmentId())
                .setName(segment.name())
                .setStartOffset(segment.startOffset())
                .setLength(segment.length())
                .setSealed(segment.sealed())
                .setSuspended(segment.suspended())
                .setImportOpen(segment.importOpen())
                .setRetentionVersion(segment.retentionVersion())
                .setRetention(RetentionLimits.newBuilder()
                        .setMaxAgeMillis(segment.retention().maxAgeMillis())
                        .setMaxSizeBytes(segment.retention().maxSizeBytes()))
                .build();
    }
}
