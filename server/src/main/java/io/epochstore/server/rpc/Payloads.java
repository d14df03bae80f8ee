package io.epochstore.server.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Converts a {@link ByteBuf} to protobuf bytes without a copy. */
final class Payloads {
    private Payloads() {}

    /** Returns a view of {@code length} bytes from {@code index}, which is valid until {@code buffer} is released. */
    static ByteString toByteString(ByteBuf buffer, int index, int length) {
        return ByteString.copyFrom(Arrays.stream(buffer.nioBuffers(index, length))
                .map(UnsafeByteOperations::unsafeWrap)
                .toList());
    }
}
