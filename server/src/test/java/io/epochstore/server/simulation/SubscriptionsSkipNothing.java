package io.epochstore.server.simulation;

import com.google.protobuf.ByteString;
import io.epochstore.server.simulation.History.Call;
import io.epochstore.server.simulation.History.Delivery;
import io.epochstore.server.simulation.History.Tail;

/**
 * A listener receives the segment's bytes without a gap or an overlap, up to the end of the sealed segment. Only a close or
 * the listener's own exception ends its subscription earlier.
 */
final class SubscriptionsSkipNothing implements Invariant {
    @Override
    public void checkHistory(History history) {
        for (Tail tail : history.getEvents(Tail.class)) {
            SegmentContent content = history.getFinalContent(tail.segmentId());
            Call<Long> call = tail.completion();
            long offset = tail.startOffset();
            for (Delivery delivery : tail.deliveries()) {
                require(
                        delivery.offset() == offset,
                        "%s delivered offset %d instead of %d",
                        call,
                        delivery.offset(),
                        offset);
                ByteString data = delivery.data();
                require(
                        data.equals(content.getRange(offset, data.size())),
                        "%s delivered wrong bytes at offset %d",
                        call,
                        offset);
                offset += data.size();
            }
            int deliveryCount = tail.deliveries().size();
            require(deliveryCount <= tail.failingDeliveryCount(), "%s called its listener after its exception", call);
            if (deliveryCount == tail.failingDeliveryCount()) {
                require(tail.closed() || call.failure != null, "%s did not report its listener's exception", call);
            } else {
                require(
                        call.result == null || call.result == offset,
                        "%s returned offset %s instead of %d",
                        call,
                        call.result,
                        offset);
                require(
                        tail.closed() || (call.result != null && offset == content.getLength()),
                        "%s ended at offset %d of %d",
                        call,
                        offset,
                        content.getLength());
            }
        }
    }
}
