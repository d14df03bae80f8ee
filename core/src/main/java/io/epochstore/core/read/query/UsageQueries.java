package io.epochstore.core.read.query;

import com.google.common.collect.Iterators;
import io.epochstore.core.api.NameScope;
import io.epochstore.core.api.RemovalStore;
import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.Counter;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import io.epochstore.core.format.metadata.PackRow;
import io.epochstore.core.format.metadata.PinRow;
import io.epochstore.core.format.metadata.SegmentRow;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.Snapshot;
import io.epochstore.runtime.Parallel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Answers the queries of {@link RemovalStore} about sizes, each from one snapshot. Thread-safe; methods block. */
public final class UsageQueries {
    private static final int MAX_CONCURRENT_SCANS = 16;
    /** The segment rows that one page of the usage reads, selected or not. */
    private static final int MAX_SCANNED_SEGMENTS = 16 * RemovalStore.MAX_PAGE_SIZE;

    private final EpochContext context;
    private final SegmentQueries queries;

    UsageQueries(EpochContext context, SegmentQueries queries) {
        this.context = context;
        this.queries = queries;
    }

    public RemovalStore.Page<RemovalStore.Usage> measureUsage(String prefix, int depth, long cursor, NameScope scope) {
        Rejections.checkNamePart("prefix", prefix);
        Rejections.checkAccess(prefix, scope);
        Rejections.checkAtLeast("depth", depth, 0);
        Rejections.checkAtLeast("cursor", cursor, 0);
        return queries.readLinearizably(snapshot -> {
            Iterator<SegmentRow> rows = snapshot.scanSegments(cursor).iterator();
            List<SegmentRow> selected = new ArrayList<>();
            for (int count = 0;
                    count < MAX_SCANNED_SEGMENTS && selected.size() < RemovalStore.MAX_PAGE_SIZE && rows.hasNext();
                    count++) {
                SegmentRow row = rows.next();
                if (row.name().startsWith(prefix)) {
                    selected.add(row);
                }
            }
            Map<String, RemovalStore.Usage> groups = new TreeMap<>();
            mapInParallel(
                            selected,
                            row -> new RemovalStore.Usage(
                                    findGroup(row.name(), prefix, depth),
                                    row.isDeleted() ? 0 : 1,
                                    row.getRetainedBytes(),
                                    row.getRecoverableBytes(),
                                    sumStoredBytes(snapshot, row.segmentId())))
                    .forEach(usage -> groups.merge(usage.prefix(), usage, RemovalStore.Usage::add));
            return new RemovalStore.Page<>(
                    List.copyOf(groups.values()), rows.hasNext() ? rows.next().segmentId() : 0);
        });
    }

    public RemovalStore.RemovedBytes measureRemovedBytes() {
        return queries.readLinearizably(snapshot -> {
            long recoverableBytes = 0;
            long unmarkedBytes = 0;
            Iterator<SegmentRow> rows = snapshot.scanSegments()
                    .filter(row -> row.startOffset() > 0 || row.isDeleted())
                    .iterator();
            for (List<SegmentRow> page :
                    (Iterable<List<SegmentRow>>) () -> Iterators.partition(rows, RemovalStore.MAX_PAGE_SIZE)) {
                recoverableBytes +=
                        page.stream().mapToLong(SegmentRow::getRecoverableBytes).sum();
                unmarkedBytes += mapInParallel(page, row -> countUnmarkedBytes(snapshot, row)).stream()
                        .mapToLong(Long::longValue)
                        .sum();
            }
            MetadataView tables = snapshot.tables();
            return new RemovalStore.RemovedBytes(
                    recoverableBytes,
                    unmarkedBytes,
                    tables.scanPacks()
                            .mapToLong(PackRow::computeUnreferencedBytes)
                            .sum(),
                    tables.getCounter(Counter.GARBAGE_BYTES)
                            + context.journal().getState().garbage().stream()
                                    .mapToLong(GarbageRange::sizeBytes)
                                    .sum(),
                    tables.scanPins().mapToLong(PinRow::retainedBytes).sum());
        });
    }

    /** Returns {@code name} up to the {@code depth}-th slash after {@code prefix}, or up to its last one if it has fewer. */
    private static String findGroup(String name, String prefix, int depth) {
        int endIndex = prefix.length();
        for (int level = 0; level < depth && name.indexOf('/', endIndex) >= 0; level++) {
            endIndex = name.indexOf('/', endIndex) + 1;
        }
        return name.substring(0, endIndex);
    }

    private static long sumStoredBytes(Snapshot snapshot, long segmentId) {
        return scanExtents(snapshot, segmentId)
                        .filter(extent -> !extent.isLost())
                        .mapToLong(extent -> extent.isInLog()
                                ? extent.length()
                                : extent.getLocation().getEndPosition() - extent.position())
                        .sum()
                + scanLoggedAppends(snapshot, segmentId)
                        .mapToLong(SegmentOperations::payloadLength)
                        .sum();
    }

    private static long countUnmarkedBytes(Snapshot snapshot, SegmentRow row) {
        long firstOffset = scanExtents(snapshot, row.segmentId())
                .findFirst()
                .map(ExtentRow::startOffset)
                .or(() ->
                        scanLoggedAppends(snapshot, row.segmentId()).findFirst().map(SegmentOperations::startOffset))
                .orElse(row.length());
        return Math.max(0, (row.isPurged() ? row.length() : row.getStoredStartOffset()) - firstOffset);
    }

    private static Stream<ExtentRow> scanExtents(Snapshot snapshot, long segmentId) {
        MetadataView tables = snapshot.tables();
        return tables.scanExtents(segmentId, tables.getProgress(segmentId).markedOffset());
    }

    private static Stream<SegmentOperations> scanLoggedAppends(Snapshot snapshot, long segmentId) {
        return snapshot.findSections(segmentId).stream()
                .map(Snapshot.Section::operations)
                .filter(section -> section.payloadLength() > 0);
    }

    private <T> List<T> mapInParallel(List<SegmentRow> rows, Function<SegmentRow, T> measure) {
        return Parallel.map(context.getScheduler(), "measure-usage", MAX_CONCURRENT_SCANS, rows, measure);
    }
}
