package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.memory.ListenerBudgets;
import io.epochstore.server.security.ListenerSecurity;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The selection of a plaintext connection's protocol, with a simulated clock. */
class ListenerProtocolsTest {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    private final EventLoopPool eventLoops = new EventLoopPool("test", 1);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final ChannelHandler grpcHandler = new SharableHandler();
    private final ChannelHandler extensionHandler = new SharableHandler();

    /** The selector removes gRPC's initializer and adds it again, which Netty permits only for a sharable handler. */
    @ChannelHandler.Sharable
    private static final class SharableHandler extends ChannelInboundHandlerAdapter {}

    @BeforeEach
    void acceptConnection() {
        ListenerBudgets budgets = ListenerBudgets.create(System::nanoTime);
        var protocols = new ListenerProtocols(
                ListenerSecurity.NONE,
                new SegmentGateway(ListenerSecurity.NONE, "cluster", budgets),
                List.of(),
                eventLoops);
        protocols.setExtension(new ExtensionProtocol() {
            @Override
            public ChannelHandler createHandler(ExtensionConnection connection) {
                return extensionHandler;
            }

            @Override
            public void close() {}
        });
        channel.pipeline().addLast(new ClientConnection(channel, budgets), grpcHandler);
        channel.freezeTime();
        protocols.installSelector(channel);
        channel.pipeline().fireChannelActive();
    }

    @AfterEach
    void closeConnection() {
        channel.finishAndReleaseAll();
        eventLoops.close();
    }

    /** A Kafka consumer can connect in one {@code poll} and send its first request in the next. */
    @Test
    void lateFirstByteSelectsTheExtension() {
        assertLateFirstByteSelects(0, extensionHandler);
    }

    @Test
    void lateFirstByteSelectsGrpc() {
        assertLateFirstByteSelects('P', grpcHandler);
    }

    @Test
    void connectionWithoutInputIsClosedAfterTheIdleTimeout() {
        advanceTime(IDLE_TIMEOUT);

        assertThat(channel.isOpen()).isFalse();
    }

    private void assertLateFirstByteSelects(int firstByte, ChannelHandler expectedHandler) {
        advanceTime(IDLE_TIMEOUT.minusSeconds(1));
        assertThat(channel.pipeline().toMap().values()).doesNotContain(grpcHandler, extensionHandler);

        channel.writeInbound(Unpooled.buffer().writeByte(firstByte));
        advanceTime(IDLE_TIMEOUT);

        assertThat(channel.pipeline().last()).isSameAs(expectedHandler);
        assertThat(channel.isOpen()).isTrue();
    }

    private void advanceTime(Duration duration) {
        channel.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
        channel.runPendingTasks();
    }
}
