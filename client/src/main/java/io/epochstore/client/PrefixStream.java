package io.epochstore.client;

import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.client.read.PrefixCalls;
import io.epochstore.client.read.SubscriptionStreams;
import io.epochstore.client.route.Destination;
import io.epochstore.client.route.RoutedOperation;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.StoredContainerPosition;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a prefix subscription with the owners of one container. An attempt waits for the listener to finish the responses
 * of the previous one, and then starts from the position. There is no timeout. Confined to the event loop.
 */
final class PrefixStream extends RoutedOperation {
    /** The listener learns of a refusal that lasts this long. Shorter ones occur while the segments of many subscriptions are discovered. */
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(5);

    private final PrefixCalls calls;
    private final SubscriptionStreams subscriptions;
    private final PrefixConsumer consumer;
    private final PrefixDelivery delivery;
    private final long windowBytes;
    private @Nullable Attempt attempt;

    /** Not null from a refusal for lack of memory until the next other response. */
    private @Nullable ScheduledTask refusalTimer;

    PrefixStream(
            SubscriptionStreams subscriptions,
            PrefixCalls calls,
            Destination destination,
            PrefixConsumer consumer,
            PrefixDelivery delivery,
            long windowBytes) {
        super(subscriptions.getDispatcher(), destination);
        this.subscriptions = subscriptions;
        this.calls = calls;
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
        endRefusal();
        subscriptions.removeSubscription(this);
    }

    @Override
    protected void startAttempt(String address) {
        var started = new Attempt();
        attempt = started;
        consumer.dispatchTask(() -> {
            StoredContainerPosition position = delivery.getPosition();
            boolean hasNames = delivery.isStarted();
            loop.executeInBackground(() -> started.startSession(address, position, hasNames));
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
        endRefusal();
        subscriptions.removeSubscription(this);
        consumer.fail(failure);
    }

    private void endRefusal() {
        if (refusalTimer != null) {
            refusalTimer.cancel();
            refusalTimer = null;
        }
    }

    private final class Attempt implements PrefixCalls.Receiver {
        private PrefixCalls.@Nullable Session session;
        private boolean cancelled;

        // Confined to the listener's executor.
        private long deliveredBytes;
        private long windowStartBytes;

        void startSession(String address, StoredContainerPosition position, boolean hasNames) {
            if (cancelled) {
                return;
            }
            PrefixCalls.Session started = calls.openSession(address, getReceipts(), this);
            session = started;
            PrefixRequest.Builder request = PrefixRequest.newBuilder();
            ContainerCursors.forEachSegment(position, (segmentId, offset, isSealed) -> {
                if (request.addSegmentIds(segmentId).addOffsets(offset).getOffsetsCount()
                        == ProtocolLimits.MAX_BATCH_ITEMS) {
                    started.sendRequest(request);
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
            started.sendRequest(request.setLimitBytes(windowBytes));
        }

        void cancel() {
            cancelled = true;
            if (session != null) {
                session.cancel();
                session = null;
            }
        }

        @Override
        public void onResponse(PrefixResponse response) {
            recordProgress();
            endRefusal();
            consumer.dispatchTask(() -> deliverResponse(response));
        }

        @Override
        public void onError(ErrorDetail error) {
            if (error.getReason() != ErrorReason.OVERLOADED) {
                endRefusal();
            } else if (refusalTimer == null) {
                refusalTimer = loop.schedule(
                        REFUSAL_TIMEOUT, () -> consumer.dispatchTask(() -> delivery.reportContainerError(error)));
            }
            handleAttemptError(error);
        }

        @Override
        public void onUnsupported() {
            restartAttempt();
        }

        private void deliverResponse(PrefixResponse response) {
            delivery.deliverResponse(response);
            deliveredBytes += response.getPayload().size();
            if (2 * (deliveredBytes - windowStartBytes) >= windowBytes) {
                windowStartBytes = deliveredBytes;
                PrefixRequest.Builder request = PrefixRequest.newBuilder().setLimitBytes(deliveredBytes + windowBytes);
                loop.execute(() -> Optional.ofNullable(session).ifPresent(current -> current.sendRequest(request)));
            }
        }
    }
}
