package io.epochstore.client.read;

import io.epochstore.client.call.Connection;
import io.epochstore.client.call.NodeCall;
import io.epochstore.client.frame.PayloadParts;
import io.epochstore.client.route.CallDispatcher;
import io.epochstore.client.route.ContainerReceipts;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.PrefixRequest;
import io.epochstore.protocol.v1.PrefixResponse;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.Status;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one prefix subscription: one to each node, with a session for each of its containers. A node that lacks
 * {@code SubscribePrefixes} gets a call for each session. Confined to the event loop.
 */
public final class PrefixCalls {
    private final CallDispatcher dispatcher;
    private final PrefixConnections connections;
    private final Map<String, NodeStream> streams = new HashMap<>();

    /** Receives the events of one session. None follows an error or its cancellation. */
    public interface Receiver {
        /** {@code response} is intact, and is no error. */
        void onResponse(PrefixResponse response);

        void onError(ErrorDetail error);

        /** Reports that the session has not started, and that another will use a method that the node has. */
        void onUnsupported();
    }

    public PrefixCalls(SubscriptionStreams subscriptions) {
        dispatcher = subscriptions.getDispatcher();
        connections = subscriptions.getPrefixConnections();
    }

    /** The caller sends the session's position and start before it opens another. */
    public Session openSession(String address, ContainerReceipts receipts, Receiver receiver) {
        NodeStream stream = streams.get(address);
        if (stream == null || stream.lastSessionId == Integer.MAX_VALUE) {
            boolean isOldNode = connections.isOldNode(address);
            stream = new NodeStream(address, isOldNode ? receipts : null);
            if (!isOldNode) {
                streams.put(address, stream);
            }
        }
        return new Session(stream, receipts, receiver);
    }

    /** One container's part of a call. */
    public final class Session {
        private final NodeStream stream;
        private final int sessionId;
        private final ContainerReceipts receipts;
        private final Receiver receiver;

        /** The receipts that the start presents, until a response has replaced them. */
        private List<Receipt> presented;

        private Session(NodeStream stream, ContainerReceipts receipts, Receiver receiver) {
            this.stream = stream;
            this.receipts = receipts;
            this.receiver = receiver;
            sessionId = stream.isMultiplexed() ? ++stream.lastSessionId : 0;
            presented = stream.isMultiplexed() ? receipts.getReceipts() : List.of();
            stream.sessions.put(sessionId, this);
        }

        /** Does nothing after the session has ended. */
        public void sendRequest(PrefixRequest.Builder request) {
            if (request.hasStart()) {
                request.getStartBuilder().addAllClientReceipts(presented);
            }
            if (stream.sessions.containsKey(sessionId)) {
                stream.call.send(request.setSessionId(sessionId).build());
            }
        }

        /** Idempotent. */
        public void cancel() {
            if (stream.sessions.size() > 1) {
                sendRequest(PrefixRequest.newBuilder().setCancel(true));
            }
            stream.removeSession(sessionId);
        }

        private void handleResponse(PrefixResponse response) {
            if (response.hasError()) {
                stream.removeSession(sessionId);
                receiver.onError(response.getError());
                return;
            }
            if (response.hasReceipt()) {
                if (!presented.isEmpty()) {
                    receipts.replaceReceipts(presented, response.getReceipt());
                    presented = List.of();
                }
                receipts.addReceipt(dispatcher, response.getReceipt());
            }
            receiver.onResponse(response);
        }
    }

    /** A call to one node. It ends with its last session. */
    private final class NodeStream implements NodeCall.Handler<PrefixResponse> {
        private final Connection connection;

        /** Null unless the call has only one session. */
        private final @Nullable ContainerReceipts headerReceipts;

        private final NodeCall<PrefixRequest, PrefixResponse> call;
        private final Map<Integer, Session> sessions = new LinkedHashMap<>();
        private int lastSessionId;
        private Status.Code statusCode = Status.Code.OK;

        NodeStream(String address, @Nullable ContainerReceipts headerReceipts) {
            this.headerReceipts = headerReceipts;
            connection = connections.acquireConnection(address);
            call = dispatcher.startCall(
                    connection,
                    isMultiplexed()
                            ? SegmentServiceGrpc.getSubscribePrefixesMethod()
                            : SegmentServiceGrpc.getSubscribePrefixMethod(),
                    this);
            call.requestAllResponses();
        }

        boolean isMultiplexed() {
            return headerReceipts == null;
        }

        void removeSession(int sessionId) {
            if (sessions.remove(sessionId) != null && sessions.isEmpty()) {
                streams.remove(connection.address(), this);
                connections.releaseConnection(connection);
                call.cancel();
            }
        }

        @Override
        public Optional<ContainerReceipts> findReceipts() {
            return Optional.ofNullable(headerReceipts);
        }

        @Override
        public boolean isBackground() {
            return true;
        }

        @Override
        public void onResponse(PrefixResponse response) {
            // An old node sends its errors without a checksum.
            if ((isMultiplexed() || !response.hasError()) && !isIntact(response)) {
                call.abortForChecksum();
                return;
            }
            Session session = sessions.get(response.getSessionId());
            if (session != null) {
                session.handleResponse(response);
            }
        }

        @Override
        public void onStatus(Status.Code code) {
            statusCode = code;
        }

        @Override
        public void onClose(ErrorDetail error) {
            streams.remove(connection.address(), this);
            boolean isUnsupported = isMultiplexed() && statusCode == Status.Code.UNIMPLEMENTED;
            if (isUnsupported) {
                connections.addOldNode(connection.address());
            }
            ErrorDetail reported = statusCode == Status.Code.RESOURCE_EXHAUSTED
                    ? error.toBuilder().setReason(ErrorReason.OVERLOADED).build()
                    : error;
            for (Session session : List.copyOf(sessions.values())) {
                // The error of an earlier session can have ended this one.
                if (sessions.containsKey(session.sessionId)) {
                    removeSession(session.sessionId);
                    if (isUnsupported) {
                        session.receiver.onUnsupported();
                    } else {
                        session.receiver.onError(reported);
                    }
                }
            }
        }
    }

    private static boolean isIntact(PrefixResponse response) {
        int rangeCount = response.getSegmentIdsCount();
        return response.getOffsetsCount() == rangeCount
                && response.getLengthsCount() == rangeCount
                && (!response.hasReceipt() || Receipts.isIntact(response.getReceipt()))
                && response.getCrc32C()
                        == PayloadParts.finishChecksum(ResponseChecksum.startPrefix(response), response.getPayload());
    }
}
