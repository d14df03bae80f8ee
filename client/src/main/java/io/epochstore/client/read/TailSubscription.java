package io.epochstore.client.read;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.epochstore.client.loop.CallbackFuture;
import io.epochstore.client.route.Destination;
import io.epochstore.client.route.RoutedOperation;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.epochstore.protocol.v1.SubscriptionStart;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One subscription. Each attempt resumes after the last byte received; there is no timeout. */
public final class TailSubscription extends RoutedOperation {
    private final SubscriptionStreams streams;
    private final long segmentId;
    private final Listener listener;
    private final Executor listenerExecutor;
    private final boolean onCallbackThread;
    private final CompletableFuture<Long> completion = new CompletableFuture<>();
    private long receivedOffset;
    private long subscriptionId;
    private SubscriptionStreams.@Nullable NodeStream stream;
    private boolean isRefusalReported;
    private volatile boolean closed;

    /** The application's copy of {@link #completion}, replaced if the application completes it. Guarded by this. */
    private @Nullable CompletableFuture<Long> publishedCompletion;

    // Written only by tasks of listenerExecutor.
    private volatile long deliveredOffset;
    private volatile long windowStartOffset;

    /** Creates a subscription whose listener runs on {@code executor}, or on the callback thread if that is null. */
    public TailSubscription(
            SubscriptionStreams streams,
            Destination destination,
            long segmentId,
            long offset,
            Listener listener,
            @Nullable Executor executor) {
        super(streams.getDispatcher(), destination);
        this.streams = streams;
        this.segmentId = segmentId;
        this.listener = listener;
        this.onCallbackThread = executor == null;
        this.listenerExecutor = executor == null
                ? loop.getCallbacks()::executeInBackground
                : MoreExecutors.newSequentialExecutor(executor);
        this.receivedOffset = offset;
        this.deliveredOffset = offset;
        this.windowStartOffset = offset;
    }

    public synchronized CompletableFuture<Long> getCompletion() {
        if (publishedCompletion == null || publishedCompletion.isDone()) {
            CompletableFuture<Long> published =
                    onCallbackThread ? new CallbackFuture<>(loop.getCallbacks()) : new CompletableFuture<>();
            var unused = completion.handle((offset, failure) ->
                    failure == null ? published.complete(offset) : published.completeExceptionally(failure));
            publishedCompletion = published;
        }
        return publishedCompletion;
    }

    public void close() {
        closed = true;
        loop.executeInBackground(this::complete);
    }

    @Override
    protected void startAttempt(String address) {
        stream = streams.getStream(address);
        subscriptionId = stream.subscribe(
                this,
                SubscriptionStart.newBuilder()
                        .setSegmentId(segmentId)
                        .setOffset(receivedOffset)
                        .setLimitOffset(getLimitOffset()));
    }

    @Override
    protected void cancelAttempt() {
        if (stream != null) {
            stream.unsubscribe(subscriptionId);
            stream = null;
        }
    }

    @Override
    protected void onFailure(RuntimeException failure) {
        // The failure has overtaken the background task of close().
        if (closed) {
            complete();
            return;
        }
        streams.removeSubscription(this);
        dispatchTask(() -> completion.completeExceptionally(failure));
    }

    void onEvent(SubscriptionEvent event, ByteString data) {
        if (event.hasError()) {
            reportRefusal(event.getError());
            if (!isFinished()) {
                handleAttemptError(event.getError());
            }
            return;
        }
        if (!data.isEmpty()) {
            if (event.getOffset() != receivedOffset) {
                fail(exceptions.createRefusal(
                        ErrorReason.INTERNAL,
                        "subscription to segment %s expected offset %s, but received %s"
                                .formatted(segmentId, receivedOffset, event.getOffset())));
                return;
            }
            recordProgress();
            isRefusalReported = false;
            receivedOffset += data.size();
            dispatchTask(() -> deliverData(event.getOffset(), data));
        }
        if (event.getEndOfSegment()) {
            complete();
        }
    }

    /** Reports the first of consecutive refusals for an overload, and ignores other errors. */
    private void reportRefusal(ErrorDetail error) {
        boolean isRefusal = error.getReason() == ErrorReason.OVERLOADED;
        if (isRefusal && !isRefusalReported) {
            streams.logRefusal(segmentId, error);
            dispatchTask(() -> tryCallListener(() -> listener.onRefused(error)));
        }
        isRefusalReported = isRefusal;
    }

    private void complete() {
        finish();
        streams.removeSubscription(this);
        dispatchTask(() -> completion.complete(deliveredOffset));
    }

    private void dispatchTask(Runnable task) {
        try {
            listenerExecutor.execute(task);
        } catch (Throwable rejection) {
            closed = true;
            finish();
            streams.removeSubscription(this);
            loop.getCallbacks().queueCallback(() -> completion.completeExceptionally(rejection));
        }
    }

    /** Returns false if the subscription is closed, or if {@code call} throws and so ends it. */
    private boolean tryCallListener(Runnable call) {
        if (closed) {
            return false;
        }
        try {
            call.run();
            return true;
        } catch (Throwable failure) {
            // Other JVM languages throw checked exceptions without declaring them.
            completion.completeExceptionally(failure);
            close();
            return false;
        }
    }

    private void deliverData(long offset, ByteString data) {
        if (!tryCallListener(() -> listener.onData(offset, data))) {
            return;
        }
        deliveredOffset = offset + data.size();
        if (deliveredOffset - windowStartOffset >= streams.getWindowBytes() / 2) {
            windowStartOffset = deliveredOffset;
            loop.execute(this::raiseLimit);
        }
    }

    private void raiseLimit() {
        if (stream != null) {
            stream.raiseLimit(subscriptionId, getLimitOffset());
        }
    }

    private long getLimitOffset() {
        return LongMath.saturatedAdd(windowStartOffset, streams.getWindowBytes());
    }

    /** Receives the segment's bytes in order. */
    public interface Listener {
        void onData(long offset, ByteString data);

        /** Reports that the owner has no memory for the subscription, which is retried. */
        void onRefused(ErrorDetail error);
    }
}
