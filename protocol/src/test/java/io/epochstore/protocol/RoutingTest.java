package io.epochstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.protocol.v1.Route;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RoutingTest {
    @Test
    void hashesNameWithUnsignedCrc32c() {
        // 0xE3069283 is the standard check value of CRC32C, and is negative as an int.
        assertThat(Routing.getContainerOfName("123456789", 1000)).isEqualTo(0xE3069283L % 1000);
    }

    @Test
    void takesContainerFromLow16BitsOfSegmentId() {
        assertThat(Routing.getContainerOfSegment((7L << 40) | 0xFFFE)).isEqualTo(0xFFFE);
    }

    @Test
    void ordersRoutesByEpochThenServing() {
        List<Route> expected = List.of(createRoute(4, true), createRoute(5, false), createRoute(5, true));
        assertThat(Stream.of(expected.get(2), expected.get(1), expected.get(0)).sorted(Routing.VERSION_ORDER))
                .isEqualTo(expected);
    }

    private static Route createRoute(long epoch, boolean serving) {
        return Route.newBuilder().setEpoch(epoch).setServing(serving).build();
    }
}
