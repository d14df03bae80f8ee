package io.epochstore.client.append;

import io.epochstore.client.call.Connection;
import io.epochstore.client.call.Errors;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.flow.AppendBatch;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.RoutingTable;
import io.epochstore.protocol.v1.AppendReply;
import io.epochstore.protocol.v1.AppendRequest;
import io.epochstore.protocol.v1.AppendResponse;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The append stream of one connection. It takes appends from its containers' queues in round-robin order, only as fast as
 * flow control accepts them. When its last queue detaches, it ends unless it is idle, so that an abandoned request is not sent,
 * and a refused one costs no new connection. Confined to the event loop.
 */
final class AppendStream implements NodeCall.Handler<AppendResponse> {
    private final AppendPipeline pipeline;
    private final CallDispatcher dispatcher;
    private final RoutingTable routes;
    private final Connection connection;
    private final NodeCall<AppendRequest, AppendResponse> call;
    private final Set<ContainerAppendQueue> attachedQueues = new LinkedHashSet<>();
    private final Set<ContainerAppendQueue> scheduledQueues = new LinkedHashSet<>();
    private long unansweredCount;
    private long answeredBytes;
    private boolean sendScheduled;
    private boolean blocked;

    AppendStream(AppendPipeline pipeline, CallDispatcher dispatcher, RoutingTable routes, Connection connection) {
        this.pipeline = pipeline;
        this.dispatcher = dispatcher;
        this.routes = routes;
        this.connection = connection;
        call = dispatcher.startCall(connection, SegmentServiceGrpc.getAppendMethod(), this);
        call.requestAllResponses();
    }

    String getAddress() {
        return connection.address();
    }

    /** Returns whether appends wait for room in the send buffer. */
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
        AppendBatch batch = new AppendBatch();
        while (!scheduledQueues.isEmpty()) {
            ContainerAppendQueue queue = scheduledQueues.iterator().next();
            scheduledQueues.remove(queue);
            if (queue.fillBatch(this, batch)) {
                scheduledQueues.add(queue);
                break;
            }
        }
        if (!batch.isEmpty()) {
            AppendRequest request = batch.toRequest();
            unansweredCount += request.getAppendsCount();
            call.send(request);
            blocked = !call.isReady();
        }
        scheduleSend();
    }
}
