package io.epochstore.server.rpc.read;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.server.listener.FrameCall;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs subscription events into frames, with no object for an event. The data is copied once, since a slice would keep a whole
 * log chunk allocated while the client is slow. Not thread-safe.
 */
final class EventFrameEncoder implements SubscriptionSink {
    private static final int INITIAL_EVENT_CAPACITY = 32;

    private final FrameCall call;

    /** Null between commits, so that an idle stream holds no arrays. */
    private @Nullable PendingFrame pending;

    EventFrameEncoder(FrameCall call) {
        this.call = call;
    }

    @Override
    public void addData(long subscriptionId, long offset, ByteBuf source, int index, int length) {
        for (int position = 0; position < length; position += ProtocolLimits.MAX_READ_RESPONSE_BYTES) {
            int partBytes = Math.min(ProtocolLimits.MAX_READ_RESPONSE_BYTES, length - position);
            PendingFrame frame = addRecord(subscriptionId, offset + position, partBytes, 0);
            frame.sources.add(source);
            frame.sourceRanges.add(index + position).add(partBytes);
            frame.payloadBytes += partBytes;
            flushIfFull(frame);
        }
    }

    @Override
    public void addReceipt(Receipt receipt) {
        if (call.acceptsChecksums()) {
            getPendingFrame().trailer.addReceipts(receipt);
        }
    }

    @Override
    public void addEndOfSegment(long subscriptionId, long length) {
        flushIfFull(addRecord(subscriptionId, length, 0, 0));
    }

    @Override
    public void addError(long subscriptionId, ErrorDetail error) {
        PendingFrame frame = addRecord(subscriptionId, 0, 0, error.getSerializedSize());
        frame.errors.writeBytes(error.toByteArray());
        flushIfFull(frame);
    }

    @Override
    public void flush() {
        PendingFrame frame = pending;
        if (frame != null) {
            pending = null;
            call.sendFrame(frame.encode(call), frame.payloadBytes);
        }
    }

    @Override
    public boolean isDrained() {
        return call.isDrained();
    }

    @Override
    public void runWhenDrained(Runnable action) {
        call.runWhenDrained(action);
    }

    @Override
    public void abort(RuntimeException defect) {
        call.getControl().abortCall(defect);
    }

    private PendingFrame addRecord(long subscriptionId, long offset, int length, int errorBytes) {
        PendingFrame frame = getPendingFrame();
        if (errorBytes == 0) {
            frame.checksum.addEvent(subscriptionId, offset, length);
        }
        frame.eventCount++;
        frame.recordWords.add(subscriptionId).add(offset).add(((long) errorBytes << Integer.SIZE) | length);
        return frame;
    }

    private PendingFrame getPendingFrame() {
        if (pending == null) {
            pending = new PendingFrame();
        }
        return pending;
    }

    private void flushIfFull(PendingFrame frame) {
        if (frame.eventCount == ProtocolLimits.MAX_BATCH_ITEMS
                || frame.payloadBytes >= ProtocolLimits.MAX_READ_RESPONSE_BYTES) {
            flush();
        }
    }

    private static final class PendingFrame {
        /** Each record as three 64-bit words. */
        final ImmutableLongArray.Builder recordWords = ImmutableLongArray.builder(3 * INITIAL_EVENT_CAPACITY);

        final List<ByteBuf> sources = new ArrayList<>(INITIAL_EVENT_CAPACITY);

        /** An index and a length for each source. */
        final ImmutableIntArray.Builder sourceRanges = ImmutableIntArray.builder(2 * INITIAL_EVENT_CAPACITY);

        final ByteArrayOutputStream errors = new ByteArrayOutputStream(0);
        final ResponseChecksum checksum = new ResponseChecksum();
        final SubscribeResponse.Builder trailer = SubscribeResponse.newBuilder();
        int eventCount;
        int payloadBytes;

        ByteBuf encode(FrameCall call) {
            int bodyBytes = Integer.BYTES + eventCount * FrameFormat.EVENT_RECORD_BYTES + errors.size() + payloadBytes;
            byte[] trailerBytes = trailer.build().toByteArray();
            ByteBuf frame = call.acceptsChecksums()
                    ? call.allocateResponse(2 * Integer.BYTES + bodyBytes + trailerBytes.length)
                            .writeIntLE(FrameFormat.CHECKSUM_MARKER)
                            .writeIntLE(0)
                    : call.allocateResponse(bodyBytes);
            frame.writeIntLE(eventCount);
            recordWords.build().forEach(frame::writeLongLE);
            frame.writeBytes(errors.toByteArray());
            ImmutableIntArray ranges = sourceRanges.build();
            for (int index = 0; index < sources.size(); index++) {
                frame.writeBytes(sources.get(index), ranges.get(2 * index), ranges.get(2 * index + 1));
            }
            if (call.acceptsChecksums()) {
                // The copy is contiguous and in the processor's cache.
                checksum.addData(frame, frame.writerIndex() - payloadBytes, payloadBytes);
                frame.setIntLE(frame.writerIndex() - bodyBytes - Integer.BYTES, checksum.getValue());
            }
            return frame.writeBytes(trailerBytes);
        }
    }
}
