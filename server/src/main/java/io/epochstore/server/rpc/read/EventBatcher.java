package io.epochstore.server.rpc.read;

import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Packs subscription events into as few responses as the protocol's limits allow. Not thread-safe. */
final class EventBatcher {
    private final Consumer<PayloadResponse> sink;
    private final List<SubscriptionEvent> events = new ArrayList<>();
    private final List<ByteBuf> payloads = new ArrayList<>();
    private int payloadBytes;

    EventBatcher(Consumer<PayloadResponse> sink) {
        this.sink = sink;
    }

    /** Adds an event. {@code data} is borrowed until the next {@link #flush}. */
    void addData(long subscriptionId, long offset, ByteBuf data) {
        payloads.add(data);
        payloadBytes += data.readableBytes();
        addEvent(SubscriptionEvent.newBuilder()
                .setSubscriptionId(subscriptionId)
                .setOffset(offset)
                .setLength(data.readableBytes()));
    }

    void addEndOfSegment(long subscriptionId, long length) {
        addEvent(SubscriptionEvent.newBuilder()
                .setSubscriptionId(subscriptionId)
                .setOffset(length)
                .setEndOfSegment(true));
    }

    void addError(long subscriptionId, ErrorDetail error) {
        addEvent(
                SubscriptionEvent.newBuilder().setSubscriptionId(subscriptionId).setError(error));
    }

    void flush() {
        if (events.isEmpty()) {
            return;
        }
        var response = new PayloadResponse(
                SubscribeResponse.newBuilder().addAllEvents(events).build(), List.copyOf(payloads));
        events.clear();
        payloads.clear();
        payloadBytes = 0;
        sink.accept(response);
    }

    private void addEvent(SubscriptionEvent.Builder event) {
        events.add(event.build());
        if (events.size() == ProtocolLimits.MAX_BATCH_ITEMS || payloadBytes >= ProtocolLimits.MAX_READ_RESPONSE_BYTES) {
            flush();
        }
    }
}
