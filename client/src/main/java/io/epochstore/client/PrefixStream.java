package io.epochstore.client;

import static java.util.Objects.requireNonNull;

import io.epochstore.client.call.Connection;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.client.read.SubscriptionStreams;
import io.epochstore.client.route.ContainerReceipts;
import io.epochstore.client.route.Destination;
import io.epochstore.client.route.RoutedOperation;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.StoredContainerPosition;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a prefix subscription to the owners of one container. An attempt waits for the listener to finish the responses of
 * the previous one, and then starts from the position. There is no timeout. Confined to the event loop.
 */
final class PrefixStream extends RoutedOperation {
    private final SubscriptionStreams subscriptions;
    private final PrefixConsumer consumer;
    private final PrefixDelivery delivery;
    private final long windowBytes;
    private @Nullable Attempt attempt;

    PrefixStream(
            SubscriptionStreams subscriptions,
            Destination destination,
            PrefixConsumer consumer,
            PrefixDelivery delivery,
            long windowBytes) {
        super(subscriptions.getDispatcher(), destination);
        this.subscriptions = subscriptions;
        this.consumer = consumer;
        this.delivery = delivery;
        this.windowBytes = windowBytes;
    }

    /** Thread-safe. */
    StoredContainerPosition getPosition() {
        return delivery.getPosition();
    }

    void stop() {
        finish();
        subscriptions.removeSubscription(this);
    }

    @Override
    protected void startAttempt(String address) {
        var started = new Attempt();
        attempt = started;
        consumer.dispatchTask(() -> {
            StoredContainerPosition position = delivery.getPosition();
            boolean hasNames = delivery.isStarted();
            loop.executeInBackground(() -> started.startCall(address, position, hasNames));
        });
    }

    @Override
    protected void cancelAttempt() {
        if (attempt != null) {
            attempt.cancel();
            attempt = null;
        }
    }

    /** The refused receipt may be the position's, which says nothing about what this client has seen. */
    @Override
    protected void recordRefusal(ErrorDetail error) {
        if (error.getReason() == ErrorReason.COMMIT_LOST) {
            getReceipts().startVerification(dispatcher);
        }
    }

    @Override
    protected void onFailure(RuntimeException failure) {
        subscriptions.removeSubscription(this);
        consumer.fail(failure);
    }

    private final class Attempt implements NodeCall.Handler<PrefixResponse> {
        private @Nullable NodeCall<PrefixRequest, PrefixResponse> call;
        private boolean cancelled;

        // Confined to the listener's executor.
        private long deliveredBytes;
        private long windowStartBytes;

        void startCall(String address, StoredContainerPosition position, boolean hasNames) {
            if (cancelled) {
                return;
            }
            NodeCall<PrefixRequest, PrefixResponse> started = dispatcher.startCall(
                    new Connection(address, Connection.PREFIX_INDEX),
                    SegmentServiceGrpc.getSubscribePrefixMethod(),
                    this);
            call = started;
            started.requestAllResponses();
            PrefixRequest.Builder request = PrefixRequest.newBuilder();
            ContainerCursors.forEachSegment(position, (segmentId, offset, isSealed) -> {
                if (request.addSegmentIds(segmentId).addOffsets(offset).getOffsetsCount()
                        == ProtocolLimits.MAX_BATCH_ITEMS) {
                    started.send(request.build());
                    request.clear();
                }
            });
            request.getStartBuilder()
                    .setContainerId(position.getContainerId())
                    .setNamePrefix(consumer.getNamePrefix())
                    .setDiscoveryMark(position.getDiscoveryMark())
                    .setAtEnd(position.getAtEnd())
                    .setOmitKnown(hasNames)
                    .setReceipt(position.getReceipt());
            started.send(request.setLimitBytes(windowBytes).build());
        }

        void cancel() {
            cancelled = true;
            if (call != null) {
                call.cancel();
                call = null;
            }
        }

        @Override
        public Optional<ContainerReceipts> findReceipts() {
            return Optional.of(getReceipts());
        }

        @Override
        public boolean isBackground() {
            return true;
        }

        @Override
        public void onResponse(PrefixResponse response) {
            if (response.hasError()) {
                handleAttemptError(response.getError());
            } else if (!isIntact(response)) {
                requireNonNull(call).abortForChecksum();
            } else {
                recordProgress();
                if (response.hasReceipt()) {
                    getReceipts().addReceipt(dispatcher, response.getReceipt());
                }
                consumer.dispatchTask(() -> deliverResponse(response));
            }
        }

        @Override
        public void onClose(ErrorDetail error) {
            handleAttemptError(error);
        }

        private void deliverResponse(PrefixResponse response) {
            delivery.deliverResponse(response);
            deliveredBytes += response.getPayload().size();
            if (2 * (deliveredBytes - windowStartBytes) >= windowBytes) {
                windowStartBytes = deliveredBytes;
                PrefixRequest request = PrefixRequest.newBuilder()
                        .setLimitBytes(deliveredBytes + windowBytes)
                        .build();
                loop.execute(() -> Optional.ofNullable(call).ifPresent(current -> current.send(request)));
            }
        }

        private static boolean isIntact(PrefixResponse response) {
            int rangeCount = response.getSegmentIdsCount();
            return response.getOffsetsCount() == rangeCount
                    && response.getLengthsCount() == rangeCount
                    && (!response.hasReceipt() || Receipts.isIntact(response.getReceipt()))
                    && response.getCrc32C()
                            == PayloadParts.finishChecksum(
                                    ResponseChecksum.startPrefix(response), response.getPayload());
        }
    }
}
