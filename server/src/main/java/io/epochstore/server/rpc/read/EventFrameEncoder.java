package io.epochstore.server.rpc.read;

import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.ResponseChecksum;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.SubscribeResponse;
import io.epochstore.server.listener.FrameCall;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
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
            frame.addPayload(source, index + position, partBytes);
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
        frame.addRecord(subscriptionId, offset, length, errorBytes);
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
        private static final int RECORD_BYTES = FrameFormat.EVENT_RECORD_BYTES;
        private static final VarHandle LONG_VIEW =
                MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

        byte[] records = new byte[INITIAL_EVENT_CAPACITY * RECORD_BYTES];

        // One element for each event. Only one with data has a source.
        @Nullable
        ByteBuf[] sources = new ByteBuf[INITIAL_EVENT_CAPACITY];

        int[] sourceIndexes = new int[INITIAL_EVENT_CAPACITY];

        final ByteArrayOutputStream errors = new ByteArrayOutputStream(0);
        final SubscribeResponse.Builder trailer = SubscribeResponse.newBuilder();
        int eventCount;
        int payloadBytes;

        void addRecord(long subscriptionId, long offset, int length, int errorBytes) {
            if (eventCount == sources.length) {
                records = Arrays.copyOf(records, 4 * eventCount * RECORD_BYTES);
                sources = Arrays.copyOf(sources, 4 * eventCount);
                sourceIndexes = Arrays.copyOf(sourceIndexes, 4 * eventCount);
            }
            int position = eventCount++ * RECORD_BYTES;
            LONG_VIEW.set(records, position, subscriptionId);
            LONG_VIEW.set(records, position + Long.BYTES, offset);
            LONG_VIEW.set(records, position + 2 * Long.BYTES, ((long) errorBytes << Integer.SIZE) | length);
        }

        /** Adds the data of the last record. */
        void addPayload(ByteBuf source, int index, int length) {
            sources[eventCount - 1] = source;
            sourceIndexes[eventCount - 1] = index;
            payloadBytes += length;
        }

        ByteBuf encode(FrameCall call) {
            int bodyBytes = Integer.BYTES + eventCount * FrameFormat.EVENT_RECORD_BYTES + errors.size() + payloadBytes;
            byte[] trailerBytes = trailer.build().toByteArray();
            ByteBuf frame = call.acceptsChecksums()
                    ? call.allocateResponse(2 * Integer.BYTES + bodyBytes + trailerBytes.length)
                            .writeIntLE(FrameFormat.CHECKSUM_MARKER)
                            .writeIntLE(0)
                    : call.allocateResponse(bodyBytes);
            frame.writeIntLE(eventCount);
            frame.writeBytes(records, 0, eventCount * RECORD_BYTES).writeBytes(errors.toByteArray());
            for (int index = 0; index < eventCount; index++) {
                ByteBuf source = sources[index];
                if (source != null) {
                    frame.writeBytes(source, sourceIndexes[index], (int) getSizes(index));
                }
            }
            if (call.acceptsChecksums()) {
                ResponseChecksum checksum = computeRecordChecksum();
                // The copy is contiguous and in the processor's cache.
                checksum.addData(frame, frame.writerIndex() - payloadBytes, payloadBytes);
                frame.setIntLE(frame.writerIndex() - bodyBytes - Integer.BYTES, checksum.getValue());
            }
            return frame.writeBytes(trailerBytes);
        }

        /** Returns the size of an event's error in the high half, and the length of its data in the low one. */
        private long getSizes(int index) {
            return (long) LONG_VIEW.get(records, index * RECORD_BYTES + 2 * Long.BYTES);
        }

        /** The record of an event without an error is what {@link ResponseChecksum#addEvent} adds, so a run of them takes one call. */
        private ResponseChecksum computeRecordChecksum() {
            var checksum = new ResponseChecksum();
            for (int firstIndex = 0, index = 0; index <= eventCount; index++) {
                if (index == eventCount || getSizes(index) >>> Integer.SIZE != 0) {
                    checksum.addData(
                            ByteBuffer.wrap(records, firstIndex * RECORD_BYTES, (index - firstIndex) * RECORD_BYTES));
                    firstIndex = index + 1;
                }
            }
            return checksum;
        }
    }
}
