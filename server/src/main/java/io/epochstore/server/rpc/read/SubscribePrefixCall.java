package io.epochstore.server.rpc.read;

import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixListener;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.PrefixEvent;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.PrefixSubscriptionStart;
import io.epochstore.runtime.Futures;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.CallReceipts;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One {@code SubscribePrefix} call. It asks for a batch whenever the previous one is sent and the client's limit allows. Thread-safe. */
final class SubscribePrefixCall implements StreamObserver<PrefixRequest> {
    /** An id and an offset of the position, in arrays that grow by half. */
    private static final int POSITION_ITEM_BYTES = 24;

    /** The task that loads the subscription. */
    private static final int WORK_BYTES = 8 << 10;

    private final RequestRouter router;
    private final CallMemory memory;
    private final EvictingBudget.Account stateAccount;
    private final EvictingBudget.Account sendAccount;
    private final Optional<CallReceipts> receipts;
    private final ResponseStream<PayloadResponse> responses;

    /** Null after the start. Confined to the callbacks for requests. */
    private @Nullable PositionBuilder position = new PositionBuilder();

    private volatile int containerId;

    @GuardedBy("this")
    private @Nullable PrefixSession session;

    @GuardedBy("this")
    private long limitBytes;

    @GuardedBy("this")
    private long sentBytes;

    /** Whether a batch is requested, or is being sent. */
    @GuardedBy("this")
    private boolean isBatchPending;

    private static final class PositionBuilder {
        final ImmutableLongArray.Builder segmentIds = ImmutableLongArray.builder();
        final ImmutableLongArray.Builder offsets = ImmutableLongArray.builder();
        long sizeBytes;
    }

    SubscribePrefixCall(CallContext call, RequestRouter router, StreamObserver<PayloadResponse> observer) {
        this.router = router.restrictToCaller(call);
        this.memory = call.getMemory();
        this.stateAccount = memory.openStateAccount();
        this.sendAccount = memory.openDeliveryAccount();
        this.receipts = call.receipts();
        responses = new ResponseStream<>(call, observer, ResponseStream.READY_WHEN_EMPTY);
        responses.addTerminationListener(stateAccount::close);
        responses.addCloseListener(sendAccount::close);
    }

    @Override
    public void onNext(PrefixRequest request) {
        if (responses.isTerminated()) {
            return;
        }
        try {
            applyPosition(request);
        } catch (RequestException failure) {
            failCall(failure);
            return;
        }
        synchronized (this) {
            limitBytes = Math.max(limitBytes, request.getLimitBytes());
        }
        requestBatch();
    }

    @Override
    public void onError(Throwable cancellation) {
        // The termination listeners end the session.
    }

    @Override
    public void onCompleted() {
        if (position != null) {
            failCall(new RequestException(ErrorReason.INVALID_ARGUMENT, "no request has the field start"));
        }
    }

    private void applyPosition(PrefixRequest request) {
        int count = request.getSegmentIdsCount();
        if (count != request.getOffsetsCount() || count > ProtocolLimits.MAX_BATCH_ITEMS) {
            throw new RequestException(
                    ErrorReason.INVALID_ARGUMENT,
                    "a request has %d segment_ids and %d offsets, but needs equally many, and at most %d"
                            .formatted(count, request.getOffsetsCount(), ProtocolLimits.MAX_BATCH_ITEMS));
        }
        if (count == 0 && !request.hasStart()) {
            return;
        }
        PositionBuilder current = position;
        if (current == null) {
            throw new RequestException(ErrorReason.INVALID_ARGUMENT, "a request after start may only have limit_bytes");
        }
        current.sizeBytes += (long) count * POSITION_ITEM_BYTES;
        if (!stateAccount.tryResize(current.sizeBytes)) {
            throw new RequestException(ErrorReason.OVERLOADED, memory.describeRefusal());
        }
        for (int index = 0; index < count; index++) {
            current.segmentIds.add(request.getSegmentIds(index));
            current.offsets.add(request.getOffsets(index));
        }
        if (request.hasStart()) {
            position = null;
            startSubscription(request.getStart(), current);
        }
    }

    /** The load may outlive the call, so the position moves to a charge that no eviction releases. */
    private void startSubscription(PrefixSubscriptionStart request, PositionBuilder known) {
        containerId = request.getContainerId();
        Container container = router.getContainer(containerId).withTenant(memory.getTenant());
        long workBytes = WORK_BYTES + known.sizeBytes;
        stateAccount.releaseAll();
        if (!memory.tryChargeWork(workBytes)) {
            throw new RequestException(ErrorReason.OVERLOADED, memory.describeRefusal());
        }
        var start = new PrefixStart(
                request.getNamePrefix(),
                known.segmentIds.build(),
                known.offsets.build(),
                request.getDiscoveryMark(),
                request.getAtEnd(),
                request.getOmitKnown());
        CompletableFuture<Void> loaded = container
                .verifyReceipts(
                        CallReceipts.selectReceipts(containerId, List.of(request.getReceipt())),
                        /* forMutation= */ false)
                .thenCompose(_ -> receipts.map(presented -> presented.verifyAgainst(containerId, container))
                        .orElseGet(CompletableFuture::allOf))
                .thenCompose(_ -> openSession(container, start));
        Futures.addListener(loaded, () -> memory.releaseWork(workBytes));
        Futures.addCallback(loaded, _ -> {}, this::failCall);
    }

    private CompletableFuture<Void> openSession(Container container, PrefixStart start) {
        PrefixSession opened = container.openPrefixSession(start, new Listener(container));
        responses.addTerminationListener(opened::close);
        synchronized (this) {
            session = opened;
        }
        requestBatch();
        return opened.whenLoaded();
    }

    private synchronized void requestBatch() {
        if (session != null && !isBatchPending && sentBytes < limitBytes) {
            isBatchPending = true;
            session.requestBatch((int) Math.min(limitBytes - sentBytes, ProtocolLimits.MAX_PREFIX_PAYLOAD_BYTES));
        }
    }

    private void finishBatch(long payloadBytes) {
        sendAccount.releaseAll();
        synchronized (this) {
            sentBytes += payloadBytes;
            isBatchPending = false;
        }
        requestBatch();
    }

    private void failCall(Throwable failure) {
        PrefixResponse response = PrefixResponse.newBuilder()
                .setError(router.toError(containerId, failure))
                .build();
        responses.sendResponse(new PayloadResponse(response, PrefixResponse.PAYLOAD_FIELD_NUMBER, List.of()));
        responses.finishCall(Status.OK);
    }

    private PrefixResponse.Builder toResponse(PrefixBatch batch) {
        PrefixResponse.Builder response = PrefixResponse.newBuilder().setDiscoveryMark(batch.discoveryMark());
        for (PrefixBatch.Discovery discovery : batch.discoveries()) {
            response.addDiscoveriesBuilder()
                    .setSegmentId(discovery.segmentId())
                    .setName(discovery.name())
                    .setOffset(discovery.offset());
        }
        batch.segmentIds().forEach(response::addSegmentIds);
        batch.offsets().forEach(response::addOffsets);
        batch.lengths().forEach(response::addLengths);
        for (PrefixBatch.Event event : batch.events()) {
            PrefixEvent.Builder added = response.addEventsBuilder()
                    .setKind(toKind(event.kind()))
                    .setSegmentId(event.segmentId())
                    .setOffset(event.offset());
            event.error().ifPresent(error -> added.setError(router.toError(containerId, error)));
        }
        return response;
    }

    private static PrefixEvent.Kind toKind(PrefixBatch.Kind kind) {
        return switch (kind) {
            case SEALED -> PrefixEvent.Kind.SEALED;
            case REMOVED -> PrefixEvent.Kind.REMOVED;
            case SKIPPED -> PrefixEvent.Kind.SKIPPED;
            case BLOCKED -> PrefixEvent.Kind.BLOCKED;
        };
    }

    private final class Listener implements PrefixListener {
        private final Container container;

        Listener(Container container) {
            this.container = container;
        }

        @Override
        public boolean tryResizeState(long totalBytes) {
            return stateAccount.tryResize(totalBytes);
        }

        @Override
        public boolean tryChargeBatch(int bytes) {
            return sendAccount.tryCharge(bytes);
        }

        /** A defect of the transport must not stop the container on whose executor it occurs. */
        @Override
        public void onBatch(PrefixBatch batch) {
            long payloadBytes =
                    batch.payload().stream().mapToLong(ByteBuf::readableBytes).sum();
            try {
                PrefixResponse.Builder response = toResponse(batch);
                CallReceipts.issueReceipt(containerId, container).ifPresent(response::setReceipt);
                responses.sendResponse(PayloadResponse.ofPrefix(response, batch.payload()));
                responses.runWhenReady(() -> finishBatch(payloadBytes));
            } catch (RuntimeException defect) {
                responses.finishCall(Status.INTERNAL.withDescription(defect.toString()));
            }
        }

        @Override
        public void onFailure(ContainerException failure) {
            failCall(failure);
        }
    }
}
