package io.epochstore.server.rpc.read;

import com.google.common.primitives.ImmutableLongArray;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.CommitReceipt;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.PrefixBatch;
import io.epochstore.core.api.PrefixSession;
import io.epochstore.core.api.PrefixStart;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.PrefixEvent;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.PrefixSubscriptionStart;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.CallContext;
import io.epochstore.server.rpc.call.CallReceipts;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One {@code SubscribePrefixes} call, or a {@code SubscribePrefix} call, which has only the session 0 and ends with it. Thread-safe. A
 * session's monitor is never acquired under that of the call.
 */
final class SubscribePrefixCall implements StreamObserver<PrefixRequest> {
    /** An id and an offset of the position, in arrays that grow by half. */
    private static final int POSITION_ITEM_BYTES = 24;

    private static final int STRING_OVERHEAD_BYTES = 40;

    final EvictingBudget.Account sendAccount;
    private final RequestRouter router;
    private final CallMemory memory;
    private final EvictingBudget.Account stateAccount;
    private final Optional<CallReceipts> receipts;
    private final ResponseStream<PayloadResponse> responses;
    private final boolean isMultiplexed;

    // Confined to the callbacks for requests.
    private int lastSessionId = -1;
    /** The position of {@link #lastSessionId} until its start. */
    private @Nullable PositionBuilder position;
    /** The sessions with the first prefix share one copy of it. */
    private @Nullable String firstPrefix;

    @GuardedBy("this")
    private final Map<Integer, PrefixCallSession> sessions = new HashMap<>();

    /** A load can outlive the call, so no eviction or termination releases the state's charge while there is one. */
    @GuardedBy("this")
    private int loadCount;

    private static final class PositionBuilder {
        final ImmutableLongArray.Builder segmentIds = ImmutableLongArray.builder();
        final ImmutableLongArray.Builder offsets = ImmutableLongArray.builder();
        long sizeBytes;
        long limitBytes;
    }

    SubscribePrefixCall(
            CallContext call, RequestRouter router, StreamObserver<PayloadResponse> observer, boolean isMultiplexed) {
        this.router = router.restrictToCaller(call);
        this.isMultiplexed = isMultiplexed;
        this.memory = call.getMemory();
        this.stateAccount = memory.openStateAccount();
        this.sendAccount = memory.openDeliveryAccount();
        this.receipts = call.receipts();
        responses = new ResponseStream<>(call, observer, ResponseStream.READY_WHEN_EMPTY);
        responses.addTerminationListener(this::endSessions);
        responses.addCloseListener(sendAccount::close);
    }

    @Override
    public void onNext(PrefixRequest request) {
        if (responses.isTerminated()) {
            return;
        }
        int sessionId = request.getSessionId();
        if (isMultiplexed ? sessionId <= 0 : sessionId != 0) {
            refuseCall("session_id %d must be %s".formatted(sessionId, isMultiplexed ? "positive" : "0"));
        } else if (sessionId > lastSessionId && position != null) {
            refuseCall("session %d precedes the start of session %d".formatted(sessionId, lastSessionId));
        } else {
            if (sessionId > lastSessionId) {
                lastSessionId = sessionId;
                position = new PositionBuilder();
            }
            applyRequest(sessionId == lastSessionId ? position : null, request);
        }
    }

    @Override
    public void onError(Throwable cancellation) {
        // The termination listeners end the sessions.
    }

    @Override
    public void onCompleted() {
        if (position != null || lastSessionId < 0) {
            refuseCall("no request has the field start");
        }
    }

    boolean tryGrowState(long bytes) {
        return stateAccount.tryChargeWithoutEviction(bytes, /* leavesHeadroom= */ false);
    }

    void releaseState(long bytes) {
        if (bytes > 0) {
            stateAccount.release(bytes);
        }
    }

    synchronized void endLoad() {
        loadCount--;
        updateStateAccount();
    }

    void failSession(PrefixCallSession session, Throwable failure) {
        if (tryEndSession(session)) {
            sendError(session.sessionId, session.containerId, failure);
        }
    }

    /** A defect of the transport must not stop the container on whose executor it occurs. */
    void sendBatch(PrefixCallSession session, PrefixBatch batch, Runnable onSent) {
        try {
            PrefixResponse.Builder response =
                    toResponse(session.containerId, batch).setSessionId(session.sessionId);
            CallReceipts.issueReceipt(session.containerId, session.container).ifPresent(response::setReceipt);
            responses.sendResponse(PayloadResponse.ofPrefix(response, batch.payload()));
            responses.runWhenReady(onSent);
        } catch (RuntimeException defect) {
            responses.finishCall(Status.INTERNAL.withDescription(defect.toString()));
        }
    }

    /** {@code known} is null unless the request's session has yet to start. */
    private void applyRequest(@Nullable PositionBuilder known, PrefixRequest request) {
        if (known != null) {
            try {
                applyPosition(known, request);
            } catch (RequestException failure) {
                dropPosition(known);
                sendError(request.getSessionId(), request.getStart().getContainerId(), failure);
            }
        }
        PrefixCallSession session = findSession(request.getSessionId());
        if (session == null) {
            if (known != null) {
                known.limitBytes = Math.max(known.limitBytes, request.getLimitBytes());
            }
        } else if (request.getCancel()) {
            var _ = tryEndSession(session);
        } else if (known == null
                && (request.hasStart() || request.getSegmentIdsCount() + request.getOffsetsCount() > 0)) {
            failSession(
                    session,
                    new RequestException(
                            ErrorReason.INVALID_ARGUMENT, "a request after start may only have limit_bytes"));
        } else {
            session.raiseLimit(Math.max(request.getLimitBytes(), known == null ? 0 : known.limitBytes));
        }
    }

    private void applyPosition(PositionBuilder known, PrefixRequest request) {
        int count = request.getSegmentIdsCount();
        if (count != request.getOffsetsCount() || count > ProtocolLimits.MAX_BATCH_ITEMS) {
            throw new RequestException(
                    ErrorReason.INVALID_ARGUMENT,
                    "a request has %d segment_ids and %d offsets, but needs equally many, and at most %d"
                            .formatted(count, request.getOffsetsCount(), ProtocolLimits.MAX_BATCH_ITEMS));
        }
        if (request.getCancel()) {
            dropPosition(known);
            return;
        }
        chargeStart((long) count * POSITION_ITEM_BYTES);
        known.sizeBytes += (long) count * POSITION_ITEM_BYTES;
        for (int index = 0; index < count; index++) {
            known.segmentIds.add(request.getSegmentIds(index));
            known.offsets.add(request.getOffsets(index));
        }
        if (request.hasStart()) {
            startSession(request.getSessionId(), request.getStart(), known);
            position = null;
        }
    }

    private void dropPosition(PositionBuilder known) {
        position = null;
        releaseState(known.sizeBytes);
    }

    private void chargeStart(long bytes) {
        if (bytes > 0 && !stateAccount.tryChargeWithoutEviction(bytes, /* leavesHeadroom= */ true)) {
            throw new RequestException(ErrorReason.OVERLOADED, memory.describeRefusal());
        }
    }

    private void startSession(int sessionId, PrefixSubscriptionStart request, PositionBuilder known) {
        int containerId = request.getContainerId();
        Container container = router.getContainer(containerId).withTenant(memory.getTenant());
        String prefix = request.getNamePrefix();
        if (firstPrefix == null && prefix.length() <= ProtocolLimits.MAX_NAME_BYTES) {
            firstPrefix = prefix;
        }
        String sharedPrefix = prefix.equals(firstPrefix) ? firstPrefix : null;
        int prefixBytes = sharedPrefix == null ? STRING_OVERHEAD_BYTES + Character.BYTES * prefix.length() : 0;
        int positionBytes = Math.toIntExact(known.sizeBytes);
        chargeStart(PrefixSession.MIN_STATE_BYTES + prefixBytes);
        var start = new PrefixStart(
                sharedPrefix == null ? prefix : sharedPrefix,
                known.segmentIds.build(),
                known.offsets.build(),
                request.getDiscoveryMark(),
                request.getAtEnd(),
                request.getOmitKnown());
        var session = new PrefixCallSession(this, sessionId, containerId, container, prefixBytes + positionBytes);
        synchronized (this) {
            sessions.put(sessionId, session);
            loadCount++;
            updateStateAccount();
        }
        if (responses.isTerminated()) {
            endSessions();
        }
        session.start(verifyReceipts(containerId, container, request), start, positionBytes);
    }

    private CompletableFuture<Void> verifyReceipts(
            int containerId, Container container, PrefixSubscriptionStart request) {
        List<CommitReceipt> clientReceipts = CallReceipts.selectReceipts(containerId, request.getClientReceiptsList());
        return container
                .verifyReceipts(
                        CallReceipts.selectReceipts(containerId, List.of(request.getReceipt())),
                        /* forMutation= */ false)
                .thenCompose(_ -> container.verifyReceipts(clientReceipts, /* forMutation= */ false))
                .thenCompose(_ -> receipts.map(presented -> presented.verifyAgainst(containerId, container))
                        .orElseGet(CompletableFuture::allOf));
    }

    private synchronized @Nullable PrefixCallSession findSession(int sessionId) {
        return sessions.get(sessionId);
    }

    private boolean tryEndSession(PrefixCallSession session) {
        synchronized (this) {
            sessions.remove(session.sessionId);
        }
        return session.tryEnd();
    }

    private void endSessions() {
        List<PrefixCallSession> ended;
        synchronized (this) {
            ended = List.copyOf(sessions.values());
            sessions.clear();
            updateStateAccount();
        }
        ended.forEach(PrefixCallSession::tryEnd);
    }

    @GuardedBy("this")
    private void updateStateAccount() {
        stateAccount.setEvictable(loadCount == 0);
        if (loadCount == 0 && responses.isTerminated()) {
            stateAccount.close();
        }
    }

    private void refuseCall(String message) {
        if (isMultiplexed) {
            responses.finishCall(Status.INVALID_ARGUMENT.withDescription(message));
        } else {
            sendError(0, 0, new RequestException(ErrorReason.INVALID_ARGUMENT, message));
        }
    }

    private void sendError(int sessionId, int containerId, Throwable failure) {
        responses.sendResponse(PayloadResponse.ofPrefix(
                PrefixResponse.newBuilder().setSessionId(sessionId).setError(router.toError(containerId, failure)),
                List.of()));
        if (!isMultiplexed) {
            responses.finishCall(Status.OK);
        }
    }

    private PrefixResponse.Builder toResponse(int containerId, PrefixBatch batch) {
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
}
