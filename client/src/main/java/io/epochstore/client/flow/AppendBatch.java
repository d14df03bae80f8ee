package io.epochstore.client.flow;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendAnnotation;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import java.util.ArrayList;
import java.util.List;

/** Builds one append message. The payloads are joined without a copy. Not thread-safe. */
public final class AppendBatch {
    /** Only a message with a single append is larger. Netty does not pool a buffer above 1 MiB. */
    private static final int MAX_PAYLOAD_BYTES = 384 << 10;

    /** The tag, length and append index of an annotation. */
    private static final int MAX_ANNOTATION_OVERHEAD_BYTES = 8;

    private final AppendRequest.Builder request = AppendRequest.newBuilder();
    private final List<ByteString> payloads = new ArrayList<>();
    private int payloadBytes;
    private int annotationBytes;

    public boolean isEmpty() {
        return payloads.isEmpty();
    }

    public boolean hasRoom(int sizeBytes, AppendAnnotation annotation) {
        return isEmpty()
                || (payloads.size() < ProtocolLimits.MAX_BATCH_ITEMS
                        && payloadBytes + sizeBytes <= MAX_PAYLOAD_BYTES
                        && annotationBytes + computeMaxBytes(annotation) <= ProtocolLimits.MAX_ANNOTATION_BYTES);
    }

    public void addAppend(AppendHeader header, ByteString payload, AppendAnnotation annotation) {
        if (annotation.getSerializedSize() > 0) {
            request.addAnnotations(annotation.toBuilder().setAppendIndex(payloads.size()));
            annotationBytes += computeMaxBytes(annotation);
        }
        request.addAppends(header);
        payloads.add(payload);
        payloadBytes += payload.size();
    }

    public AppendRequest toRequest() {
        return request.setPayload(ByteString.copyFrom(payloads)).build();
    }

    private static int computeMaxBytes(AppendAnnotation annotation) {
        return MAX_ANNOTATION_OVERHEAD_BYTES + annotation.getSerializedSize();
    }
}
