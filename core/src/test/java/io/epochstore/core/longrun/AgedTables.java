package io.epochstore.core.longrun;

import io.epochstore.core.api.RetentionPolicy;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataBatch;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.SegmentProgressRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableChunkDecoder;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.format.table.TableStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Grows the tables of one fleet container through production flushes and merges, and then applies steady-state retention.
 *
 * <p>Each flush holds the net changes of one step: new chunk rows, tombstones of expired rows, and from packedFromDay
 * on the tombstones that compaction leaves for packed extents. The option scale divides the retention and the
 * sizes of levels and chunks, which keeps the shape of the tree. Fails if the tables exceed twice their size of day 730.
 */
final class AgedTables {
    private AgedTables() {}

    static boolean runScenario(Fixture fixture) {
        int scale = (int) fixture.getOption("scale", 1);
        int firstRank = (int) fixture.getOption("firstRank", 128);
        double rankStride = fixture.getOption("rankStride", 256);
        long checkpointMillis = fixture.getLongOption("checkpointMillis", 14_000);
        long dayMillis = Fixture.DAY_MILLIS / scale;
        long totalMillis = fixture.getLongOption("days", 1460) * dayMillis;
        long retentionMillis = 730 * dayMillis;
        long packedFromMillis = fixture.getLongOption("packedFromDay", 0) * dayMillis;
        long reportMillis = fixture.getLongOption("reportDays", 146) * dayMillis;
        long originMillis = fixture.getTimeMillis() - totalMillis;
        applyScale(fixture, scale);
        TableStore tables = fixture.createTableStore(32 << 20);
        double[] rates = DoubleStream.iterate(firstRank, rank -> rank <= 40_000, rank -> rank + rankStride)
                .map(Fixture::computeFleetRate)
                .toArray();
        int segmentCount = rates.length;
        long[] spanMillis = DoubleStream.of(rates)
                .mapToLong(rate -> rate * checkpointMillis >= 2e9
                        ? checkpointMillis
                                / (long) Math.ceil(rate
                                        * checkpointMillis
                                        / 1000
                                        / Math.clamp(checkpointMillis * 10_000, 6 << 20, 64_000_000))
                        : (long) Math.min(Math.min(3.6e6, 1024.0 * checkpointMillis), 64e9 / rate))
                .toArray();
        long[] addedCounts = new long[segmentCount], removedCounts = new long[segmentCount];
        BiFunction<Integer, Long, ExtentRow> createRow = (index, number) -> {
            int length = (int) (rates[index] * spanMillis[index] / 1000);
            return Fixture.createExtent(
                    Fixture.computeSegmentId(index),
                    1,
                    20_000 + number % 5000,
                    number * length,
                    length,
                    originMillis + (number + 1) * spanMillis[index],
                    spanMillis[index]);
        };
        List<TableChunkDescriptor> chunks = new ArrayList<>();
        long flushedBytes = 0,
                mergedBytes = 0,
                maxInputBytes = 0,
                maxMergeMillis = 0,
                maxCpuMillis = 0,
                maxHeapBytes = 0,
                garbageSequence = 0;
        double bytesPerRow = 0, maxAmplification = 0;
        for (long elapsedMillis = 0, nextReportMillis = reportMillis; elapsedMillis < totalMillis; ) {
            boolean addsPacked = elapsedMillis >= packedFromMillis;
            elapsedMillis = Math.min(
                    Math.min(totalMillis, nextReportMillis),
                    elapsedMillis + (long) (dayMillis / fixture.getOption("stepsPerDay", 12) / (addsPacked ? 4 : 1)));
            MetadataBatch batch = new MetadataView(0, tables.openView(List.of())).newBatch();
            for (int index = 0; index < segmentCount; index++) {
                long segmentId = Fixture.computeSegmentId(index);
                long length = (int) (rates[index] * spanMillis[index] / 1000);
                while ((addedCounts[index] + 1) * spanMillis[index] <= elapsedMillis) {
                    ExtentRow row = createRow.apply(index, addedCounts[index]++);
                    long packedCount = addsPacked ? spanMillis[index] / checkpointMillis : 0;
                    for (long number = 1; number < packedCount; number++) {
                        batch.getChanges()
                                .delete(ByteBuffer.allocate(25)
                                        .put((byte) 10)
                                        .putLong(segmentId)
                                        .putLong(row.startOffset() + length * number / packedCount)
                                        .putLong(row.getLastCommitTimeMillis()
                                                - (packedCount - number) * checkpointMillis)
                                        .array());
                    }
                    batch.putExtent(row);
                }
                while ((removedCounts[index] + 1) * spanMillis[index] <= elapsedMillis - retentionMillis) {
                    batch.deleteExtent(createRow.apply(index, removedCounts[index]++));
                    batch.getChanges()
                            .delete(ByteBuffer.allocate(9)
                                    .put((byte) 9)
                                    .putLong(garbageSequence++)
                                    .array());
                }
                batch.putSegment(new SegmentRow(
                        segmentId,
                        "fleet/truck-" + index,
                        0,
                        SegmentRow.State.OPEN,
                        removedCounts[index] * length,
                        addedCounts[index] * length,
                        new RetentionPolicy(retentionMillis, 0),
                        originMillis + addedCounts[index] * spanMillis[index]));
                batch.putProgress(new SegmentProgressRow(segmentId, removedCounts[index] * length));
                if (chunks.isEmpty()) batch.putSegmentName("fleet/truck-" + index, segmentId);
            }
            batch.putCounter(Counter.NEXT_SERIAL, segmentCount + 1);
            batch.putCounter(Counter.GARBAGE_HEAD, garbageSequence);
            batch.putCounter(Counter.GARBAGE_TAIL, garbageSequence);
            chunks.add(tables.flush(batch.getChanges(), fixture.allocateTableKey()));
            flushedBytes += chunks.getLast().sizeBytes();
            for (var plan = tables.planMerge(chunks); plan.isPresent(); plan = tables.planMerge(chunks)) {
                long startMillis = fixture.getTimeMillis(), startNanos = System.nanoTime();
                var outputs = tables.merge(
                        plan.get(),
                        Stream.generate(fixture::allocateTableKey)
                                .limit(plan.get().maxOutputCount())
                                .toList());
                maxMergeMillis = Math.max(maxMergeMillis, fixture.getTimeMillis() - startMillis);
                maxCpuMillis = Math.max(maxCpuMillis, (System.nanoTime() - startNanos) / 1_000_000);
                maxInputBytes = Math.max(maxInputBytes, sumSizeBytes(plan.get().inputs()));
                maxHeapBytes = Math.max(maxHeapBytes, tables.estimateMergeHeapBytes(plan.get()));
                mergedBytes += sumSizeBytes(outputs);
                Set<TableKey> inputKeys = Set.copyOf(plan.get().getInputKeys());
                chunks.removeIf(chunk -> inputKeys.contains(chunk.key()));
                chunks.addAll(outputs);
                tables.evictChunks(plan.get().getInputKeys());
                inputKeys.forEach(key -> fixture.store.objects.remove(key.format()));
            }
            if (elapsedMillis == nextReportMillis || elapsedMillis == totalMillis) {
                nextReportMillis += reportMillis;
                long rowCount = LongStream.of(addedCounts).sum()
                        - LongStream.of(removedCounts).sum();
                if (elapsedMillis <= retentionMillis) bytesPerRow = (double) sumSizeBytes(chunks) / rowCount;
                maxAmplification = Math.max(maxAmplification, sumSizeBytes(chunks) / (bytesPerRow * rowCount));
                System.out.printf(
                        "day %d: %,d rows, %,d MB in %d chunks, MB by level %s, descriptors %,d B; merged/flushed %.1f; largest merge %.2f MB, %d ms store, %d ms wall, %d MB budget; cpu %.0f s%n",
                        elapsedMillis / dayMillis,
                        rowCount,
                        sumSizeBytes(chunks) / 1_000_000,
                        chunks.size(),
                        chunks.stream()
                                .collect(Collectors.groupingBy(
                                        TableChunkDescriptor::level,
                                        TreeMap::new,
                                        Collectors.collectingAndThen(
                                                Collectors.toList(),
                                                level -> sumSizeBytes(level) / 1_000_000 + "/" + level.size()))),
                        new BinaryWriter()
                                .writeList(chunks, TableChunkDescriptor::writeTo)
                                .getSize(),
                        (double) mergedBytes / flushedBytes,
                        maxInputBytes / 1e6,
                        maxMergeMillis,
                        maxCpuMillis,
                        maxHeapBytes / 1_000_000,
                        Fixture.getCpuSeconds());
                flushedBytes = mergedBytes = maxInputBytes = maxMergeMillis = maxCpuMillis = 0;
            }
        }
        if (fixture.findOption("outputDirectory") != null)
            saveTables(fixture, chunks, Path.of(fixture.findOption("outputDirectory")));
        if (scale > 1) printRowCounts(fixture, chunks, originMillis + totalMillis - retentionMillis, dayMillis);
        System.out.printf("largest size relative to day 730: %.2f%n", maxAmplification);
        return maxAmplification <= 1.5;
    }

    private static void printRowCounts(
            Fixture fixture, List<TableChunkDescriptor> chunks, long cutoffMillis, long dayMillis) {
        TreeMap<Integer, long[]> counts = new TreeMap<>();
        long oldestMillis = cutoffMillis;
        for (var chunk : chunks) {
            for (Row row : TableChunkDecoder.decodeRows(
                    Fixture.CLUSTER.clusterId(),
                    chunk.key(),
                    fixture.store.objects.get(chunk.key().format()).dense().array())) {
                long[] levelCounts = counts.computeIfAbsent(chunk.level(), _ -> new long[5]);
                if (row.getKey()[0] == 9) levelCounts[4]++;
                if (row.getKey()[0] != 10) continue;
                long commitMillis = ByteBuffer.wrap(row.getKey()).getLong(17);
                levelCounts[(commitMillis <= cutoffMillis ? 1 : 0) + (row.isTombstone() ? 2 : 0)]++;
                if (!row.isTombstone()) oldestMillis = Math.min(oldestMillis, commitMillis);
            }
        }
        System.out.println(
                "level: [live extents, expired extents, tombstones in retained ranges, tombstones in expired ranges, garbage queue tombstones]");
        counts.forEach((level, levelCounts) -> System.out.println(level + ": " + Arrays.toString(levelCounts)));
        System.out.printf("the oldest stored extent expired %d days ago%n", (cutoffMillis - oldestMillis) / dayMillis);
    }

    static void applyScale(Fixture fixture, int scale) {
        fixture.config = fixture.config.withTable(
                new TableSettings(Math.max(2048, (32 << 10) / scale), (8 << 20) / scale, 4, (1 << 20) / scale, 8));
    }

    private static void saveTables(Fixture fixture, List<TableChunkDescriptor> chunks, Path directory) {
        try {
            Files.createDirectories(directory);
            for (var chunk : chunks) {
                Files.write(
                        directory.resolve("O" + chunk.key().offset()),
                        fixture.store.objects.get(chunk.key().format()).dense().array());
            }
            Files.write(
                    directory.resolve("descriptors"),
                    new BinaryWriter()
                            .writeList(chunks, TableChunkDescriptor::writeTo)
                            .toByteArray());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Maps the chunks that outputDirectory received into the store, and publishes them as epoch 1. */
    static void loadTables(Fixture fixture, Path directory) {
        try {
            List<TableChunkDescriptor> chunks = new BinaryReader(
                            "descriptors", Files.readAllBytes(directory.resolve("descriptors")))
                    .readList(reader -> TableChunkDescriptor.readFrom(reader, 0));
            for (var chunk : chunks) {
                try (var channel =
                        FileChannel.open(directory.resolve("O" + chunk.key().offset()))) {
                    var bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, chunk.sizeBytes());
                    fixture.store.objects.put(
                            chunk.key().format(), new ModelStore.StoredObject(chunk.sizeBytes(), bytes, null, 0));
                }
            }
            fixture.publishTables(chunks);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static long sumSizeBytes(List<TableChunkDescriptor> chunks) {
        return chunks.stream().mapToLong(TableChunkDescriptor::sizeBytes).sum();
    }
}
