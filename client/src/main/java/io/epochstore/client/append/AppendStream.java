package io.epochstore.client.append;

import io.epochstore.client.call.Connection;
import io.epochstore.client.call.Errors;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.flow.AppendBatch;
import io.epochstore.client.flow.SendBacklog;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The append stream of one connection. It takes appends from its containers' queues in round-robin order, only as fast as
 * flow control accepts them. While it is congested, it defers those that are much newer than the oldest of an overdue stream to the same node (see
 * {@link SendBacklog}). When its last queue detaches, it ends unless it is idle, so that an abandoned request is not sent,
 * and a refused one costs no new connection. Confined to the event loop.
 */
final class AppendStream implements NodeCall.Handler<AppendResponse> {
    private static final Duration DEFERRAL_INTERVAL = Duration.ofMillis(100);

    private final AppendPipeline pipeline;
    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final Connection connection;
    private final NodeCall<AppendRequest, AppendResponse> call;
    private final Set<ContainerAppendQueue> attachedQueues = new LinkedHashSet<>();
    private final Set<ContainerAppendQueue> scheduledQueues = new LinkedHashSet<>();
    private final SendBacklog backlog;
    private long unansweredCount;
    private long answeredBytes;
    private boolean sendScheduled;
    private boolean blocked;

    AppendStream(AppendPipeline pipeline, CallDispatcher dispatcher, RoutingTable routes, Connection connection) {
        this.pipeline = pipeline;
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.connection = connection;
        backlog = new SendBacklog(pipeline.getTimeout());
        call = dispatcher.startCall(connection, SegmentServiceGrpc.getAppendMethod(), this);
        call.requestAllResponses();
    }

    String getAddress() {
        return connection.address();
    }

    SendBacklog getBacklog() {
        return backlog;
    }

    /** Returns whether appends wait for room in the send buffer, or are deferred. */
    boolean isBlocked() {
        return blocked;
    }

    /** Attaches {@code queue} and sends its appends after the current loop task, together with those of other queues. */
    void scheduleQueue(ContainerAppendQueue queue) {
        attachedQueues.add(queue);
        scheduledQueues.add(queue);
        scheduleSend();
    }

    void detachQueue(ContainerAppendQueue queue) {
        attachedQueues.remove(queue);
        scheduledQueues.remove(queue);
        if (scheduledQueues.isEmpty()) {
            backlog.recordDrain();
        }
        if (attachedQueues.isEmpty() && (unansweredCount > 0 || !call.isReady())) {
            pipeline.removeStream(connection, this);
            call.cancel();
        }
    }

    @Override
    public boolean isAwaitingResponse() {
        return attachedQueues.stream().anyMatch(ContainerAppendQueue::hasAppends);
    }

    @Override
    public boolean isLate() {
        long nowNanos = pipeline.getLoop().nanoTime();
        return attachedQueues.stream().anyMatch(queue -> queue.hasLateAppend(nowNanos));
    }

    void addAnsweredBytes(int sizeBytes) {
        answeredBytes += sizeBytes;
    }

    @Override
    public long pollAnsweredBytes() {
        long polledBytes = answeredBytes;
        answeredBytes = 0;
        return polledBytes;
    }

    @Override
    public void onReady() {
        blocked = !call.isReady();
        scheduleSend();
    }

    @Override
    public void onResponse(AppendResponse response) {
        routes.addReceipts(dispatcher, response.getReceiptsList());
        unansweredCount -= response.getRepliesCount();
        if (response.getRepliesCount() > 0) {
            pipeline.getQueue(
                            ContainerAppendQueue.getContainerOfRequest(
                                    response.getReplies(0).getRequestId()),
                            connection.index())
                    .sampleLatency();
        }
        Map<Integer, ErrorDetail> retryableErrors = new HashMap<>();
        for (AppendReply reply : response.getRepliesList()) {
            int containerId = ContainerAppendQueue.getContainerOfRequest(reply.getRequestId());
            pipeline.getQueue(containerId, connection.index()).onReply(reply);
            if (reply.hasError() && Errors.isRetryable(reply.getError())) {
                retryableErrors.put(containerId, reply.getError());
            }
        }
        // A redirect makes a queue ignore its outstanding replies, so those of this message are applied first.
        retryableErrors.forEach(
                (containerId, error) -> routes.getRoute(containerId).reportFailure(getAddress(), error));
    }

    @Override
    public void onClose(ErrorDetail error) {
        pipeline.removeStream(connection, this);
        List.copyOf(attachedQueues).forEach(queue -> queue.onStreamFailure(this, error));
    }

    private void scheduleSend() {
        if (!sendScheduled && !scheduledQueues.isEmpty()) {
            sendScheduled = true;
            pipeline.getLoop().execute(this::sendBatch);
        }
    }

    /** Sends one message per loop task, so that a long backlog does not delay replies or other nodes. */
    private void sendBatch() {
        sendScheduled = false;
        if (!call.isReady()) {
            return;
        }
        long nowNanos = pipeline.getLoop().nanoTime();
        long minAgeNanos = backlog.isCongested() ? pipeline.computeMinAgeNanos(getAddress(), nowNanos) : 0;
        AppendBatch batch = createBatch(minAgeNanos, nowNanos);
        boolean isDeferred = batch.isEmpty() && !scheduledQueues.isEmpty();
        if (!batch.isEmpty()) {
            AppendRequest request = batch.toRequest();
            unansweredCount += request.getAppendsCount();
            call.send(request);
        }
        blocked = isDeferred || !call.isReady();
        if (scheduledQueues.isEmpty()) {
            backlog.recordDrain();
        } else {
            backlog.recordRemainder(blocked, () -> measureOldestWaitNanos(nowNanos), nowNanos);
        }
        if (isDeferred) {
            sendScheduled = true;
            pipeline.getLoop().schedule(DEFERRAL_INTERVAL, this::sendBatch);
        } else {
            scheduleSend();
        }
    }

    /** Takes appends that have been queued for {@code minAgeNanos}, and visits each queue at most once. */
    private AppendBatch createBatch(long minAgeNanos, long nowNanos) {
        AppendBatch batch = new AppendBatch();
        for (int remainingCount = scheduledQueues.size(); remainingCount > 0; remainingCount--) {
            ContainerAppendQueue queue = scheduledQueues.iterator().next();
            scheduledQueues.remove(queue);
            if (queue.fillBatch(this, batch, nowNanos - minAgeNanos)) {
                scheduledQueues.add(queue);
                boolean isBatchFull = queue.getWaitNanos(nowNanos) >= minAgeNanos;
                if (isBatchFull) {
                    break;
                }
            }
        }
        return batch;
    }

    private long measureOldestWaitNanos(long nowNanos) {
        return scheduledQueues.stream()
                .mapToLong(queue -> queue.getWaitNanos(nowNanos))
                .max()
                .orElse(0);
    }
}
