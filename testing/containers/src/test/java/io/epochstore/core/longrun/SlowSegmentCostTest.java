package io.epochstore.core.longrun;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.SegmentInfo;
import io.epochstore.knownbug.KnownBug;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The costs of segments that each get 128 bytes in 10 s. */
class SlowSegmentCostTest {
    /** It omits the tables and the journal, whose share depends on the number of segments. */
    @Test
    void eachByteIsWrittenAtMostFourTimesThroughItsFirstCompaction() {
        LongRunFixture.runScenario(
                fixture -> {
                    // The payloads are zeros.
                    fixture.config = fixture.config.withSegmentChunks(
                            fixture.config.segmentChunks().withCompressionLevel(0));
                    FleetContainerLoad load = FleetContainerLoad.create(fixture);
                    fixture.store.resetCounters();
                    load.runLoad(/* hours= */ 1.05);

                    long appendedBytes =
                            fixture.callForEach(load.segmentIds, (owner, id) -> owner.getSegmentInfo(id)).stream()
                                    .mapToLong(SegmentInfo::length)
                                    .sum();
                    long writtenBytes = Stream.of("PUT log", "PUT pack", "PUT segment")
                            .mapToLong(name -> fixture.store.getTraffic(name).size())
                            .sum();
                    assertThat(fixture.store.getTraffic("PUT segment").requestCount())
                            .isPositive();
                    KnownBug.expectFailure(
                            "bug-slow-segments-are-rewritten",
                            () -> assertThat(writtenBytes).isLessThanOrEqualTo(4 * appendedBytes));
                },
                "slowSegments=300 appendBytes=128 tickMillis=8000");
    }
}
