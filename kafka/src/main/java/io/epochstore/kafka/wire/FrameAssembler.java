package io.epochstore.kafka.wire;

import io.epochstore.kafka.batch.ChargedMemory;
import io.epochstore.server.memory.EvictingBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's input into request frames, each in one buffer that is charged before it is allocated. Confined to the
 * connection's event loop.
 */
final class FrameAssembler {
    /** A frame is fast if this much of it arrives within {@link #SPEED_TEST_DURATION}. It may then use the room that slow ones leave. */
    private static final int SPEED_TEST_BYTES = 512 << 10;

    private static final Duration SPEED_TEST_DURATION = Duration.ofMillis(300);

    /** The test of a smaller frame would retain a large part of what its reservation needs. */
    static final int MIN_SPEED_TESTED_FRAME_BYTES = 4 * SPEED_TEST_BYTES;

    /** A request whose buffer is complete. */
    record Frame(RequestPrefix prefix, ByteBuf bytes, ChargedMemory memory) {}

    private final Function<RequestPrefix, ChargedMemory> selectMemory;
    private final Deque<ByteBuf> input = new ArrayDeque<>();
    private final ByteBuffer prefixBytes = ByteBuffer.allocate(RequestPrefix.PREFIX_BYTES);
    private @Nullable Frame partialFrame;
    private boolean awaitingMemory;
    private @Nullable Long speedTestStartNanos;
    private boolean isSpeedTestRunning;
    private boolean isFast;

    /** {@code selectMemory} may throw to refuse a request. */
    FrameAssembler(Function<RequestPrefix, ChargedMemory> selectMemory) {
        this.selectMemory = selectMemory;
    }

    /** Takes ownership of {@code bytes}. */
    void addInput(ByteBuf bytes) {
        input.addLast(bytes);
    }

    /** Returns the bytes that the incomplete frame still needs, or 0 if none has started. */
    int getMissingBytes() {
        return partialFrame == null ? 0 : partialFrame.bytes().writableBytes();
    }

    /** Replaces a partly consumed socket buffer by a copy of its rest, and returns the size of all that remain. */
    long compactInput(ByteBufAllocator allocator) {
        if (hasInput() && input.getFirst().readableBytes() < input.getFirst().capacity() / 2) {
            ByteBuf rest = input.removeFirst();
            input.addFirst(allocator.directBuffer(rest.readableBytes()).writeBytes(rest));
            rest.release();
        }
        return input.stream().mapToLong(ByteBuf::capacity).sum();
    }

    /** Returns whether the latest {@link #pollFrame} found no room in the budget. */
    boolean isAwaitingMemory() {
        return awaitingMemory;
    }

    /** Returns whether further input may prove that the frame which awaits memory is fast. */
    boolean isSpeedTestRunning() {
        return isSpeedTestRunning;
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
        awaitingMemory = !tryReserveFrame(prefix, memory.account());
        if (awaitingMemory) {
            return null;
        }
        ByteBuf bytes = memory.allocator().directBuffer(prefix.sizeBytes(), prefix.sizeBytes());
        bytes.writeBytes(prefixBytes.position(Integer.BYTES));
        prefixBytes.clear();
        speedTestStartNanos = null;
        isFast = false;
        return new Frame(prefix, bytes, memory);
    }

    /**
     * A frame behind unconsumed ones takes only spare memory. Those are released without further input, but a failed reservation would count
     * them as part of a deadlock, and the budget would evict paused connections.
     */
    private boolean tryReserveFrame(RequestPrefix prefix, EvictingBudget.Account account) {
        isSpeedTestRunning = false;
        if (!prefix.api().isHandshake() && account.getChargedBytes() > 0) {
            return account.tryChargeSpare(prefix.sizeBytes());
        }
        if (!isFast && account.tryReserveForSlowTransfer(prefix.sizeBytes())) {
            return true;
        }
        if (!isFast && prefix.sizeBytes() >= MIN_SPEED_TESTED_FRAME_BYTES) {
            updateSpeedTest(account.getStallClockNanos());
        }
        return isFast && account.tryReserve(prefix.sizeBytes());
    }

    private void updateSpeedTest(long nowNanos) {
        if (speedTestStartNanos == null) {
            speedTestStartNanos = nowNanos;
        }
        if (nowNanos - speedTestStartNanos <= SPEED_TEST_DURATION.toNanos()) {
            isFast = input.stream().mapToLong(ByteBuf::readableBytes).sum() >= SPEED_TEST_BYTES;
            isSpeedTestRunning = !isFast;
        }
    }

    /** Releases the consumed buffers first. */
    private boolean hasInput() {
        while (!input.isEmpty() && !input.getFirst().isReadable()) {
            input.removeFirst().release();
        }
        return !input.isEmpty();
    }
}
