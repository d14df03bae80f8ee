package io.epochstore.server.listener;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HandshakeSchedulerTest {
    private final Queue<Runnable> workerTasks = new ArrayDeque<>();
    private final HandshakeScheduler scheduler = new HandshakeScheduler(workerTasks::add, 2);
    private final List<EmbeddedChannel> channels = new ArrayList<>();
    private final List<String> servedHosts = new ArrayList<>();

    @Test
    void manyHandshakesOfOneAddressDoNotDelayThatOfAnother() {
        for (int index = 0; index < 100; index++) {
            startHandshake("127.0.0.1");
        }
        startHandshake("127.0.0.2");
        assertThat(workerTasks).hasSize(2);

        runAllSteps();

        assertThat(servedHosts).hasSize(101);
        assertThat(servedHosts.indexOf("127.0.0.2")).isEqualTo(3);
    }

    @Test
    void queuedStepsOfClosedConnectionsAreDropped() {
        for (int index = 0; index < 10; index++) {
            startHandshake("127.0.0.1");
        }
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        startHandshake("127.0.0.2");

        runAllSteps();

        assertThat(servedHosts).containsExactly("127.0.0.1", "127.0.0.1", "127.0.0.2");
    }

    private void startHandshake(String host) {
        var channel = new EmbeddedChannel() {
            @Override
            public SocketAddress remoteAddress() {
                return new InetSocketAddress(host, 1024 + channels.size());
            }
        };
        channels.add(channel);
        scheduler.createExecutor(channel).execute(() -> servedHosts.add(host));
    }

    private void runAllSteps() {
        while (!workerTasks.isEmpty()) {
            workerTasks.remove().run();
            channels.forEach(EmbeddedChannel::runPendingTasks);
        }
    }
}
