package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.protocol.frame.FrameDecoder;
import io.epochstore.protocol.frame.FrameFormat;
import io.epochstore.protocol.frame.FrameType;
import io.epochstore.protocol.v1.CallClosure;
import io.epochstore.protocol.v1.CallOpening;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.runtime.Cancellable;
import io.epochstore.server.memory.ConnectionMemory;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.security.ListenerSecurity;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** A {@link FrameConnection} whose input, tasks, clock and socket buffer a test controls. */
public final class FakeFrameSocket implements FrameSocket {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(/* preferDirect= */ false);
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<ScheduledTask> timers = new ArrayList<>();
    private final List<Runnable> blockedWrites = new ArrayList<>();
    private final List<FrameType> sentTypes = new ArrayList<>();
    private final FrameDecoder outputDecoder = createOutputDecoder(sentTypes::add, code -> this.closeCode = code);
    private final ConnectionMemory memory;
    private final FrameConnection connection;
    private Status.@Nullable Code closeCode;
    private long nowNanos;
    private int writeCount;
    private boolean full;
    private boolean reading = true;
    private boolean closed;

    private record ScheduledTask(long dueNanos, Runnable task) {}

    public FakeFrameSocket(ListenerBudgets budgets, FrameMethod method) {
        memory = new ConnectionMemory(budgets, () -> execute(this::close));
        connection = new FrameConnection(
                this, memory, new SegmentGateway(ListenerSecurity.NONE, "cluster", budgets), List.of(method));
    }

    /** Returns an {@code Append} method whose handler passes each request to {@code requestHandler}. */
    public static FrameMethod createMethod(BiFunction<FrameCall, ByteBuf, CompletableFuture<?>> requestHandler) {
        return new FrameMethod(SegmentServiceGrpc.getAppendMethod(), call -> new FrameMethod.Handler() {
            @Override
            public CompletableFuture<?> onRequest(ByteBuf body) {
                return requestHandler.apply(call, body);
            }

            @Override
            public void onClose() {}
        });
    }

    /** Returns the preface, and the frame that opens an {@code Append} call. */
    public static ByteBuf encodeOpening(String clusterId) {
        CallOpening opening = CallOpening.newBuilder()
                .setMethodName(SegmentServiceGrpc.getAppendMethod().getFullMethodName())
                .setClusterId(clusterId)
                .build();
        return Unpooled.buffer()
                .writeBytes(FrameFormat.PREFACE.toByteArray())
                .writeBytes(encodeHeader(1, opening.getSerializedSize()))
                .writeBytes(opening.toByteArray());
    }

    public static ByteBuf encodeHeader(int typeCode, int bodyBytes) {
        return Unpooled.buffer().writeIntLE(bodyBytes).writeByte(typeCode);
    }

    /** Decodes a node's frames. {@code frameListener} gets all except the one that closes the call. */
    public static FrameDecoder createOutputDecoder(
            Consumer<FrameType> frameListener, Consumer<Status.Code> closeListener) {
        return new FrameDecoder(new OutputListener(frameListener, closeListener));
    }

    public void receive(ByteBuf input) {
        connection.onInput(input);
        runTasks();
    }

    void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    void advanceSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            timers.stream().filter(timer -> timer.dueNanos <= nowNanos).forEach(timer -> execute(timer.task));
            timers.removeIf(timer -> timer.dueNanos <= nowNanos);
            runTasks();
        }
    }

    void setFull(boolean newFull) {
        full = newFull;
        tasks.addAll(blockedWrites);
        blockedWrites.clear();
        runTasks();
    }

    public Status.@Nullable Code getCloseCode() {
        return closeCode;
    }

    List<FrameType> getSentTypes() {
        return sentTypes;
    }

    int getWriteCount() {
        return writeCount;
    }

    long getAllocatedBytes() {
        return allocator.metric().usedHeapMemory();
    }

    boolean isReading() {
        return reading;
    }

    boolean isClosed() {
        return closed;
    }

    /** Closes the socket, and checks that the connection has released its buffers. */
    public void disconnect() {
        close();
        runTasks();
        assertThat(getAllocatedBytes()).isZero();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        var timer = new ScheduledTask(nowNanos + delay.toNanos(), task);
        timers.add(timer);
        return () -> timers.remove(timer);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public ByteBufAllocator getAllocator() {
        return allocator;
    }

    @Override
    public @Nullable SSLSession getTlsSession() {
        return null;
    }

    @Override
    public @Nullable SocketAddress getRemoteAddress() {
        return null;
    }

    @Override
    public void write(ByteBuf bytes, Runnable onWritten) {
        writeCount++;
        while (bytes.isReadable()) {
            outputDecoder.decodeFrame(bytes);
        }
        bytes.release();
        if (full) {
            blockedWrites.add(onWritten);
        } else {
            onWritten.run();
        }
    }

    @Override
    public void setReading(boolean newReading) {
        reading = newReading;
    }

    @Override
    public void readOnTick() {}

    @Override
    public void close() {
        closed = true;
        memory.close();
        execute(connection::onSocketClosed);
    }

    private record OutputListener(Consumer<FrameType> frameListener, Consumer<Status.Code> closeListener)
            implements FrameDecoder.Listener {
        @Override
        public void checkHeader(FrameType type, long bodyBytes) {}

        @Override
        public ByteBuf allocateBody(int capacityBytes) {
            return Unpooled.buffer(capacityBytes);
        }

        @Override
        public void onFrame(FrameType type, ByteBuf body) {
            try {
                if (type == FrameType.CLOSE) {
                    closeListener.accept(Status.fromCodeValue(
                                    CallClosure.parseFrom(body.nioBuffer()).getStatusCode())
                            .getCode());
                } else {
                    frameListener.accept(type);
                }
            } catch (InvalidProtocolBufferException malformed) {
                throw new UncheckedIOException(malformed);
            }
        }
    }
}
