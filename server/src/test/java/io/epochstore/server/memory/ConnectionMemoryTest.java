package io.epochstore.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionMemoryTest {
    private final ListenerBudgets budgets = ListenerBudgets.create(() -> 0);
    private final List<String> evictedNames = new ArrayList<>();

    @Test
    void anonymousConnectionsOfOneAddressEvictOnlyEachOther() {
        openConnection("other", "127.0.0.2");

        for (int index = 0; index < 3000; index++) {
            openConnection("connection " + index, "127.0.0.1");
        }

        assertThat(evictedNames).startsWith("connection 0", "connection 1").doesNotContain("other");
    }

    private void openConnection(String name, String host) {
        var connection = new ConnectionMemory(budgets, InetAddress.ofLiteral(host), () -> evictedNames.add(name));
        assertThat(connection.tryOpen()).isTrue();
    }
}
