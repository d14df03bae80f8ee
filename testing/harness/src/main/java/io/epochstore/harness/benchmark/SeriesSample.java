package io.epochstore.harness.benchmark;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ObjectKind;
import io.epochstore.localcluster.MemoryUsage;
import io.epochstore.objectstore.ListPage;
import io.epochstore.protocol.v1.ContainerReport;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;

/**
 * The state of a cluster at one time of the load.
 *
 * @param retainedBytes the bytes that clients can read
 * @param objects the listing of the store
 * @param nodes the memory of each node that responded
 */
record SeriesSample(
        long seconds,
        long retainedBytes,
        List<ListPage.Entry> objects,
        List<ContainerReport> containers,
        List<MemoryUsage> nodes) {
    private static final List<ObjectKind> LISTED_KINDS = List.of(
            ObjectKind.EPOCH,
            ObjectKind.JOURNAL,
            ObjectKind.LOG,
            ObjectKind.PACK,
            ObjectKind.TABLE,
            ObjectKind.SEGMENT);

    /** Returns the values by column name. A figure that was not measured is empty. */
    SequencedMap<String, String> formatColumns() {
        SequencedMap<String, String> columns = new LinkedHashMap<>();
        columns.put("seconds", Long.toString(seconds));
        columns.put("retainedBytes", Long.toString(retainedBytes));
        summarizeObjectSizes().forEach((kind, sizes) -> {
            String name = kind.name().toLowerCase(Locale.ROOT);
            columns.put(name + "Objects", Long.toString(sizes.getCount()));
            columns.put(name + "Bytes", Long.toString(sizes.getSum()));
        });
        columns.put("garbageChunks", formatSum(containers, ContainerReport::getGarbageChunkCount));
        columns.put("garbageBytes", formatSum(containers, ContainerReport::getGarbageBytes));
        columns.put("maxGarbageAgeMillis", formatMaximum(containers, ContainerReport::getOldestGarbageAgeMillis));
        columns.put("maxLiveHeapBytes", formatMaximum(nodes, MemoryUsage::liveHeapBytes));
        columns.put(
                "maxRssBytes",
                formatMaximum(nodes.stream().filter(node -> node.rssBytes() > 0).toList(), MemoryUsage::rssBytes));
        return columns;
    }

    private Map<ObjectKind, LongSummaryStatistics> summarizeObjectSizes() {
        Map<ObjectKind, LongSummaryStatistics> sizes = new EnumMap<>(ObjectKind.class);
        LISTED_KINDS.forEach(kind -> sizes.put(kind, new LongSummaryStatistics()));
        for (ListPage.Entry object : objects) {
            ChunkKey.parse(object.key())
                    .map(key -> sizes.get(key.kind()))
                    .ifPresent(statistics -> statistics.accept(object.sizeBytes()));
        }
        return sizes;
    }

    private static <T> String formatSum(List<T> elements, ToLongFunction<T> getValue) {
        return Long.toString(elements.stream().mapToLong(getValue).sum());
    }

    private static <T> String formatMaximum(List<T> elements, ToLongFunction<T> getValue) {
        return elements.stream()
                .map(getValue::applyAsLong)
                .max(Long::compare)
                .map(String::valueOf)
                .orElse("");
    }
}
