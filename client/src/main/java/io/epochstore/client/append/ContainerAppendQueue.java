package io.epochstore.client.append;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.epochstore.client.call.Connection;
import io.epochstore.client.call.Errors;
import io.epochstore.client.flow.AppendBatch;
import io.epochstore.client.flow.Credit;
import io.epochstore.client.loop.Backoff;
import io.epochstore.client.loop.ScheduledTask;
import io.epochstore.client.route.ContainerRoute;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The appends to one container on one connection, in the order in which they are sent. Confined to the event loop.
 *
 * <p>Retransmission is go-back-N. After a retryable error the queue stops sending, waits for the remaining replies and
 * a backoff, and resends every unresolved append in its original order. When the owner changes or the stream fails, it
 * does so without waiting for replies, except in a planned handoff, whose old owner answers sooner than the new one.
 * Deduplication at the node makes a resent append harmless.
 *
 * <p>A queue that has a stream holds appends back only while replies are outstanding, and the last reply always resumes it.
 */
public final class ContainerAppendQueue {
    /** A request id is a serial number above the container id, so that a reply needs no look-up table. */
    private static final int CONTAINER_ID_BITS = 16;

    /** Added to the backoff after an overload. A node frees no memory sooner than the store completes an upload. */
    private static final Duration OVERLOAD_DELAY = Duration.ofMillis(100);

    /** Longer than a takeover, so that only a fault of the store or of the path causes it. */
    private static final Duration LATE_DELAY = Duration.ofSeconds(5);

    private static final long MIN_CREDIT_BYTES = 256 << 10;
    private static final long PROBE_BYTES = 16 << 10;
    private static final int MAX_FULL_RESENDS = 2;

    private final AppendPipeline pipeline;
    private final int containerId;
    private final int connectionIndex;
    private final ContainerRoute route;
    private final Backoff backoff = new Backoff();

    /** Unlimited until an overload, since every refused byte is sent again. It grows by half with each round trip. */
    private final Credit credit = new Credit(MIN_CREDIT_BYTES, Double.POSITIVE_INFINITY);

    // From oldest to newest, appends are in awaitingRetry, inFlight and unsent. Any of them may already be resolved.
    private final Deque<PendingAppend> awaitingRetry = new ArrayDeque<>();
    private final Deque<PendingAppend> inFlight = new ArrayDeque<>();
    private final Deque<PendingAppend> unsent = new ArrayDeque<>();

    /** Replies that arrived before that of the oldest append in flight, by serial number. */
    private final Map<Long, AppendReply> earlyReplies = new HashMap<>();

    /** The first retryable error since the last rewind. It stops the queue even while earlier replies are pending. */
    private @Nullable ErrorReason refusal;

    private long firstInFlightSerial;
    private long consecutiveOverloadCount;
    private long consecutiveRefusalCount;
    private @Nullable AppendStream stream;
    private @Nullable ScheduledTask backoffTimer;
    private @Nullable ErrorDetail lastError;

    ContainerAppendQueue(AppendPipeline pipeline, int containerId, int connectionIndex, ContainerRoute route) {
        this.pipeline = pipeline;
        this.containerId = containerId;
        this.connectionIndex = connectionIndex;
        this.route = route;
        route.addListener(this::onRouteChange);
        removeCreditLimit();
    }

    static int getContainerOfRequest(long requestId) {
        return (int) (requestId & ((1 << CONTAINER_ID_BITS) - 1));
    }

    /** Returns whether appends wait because the connection or the node accepts no more. */
    boolean isStreamBlocked() {
        return stream != null && stream.isBlocked();
    }

    boolean hasAppends() {
        return !inFlight.isEmpty() || !unsent.isEmpty();
    }

    boolean hasLateAppend(long nowNanos) {
        return !inFlight.isEmpty() && inFlight.element().hasTimedOut(LATE_DELAY.toNanos(), nowNanos);
    }

    /** Returns how long the oldest unsent append has been queued, or 0 if there is none. */
    long getWaitNanos(long nowNanos) {
        return unsent.isEmpty() ? 0 : nowNanos - unsent.element().enqueueNanos;
    }

    void addAppend(PendingAppend append) {
        append.enqueueNanos = pipeline.getLoop().nanoTime();
        unsent.add(append);
        if (unsent.size() == 1) {
            requestSend();
        }
    }

    /**
     * Moves appends that were queued until {@code maxEnqueueNanos} into {@code batch}, if {@code sender} is still this queue's stream.
     * Returns whether more remain.
     */
    boolean fillBatch(AppendStream sender, AppendBatch batch, long maxEnqueueNanos) {
        if (!sender.equals(stream) || isRetryPending() || isAwaitingOldOwner()) {
            return false;
        }
        while (!unsent.isEmpty() && hasCredit()) {
            PendingAppend append = unsent.element();
            if (append.enqueueNanos - maxEnqueueNanos > 0 || !batch.hasRoom(append.payload.size(), append.annotation)) {
                return true;
            }
            unsent.remove();
            if (!append.isResolved()) {
                long requestId = ((firstInFlightSerial + inFlight.size()) << CONTAINER_ID_BITS) | containerId;
                batch.addAppend(append.writer.createHeader(append, requestId), append.payload, append.annotation);
                append.ambiguousAttemptCount++;
                inFlight.add(append);
                credit.addSpent(append.sizeBytes);
            }
        }
        return false;
    }

    /** Reports the age of the oldest append in flight to the pacer. Call it when a reply arrives. */
    void sampleLatency() {
        if (!inFlight.isEmpty()) {
            pipeline.getPacer().recordLatency(pipeline.getLoop().nanoTime() - inFlight.element().enqueueNanos);
        }
    }

    void onReply(AppendReply reply) {
        long serial = reply.getRequestId() >>> CONTAINER_ID_BITS;
        if (serial < firstInFlightSerial) {
            return;
        }
        if (refusal == null && reply.hasError() && Errors.isRetryable(reply.getError())) {
            refusal = reply.getError().getReason();
            consecutiveRefusalCount++;
            if (refusal == ErrorReason.OVERLOADED && ++consecutiveOverloadCount == 1) {
                credit.limitEarned(Math.max(0, credit.getSpent() / 2.0 - MIN_CREDIT_BYTES));
            }
        }
        if (serial > firstInFlightSerial) {
            earlyReplies.put(serial, reply);
            return;
        }
        boolean wasExhausted = !hasCredit();
        AppendReply next = reply;
        while (next != null) {
            firstInFlightSerial++;
            PendingAppend append = inFlight.remove();
            credit.addSpent(-append.sizeBytes);
            if (refusal == null && !next.hasError()) {
                consecutiveOverloadCount = 0;
                consecutiveRefusalCount = 0;
                credit.addEarned(append.sizeBytes / 2.0, /* nowNanos= */ 0);
            }
            if (stream != null) {
                stream.addAnsweredBytes(append.sizeBytes);
            }
            applyReply(append, next);
            next = earlyReplies.isEmpty() ? null : earlyReplies.remove(firstInFlightSerial);
        }
        if (inFlight.isEmpty() && isRedirected()) {
            onRouteChange();
        } else if (inFlight.isEmpty() && isRetryPending()) {
            retryAfterBackoff();
        } else if (inFlight.isEmpty() || (wasExhausted && hasCredit())) {
            requestSend();
        }
    }

    void onStreamFailure(AppendStream failedStream, ErrorDetail error) {
        if (!failedStream.equals(stream)) {
            return;
        }
        lastError = error;
        retryAfterBackoff();
        if (Errors.isRetryable(error)) {
            route.reportFailure(failedStream.getAddress(), error);
        } else {
            failAllWriters(pipeline.getExceptions().createRefusal(error));
        }
    }

    /** Fails the writer of each append in this queue whose {@code timeout} has elapsed. */
    public void expireAppends(Duration timeout, long nowNanos) {
        long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
        List<PendingAppend> expired = streamAppends()
                .filter(append -> append.hasTimedOut(timeoutNanos, nowNanos))
                .toList();
        if (!expired.isEmpty()) {
            failWriters(
                    expired,
                    pipeline.getExceptions().createTimeout("append to container " + containerId, timeout, lastError));
            requestSend();
        }
    }

    void failAllWriters(RuntimeException cause) {
        failWriters(streamAppends().toList(), cause);
    }

    private void failWriters(List<PendingAppend> appends, RuntimeException cause) {
        // An append that had expired before and still has no reply suggests a stream that will never answer.
        boolean streamStalled = !inFlight.isEmpty() && inFlight.element().isResolved();
        for (PendingAppend append : appends) {
            if (!append.isResolved()) {
                append.writer.fail(cause);
            }
        }
        // Otherwise the appends of other writers stay in flight, because a resend would add to the congestion.
        if (streamStalled || inFlight.stream().allMatch(PendingAppend::isResolved)) {
            rewind();
        }
        unsent.removeIf(PendingAppend::isResolved);
    }

    private Stream<PendingAppend> streamAppends() {
        return Streams.stream(Iterables.concat(awaitingRetry, inFlight, unsent));
    }

    private void applyReply(PendingAppend append, AppendReply reply) {
        if (append.isResolved()) {
            return;
        }
        ErrorDetail error = reply.getError();
        boolean applied = !reply.hasError()
                || (error.getReason() == ErrorReason.SEQUENCE_EXPIRED && append.writer.isVerifiedResend(append));
        if (!applied && !Errors.isAmbiguous(error)) {
            append.ambiguousAttemptCount--;
        }
        if (!append.writer.isOldest(append)) {
            // An earlier append of this writer awaits a retry, which decides whether this reply stands.
            awaitingRetry.add(append);
        } else if (applied) {
            backoff.recordSuccess();
            lastError = null;
            append.writer.acknowledgeOldest(reply.hasError() ? AppendFuture.UNKNOWN_OFFSET : reply.getOffset());
        } else if (Errors.isRetryable(error)) {
            lastError = error;
            awaitingRetry.add(append);
        } else {
            append.writer.refuseOldest(error);
        }
    }

    /** A node that refuses the resend too waits for memory, which says nothing about its rate. It gets only a probe, as does one that keeps refusing for another reason. */
    private boolean hasCredit() {
        boolean sendsOnlyProbe = consecutiveOverloadCount > 1 || consecutiveRefusalCount > MAX_FULL_RESENDS;
        return sendsOnlyProbe ? credit.getSpent() < PROBE_BYTES : credit.hasRoom(/* nowNanos= */ 0);
    }

    private void removeCreditLimit() {
        consecutiveRefusalCount = 0;
        consecutiveOverloadCount = 0;
        credit.addEarned(Double.POSITIVE_INFINITY, /* nowNanos= */ 0);
    }

    private boolean isRetryPending() {
        return refusal != null || !awaitingRetry.isEmpty();
    }

    private boolean isRedirected() {
        return route.isHandoffPending()
                && stream != null
                && !stream.getAddress().equals(route.getAddress());
    }

    private boolean isAwaitingOldOwner() {
        return isRedirected() && !inFlight.isEmpty();
    }

    private void onRouteChange() {
        if (isAwaitingOldOwner()) {
            // The last reply, or else the new owner's serving route, ends this wait.
            return;
        }
        if (stream == null || !stream.getAddress().equals(route.getAddress())) {
            removeCreditLimit();
            rewind();
            requestSend();
        }
    }

    private void retryAfterBackoff() {
        Duration delay = backoff.recordFailure(pipeline.getLoop())
                .plus(refusal == ErrorReason.OVERLOADED ? OVERLOAD_DELAY : Duration.ZERO);
        rewind();
        backoffTimer = pipeline.getLoop().schedule(delay, () -> {
            backoffTimer = null;
            requestSend();
        });
    }

    /** Detaches from the stream, ends any backoff and makes every append unsent. Outstanding replies will be ignored. */
    private void rewind() {
        if (backoffTimer != null) {
            backoffTimer.cancel();
            backoffTimer = null;
        }
        if (stream != null) {
            stream.detachQueue(this);
            stream = null;
        }
        firstInFlightSerial += inFlight.size();
        earlyReplies.clear();
        refusal = null;
        credit.addSpent(-credit.getSpent());
        awaitingRetry.addAll(inFlight);
        inFlight.clear();
        while (!awaitingRetry.isEmpty()) {
            unsent.addFirst(awaitingRetry.removeLast());
        }
    }

    private void requestSend() {
        String address = route.getAddress();
        if (backoffTimer != null || address == null || unsent.isEmpty()) {
            return;
        }
        ErrorDetail loss = route.getReceipts().getLoss();
        if (loss != null) {
            pipeline.getLoop()
                    .execute(() -> failAllWriters(pipeline.getExceptions().createRefusal(loss)));
            return;
        }
        if (stream == null) {
            stream = pipeline.getStream(new Connection(address, connectionIndex));
        }
        stream.scheduleQueue(this);
    }
}
