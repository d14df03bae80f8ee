package io.epochstore.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * Checks the preface of a byte stream, and splits the rest into frames. A body that arrives within one input buffer is not
 * copied. Any other is assembled in a buffer of its own, so the decoder never retains its input. Not thread-safe.
 */
public final class FrameDecoder implements AutoCloseable {
    /** An incomplete body occupies at most this multiple of its received bytes, whatever length its header declares. */
    private static final int GROWTH_FACTOR = 8;

    private final Listener listener;
    private int prefaceBytes;
    private int headerBytes;
    private long header;
    private ByteBuf partialBody = Unpooled.EMPTY_BUFFER;

    /** Each method may throw, after which the decoder must be closed. */
    public interface Listener {
        /** Must throw unless such a frame is acceptable, which one of 2 GiB or more never is. */
        void checkHeader(FrameType type, long bodyBytes);

        /** Returns whether an incomplete body of {@code bodyBytes} may grow to {@code receivedBytes} now. */
        default boolean admitBody(int bodyBytes, int receivedBytes) {
            return true;
        }

        /** Returns an empty buffer for an incomplete body. It replaces any earlier one of that body, and may be as small as the admitted bytes. */
        ByteBuf allocateBody(int capacityBytes);

        /** {@code body} is valid during the call, unless the listener retains it. */
        void onFrame(FrameType type, ByteBuf body);
    }

    public FrameDecoder(Listener listener) {
        this.listener = listener;
    }

    /**
     * Consumes {@code input} up to the end of the next frame, or all of it if that frame is incomplete. Bytes that
     * {@link Listener#admitBody} defers stay in {@code input}.
     *
     * @throws io.grpc.StatusRuntimeException if the stream is malformed
     */
    public void decodeFrame(ByteBuf input) {
        if (!readPreface(input) || !readHeader(input)) {
            return;
        }
        int bodyBytes = (int) header;
        if (!partialBody.isReadable() && input.readableBytes() >= bodyBytes) {
            deliverFrame(input.readSlice(bodyBytes));
            return;
        }
        int length = Math.min(input.readableBytes(), bodyBytes - partialBody.readableBytes());
        if (!listener.admitBody(bodyBytes, partialBody.readableBytes() + length)) {
            return;
        }
        if (length > partialBody.writableBytes()) {
            long capacityBytes = (long) GROWTH_FACTOR * (partialBody.readableBytes() + length);
            ByteBuf larger = listener.allocateBody((int) Math.min(bodyBytes, capacityBytes));
            larger.writeBytes(partialBody);
            partialBody.release();
            partialBody = larger;
        }
        partialBody.writeBytes(input, length);
        if (partialBody.readableBytes() == bodyBytes) {
            ByteBuf body = partialBody;
            partialBody = Unpooled.EMPTY_BUFFER;
            try {
                deliverFrame(body);
            } finally {
                body.release();
            }
        }
    }

    public boolean hasIncompleteFrame() {
        return headerBytes > 0;
    }

    /** Releases an incomplete body. Idempotent. */
    @Override
    public void close() {
        partialBody.release();
        partialBody = Unpooled.EMPTY_BUFFER;
    }

    private boolean readPreface(ByteBuf input) {
        while (prefaceBytes < FrameFormat.PREFACE.size() && input.isReadable()) {
            if (input.readByte() != FrameFormat.PREFACE.byteAt(prefaceBytes++)) {
                throw FrameFormat.createViolation(
                        "the connection does not start with the preface of " + FrameFormat.APPLICATION_PROTOCOL);
            }
        }
        return prefaceBytes == FrameFormat.PREFACE.size();
    }

    private boolean readHeader(ByteBuf input) {
        while (headerBytes < FrameFormat.HEADER_BYTES && input.isReadable()) {
            header |= (long) input.readUnsignedByte() << (Byte.SIZE * headerBytes);
            if (++headerBytes == FrameFormat.HEADER_BYTES) {
                listener.checkHeader(getType(), Integer.toUnsignedLong((int) header));
            }
        }
        return headerBytes == FrameFormat.HEADER_BYTES;
    }

    private FrameType getType() {
        return FrameType.fromCode((int) (header >>> Integer.SIZE));
    }

    private void deliverFrame(ByteBuf body) {
        FrameType type = getType();
        header = 0;
        headerBytes = 0;
        listener.onFrame(type, body);
    }
}
