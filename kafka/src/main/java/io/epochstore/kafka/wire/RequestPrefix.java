package io.epochstore.kafka.wire;

import static java.util.Objects.requireNonNullElse;

import io.epochstore.protocol.ProtocolLimits;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Readable;

/**
 * The first fields of a request, which every version has at fixed positions.
 *
 * @param sizeBytes the size of the frame after its length field
 */
record RequestPrefix(int sizeBytes, SupportedApi api, short version, int correlationId) {
    /** With the length field. */
    static final int PREFIX_BYTES = 12;

    static final int MAX_REQUEST_BYTES = ProtocolLimits.MAX_MESSAGE_BYTES;
    static final int MAX_HANDSHAKE_BYTES = 8 << 10;

    /** Throws {@link ProtocolViolationException} for an unsupported or oversized request. */
    static RequestPrefix decode(ByteBuffer bytes) {
        int sizeBytes = bytes.getInt();
        short apiId = bytes.getShort();
        short version = bytes.getShort();
        SupportedApi api = SupportedApi.findById(apiId)
                // A client learns the versions from the refusal of its ApiVersions request.
                .filter(found -> found.supportsVersion(version) || found == SupportedApi.API_VERSIONS)
                .orElseThrow(() -> new ProtocolViolationException(
                        "version %d of API %d is not supported".formatted(version, apiId)));
        int maxBytes = api.isHandshake() ? MAX_HANDSHAKE_BYTES : MAX_REQUEST_BYTES;
        if (sizeBytes < PREFIX_BYTES - Integer.BYTES || sizeBytes > maxBytes) {
            throw new ProtocolViolationException(
                    "a request of %s states %d bytes; the limit is %d".formatted(api.getName(), sizeBytes, maxBytes));
        }
        return new RequestPrefix(sizeBytes, api, version, bytes.getInt());
    }

    /** Reads a whole frame: the header, and then the body. */
    <T extends ApiMessage> T parseBody(RequestReader reader, BiFunction<Readable, Short, T> parser) {
        try {
            reader.readHeader(api.getKey().requestHeaderVersion(version));
            return parser.apply(reader, version);
        } catch (ProtocolViolationException violation) {
            throw violation;
        } catch (RuntimeException failure) {
            throw new ProtocolViolationException("cannot parse a request of %s: %s"
                    .formatted(api.getName(), requireNonNullElse(failure.getMessage(), "it is truncated")));
        }
    }

    ByteBuf encodeResponse(ApiMessage body, IntFunction<ByteBuf> allocateBuffer) {
        return ResponseWriter.encodeFrame(
                api.getKey(), api.supportsVersion(version) ? version : 0, correlationId, body, allocateBuffer);
    }
}
