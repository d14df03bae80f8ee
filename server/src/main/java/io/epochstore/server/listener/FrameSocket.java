package io.epochstore.server.listener;

import io.epochstore.runtime.Cancellable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The byte stream under a {@link FrameConnection}. Only {@link #execute} and {@link #getAllocator} are thread-safe. */
public interface FrameSocket extends Executor {
    /** Runs {@code task} after the current one, in order with the socket's events. */
    @Override
    void execute(Runnable task);

    /** Does what {@link #execute} does after {@code delay}. A task may still run after its cancellation. */
    Cancellable schedule(Duration delay, Runnable task);

    long nanoTime();

    ByteBufAllocator getAllocator();

    @Nullable
    SSLSession getTlsSession();

    @Nullable
    SocketAddress getRemoteAddress();

    /** Releases {@code bytes}, and runs {@code onWritten}, possibly within this call, once they have left the process. */
    void write(ByteBuf bytes, Runnable onWritten);

    /** Some input may still follow a call with false. */
    void setReading(boolean reading);

    /** Lets input wait for the node's next commit tick. */
    void readOnTick();

    /** Discards unsent bytes. Idempotent. */
    void close();
}
