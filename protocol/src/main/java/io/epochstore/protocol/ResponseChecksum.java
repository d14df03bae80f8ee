package io.epochstore.protocol;

import io.epochstore.protocol.v1.PrefixDiscovery;
import io.epochstore.protocol.v1.PrefixEvent;
import io.epochstore.protocol.v1.PrefixResponseOrBuilder;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SubscriptionEvent;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/** The CRC32C of a response with segment data: first of the fields that locate the data, and then of the data. Not thread-safe. */
public final class ResponseChecksum {
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer fields = ByteBuffer.allocate(3 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);

    /** Returns the checksum of the fields of {@code response}, to which the caller adds the data. */
    public static ResponseChecksum startRead(ReadResponse response) {
        var result = new ResponseChecksum();
        result.addData(result.fields
                .putLong(response.getOffset())
                .putLong(response.getEndOffset())
                .flip());
        return result;
    }

    /** Returns the checksum of {@code events}, to which the caller adds their payload. */
    public static ResponseChecksum startEvents(List<SubscriptionEvent> events) {
        var result = new ResponseChecksum();
        for (SubscriptionEvent event : events) {
            if (!event.hasError()) {
                result.addEvent(event.getSubscriptionId(), event.getOffset(), event.getLength());
            }
        }
        return result;
    }

    /** Returns the checksum of the fields of {@code response}, to which the caller adds the payload. */
    public static ResponseChecksum startPrefix(PrefixResponseOrBuilder response) {
        var result = new ResponseChecksum();
        for (PrefixDiscovery discovery : response.getDiscoveriesList()) {
            result.addNumber(discovery.getSegmentId());
            result.addNumber(discovery.getOffset());
            result.addData(ByteBuffer.wrap(discovery.getNameBytes().toByteArray()));
        }
        result.addNumber(response.getDiscoveryMark());
        for (int index = 0; index < response.getSegmentIdsCount(); index++) {
            result.addEvent(response.getSegmentIds(index), response.getOffsets(index), response.getLengths(index));
        }
        for (PrefixEvent event : response.getEventsList()) {
            result.addNumber(event.getKindValue());
            result.addEvent(
                    event.getSegmentId(), event.getOffset(), event.getError().getReasonValue());
        }
        if (response.getSessionId() != 0) {
            result.addNumber(response.getSessionId());
        }
        return result;
    }

    private void addNumber(long value) {
        addData(fields.clear().putLong(value).flip());
    }

    /** Adds an event that has no error. */
    public void addEvent(long subscriptionId, long offset, int length) {
        addData(fields.clear()
                .putLong(subscriptionId)
                .putLong(offset)
                .putLong(length)
                .flip());
    }

    /** Consumes {@code data}. */
    public void addData(ByteBuffer data) {
        checksum.update(data);
    }

    /** Leaves the indexes of {@code source} unchanged. */
    public void addData(ByteBuf source, int index, int length) {
        for (ByteBuffer component : source.nioBuffers(index, length)) {
            addData(component);
        }
    }

    public int getValue() {
        return (int) checksum.getValue();
    }
}
