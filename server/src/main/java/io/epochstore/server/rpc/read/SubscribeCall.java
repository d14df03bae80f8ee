package io.epochstore.server.rpc.read;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstore.protocol.Routing.getContainerOfSegment;

import io.epochstore.core.api.SegmentStore;
import io.epochstore.core.api.TailEvent;
import io.epochstore.core.api.TailListener;
import io.epochstore.core.api.TailSession;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscriptionLimit;
import io.epochstore.protocol.v1.SubscriptionStart;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.listener.CallControl;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.RequestRouter;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@code Subscribe} stream, with one {@link TailSession} for each container. Thread-safe.
 *
 * <p>Nothing is queued for a slow client. While the stream is not ready, its sessions fall behind. A subscription that
 * passes its limit within one event is detached from its session, and is attached again at the same offset when the limit rises. The same
 * applies while the node's budget for unsent data is exhausted.
 */
final class SubscribeCall implements StreamObserver<SubscribeRequest>, TailListener {
    private static final Logger LOG = LoggerFactory.getLogger(SubscribeCall.class);
    private static final int MAX_SUBSCRIPTIONS = 1 << 17;
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    /** Bounds one batch of events, which the stream accepts as a whole while it is ready. */
    private static final int MAX_UNSENT_BYTES = 32 << 20;

    /** The heap of a subscription or a session, here and in its container. */
    private static final int ITEM_BYTES = 640;

    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final RequestRouter router;
    private final SerialExecutor retryExecutor;
    private final ResponseStream<PayloadResponse> responses;
    private final EvictingBudget.Account sendAccount;
    private final CallControl control = CallControl.getCurrent();
    private final AtomicBoolean resumePending = new AtomicBoolean();

    /** The data that awaits the client. The rest of {@code sendAccount} is reserved. Changes under the monitor. */
    private final AtomicLong unsentBytes = new AtomicLong();

    // Guarded by this.
    private final EventBatcher batcher;
    private final Map<Integer, ContainerSession> sessions = new HashMap<>();
    private final Map<Long, Subscription> subscriptions = new HashMap<>();

    /** Each attachment has a new id, so that late events of an earlier one are recognized and dropped. */
    private final Map<Long, Attachment> attachments = new HashMap<>();

    /** The subscriptions that were detached because {@code sendAccount} refused their data. */
    private final Set<Subscription> throttled = new LinkedHashSet<>();

    /** The size of the latest event that {@code sendAccount} refused. */
    private int refusedBytes;

    /** The peak number of subscriptions and sessions, which stays charged because hash tables do not shrink. */
    private int chargedItemCount;

    private long lastAttachmentId;
    private boolean drainPending;
    private boolean terminated;

    private record ContainerSession(SegmentStore container, TailSession session) {}

    private record Attachment(Subscription subscription, TailSession session) {}

    SubscribeCall(
            RequestRouter router,
            SerialExecutor retryExecutor,
            EvictingBudget.Account sendAccount,
            StreamObserver<PayloadResponse> observer) {
        this.router = router;
        this.retryExecutor = retryExecutor;
        this.sendAccount = sendAccount;
        this.responses = new ResponseStream<>(observer, ResponseStream.READY_WHEN_EMPTY);
        this.batcher = new EventBatcher(responses::sendResponse);
        responses.addTerminationListener(this::closeSessions);
        responses.enableManualFlowControl();
        responses.requestNext();
    }

    @Override
    public synchronized void onNext(SubscribeRequest request) {
        if (terminated) {
            return;
        }
        request.getStartsList().forEach(this::startSubscription);
        request.getLimitsList().forEach(this::raiseLimit);
        request.getCancelledSubscriptionIdsList().forEach(this::removeSubscription);
        batcher.flush();
        responses.runWhenReady(responses::requestNext);
    }

    @Override
    public void onError(Throwable cancellation) {
        // The termination listener closes the sessions.
    }

    @Override
    public void onCompleted() {
        responses.finishCall(Status.OK);
    }

    @Override
    public boolean isReady() {
        if (unsentBytes.get() < MAX_BUFFERED_BYTES) {
            return true;
        }
        resumePending.set(true);
        // The stream may have drained before the flag was set.
        return unsentBytes.get() < MAX_BUFFERED_BYTES;
    }

    @Override
    public synchronized void onEvents(List<TailEvent> events) {
        try {
            for (TailEvent event : events) {
                Attachment attachment = attachments.get(event.subscriptionId());
                if (attachment != null) {
                    forwardEvent(attachment.subscription(), event);
                }
            }
            batcher.flush();
        } catch (RuntimeException defect) {
            responses.finishCall(Status.INTERNAL.withDescription(defect.toString()));
            LOG.error("Delivery of subscription events failed", defect);
        } finally {
            for (TailEvent event : events) {
                if (event instanceof TailEvent.Data data) {
                    data.bytes().release();
                }
            }
        }
        // An empty stream would count as drained at once, and so retry its throttled subscriptions without a delay.
        if (!drainPending && unsentBytes.get() > 0) {
            awaitDrain();
        }
    }

    private void forwardEvent(Subscription subscription, TailEvent event) {
        switch (event) {
            case TailEvent.Data data -> forwardData(subscription, data);
            case TailEvent.EndOfSegment end -> {
                removeSubscription(subscription.id);
                batcher.addEndOfSegment(subscription.id, end.length());
            }
            case TailEvent.Failed failure ->
                failSubscription(
                        subscription,
                        router.toError(subscription.containerId, failure.code(), failure.message(), failure.offset()));
        }
    }

    private void forwardData(Subscription subscription, TailEvent.Data data) {
        checkState(
                data.offset() == subscription.nextOffset,
                "event offset %s, expected %s",
                data.offset(),
                subscription.nextOffset);
        ByteBuf bytes = data.bytes();
        for (int index = bytes.readerIndex();
                index < bytes.writerIndex();
                index += ProtocolLimits.MAX_READ_RESPONSE_BYTES) {
            if (subscription.nextOffset >= subscription.limitOffset) {
                detachSubscription(subscription);
                return;
            }
            int length = Math.min(ProtocolLimits.MAX_READ_RESPONSE_BYTES, bytes.writerIndex() - index);
            if (unsentBytes.get() >= MAX_UNSENT_BYTES || !tryReserve(length)) {
                refusedBytes = length;
                throttleSubscription(subscription);
                return;
            }
            unsentBytes.addAndGet(length);
            batcher.addData(subscription.id, subscription.nextOffset, bytes.slice(index, length));
            subscription.nextOffset += length;
        }
    }

    /** Ensures that {@code sendAccount} covers {@code bytes} in addition to the unsent data. */
    private boolean tryReserve(int bytes) {
        long missingBytes = Math.max(0, unsentBytes.get() + bytes - sendAccount.getChargedBytes());
        return control.getMemory().isClientBacklogged()
                ? sendAccount.tryChargeSpare(missingBytes)
                : sendAccount.tryCharge(missingBytes);
    }

    private void startSubscription(SubscriptionStart start) {
        var subscription = new Subscription(start);
        removeSubscription(subscription.id);
        subscriptions.put(subscription.id, subscription);
        attachSubscription(subscription);
    }

    private void raiseLimit(SubscriptionLimit limit) {
        Subscription subscription = subscriptions.get(limit.getSubscriptionId());
        if (subscription != null) {
            subscription.limitOffset = Math.max(subscription.limitOffset, limit.getLimitOffset());
            Attachment attachment = attachments.get(subscription.attachmentId);
            if (attachment != null) {
                attachment.session().setLimit(subscription.attachmentId, subscription.limitOffset);
            }
            reattachSubscription(subscription);
        }
    }

    private void reattachSubscription(Subscription subscription) {
        if (subscription.nextOffset < subscription.limitOffset && !attachments.containsKey(subscription.attachmentId)) {
            attachSubscription(subscription);
        }
    }

    private void throttleSubscription(Subscription subscription) {
        detachSubscription(subscription);
        if (throttled.isEmpty() && unsentBytes.get() == 0) {
            scheduleRetry();
        }
        throttled.add(subscription);
    }

    private void scheduleRetry() {
        var _ = retryExecutor.schedule(RETRY_DELAY, () -> control.runOrAbort(this::reattachThrottled));
    }

    /** Reserves memory first, since each attachment reads the refused event again, possibly from the store. */
    private synchronized void reattachThrottled() {
        if (throttled.isEmpty() || unsentBytes.get() > 0) {
            return;
        }
        if (!tryReserve(refusedBytes)) {
            scheduleRetry();
            return;
        }
        List<Subscription> due = List.copyOf(throttled);
        throttled.clear();
        due.forEach(this::reattachSubscription);
        batcher.flush();
    }

    private void attachSubscription(Subscription subscription) {
        try {
            if (subscriptions.size() > MAX_SUBSCRIPTIONS) {
                throw new RequestException(
                        ErrorReason.INVALID_ARGUMENT, "a stream has at most " + MAX_SUBSCRIPTIONS + " subscriptions");
            }
            chargeItems();
            TailSession session = getSession(subscription.containerId);
            subscription.attachmentId = ++lastAttachmentId;
            attachments.put(subscription.attachmentId, new Attachment(subscription, session));
            session.subscribe(subscription.attachmentId, subscription.segmentId, subscription.nextOffset);
            session.setLimit(subscription.attachmentId, subscription.limitOffset);
        } catch (RequestException failure) {
            failSubscription(subscription, router.toError(subscription.containerId, failure));
        }
    }

    /** Includes the session that the next attachment may open. */
    private void chargeItems() {
        int itemCount = subscriptions.size() + sessions.size() + 1;
        if (itemCount <= chargedItemCount) {
            return;
        }
        if (!control.getMemory().tryChargeState((long) (itemCount - chargedItemCount) * ITEM_BYTES)) {
            throw new RequestException(
                    ErrorReason.OVERLOADED, control.getMemory().describeRefusal());
        }
        chargedItemCount = itemCount;
    }

    /** The session of an earlier instance is not closed: that instance fails its subscriptions as it terminates. */
    private TailSession getSession(int containerId) {
        SegmentStore container = router.getContainer(containerId);
        ContainerSession current = sessions.get(containerId);
        if (current == null || !current.container().equals(container)) {
            current = new ContainerSession(container, container.openTailSession(this));
            sessions.put(containerId, current);
        }
        return current.session();
    }

    private void detachSubscription(Subscription subscription) {
        Attachment attachment = attachments.remove(subscription.attachmentId);
        if (attachment != null) {
            attachment.session().unsubscribe(subscription.attachmentId);
        }
    }

    private void removeSubscription(long subscriptionId) {
        Subscription subscription = subscriptions.remove(subscriptionId);
        if (subscription != null) {
            throttled.remove(subscription);
            detachSubscription(subscription);
        }
    }

    private void failSubscription(Subscription subscription, ErrorDetail error) {
        removeSubscription(subscription.id);
        batcher.addError(subscription.id, error);
    }

    private void awaitDrain() {
        drainPending = true;
        responses.runWhenReady(this::onDrained);
    }

    private synchronized void onDrained() {
        if (!responses.isReady()) {
            awaitDrain();
            return;
        }
        drainPending = false;
        unsentBytes.set(0);
        sendAccount.releaseAll();
        reattachThrottled();
        if (resumePending.getAndSet(false)) {
            sessions.values().forEach(entry -> entry.session().resume());
        }
    }

    private synchronized void closeSessions() {
        terminated = true;
        sessions.values().forEach(entry -> entry.session().close());
        sessions.clear();
        attachments.clear();
        throttled.clear();
        responses.addCloseListener(sendAccount::close);
    }

    private static final class Subscription {
        private final long id;
        private final long segmentId;
        private final int containerId;
        private long nextOffset;
        private long limitOffset;
        private long attachmentId;

        Subscription(SubscriptionStart start) {
            this.id = start.getSubscriptionId();
            this.segmentId = start.getSegmentId();
            this.containerId = getContainerOfSegment(segmentId);
            this.nextOffset = start.getOffset();
            this.limitOffset = start.getLimitOffset();
        }
    }
}
