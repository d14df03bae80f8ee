package io.epochstore.core.read.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.Simulation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints one reader's throughput in simulated time, with the latency of cold S3 GETs and 90 MB/s per request. Runs only with
 * {@code -Dtest=ReadAheadBenchmark}.
 */
class ReadAheadBenchmark {
    private static final long RANGE_BYTES = 10_000_000_000L;

    @ParameterizedTest
    @CsvSource({
        "64000000, 4, 64",
        "64000000, 2, 160",
        "64000000, 4, 160",
        "64000000, 8, 160",
        "64000000, 4, 256",
        "6000000, 4, 160",
        "2000000, 4, 160",
        "400000, 4, 160"
    })
    void measureThroughput(int extentBytes, int requestMebibytes, long windowMebibytes) {
        var simulation = new Simulation(1);
        var settings = new ReadSettings(
                requestMebibytes << 20, windowMebibytes << 20, ReadSettings.DEFAULT.maxConcurrentRequests());
        simulation.run(environment -> {
            Scheduler scheduler = environment.scheduler();
            var source = new ColdSource(environment, extentBytes, new byte[settings.requestSizeBytes()]);
            var resources = new ReadResources(MemoryBudget.createStandalone(512 << 20), settings);
            try (var reader = new SegmentReader(source, "tenant", 1, 0, RANGE_BYTES, scheduler, resources)) {
                assertThat(Stream.generate(() -> scheduler.await(reader.readNext()))
                                .takeWhile(Optional::isPresent)
                                .mapToLong(bytes -> bytes.orElseThrow().readableBytes())
                                .sum())
                        .isEqualTo(RANGE_BYTES);
            }
        });
        System.out.printf(
                "extents of %d bytes, %s: %d MB/s%n",
                extentBytes,
                settings,
                RANGE_BYTES / 1000 / simulation.getElapsedTime().toMillis());
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record ColdSource(Environment environment, int extentBytes, byte[] content) implements ReadSource {
        @Override
        public List<Fragment> resolveFragments(long segmentId, long offset, long endOffset, int maxCount) {
            return List.of(new Fragment(offset, extentBytes, 0, (_, length) -> {
                // The data and its checksums are two parallel GETs.
                double latencyMillis = Math.max(sampleLatencyMillis() + length / 90e3, sampleLatencyMillis());
                environment.scheduler().sleep(Duration.ofMillis((long) latencyMillis));
                return Unpooled.wrappedBuffer(content, 0, length);
            }));
        }

        @Override
        public ByteBuf rereadOnFailure(Supplier<ByteBuf> read) {
            return read.get();
        }

        private double sampleLatencyMillis() {
            return 110 * Math.exp(0.26 * environment.random().nextGaussian());
        }
    }
}
