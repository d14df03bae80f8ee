package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.epochstore.core.format.chunk.PackFormat;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Marks chunks in the same batch that removes their last reference, so that a crash can leak none. */
public final class ChunkReferences {
    private ChunkReferences() {}

    /** A page of a pack, with those of the caller's extents that lie in its range. */
    private record PageExtents(PackRow page, List<ExtentRow> extents) {}

    /** Loads the table blocks that {@link #releaseExtents} needs into the cache. Blocks. */
    public static void prefetchPacks(MetadataView rows, List<ExtentRow> extents) {
        prefetchPacks(rows, groupByPack(extents));
    }

    private static void prefetchPacks(MetadataView rows, Map<PackKey, List<ExtentRow>> extentsByPack) {
        var _ = Iterators.size(
                rows.prefetchPackPages(Iterables.concat(extentsByPack.values()).iterator()));
    }

    /** Drops the references of {@code extents}, whose rows the caller has removed, and marks each chunk that has none left. */
    public static void releaseExtents(
            MetadataBatch rows, BucketRecord buckets, List<ExtentRow> extents, long timeMillis) {
        for (ExtentRow extent : extents) {
            if (!extent.isLost() && extent.chunk() instanceof SegmentChunkKey key) {
                rows.addGarbage(key, PackFormat.computeObjectSize(List.of(extent.getLocation())), timeMillis);
            }
        }
        Map<PackKey, List<ExtentRow>> extentsByPack = groupByPack(extents);
        prefetchPacks(rows, extentsByPack);
        extentsByPack.forEach((key, packed) -> releasePackedExtents(rows, key, packed, timeMillis));
        extents.stream()
                .filter(ExtentRow::isInLog)
                .map(extent -> (LogKey) extent.chunk())
                .distinct()
                .filter(key -> !rows.isReferenced(key))
                .flatMap(key -> listPossibleCopies(key, buckets).stream())
                .distinct()
                .filter(copy -> !rows.isQuarantined(copy))
                .forEach(copy -> rows.addGarbage(copy, /* sizeBytes= */ 0, timeMillis));
    }

    /** Gives each of {@code extents} that is inline a row of its own, so that it can be changed or found without a lookup in its pack. */
    public static void promoteInlineExtents(MetadataBatch rows, List<ExtentRow> extents) {
        groupByPack(extents).forEach((key, packed) -> {
            for (PageExtents group : groupByPage(rows, key, packed)) {
                group.extents.retainAll(new HashSet<>(group.page.inlineExtents()));
                if (!group.extents.isEmpty()) {
                    group.extents.forEach(rows::putExtent);
                    rows.replacePackPage(group.page.withStoredExtents(group.extents));
                }
            }
        });
    }

    /** Only a log in log buckets has several copies. A transaction must not wait for the epoch record that lists them. */
    private static List<LogKey> listPossibleCopies(LogKey key, BucketRecord buckets) {
        Predicate<Integer> isLogBucket = index -> buckets.getRole(index) == BucketRecord.Role.LOG;
        return isLogBucket.test(key.bucket())
                ? key.listCopies(
                        buckets.listInUse().stream().filter(isLogBucket).toList())
                : List.of(key);
    }

    private static void releasePackedExtents(
            MetadataBatch rows, PackKey key, List<ExtentRow> extents, long timeMillis) {
        PackRow emptiedPage = null;
        int releasedCount = 0;
        for (PageExtents released : groupByPage(rows, key, extents)) {
            PackRow remainder = released.page.withoutExtents(released.extents);
            releasedCount += released.page.getLiveExtentCount() - remainder.getLiveExtentCount();
            rows.replacePackPage(remainder);
            if (remainder.getLiveExtentCount() == 0) {
                emptiedPage = remainder;
            }
        }
        checkState(releasedCount == extents.size(), "pack %s does not list all of %s", key, extents);
        if (emptiedPage != null && !rows.isReferenced(key, extents.getLast().segmentId())) {
            rows.deletePack(key);
            rows.addGarbage(key, emptiedPage.sizeBytes(), timeMillis);
        }
    }

    private static Map<PackKey, List<ExtentRow>> groupByPack(List<ExtentRow> extents) {
        Map<PackKey, List<ExtentRow>> groups = new LinkedHashMap<>();
        for (ExtentRow extent : extents) {
            if (extent.isPacked()) {
                groups.computeIfAbsent((PackKey) extent.chunk(), _ -> new ArrayList<>())
                        .add(extent);
            }
        }
        groups.values().forEach(group -> group.sort(Comparator.comparingLong(ExtentRow::segmentId)));
        return groups;
    }

    /** Reads each page once, given {@code extents} of the pack {@code key} in order of segment id. Omits those without a page. */
    private static List<PageExtents> groupByPage(MetadataView rows, PackKey key, List<ExtentRow> extents) {
        List<PageExtents> groups = new ArrayList<>();
        for (ExtentRow extent : extents) {
            if (!groups.isEmpty() && groups.getLast().page.coversSegment(extent.segmentId())) {
                groups.getLast().extents.add(extent);
            } else {
                rows.findPackPage(key, extent.segmentId())
                        .ifPresent(page -> groups.add(new PageExtents(page, Lists.newArrayList(extent))));
            }
        }
        return groups;
    }
}
