package io.epochstore.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopbackPortsTest {
    @ParameterizedTest
    @CsvSource({"32768, 60999", "16000, 65535", "1024, 60999", "9000, 65500"})
    void candidatesAreOutsideTheEphemeralRange(int lowestPort, int highestPort) {
        Range<Integer> ephemeralPorts = Range.closed(lowestPort, highestPort);

        assertThat(IntStream.of(LoopbackPorts.listCandidates(ephemeralPorts)))
                .hasSizeGreaterThan(1000)
                .noneMatch(ephemeralPorts);
    }

    @Test
    void candidatesHaveTheParityThatConnectAvoidsIfAllPortsAreEphemeral() {
        assertThat(IntStream.of(LoopbackPorts.listCandidates(Range.closed(1024, 65535))))
                .hasSizeGreaterThan(1000)
                .allMatch(port -> port % 2 == 1);
    }
}
