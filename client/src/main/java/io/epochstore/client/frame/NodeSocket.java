package io.epochstore.client.frame;

import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A byte stream to a node. Thread-safe. */
public interface NodeSocket {
    /** Starts to connect. {@code method} is the call for which the socket obtains credentials. */
    void connect(MethodDescriptor<?, ?> method, Listener listener);

    /**
     * Sends and releases the result of {@code encoder}, and then runs {@code onWritten}. Both run on any thread. The socket must
     * have connected.
     */
    void write(Function<ByteBufAllocator, ByteBuf> encoder, Runnable onWritten);

    /** Discards unsent bytes. Idempotent. */
    void close();

    /** Receives the events of a socket, one at a time, on any thread. */
    interface Listener {
        /** {@code authorization} is the value of the header of that name, if the credentials have one. */
        void onConnect(@Nullable String authorization);

        /** {@code bytes} are valid only during the call. */
        void onInput(ByteBuf bytes);

        /** The last event. {@code reached} states that something accepted the TCP connection. */
        void onClose(Throwable cause, boolean reached);
    }
}
