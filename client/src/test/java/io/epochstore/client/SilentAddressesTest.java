package io.epochstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Most known addresses neither answer nor refuse a connection, as after the loss of their machines. */
class SilentAddressesTest extends ScriptedClusterFixture {
    private static final int SILENT_ADDRESS_COUNT = 57;

    private final List<ServerSocket> silentListeners = new ArrayList<>();

    @AfterEach
    void closeListeners() throws Exception {
        for (ServerSocket listener : silentListeners) {
            listener.close();
        }
    }

    @Test
    void findsTheOnlyResponsiveNodeWithinTheRecoveryBound() throws Exception {
        var replacement = new ScriptedNode("cluster");
        replacement.addMember(replacement);
        List<String> addresses = new ArrayList<>(List.of(nodeA.getAddress(), nodeB.getAddress()));
        for (int index = 0; index < SILENT_ADDRESS_COUNT; index++) {
            var listener = new ServerSocket(0, 0, InetAddresses.forString("127.0.0.1"));
            silentListeners.add(listener);
            addresses.add("127.0.0.1:" + listener.getLocalPort());
        }
        addresses.add(replacement.getAddress());
        reconnectClient(new ClientConfig(addresses));
        SegmentWriter writer = openWriter(nodeA, SEGMENT_ID);

        List<ScriptedNode> failedNodes = nodes;
        nodes = List.of(replacement);
        failedNodes.forEach(ScriptedNode::close);
        publishRoute(replacement.createRoute(0, 2, true));
        long startNanos = System.nanoTime();
        var result = writer.append(PAYLOAD);

        replacement.takeAppend().acknowledge(5);
        assertThat(result.join().offset()).isEqualTo(5);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(30));
    }
}
