package io.epochstore.core.read.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.Simulation;
import io.epochstore.simulator.TrackingAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SegmentReaderTest {
    private static final long BASE_OFFSET = (1L << 32) - 500;
    private static final ReadSettings SETTINGS = new ReadSettings(64, 1024, 32);

    /** Serves computed bytes in fragments of 100. Raising {@code generation} moves them all, as compaction does. */
    private static final class FakeSource implements ReadSource {
        private final TrackingAllocator allocator = new TrackingAllocator();
        private final MemoryBudget budget = MemoryBudget.createStandalone(2000);
        private final Environment environment;
        private int generation;
        private boolean dataLost;

        FakeSource(Environment environment) {
            this.environment = environment;
        }

        @Override
        public List<Fragment> resolveFragments(long segmentId, long offset, long endOffset, int maxCount) {
            var key = new PackKey(0, 1, generation);
            return LongStream.range(offset / 100, offset / 100 + Math.min(3, maxCount))
                    .mapToObj(index ->
                            new Fragment(index * 100, 100, 0, (start, length) -> readRange(key, start, length)))
                    .toList();
        }

        @Override
        public ByteBuf rereadOnFailure(Supplier<ByteBuf> read) {
            return Rereader.withBackoff(environment).rereadOnFailure(read);
        }

        private ByteBuf readRange(PackKey key, long offset, int length) {
            environment.scheduler().sleep(Duration.ofMillis(environment.random().nextInt(80, 120)));
            if (dataLost || key.offset() != generation) {
                throw CorruptObjectException.forMissingObject(key, "collected");
            }
            return allocator.buffer(length).writeBytes(computeBytes(offset, length));
        }

        SegmentReader openReader(int length) {
            return new SegmentReader(
                    this,
                    "tenant",
                    1,
                    BASE_OFFSET,
                    BASE_OFFSET + length,
                    environment.scheduler(),
                    new ReadResources(budget, SETTINGS));
        }

        /** Reads until the end of the range or at least {@code minLength} bytes, and runs {@code afterRead} after each buffer. */
        byte[] readBytes(SegmentReader reader, int minLength, Runnable afterRead) {
            ByteBuf result = Unpooled.buffer();
            while (result.readableBytes() < minLength) {
                Optional<ByteBuf> bytes = environment.scheduler().await(reader.readNext());
                if (bytes.isEmpty()) {
                    break;
                }
                result.writeBytes(bytes.get());
                bytes.get().release();
                afterRead.run();
            }
            return ByteBufUtil.getBytes(result);
        }

        byte[] readAll(int length, Runnable afterRead) {
            try (SegmentReader reader = openReader(length)) {
                return readBytes(reader, Integer.MAX_VALUE, afterRead);
            }
        }
    }

    @Property(tries = 100, seed = "1")
    void returnsExactBytesWhileChunksMove(@ForAll long seed, @ForAll @IntRange(max = 3000) int length) {
        runScenario(seed, source -> {
            byte[] bytes = source.readAll(
                    length,
                    () -> source.generation += source.environment.random().nextInt(2));
            assertThat(bytes).isEqualTo(computeBytes(BASE_OFFSET, length));
        });
    }

    @Test
    void readsInParallelWithinWindow() {
        runScenario(1, source -> {
            long startNanos = source.environment.clock().nanoTime();
            assertThat(source.readAll(50_000, () -> {})).hasSize(50_000);
            // 1,000 serial requests would take 100 simulated seconds.
            assertThat(Duration.ofNanos(source.environment.clock().nanoTime() - startNanos))
                    .isLessThan(Duration.ofSeconds(8));
            assertThat(source.allocator.getPeakBytes()).isLessThanOrEqualTo(SETTINGS.maxReadAheadBytes());
        });
    }

    @Test
    void reportsObjectThatStaysMissing() {
        runScenario(
                1,
                source -> assertThatThrownBy(() -> source.readAll(5000, () -> source.dataLost = true))
                        .hasMessage("object c0/E1/pack/O0 is missing: collected"));
    }

    @Test
    void closeDuringReadReleasesReadAhead() {
        runScenario(1, source -> {
            SegmentReader reader = source.openReader(50_000);
            source.readBytes(reader, 3000, () -> {});
            CompletableFuture<Optional<ByteBuf>> outstanding = reader.readNext();
            reader.close();

            source.environment.scheduler().await(outstanding).orElseThrow().release();
            assertThat(reader.readNext()).isCancelled();
        });
    }

    @Test
    void stalledConsumersDoNotBlockAnotherRead() {
        runScenario(1, source -> {
            List<SegmentReader> stalled =
                    Stream.generate(() -> source.openReader(50_000)).limit(10).toList();
            stalled.forEach(reader -> source.readBytes(reader, 3000, () -> {}));
            assertThat(source.budget.getUsedBytes()).isBetween(1000L, 1500L);

            assertThat(source.readAll(500, () -> {})).isEqualTo(computeBytes(BASE_OFFSET, 500));
            stalled.forEach(SegmentReader::close);
        });
    }

    private static void runScenario(long seed, Consumer<FakeSource> scenario) {
        new Simulation(seed).run(environment -> {
            var source = new FakeSource(environment);
            scenario.accept(source);
            environment.scheduler().sleep(Duration.ofSeconds(1));
            source.allocator.assertNoLeaks();
            assertThat(source.budget.getUsedBytes()).isZero();
        });
    }

    private static byte[] computeBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) ((offset + index) % 251);
        }
        return bytes;
    }
}
