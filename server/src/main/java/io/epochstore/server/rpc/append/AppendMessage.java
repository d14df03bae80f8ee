package io.epochstore.server.rpc.append;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.frame.FrameFormat;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;

/**
 * The appends of one request, on any transport, as the records of {@link AppendColumns}. It borrows its buffers.
 *
 * @param records has the first record at index 0
 * @param payloads positioned at the first payload. Its readable bytes are the sum of the records' lengths
 */
record AppendMessage(ImmutableLongArray requestIds, ByteBuf records, ByteBuf payloads) {
    private static final int LENGTH_OFFSET = 56;

    /** Checks the body of a frame, and returns a view of it. */
    static AppendMessage decodeFrame(ByteBuf body) {
        int count = FrameFormat.readRecordCount(body, Long.BYTES + AppendColumns.RECORD_BYTES);
        ImmutableLongArray.Builder requestIds = ImmutableLongArray.builder(count);
        for (int index = 0; index < count; index++) {
            requestIds.add(body.readLongLE());
        }
        ByteBuf records = body.readSlice(count * AppendColumns.RECORD_BYTES);
        long totalLength = 0;
        for (int index = 0; index < count; index++) {
            totalLength += records.getUnsignedIntLE(index * AppendColumns.RECORD_BYTES + LENGTH_OFFSET);
        }
        Status status = checkPayloadSize(totalLength, body.readableBytes());
        if (!status.isOk()) {
            throw status.asRuntimeException();
        }
        return new AppendMessage(requestIds.build(), records, body);
    }

    static Status checkPayloadSize(long totalLength, int payloadBytes) {
        return totalLength == payloadBytes
                ? Status.OK
                : Status.INVALID_ARGUMENT.withDescription(
                        "the append lengths total " + totalLength + " bytes, but the payload has " + payloadBytes);
    }

    int getContainerId(int index) {
        return Routing.getContainerOfSegment(records.getLongLE(index * AppendColumns.RECORD_BYTES));
    }
}
