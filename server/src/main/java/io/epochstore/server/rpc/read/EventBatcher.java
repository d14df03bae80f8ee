package io.epochstore.server.rpc.read;

import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.epochstore.server.rpc.call.ResponseStream;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Packs subscription events into as few responses as the protocol's limits allow. Not thread-safe. */
final class EventBatcher implements SubscriptionSink {
    private final ResponseStream<PayloadResponse> responses;
    private final List<SubscriptionEvent> events = new ArrayList<>();
    private final List<ByteBuf> payloads = new ArrayList<>();
    private final List<Receipt> receipts = new ArrayList<>();
    private int payloadBytes;

    EventBatcher(ResponseStream<PayloadResponse> responses) {
        this.responses = responses;
    }

    @Override
    public void addData(long subscriptionId, long offset, ByteBuf source, int index, int length) {
        payloads.add(source.slice(index, length));
        payloadBytes += length;
        addEvent(SubscriptionEvent.newBuilder()
                .setSubscriptionId(subscriptionId)
                .setOffset(offset)
                .setLength(length));
    }

    @Override
    public void addReceipt(Receipt receipt) {
        receipts.add(receipt);
    }

    @Override
    public void addEndOfSegment(long subscriptionId, long length) {
        addEvent(SubscriptionEvent.newBuilder()
                .setSubscriptionId(subscriptionId)
                .setOffset(length)
                .setEndOfSegment(true));
    }

    @Override
    public void addError(long subscriptionId, ErrorDetail error) {
        addEvent(
                SubscriptionEvent.newBuilder().setSubscriptionId(subscriptionId).setError(error));
    }

    @Override
    public void flush() {
        if (events.isEmpty()) {
            return;
        }
        var response = PayloadResponse.ofEvents(events, receipts, List.copyOf(payloads));
        events.clear();
        receipts.clear();
        payloads.clear();
        payloadBytes = 0;
        responses.sendResponse(response);
    }

    @Override
    public boolean isDrained() {
        return responses.isReady();
    }

    @Override
    public void runWhenDrained(Runnable action) {
        responses.runWhenReady(action);
    }

    @Override
    public void abort(RuntimeException defect) {
        responses.finishCall(Status.INTERNAL.withDescription(defect.toString()));
    }

    private void addEvent(SubscriptionEvent.Builder event) {
        events.add(event.build());
        if (events.size() == ProtocolLimits.MAX_BATCH_ITEMS || payloadBytes >= ProtocolLimits.MAX_READ_RESPONSE_BYTES) {
            flush();
        }
    }
}
