package io.epochstore.objectstore.http;

import static io.epochstore.objectstore.http.ConnectionGroup.PREFERRED_MAX_IN_FLIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionGroupTest {
    private final List<ConnectionGroup> groups = Stream.generate(
                    () -> new ConnectionGroup(new EmbeddedChannel().eventLoop()))
            .limit(3)
            .toList();

    @Test
    void fillsGroupsInOrder() {
        assertThat(distributeRequests(PREFERRED_MAX_IN_FLIGHT + 1)).containsExactly(PREFERRED_MAX_IN_FLIGHT, 1, 0);
    }

    @Test
    void balancesFullGroups() {
        assertThat(distributeRequests(300)).containsExactly(100, 100, 100);
    }

    private List<Integer> distributeRequests(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            ConnectionGroup.selectGroup(groups).inFlightCount().incrementAndGet();
        }
        return groups.stream().map(group -> group.inFlightCount().get()).toList();
    }
}
