package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.client.call.ChannelPool;
import io.epochstore.client.call.Connection;
import io.epochstore.protocol.v1.ReadRequest;
import io.epochstore.protocol.v1.ReadResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChannelPoolTest {
    private final BlockingQueue<Runnable> handshakeTimeouts = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachSilentConnectionIsReplacedAtTheHandshakeTimeout(boolean tls) throws Exception {
        try (var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                var pool = new ChannelPool(
                        tls ? TlsChannelCredentials.create() : InsecureChannelCredentials.create(),
                        null,
                        handshakeTimeouts::add)) {
            CompletableFuture<Status> ready =
                    startCall(pool.prepareChannel(new Connection("127.0.0.1:" + listener.getLocalPort(), 1)));
            for (int attempt = 0; attempt < 3; attempt++) {
                try (Socket silent = listener.accept()) {
                    assertThat(silent.getInputStream().read()).isNotNegative();
                    handshakeTimeouts.take().run();
                    // Returns when the client has closed the connection.
                    silent.getInputStream().transferTo(OutputStream.nullOutputStream());
                }
            }
            assertThat(ready).isNotDone();
        }
    }

    @Test
    void handshakeTimeoutLeavesAnEstablishedConnectionOpen() throws Exception {
        try (var node = new ScriptedNode("cluster");
                var pool = new ChannelPool(InsecureChannelCredentials.create(), null, handshakeTimeouts::add)) {
            ManagedChannel channel = pool.prepareChannel(new Connection(node.getAddress(), 1));
            assertThat(startCall(channel).join()).isEqualTo(Status.OK);

            handshakeTimeouts.take().run();

            assertThat(channel.getState(/* requestConnection= */ false)).isEqualTo(ConnectivityState.READY);
        }
    }

    @Test
    void connectTimeoutEndsAfterTheSecondRetransmissionOfTheSyn() throws Exception {
        var eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var socket = new NioSocketChannel();
        try (var node = new ScriptedNode("cluster");
                var pool = new ChannelPool(InsecureChannelCredentials.create(), null)) {
            ManagedChannel channel = pool.configureChannel(node.getAddress())
                    .eventLoopGroup(eventLoops)
                    .channelFactory(() -> socket)
                    .build();
            channel.getState(/* requestConnection= */ true);
            ScriptedClusterFixture.waitUntil(socket::isActive);
            channel.shutdownNow();

            // Linux retransmits after 1, 3 and 7 seconds.
            assertThat(socket.config().getConnectTimeoutMillis()).isStrictlyBetween(3000, 7000);
        } finally {
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void pausedStreamRetainsOnlyItsOwnBytes() throws Exception {
        var allocator = new UnpooledByteBufAllocator(/* preferDirect= */ true);
        try (var node = new ScriptedNode("cluster");
                var pool = new ChannelPool(InsecureChannelCredentials.create(), null)) {
            ManagedChannel channel = pool.configureChannel(node.getAddress())
                    .withOption(ChannelOption.ALLOCATOR, allocator)
                    .build();
            try {
                var segments = SegmentServiceGrpc.newBlockingStub(channel);
                var active = segments.read(ReadRequest.getDefaultInstance());
                // A blocking call starts on a new connection only while a thread waits for it.
                var firstResponse = CompletableFuture.supplyAsync(active::next);
                var activeCall = node.reads.take();
                activeCall.respond(ReadResponse.getDefaultInstance());
                firstResponse.join();
                var paused = segments.read(ReadRequest.getDefaultInstance());
                var pausedCall = node.reads.take();

                for (int index = 0; index < 500; index++) {
                    pausedCall.respond(createReadResponse(1000));
                    activeCall.respond(createReadResponse(100_000));
                    active.next();
                }

                assertThat(allocator.metric().usedDirectMemory()
                                + allocator.metric().usedHeapMemory())
                        .isLessThan(4 << 20);
                pausedCall.complete(ReadResponse.getDefaultInstance());
                assertThat(paused).toIterable().hasSize(501);
            } finally {
                channel.shutdownNow();
            }
        }
    }

    private static ReadResponse createReadResponse(int dataBytes) {
        return ReadResponse.newBuilder()
                .setData(ByteString.copyFrom(new byte[dataBytes]))
                .build();
    }

    /** Returns {@code OK} once the call can send, or the status with which it ends before. */
    private static CompletableFuture<Status> startCall(ManagedChannel channel) {
        var ready = new CompletableFuture<Status>();
        channel.newCall(SegmentServiceGrpc.getAppendMethod(), CallOptions.DEFAULT)
                .start(
                        new ClientCall.Listener<>() {
                            @Override
                            public void onReady() {
                                ready.complete(Status.OK);
                            }

                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                ready.complete(status);
                            }
                        },
                        new Metadata());
        return ready;
    }
}
