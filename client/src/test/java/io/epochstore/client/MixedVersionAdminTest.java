package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.AdminResponse;
import io.epochstore.protocol.v1.ErrorReason;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client gets its routes from node A, which has format 6 or lower. */
class MixedVersionAdminTest extends ScriptedClusterFixture {
    @BeforeEach
    void shortenRequestTimeout() {
        reconnectClient(createConfig().setRequestTimeout(Duration.ofSeconds(20)));
    }

    @Test
    void undrainGoesToANodeThatImplementsIt() {
        nodeC.formatVersion = 7;

        assertThat(client.getAdmin().undrainNode("node")).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void undrainIsRefusedIfNoNodeImplementsIt() {
        assertRefused(client.getAdmin().undrainNode("node"), ErrorReason.NODE_UNSUITABLE);
    }

    @Test
    void batchDrainGoesToANodeThatChecksTheWholeBatch() throws InterruptedException {
        nodeC.formatVersion = 7;

        CompletableFuture<Void> drain = client.getAdmin().drainNodes(List.of("first", "second"));

        for (int index = 0; index < 2; index++) {
            var exchange = nodeC.drains.poll(20, TimeUnit.SECONDS);
            assertThat(exchange).isNotNull();
            exchange.complete(AdminResponse.getDefaultInstance());
        }
        drain.join();
        assertThat(nodeA.drains).isEmpty();
    }
}
