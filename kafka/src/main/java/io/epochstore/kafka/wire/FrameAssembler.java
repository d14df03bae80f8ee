package io.epochstore.kafka.wire;

import io.epochstore.kafka.batch.ChargedMemory;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's input into request frames, each in one buffer that is charged before it is allocated. Confined to the
 * connection's event loop.
 */
final class FrameAssembler {
    /** A request whose buffer is complete. */
    record Frame(RequestPrefix prefix, ByteBuf bytes, ChargedMemory memory) {}

    private final Function<RequestPrefix, ChargedMemory> selectMemory;
    private final Deque<ByteBuf> input = new ArrayDeque<>();
    private final ByteBuffer prefixBytes = ByteBuffer.allocate(RequestPrefix.PREFIX_BYTES);
    private @Nullable Frame partialFrame;
    private boolean awaitingMemory;

    /** {@code selectMemory} may throw to refuse a request. */
    FrameAssembler(Function<RequestPrefix, ChargedMemory> selectMemory) {
        this.selectMemory = selectMemory;
    }

    /** Takes ownership of {@code bytes}. */
    void addInput(ByteBuf bytes) {
        input.addLast(bytes);
    }

    /** Returns the size of the socket buffers that are not yet consumed. */
    long getRetainedInputBytes() {
        return input.stream().mapToLong(ByteBuf::capacity).sum();
    }

    /** Returns whether the latest {@link #pollFrame} found no room in the budget. */
    boolean isAwaitingMemory() {
        return awaitingMemory;
    }

    /** Returns the next frame, which the caller releases to its memory, or null if it needs more input or memory. */
    @Nullable
    Frame pollFrame() {
        if (partialFrame == null) {
            partialFrame = startFrame();
        }
        Frame frame = partialFrame;
        if (frame == null) {
            return null;
        }
        while (frame.bytes().isWritable() && hasInput()) {
            int length =
                    Math.min(frame.bytes().writableBytes(), input.getFirst().readableBytes());
            frame.bytes().writeBytes(input.getFirst(), length);
            frame.memory().account().recordTransfer(length);
        }
        if (frame.bytes().isWritable()) {
            return null;
        }
        partialFrame = null;
        return frame;
    }

    /** Idempotent. */
    void close() {
        input.forEach(ByteBuf::release);
        input.clear();
        prefixBytes.clear();
        if (partialFrame != null) {
            partialFrame.memory().releaseBuffer(partialFrame.bytes());
            partialFrame = null;
        }
    }

    private @Nullable Frame startFrame() {
        while (prefixBytes.hasRemaining() && hasInput()) {
            prefixBytes.put(input.getFirst().readByte());
        }
        if (prefixBytes.hasRemaining()) {
            return null;
        }
        RequestPrefix prefix = RequestPrefix.decode(ByteBuffer.wrap(prefixBytes.array()));
        ChargedMemory memory = selectMemory.apply(prefix);
        awaitingMemory = !memory.account().tryReserve(prefix.sizeBytes());
        if (awaitingMemory) {
            return null;
        }
        ByteBuf bytes = memory.allocator().directBuffer(prefix.sizeBytes(), prefix.sizeBytes());
        bytes.writeBytes(prefixBytes.position(Integer.BYTES));
        prefixBytes.clear();
        return new Frame(prefix, bytes, memory);
    }

    /** Releases the consumed buffers first. */
    private boolean hasInput() {
        while (!input.isEmpty() && !input.getFirst().isReadable()) {
            input.removeFirst().release();
        }
        return !input.isEmpty();
    }
}
