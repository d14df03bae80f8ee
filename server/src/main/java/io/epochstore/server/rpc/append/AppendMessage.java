package io.epochstore.server.rpc.append;

import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.AppendRequest;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The appends of one request, on any transport, as the records of {@link AppendColumns}. It borrows its buffers.
 *
 * @param records has the first record at index 0
 * @param payloads positioned at the first payload. Its readable bytes are the sum of the records' lengths
 */
record AppendMessage(
        ImmutableLongArray requestIds, ByteBuf records, ByteBuf payloads, List<AppendAnnotation> annotations) {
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
        List<AppendAnnotation> annotations = List.of();
        long trailerBytes = body.readableBytes() - totalLength;
        if (trailerBytes > 0 && trailerBytes <= ProtocolLimits.MAX_ANNOTATION_BYTES) {
            annotations = readAnnotations(body.nioBuffer(body.readerIndex() + (int) totalLength, (int) trailerBytes));
            body = annotations.isEmpty() ? body : body.readSlice((int) totalLength);
        }
        Status status = checkPayloadSize(totalLength, body.readableBytes());
        if (status.isOk()) {
            status = checkAnnotations(annotations, count);
        }
        if (!status.isOk()) {
            throw status.asRuntimeException();
        }
        return new AppendMessage(requestIds.build(), records, body, annotations);
    }

    /** Returns an empty list if {@code trailer} is not an {@link AppendRequest} with annotations. */
    private static List<AppendAnnotation> readAnnotations(ByteBuffer trailer) {
        try {
            return AppendRequest.parseFrom(trailer).getAnnotationsList();
        } catch (InvalidProtocolBufferException _) {
            return List.of();
        }
    }

    static Status checkAnnotations(List<AppendAnnotation> annotations, int appendCount) {
        int minIndex = 0;
        for (AppendAnnotation annotation : annotations) {
            if (annotation.getAppendIndex() < minIndex || annotation.getAppendIndex() >= appendCount) {
                return Status.INVALID_ARGUMENT.withDescription("append_index %d is outside the range %d to %d"
                        .formatted(annotation.getAppendIndex(), minIndex, appendCount - 1));
            }
            minIndex = annotation.getAppendIndex() + 1;
        }
        return Status.OK;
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
