package io.epochstore.server.simulation;

import com.google.common.net.HostAndPort;
import io.epochstore.client.frame.NodeSocket;
import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import io.epochstore.server.listener.FrameConnection;
import io.epochstore.server.listener.FrameSocket;
import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Both ends of a byte stream of the frame transport on a {@link Connection}. A write may arrive in two parts. */
final class SimulatedFrameSocket implements NodeSocket {
    private static final ByteBufAllocator ALLOCATOR =
            new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true);

    private final SimulatedCluster cluster;
    private final Endpoint client;
    private final Connection connection;
    private Consumer<ByteBuf> serverReceiver = _ -> {};

    SimulatedFrameSocket(SimulatedCluster cluster, Endpoint client, String address, Connection.Timeouts timeouts) {
        this.cluster = cluster;
        this.client = client;
        this.connection = cluster.getNetwork()
                .connect(client, HostAndPort.fromString(address).getHost(), timeouts);
    }

    @Override
    public void connect(MethodDescriptor<?, ?> method, Listener listener) {
        CompletableFuture<Endpoint> handshake = connection.getHandshake();
        var _ = connection.getClientSocket().addCloseListener(cause -> listener.onClose(cause, handshake.isDone()));
        Futures.addListener(handshake, () -> {
            connection.getClientSocket().send(() -> acceptConnection(handshake.resultNow(), listener));
            listener.onConnect(null);
        });
    }

    @Override
    public void write(Function<ByteBufAllocator, ByteBuf> encoder, Runnable onWritten) {
        sendBytes(connection.getClientSocket(), encoder.apply(ALLOCATOR), part -> serverReceiver.accept(part));
        connection.getClientSocket().execute(onWritten);
    }

    @Override
    public void close() {
        connection.getClientSocket().close();
    }

    private void acceptConnection(Endpoint server, Listener clientListener) {
        FrameConnection frames =
                cluster.getNode(server.host()).acceptFrames(client, new ServerEnd(server, clientListener));
        serverReceiver = frames::onInput;
        var _ = connection.getServerSocket().addCloseListener(_ -> frames.onSocketClosed());
    }

    private void sendBytes(Connection.Socket sender, ByteBuf bytes, Consumer<ByteBuf> receiver) {
        int firstBytes = Math.min(bytes.readableBytes(), 1 + getRandom().nextInt(2 * bytes.readableBytes()));
        for (ByteBuf part : List.of(bytes.readSlice(firstBytes).copy(), bytes.copy())) {
            if (part.isReadable()) {
                sender.send(() -> {
                    receiver.accept(part);
                    part.release();
                });
            }
        }
        bytes.release();
    }

    private RandomGenerator getRandom() {
        return client.getEnvironment().random();
    }

    private final class ServerEnd implements FrameSocket {
        private final Endpoint server;
        private final Listener clientListener;
        private final SerialExecutor timers;

        ServerEnd(Endpoint server, Listener clientListener) {
            this.server = server;
            this.clientListener = clientListener;
            this.timers = server.getScheduler().newSerialExecutor();
        }

        @Override
        public void execute(Runnable task) {
            connection.getServerSocket().execute(task);
        }

        @Override
        public Cancellable schedule(Duration delay, Runnable task) {
            return timers.schedule(delay, () -> execute(task));
        }

        @Override
        public long nanoTime() {
            return server.getEnvironment().clock().nanoTime();
        }

        @Override
        public ByteBufAllocator getAllocator() {
            return ALLOCATOR;
        }

        @Override
        public @Nullable SSLSession getTlsSession() {
            return null;
        }

        @Override
        public @Nullable SocketAddress getRemoteAddress() {
            return null;
        }

        /** Some writes complete later, as on a full socket. */
        @Override
        public void write(ByteBuf bytes, Runnable onWritten) {
            sendBytes(connection.getServerSocket(), bytes, clientListener::onInput);
            if (getRandom().nextInt(8) == 0) {
                var _ = schedule(Duration.ofMillis(2), onWritten);
            } else {
                onWritten.run();
            }
        }

        /** The connection itself queues the input that follows a pause. */
        @Override
        public void setReading(boolean reading) {}

        @Override
        public void readOnTick() {}

        @Override
        public void close() {
            connection.getServerSocket().close();
        }
    }
}
