package io.epochstore.server.rpc;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The only conversions between protobuf bytes and {@link ByteBuf}. Neither copies. */
final class Payloads {
    private Payloads() {}

    /** Returns a view of {@code bytes} that the caller releases and must not modify. */
    static ByteBuf toByteBuf(ByteString bytes) {
        // A read-only ByteBuffer would hide its array, and CRC32C would then copy every byte.
        var fragments = new FragmentCollector();
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, fragments);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return Unpooled.wrappedBuffer(fragments.buffers.toArray(ByteBuf[]::new));
    }

    /** Returns a view of {@code length} bytes from {@code index}, which is valid until {@code buffer} is released. */
    static ByteString toByteString(ByteBuf buffer, int index, int length) {
        return ByteString.copyFrom(Arrays.stream(buffer.nioBuffers(index, length))
                .map(UnsafeByteOperations::unsafeWrap)
                .toList());
    }

    /** Keeps the fragments that are passed as immutable, and copies the others. */
    private static final class FragmentCollector extends ByteOutput {
        private final List<ByteBuf> buffers = new ArrayList<>(1);

        @Override
        public void writeLazy(byte[] value, int offset, int length) {
            buffers.add(Unpooled.wrappedBuffer(value, offset, length));
        }

        @Override
        public void writeLazy(ByteBuffer value) {
            buffers.add(Unpooled.wrappedBuffer(value));
        }

        @Override
        public void write(byte value) {
            writeLazy(new byte[] {value}, 0, 1);
        }

        @Override
        public void write(byte[] value, int offset, int length) {
            buffers.add(Unpooled.copiedBuffer(value, offset, length));
        }

        @Override
        public void write(ByteBuffer value) {
            buffers.add(Unpooled.copiedBuffer(value));
        }
    }
}
