package io.epochstore.client.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.epochstore.client.call.Connection;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.ContainerReceipts;
import io.epochstore.client.route.RoutedOperation;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.SubscribeRequest;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.epochstore.protocol.v1.SubscriptionLimit;
import io.epochstore.protocol.v1.SubscriptionStart;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Multiplexes all subscriptions over one stream per node, and opens another when that is full. Confined to the event loop. */
public final class SubscriptionStreams {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriptionStreams.class);
    private static final Duration REFUSAL_LOG_INTERVAL = Duration.ofMinutes(1);

    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final int windowBytes;
    private final PrefixConnections prefixConnections;
    private final Map<String, NodeStream> streams = new HashMap<>();
    private final Set<RoutedOperation> activeSubscriptions = new LinkedHashSet<>();
    private long nextRefusalLogNanos;

    public SubscriptionStreams(CallDispatcher dispatcher, RoutingTable routes, int windowBytes) {
        this.routes = routes;
        this.dispatcher = dispatcher;
        this.windowBytes = windowBytes;
        prefixConnections = new PrefixConnections(dispatcher.getLoop());
        nextRefusalLogNanos = dispatcher.getLoop().nanoTime();
    }

    public CallDispatcher getDispatcher() {
        return dispatcher;
    }

    public int getWindowBytes() {
        return windowBytes;
    }

    public void startSubscription(RoutedOperation subscription) {
        activeSubscriptions.add(subscription);
        subscription.start();
    }

    public void removeSubscription(RoutedOperation subscription) {
        activeSubscriptions.remove(subscription);
    }

    public void failSubscriptions(RuntimeException cause) {
        List.copyOf(activeSubscriptions).forEach(subscription -> subscription.fail(cause));
    }

    /** A listener need not handle refusals, so the log has some of them too. */
    void logRefusal(long segmentId, ErrorDetail error) {
        long nowNanos = dispatcher.getLoop().nanoTime();
        if (nowNanos - nextRefusalLogNanos >= 0) {
            nextRefusalLogNanos = nowNanos + REFUSAL_LOG_INTERVAL.toNanos();
            LOG.warn("The subscription to segment {} was refused, and is retried: {}", segmentId, error.getMessage());
        }
    }

    PrefixConnections getPrefixConnections() {
        return prefixConnections;
    }

    NodeStream getStream(String address) {
        return streams.compute(
                address, (key, stream) -> stream == null || stream.isFull() ? new NodeStream(key) : stream);
    }

    /** The stream to one node. It ends with its last subscription. */
    final class NodeStream implements NodeCall.Handler<SubscribeResponse> {
        private final String address;
        private final NodeCall<SubscribeRequest, SubscribeResponse> call;
        private final Map<Long, TailSubscription> subscriptions = new HashMap<>();
        private final SubscribeRequest.Builder batch = SubscribeRequest.newBuilder();
        private final Set<ContainerReceipts> batchReceipts = new HashSet<>();
        private int batchItemCount;
        private long lastSubscriptionId;

        private NodeStream(String address) {
            this.address = address;
            call = dispatcher.startCall(
                    new Connection(address, Connection.SUBSCRIPTION_INDEX),
                    SegmentServiceGrpc.getSubscribeMethod(),
                    this);
            call.requestAllResponses();
        }

        /** A node applies the starts of a request before its cancellations, so room for one batch stays free. */
        private boolean isFull() {
            return subscriptions.size() >= ProtocolLimits.MAX_STREAM_SUBSCRIPTIONS - ProtocolLimits.MAX_BATCH_ITEMS;
        }

        /** Starts a subscription and returns its id. */
        long subscribe(TailSubscription subscription, SubscriptionStart.Builder start) {
            presentReceipts(subscription.getReceipts());
            long subscriptionId = ++lastSubscriptionId;
            subscriptions.put(subscriptionId, subscription);
            batch.addStarts(start.setSubscriptionId(subscriptionId));
            onItemAdded();
            return subscriptionId;
        }

        /** Leaves room for a start in the same batch, which is the only one that the receipts apply to. */
        private void presentReceipts(ContainerReceipts receipts) {
            if (batchReceipts.contains(receipts)) {
                return;
            }
            if (batchItemCount + Receipts.MAX_PER_CONTAINER >= ProtocolLimits.MAX_BATCH_ITEMS) {
                sendBatch();
            }
            batchReceipts.add(receipts);
            for (Receipt receipt : receipts.getReceipts()) {
                batch.addReceipts(receipt);
                onItemAdded();
            }
        }

        void raiseLimit(long subscriptionId, long limitOffset) {
            batch.addLimits(SubscriptionLimit.newBuilder()
                    .setSubscriptionId(subscriptionId)
                    .setLimitOffset(limitOffset));
            onItemAdded();
        }

        void unsubscribe(long subscriptionId) {
            subscriptions.remove(subscriptionId);
            if (subscriptions.isEmpty()) {
                streams.remove(address, this);
                call.cancel();
            } else {
                batch.addCancelledSubscriptionIds(subscriptionId);
                onItemAdded();
            }
        }

        @Override
        public boolean isBackground() {
            return true;
        }

        @Override
        public void onResponse(SubscribeResponse response) {
            if (response.hasCrc32C()
                    && response.getCrc32C()
                            != PayloadParts.finishChecksum(
                                    ResponseChecksum.startEvents(response.getEventsList()), response.getPayload())) {
                call.abortForChecksum();
                return;
            }
            routes.addReceipts(dispatcher, response.getReceiptsList());
            int payloadIndex = 0;
            for (SubscriptionEvent event : response.getEventsList()) {
                ByteString data = response.getPayload().substring(payloadIndex, payloadIndex + event.getLength());
                payloadIndex += event.getLength();
                TailSubscription subscription = subscriptions.get(event.getSubscriptionId());
                if (subscription != null) {
                    // A slice retains the whole response for as long as its listener is behind.
                    boolean minorPart = data.size() < response.getPayload().size() / 2;
                    subscription.onEvent(event, minorPart ? UnsafeByteOperations.unsafeWrap(data.toByteArray()) : data);
                }
            }
        }

        @Override
        public void onClose(ErrorDetail error) {
            streams.remove(address, this);
            List.copyOf(subscriptions.values()).forEach(subscription -> subscription.handleAttemptError(error));
        }

        private void onItemAdded() {
            batchItemCount++;
            if (batchItemCount == 1) {
                dispatcher.getLoop().execute(this::sendBatch);
            } else if (batchItemCount == ProtocolLimits.MAX_BATCH_ITEMS) {
                sendBatch();
            }
        }

        private void sendBatch() {
            if (batchItemCount > 0 && !subscriptions.isEmpty()) {
                call.send(batch.build());
            }
            batch.clear();
            batchReceipts.clear();
            batchItemCount = 0;
        }
    }
}
