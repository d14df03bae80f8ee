package io.epochstore.core.longrun;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.Outcome;
import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.api.TakeoverHint;
import io.epochstore.core.api.WriterKey;
import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.objectstore.ByteRange;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Creates, writes, seals and deletes segmentsPerDay segments in each of "days" cycles, through the container's API. A cycle lasts
 * one minute instead of a day. Fails if the idle container then makes more than one table GET per second, or a listing takes over 1 s.
 */
final class SegmentChurn {
    private static final byte[] PAYLOAD = new byte[16];

    private SegmentChurn() {}

    static boolean runScenario(Fixture fixture) {
        int segmentsPerDay = (int) fixture.getOption("segmentsPerDay", 156);
        int dayCount = (int) fixture.getOption("days", 730);
        var random = new SplittableRandom(1);
        fixture.shareBlockCache(fixture.getOption("containersPerNode", 256 / 60.0));
        if (fixture.findOption("inputDirectory") != null)
            AgedTables.loadTables(fixture, Path.of(fixture.findOption("inputDirectory")));
        fixture.openContainer(TakeoverHint.NONE);
        Deque<List<Long>> liveDays = new ArrayDeque<>();
        boolean passed = true;
        for (int day = 1; day <= dayCount; day++) {
            List<Long> segmentIds = IntStream.range(0, segmentsPerDay)
                    .mapToObj(_ -> fixture.container.createSegment(
                            "fleet/" + new UUID(random.nextLong(), random.nextLong()), RetentionPolicy.KEEP_ALL, 0))
                    .toList()
                    .stream()
                    .map(created -> fixture.await(created).segmentId())
                    .toList();
            appendWithNewWriters(fixture, segmentIds, (int) (4.5 * segmentsPerDay), random);
            fixture.sleepMillis(30_000);
            segmentIds.stream().map(fixture.container::sealSegment).toList().forEach(fixture::await);
            fixture.await(fixture.container.compactNow().exceptionally(_ -> null));
            liveDays.add(segmentIds);
            if (liveDays.size() > fixture.getOption("keptDays", 7)) {
                liveDays.remove().stream()
                        .map(fixture.container::deleteSegment)
                        .toList()
                        .forEach(fixture::await);
            }
            fixture.sleepMillis(30_000);
            if (day % (dayCount / 5) == 0) {
                System.out.printf(
                        "day %d: largest table chunk %,d B%n",
                        day, fixture.store.getCounter("PUT table")[2]);
                fixture.sleepMillis(120_000);
                fixture.moveContainer();
                long startMillis = fixture.getTimeMillis();
                fixture.await(fixture.container.listSegments("", "", 1000));
                long listMillis = fixture.getTimeMillis() - startMillis;
                fixture.sleepMillis(120_000);
                fixture.store.counters.clear();
                double startCpuSeconds = Fixture.getCpuSeconds();
                fixture.sleepMillis(300_000);
                long[] gets = fixture.store.getCounter("GET table");
                System.out.printf(
                        "  idle: %.2f table GETs/s, %.2f MB/s, %.2f%% of a core; first listing page after a move %d ms%n",
                        gets[0] / 300.0, gets[1] / 300e6, (Fixture.getCpuSeconds() - startCpuSeconds) / 3, listMillis);
                passed &= gets[0] <= 300 && listMillis <= 1000;
                printRowCounts(fixture);
            }
        }
        return passed;
    }

    static void appendWithNewWriters(Fixture fixture, List<Long> segmentIds, int writerCount, SplittableRandom random) {
        List<WriterKey> keys = IntStream.range(0, writerCount)
                .mapToObj(index -> new WriterKey(
                        segmentIds.get(index % segmentIds.size()), new UUID(random.nextLong(), random.nextLong())))
                .toList();
        var opened = fixture.await(fixture.container.openWriters(keys, random.nextLong()));
        int checksum = Checksums.computeCrc32c(PAYLOAD, 0, PAYLOAD.length);
        fixture.await(fixture.container.append(
                        IntStream.range(0, writerCount)
                                .mapToObj(index -> new Append(
                                        keys.get(index),
                                        opened.get(index).getOrThrow().generation(),
                                        1,
                                        0,
                                        Append.ANY_OFFSET,
                                        checksum,
                                        Unpooled.wrappedBuffer(PAYLOAD),
                                        0,
                                        PAYLOAD.length))
                                .toList(),
                        () -> {}))
                .forEach(Outcome::getOrThrow);
    }

    /** Prints the stored rows and tombstones by table prefix, over all levels. */
    static void printRowCounts(Fixture fixture) {
        TakeoverHint hint = fixture.await(fixture.container.handOff());
        List<TableChunkDescriptor> chunks = fixture.readVersion().journal().tables();
        TreeMap<Integer, long[]> counts = new TreeMap<>();
        for (var chunk : chunks) {
            if (chunks.size() > 100 && chunk.firstKey()[0] == 10) continue;
            for (Row row : TableChunkDecoder.decodeRows(
                    Fixture.CLUSTER.clusterId(),
                    chunk.key(),
                    fixture.store
                            .readBytes(chunk.key().format(), ByteRange.all())
                            .orElseThrow())) {
                counts.computeIfAbsent((int) row.getKey()[0], _ -> new long[2])[row.isTombstone() ? 1 : 0]++;
            }
        }
        System.out.printf(
                "  tables %.1f MB; prefix=[rows, tombstones]: %s%n",
                AgedTables.sumSizeBytes(chunks) / 1e6,
                counts.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + Arrays.toString(entry.getValue()))
                        .collect(Collectors.joining(" ")));
        fixture.openContainer(hint);
    }
}
