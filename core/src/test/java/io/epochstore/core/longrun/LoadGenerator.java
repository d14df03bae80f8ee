package io.epochstore.core.longrun;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.HdrHistogram.Histogram;

/** Poisson appends of zero bytes, with the append sizes of workloads/fleet.json and 4.5 writers for each segment. */
final class LoadGenerator {
    private static final int[] FLEET_SIZES = {256, 256, 256, 2048, 2048, 2048, 8192, 8192, 8192, 49152};
    private static final ByteBuf PAYLOAD = Unpooled.directBuffer(49152).writeZero(49152);

    static final class Writer {
        WriterKey key;
        long generation, sequence, acknowledgedSequence;
    }

    final Histogram latencyMillis = new Histogram(3);
    long maxLogAgeMillis, appendedBytes;
    long tickMillis = 35;
    private final Fixture fixture;
    private final double[] cumulativeRates;
    private final Writer[][] writers;
    private final int[] sizes, checksums;
    private final SplittableRandom random = new SplittableRandom(7);
    private int pendingCount;
    private Throwable failure;

    LoadGenerator(Fixture fixture, long[] segmentIds, double[] rates) {
        this.fixture = fixture;
        int fixedSize = (int) fixture.getOption("appendBytes", 0);
        sizes = fixedSize > 0 ? new int[] {fixedSize} : FLEET_SIZES;
        checksums = Arrays.stream(sizes)
                .map(size -> Checksums.computeCrc32c(new byte[size], 0, size))
                .toArray();
        cumulativeRates = rates.clone();
        for (int index = 1; index < rates.length; index++) cumulativeRates[index] += cumulativeRates[index - 1];
        writers = new Writer[rates.length][];
        List<Writer> all = new ArrayList<>();
        for (int index = 0; index < rates.length; index++) {
            writers[index] = new Writer[4 + index % 2];
            for (int number = 0; number < writers[index].length; number++) {
                writers[index][number] = new Writer();
                all.add(writers[index][number]);
                all.getLast().key = new WriterKey(segmentIds[index], new UUID(random.nextLong(), random.nextLong()));
            }
        }
        var opened = fixture.await(fixture.container.openWriters(
                all.stream().map(writer -> writer.key).toList()));
        for (int index = 0; index < all.size(); index++)
            all.get(index).generation = opened.get(index).getOrThrow().generation();
    }

    /** Appends for {@code durationMillis}, and then waits for all acknowledgements. */
    void runLoad(long durationMillis) {
        double totalRate = cumulativeRates[cumulativeRates.length - 1];
        double meanGapMillis = 1000 * Arrays.stream(sizes).average().orElseThrow() / totalRate;
        long endMillis = fixture.getTimeMillis() + durationMillis;
        double dueMillis = 0;
        while (fixture.getTimeMillis() < endMillis && failure == null) {
            fixture.sleepMillis(tickMillis);
            List<Append> appends = new ArrayList<>();
            List<Writer> senders = new ArrayList<>();
            for (dueMillis -= tickMillis; dueMillis < 0; dueMillis += random.nextExponential() * meanGapMillis) {
                int index = Arrays.binarySearch(cumulativeRates, random.nextDouble(totalRate));
                Writer[] candidates = writers[index < 0 ? -index - 1 : index];
                Writer writer = candidates[random.nextInt(candidates.length)];
                int sizeIndex = random.nextInt(sizes.length);
                senders.add(writer);
                appends.add(new Append(
                        writer.key,
                        writer.generation,
                        ++writer.sequence,
                        writer.acknowledgedSequence,
                        Append.ANY_OFFSET,
                        checksums[sizeIndex],
                        PAYLOAD,
                        0,
                        sizes[sizeIndex]));
                appendedBytes += sizes[sizeIndex];
            }
            if (appends.isEmpty()) continue;
            long sendMillis = fixture.getTimeMillis();
            pendingCount++;
            var _ = fixture.container
                    .append(appends, () -> {})
                    .thenAccept(outcomes -> {
                        for (int index = 0; index < appends.size(); index++) {
                            outcomes.get(index).getOrThrow();
                            senders.get(index).acknowledgedSequence =
                                    appends.get(index).sequence();
                        }
                        latencyMillis.recordValue(fixture.getTimeMillis() - sendMillis);
                    })
                    .whenComplete((_, thrown) -> {
                        pendingCount--;
                        if (thrown != null && failure == null) failure = thrown;
                    });
            if (random.nextInt(16) == 0) {
                maxLogAgeMillis = Math.max(
                        maxLogAgeMillis, fixture.container.getStatus().backlog().liveLogAgeMillis());
            }
        }
        while (pendingCount > 0) fixture.sleepMillis(10);
        if (failure != null) throw new IllegalStateException("an append failed", failure);
    }

    String formatLatency() {
        return "append ms p50 %d p99 %d p99.9 %d max %d; oldest live log %d ms"
                .formatted(
                        latencyMillis.getValueAtPercentile(50),
                        latencyMillis.getValueAtPercentile(99),
                        latencyMillis.getValueAtPercentile(99.9),
                        latencyMillis.getMaxValue(),
                        maxLogAgeMillis);
    }
}
