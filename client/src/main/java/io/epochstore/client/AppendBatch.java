package io.epochstore.client;

import com.google.protobuf.ByteString;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.v1.AppendHeader;
import io.epochstore.protocol.v1.AppendRequest;
import java.util.ArrayList;
import java.util.List;

/** Builds one append message. The payloads are joined without a copy. Not thread-safe. */
final class AppendBatch {
    /** Only a message with a single append is larger. Netty does not pool a buffer above 1 MiB. */
    private static final int MAX_PAYLOAD_BYTES = 384 << 10;

    private final AppendRequest.Builder request = AppendRequest.newBuilder();
    private final List<ByteString> payloads = new ArrayList<>();
    private int payloadBytes;

    boolean isEmpty() {
        return payloads.isEmpty();
    }

    boolean hasRoom(int sizeBytes) {
        return isEmpty()
                || (payloads.size() < ProtocolLimits.MAX_BATCH_ITEMS && payloadBytes + sizeBytes <= MAX_PAYLOAD_BYTES);
    }

    void addAppend(AppendHeader header, ByteString payload) {
        request.addAppends(header);
        payloads.add(payload);
        payloadBytes += payload.size();
    }

    AppendRequest toRequest() {
        return request.setPayload(ByteString.copyFrom(payloads)).build();
    }
}
