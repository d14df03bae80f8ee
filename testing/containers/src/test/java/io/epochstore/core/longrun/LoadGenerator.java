package io.epochstore.core.longrun;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Poisson appends of zero bytes by 4.5 writers for each segment, sent every {@code tickMillis}. Their sizes are those of
 * {@code workloads/fleet.json}, or {@code appendBytes}.
 */
final class LoadGenerator {
    private static final List<Integer> FLEET_SIZES = List.of(256, 256, 256, 2048, 2048, 2048, 8192, 8192, 8192, 49152);
    private static final ByteBuf PAYLOAD = Unpooled.directBuffer().writeZero(Collections.max(FLEET_SIZES));

    private static final class Writer {
        final WriterKey key;
        long generation;
        long sequence;
        long acknowledgedSequence;

        Writer(WriterKey key) {
            this.key = key;
        }
    }

    final Histogram latencyMillis = new Histogram(3);

    private final LongRunFixture fixture;
    private final long tickMillis;
    private final double[] cumulativeRates;
    private final List<List<Writer>> writersBySegment = new ArrayList<>();
    private final List<Integer> sizes;
    private final int[] checksums;
    private final SplittableRandom random = new SplittableRandom(7);

    /** Opens the writers. {@code bytesPerSecond} has the rate of each of {@code segmentIds}. */
    LoadGenerator(LongRunFixture fixture, List<Long> segmentIds, double[] bytesPerSecond) {
        this.fixture = fixture;
        tickMillis = fixture.findOption("tickMillis").orElse(35.0).longValue();
        sizes = fixture.findOption("appendBytes")
                .map(size -> List.of(size.intValue()))
                .orElse(FLEET_SIZES);
        checksums = sizes.stream()
                .mapToInt(size -> Checksums.computeCrc32c(new byte[size], 0, size))
                .toArray();
        cumulativeRates = bytesPerSecond.clone();
        for (int index = 1; index < cumulativeRates.length; index++) {
            cumulativeRates[index] += cumulativeRates[index - 1];
        }
        for (long segmentId : segmentIds) {
            writersBySegment.add(Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()))
                    .limit(4L + writersBySegment.size() % 2)
                    .map(writerId -> new Writer(new WriterKey(segmentId, writerId)))
                    .toList());
        }
        List<Writer> writers = writersBySegment.stream().flatMap(List::stream).toList();
        var opened = fixture.await(fixture.getContainer()
                .openWriters(writers.stream().map(writer -> writer.key).toList()));
        for (int index = 0; index < writers.size(); index++) {
            writers.get(index).generation = opened.get(index).getOrThrow().generation();
        }
    }

    /** Appends for {@code durationMillis}, and then waits for all acknowledgements. Throws if an append fails. */
    void runLoad(long durationMillis) {
        runLoad(durationMillis, () -> {});
    }

    /** Like {@link #runLoad(long)}, and calls {@code onTick} before the appends of each tick. */
    void runLoad(long durationMillis, Runnable onTick) {
        double meanSize = sizes.stream().mapToInt(size -> size).average().orElseThrow();
        double meanGapMillis = 1000 * meanSize / getTotalRate();
        long endMillis = fixture.getTimeMillis() + durationMillis;
        Queue<CompletableFuture<Void>> pendingBatches = new ArrayDeque<>();
        double nextAppendMillis = 0;
        while (fixture.getTimeMillis() < endMillis) {
            fixture.sleepMillis(tickMillis);
            onTick.run();
            List<Writer> senders = new ArrayList<>();
            for (nextAppendMillis -= tickMillis;
                    nextAppendMillis < 0;
                    nextAppendMillis += random.nextExponential() * meanGapMillis) {
                senders.add(drawWriter());
            }
            if (!senders.isEmpty()) {
                pendingBatches.add(sendBatch(senders));
            }
            while (!pendingBatches.isEmpty() && pendingBatches.element().isDone()) {
                fixture.await(pendingBatches.remove());
            }
        }
        pendingBatches.forEach(fixture::await);
    }

    String formatLatency() {
        return "append latency p50 %d, p99 %d, maximum %d ms"
                .formatted(
                        latencyMillis.getValueAtPercentile(50),
                        latencyMillis.getValueAtPercentile(99),
                        latencyMillis.getMaxValue());
    }

    private double getTotalRate() {
        return cumulativeRates[cumulativeRates.length - 1];
    }

    private Writer drawWriter() {
        int index = Arrays.binarySearch(cumulativeRates, random.nextDouble(getTotalRate()));
        List<Writer> writers = writersBySegment.get(index < 0 ? -index - 1 : index);
        return writers.get(random.nextInt(writers.size()));
    }

    private CompletableFuture<Void> sendBatch(List<Writer> senders) {
        List<Append> appends = senders.stream().map(this::createAppend).toList();
        long sendMillis = fixture.getTimeMillis();
        return fixture.getContainer().append(appends, () -> {}).thenAccept(outcomes -> {
            for (int index = 0; index < appends.size(); index++) {
                outcomes.get(index).getOrThrow();
                senders.get(index).acknowledgedSequence = appends.get(index).sequence();
            }
            latencyMillis.recordValue(fixture.getTimeMillis() - sendMillis);
        });
    }

    private Append createAppend(Writer writer) {
        int sizeIndex = random.nextInt(sizes.size());
        return new Append(
                writer.key,
                writer.generation,
                ++writer.sequence,
                writer.acknowledgedSequence,
                Append.ANY_OFFSET,
                checksums[sizeIndex],
                PAYLOAD,
                0,
                sizes.get(sizeIndex));
    }
}
