package io.epochstore.server.rpc.read;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerException;
import io.epochstore.core.api.TailListener;
import io.epochstore.core.api.TailSession;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.host.RequestException;
import io.epochstore.server.memory.CallMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.epochstore.server.rpc.call.CallReceipts;
import io.epochstore.server.rpc.call.RequestRouter;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The subscriptions of one client stream on any transport, with one {@link TailSession} for each container. Thread-safe.
 *
 * <p>Nothing is queued for a slow client. While too much is unsent, or the node's budget for responses refuses more, the
 * sessions fall behind.
 */
public final class SubscriptionStream {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriptionStream.class);
    private static final int MAX_BUFFERED_BYTES = 4 << 20;

    /** Bounds the events of one commit, which the stream accepts as a whole if it is ready. */
    private static final int MAX_UNSENT_BYTES = 32 << 20;

    /** The heap of a subscription or a session, here and in its container. */
    private static final int ITEM_BYTES = 384;

    private static final int MAX_RESERVED_BYTES = 128 << 10;
    private static final int NO_CONTAINER = -1;
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private record ContainerSession(Container container, TailSession<Subscription> session) {}

    /** Compared by identity, so that late events of an earlier subscription with the same id are dropped. */
    private static final class Subscription {
        final long id;
        final int containerId;
        final Container container;
        final TailSession<Subscription> session;
        long limitOffset;
        boolean ended;

        Subscription(long id, int containerId, ContainerSession current, long limitOffset) {
            this.id = id;
            this.containerId = containerId;
            this.container = current.container();
            this.session = current.session();
            this.limitOffset = limitOffset;
        }
    }

    private final RequestRouter router;
    private final SerialExecutor retryExecutor;
    private final CallMemory memory;
    private final EvictingBudget.Account sendAccount;
    private final SubscriptionSink sink;
    private final TailListener<Subscription> listener = new Listener();

    @GuardedBy("this")
    private final Map<Integer, ContainerSession> sessions = new HashMap<>();

    @GuardedBy("this")
    private final Map<Long, Subscription> subscriptions = new HashMap<>();

    /** The sessions for which the current request has queued a call. */
    @GuardedBy("this")
    private final Set<TailSession<Subscription>> changedSessions = new LinkedHashSet<>();

    /** The receipts of the current request, by container. */
    @GuardedBy("this")
    private ImmutableListMultimap<Integer, Receipt> presentedReceipts = ImmutableListMultimap.of();

    @GuardedBy("this")
    private final Map<Integer, CompletableFuture<Void>> receiptChecks = new HashMap<>();

    /** The container of the latest receipt since the last flush, which covers all data of one commit. */
    @GuardedBy("this")
    private int receiptContainerId = NO_CONTAINER;

    /** The data that awaits the client. The rest of {@code sendAccount} is reserved. */
    @GuardedBy("this")
    private long unsentBytes;

    /** The part of {@code unsentBytes} that was accepted although the buffer was full. */
    @GuardedBy("this")
    private long overflowBytes;

    /** The size of the event that {@code sendAccount} refused, until that much is reserved; otherwise 0. */
    @GuardedBy("this")
    private int refusedBytes;

    /** The peak number of subscriptions and sessions, which stays charged because hash tables do not shrink. */
    @GuardedBy("this")
    private int chargedItemCount;

    @GuardedBy("this")
    private boolean resumePending;

    /** Whether a drain or a retry is awaited, either of which calls {@link #resumeSessions}. */
    @GuardedBy("this")
    private boolean wakeupPending;

    @GuardedBy("this")
    private boolean closed;

    @GuardedBy("this")
    private Runnable onEmpty = () -> {};

    /** Creates a stream. The transport closes {@code sendAccount} when it has sent or discarded all events. */
    public SubscriptionStream(
            RequestRouter router,
            SerialExecutor retryExecutor,
            CallMemory memory,
            EvictingBudget.Account sendAccount,
            SubscriptionSink sink) {
        this.router = router;
        this.retryExecutor = retryExecutor;
        this.memory = memory;
        this.sendAccount = sendAccount;
        this.sink = sink;
    }

    /** Makes the subscriptions of the current request start only if their containers accept {@code receipts}. */
    synchronized void presentReceipts(List<Receipt> receipts) {
        presentedReceipts = Multimaps.index(receipts, Receipt::getContainerId);
    }

    /** Replaces any subscription {@code id}. A refusal is an event, which {@link #finishRequest} sends. */
    public synchronized void startSubscription(long id, long segmentId, long offset, long limitOffset) {
        if (closed) {
            return;
        }
        cancelSubscription(id);
        int containerId = Routing.getContainerOfSegment(segmentId);
        try {
            chargeSubscription();
            var subscription = new Subscription(id, containerId, getSession(containerId), limitOffset);
            subscriptions.put(id, subscription);
            changedSessions.add(subscription.session);
            Futures.addCallback(
                    receiptChecks.computeIfAbsent(
                            containerId,
                            _ -> subscription.container.verifyReceipts(
                                    CallReceipts.selectReceipts(containerId, presentedReceipts.get(containerId)),
                                    /* forMutation= */ false)),
                    _ -> startDelivery(subscription, segmentId, offset),
                    failure -> refuseSubscription(subscription, failure));
        } catch (RequestException failure) {
            sink.addError(id, router.toError(containerId, failure));
        }
    }

    private synchronized void startDelivery(Subscription subscription, long segmentId, long offset) {
        if (!subscription.ended) {
            subscription.session.subscribe(subscription, segmentId, offset);
            subscription.session.setLimit(subscription, subscription.limitOffset);
        }
    }

    private synchronized void refuseSubscription(Subscription subscription, Throwable failure) {
        endSubscription(
                subscription, () -> sink.addError(subscription.id, router.toError(subscription.containerId, failure)));
        flush();
    }

    /** Ignores an unknown {@code id}, and a limit that is not higher. */
    public synchronized void raiseLimit(long id, long limitOffset) {
        Subscription subscription = subscriptions.get(id);
        if (subscription != null && limitOffset > subscription.limitOffset) {
            subscription.limitOffset = limitOffset;
            subscription.session.setLimit(subscription, limitOffset);
            changedSessions.add(subscription.session);
        }
    }

    /** Ends a subscription without an event. Ignores an unknown {@code id}. */
    public synchronized void cancelSubscription(long id) {
        Subscription subscription = subscriptions.remove(id);
        if (subscription != null) {
            subscription.ended = true;
            subscription.session.unsubscribe(subscription);
            changedSessions.add(subscription.session);
        }
    }

    /** Returns a future that completes when the containers have processed the request. The next one must wait for it. */
    public synchronized CompletableFuture<Void> finishRequest() {
        CompletableFuture<Void> processed = CompletableFuture.allOf(
                changedSessions.stream().map(TailSession::whenProcessed).toArray(CompletableFuture<?>[]::new));
        changedSessions.clear();
        presentedReceipts = ImmutableListMultimap.of();
        receiptChecks.clear();
        flush();
        return processed;
    }

    /** Runs the idempotent {@code action} once the sink has the last event of every subscription. No request may follow. */
    synchronized void runWhenEmpty(Runnable action) {
        onEmpty = action;
        flush();
    }

    private synchronized void flush() {
        try {
            receiptContainerId = NO_CONTAINER;
            sink.flush();
            scheduleWakeup();
            if (subscriptions.isEmpty()) {
                onEmpty.run();
            }
        } catch (RuntimeException defect) {
            abort(defect);
        }
    }

    /** Ends all subscriptions without events. Idempotent. */
    public synchronized void close() {
        closed = true;
        subscriptions.values().forEach(subscription -> subscription.ended = true);
        subscriptions.clear();
        sessions.values().forEach(entry -> entry.session().close());
        sessions.clear();
    }

    /** A defect of the transport must not stop the container on whose executor it occurs. */
    private void abort(RuntimeException defect) {
        LOG.error("Delivery of subscription events failed", defect);
        close();
        sink.abort(defect);
    }

    /** Includes the session that the subscription may open. */
    @GuardedBy("this")
    private void chargeSubscription() {
        if (subscriptions.size() == ProtocolLimits.MAX_STREAM_SUBSCRIPTIONS) {
            throw new RequestException(
                    ErrorReason.INVALID_ARGUMENT,
                    "a stream has at most " + ProtocolLimits.MAX_STREAM_SUBSCRIPTIONS + " subscriptions");
        }
        int missingCount = subscriptions.size() + sessions.size() + 2 - chargedItemCount;
        if (missingCount > 0) {
            if (!memory.tryChargeState((long) missingCount * ITEM_BYTES)) {
                throw new RequestException(ErrorReason.OVERLOADED, memory.describeRefusal());
            }
            chargedItemCount += missingCount;
        }
    }

    /** The session of an earlier instance is not closed: that instance fails its subscriptions as it terminates. */
    @GuardedBy("this")
    private ContainerSession getSession(int containerId) {
        Container container = router.getContainer(containerId).withTenant(memory.getTenant());
        ContainerSession current = sessions.get(containerId);
        if (current == null || !current.container().equals(container)) {
            current = new ContainerSession(container, container.openTailSession(listener));
            sessions.put(containerId, current);
        }
        return current;
    }

    /** Ensures that {@code sendAccount} covers {@code bytes} in addition to the unsent data. */
    @GuardedBy("this")
    private boolean tryReserve(int bytes) {
        long missingBytes = unsentBytes + bytes - sendAccount.getChargedBytes();
        if (missingBytes <= 0) {
            return true;
        }
        // The charge doubles up to a bound, so that a commit of many small events takes the budget's lock a few times.
        long chargeBytes = Math.max(missingBytes, Math.min(unsentBytes, MAX_RESERVED_BYTES));
        return memory.isClientBacklogged()
                ? sendAccount.tryChargeSpare(chargeBytes)
                : sendAccount.tryCharge(chargeBytes);
    }

    @GuardedBy("this")
    private void scheduleWakeup() {
        if (wakeupPending || closed) {
            return;
        }
        if (unsentBytes > 0) {
            wakeupPending = true;
            sink.runWhenDrained(this::resumeSessions);
        } else if (refusedBytes > 0) {
            wakeupPending = true;
            var _ = retryExecutor.schedule(RETRY_DELAY, this::resumeSessions);
        }
    }

    /** Reserves memory for a refused event first, since its subscription may have to read it again from the store. */
    private synchronized void resumeSessions() {
        // Another container may have added events that it has not flushed yet.
        flush();
        wakeupPending = false;
        if (unsentBytes > 0 && !sink.isDrained()) {
            scheduleWakeup();
            return;
        }
        unsentBytes = 0;
        overflowBytes = 0;
        sendAccount.releaseAll();
        if (!tryReserve(refusedBytes)) {
            scheduleWakeup();
            return;
        }
        refusedBytes = 0;
        if (resumePending) {
            resumePending = false;
            sessions.values().forEach(entry -> entry.session().resume());
        }
    }

    private synchronized void endSubscription(Subscription subscription, Runnable addLastEvent) {
        if (subscriptions.remove(subscription.id, subscription)) {
            try {
                addLastEvent.run();
            } catch (RuntimeException defect) {
                abort(defect);
            }
        }
    }

    private final class Listener implements TailListener<Subscription> {
        @Override
        public boolean isReady() {
            synchronized (SubscriptionStream.this) {
                return hasRoom(unsentBytes);
            }
        }

        /** Replays refill the buffer as soon as it drains, so live subscriptions have a second one. */
        @Override
        public boolean isReadyForTail() {
            synchronized (SubscriptionStream.this) {
                return hasRoom(overflowBytes);
            }
        }

        /** Replays of short segments refill the second buffer, so there is a third. */
        @Override
        public boolean isReadyForResumedLive() {
            synchronized (SubscriptionStream.this) {
                return hasRoom(overflowBytes - MAX_BUFFERED_BYTES);
            }
        }

        /** The sessions together reserve half of the second buffer. */
        @Override
        public int getReservedReplayBytes() {
            synchronized (SubscriptionStream.this) {
                return MAX_BUFFERED_BYTES / 2 / Math.max(1, sessions.size());
            }
        }

        @GuardedBy("SubscriptionStream.this")
        private boolean hasRoom(long bufferedBytes) {
            boolean ready = bufferedBytes < MAX_BUFFERED_BYTES && refusedBytes == 0;
            resumePending |= !ready;
            return ready;
        }

        @Override
        public boolean offerData(Subscription subscription, long offset, ByteBuf source, int index, int length) {
            synchronized (SubscriptionStream.this) {
                if (subscription.ended) {
                    return false;
                }
                if (refusedBytes > 0 || unsentBytes >= MAX_UNSENT_BYTES || !tryReserve(length)) {
                    refusedBytes = Math.max(refusedBytes, length);
                    resumePending = true;
                    flush();
                    return false;
                }
                overflowBytes += unsentBytes >= MAX_BUFFERED_BYTES ? length : 0;
                unsentBytes += length;
                try {
                    if (receiptContainerId != subscription.containerId) {
                        receiptContainerId = subscription.containerId;
                        CallReceipts.issueReceipt(receiptContainerId, subscription.container)
                                .ifPresent(sink::addReceipt);
                    }
                    sink.addData(subscription.id, offset, source, index, length);
                } catch (RuntimeException defect) {
                    abort(defect);
                }
                return true;
            }
        }

        @Override
        public void onEndOfSegment(Subscription subscription, long length) {
            endSubscription(subscription, () -> sink.addEndOfSegment(subscription.id, length));
        }

        @Override
        public void onFailure(Subscription subscription, ContainerException failure) {
            endSubscription(
                    subscription,
                    () -> sink.addError(subscription.id, router.toError(subscription.containerId, failure)));
        }

        @Override
        public void flush() {
            SubscriptionStream.this.flush();
        }
    }
}
