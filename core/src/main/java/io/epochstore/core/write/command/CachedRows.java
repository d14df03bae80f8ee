package io.epochstore.core.write.command;

import io.epochstore.core.api.WriterKey;
import io.epochstore.core.state.segment.SegmentState;
import io.epochstore.core.state.segment.WriterState;
import java.util.Arrays;
import java.util.Comparator;

/** The segment, name and writer rows on which the state machine works. Confined to the epoch's executor. */
final class CachedRows implements AutoCloseable {
    /** The heap size of a cached row of any kind, besides the characters of a name. */
    private static final int ROW_BYTES = 208;

    private static final Comparator<RowCache<?, ?>> LARGEST_FIRST =
            Comparator.comparingLong(cache -> -cache.getSizeBytes());

    private final RowCache<Long, SegmentState> segments;
    private final RowCache<String, NameBinding> names;
    private final RowCache<WriterKey, WriterState> writers;
    private final RowCache<?, ?>[] caches;
    private final RowCacheBudget.Share share;

    record NameBinding(long segmentId, long creationToken) {}

    /** Takes ownership of {@code share}. */
    CachedRows(int maxRowCount, RowCacheBudget.Share share) {
        this.share = share;
        segments =
                new RowCache<>(maxRowCount, (_, segment) -> estimateRowBytes(segment == null ? "" : segment.getName()));
        names = new RowCache<>(maxRowCount, (name, _) -> estimateRowBytes(name));
        writers = new RowCache<>(maxRowCount, (_, _) -> ROW_BYTES);
        caches = new RowCache<?, ?>[] {segments, names, writers};
    }

    RowCache.Entry<Long, SegmentState> pinSegment(long segmentId, long commandSerial) {
        return segments.pin(segmentId, commandSerial);
    }

    RowCache.Entry<WriterKey, WriterState> pinWriter(WriterKey key, long commandSerial) {
        return writers.pin(key, commandSerial);
    }

    RowCache.Entry<String, NameBinding> pinName(String name, long commandSerial) {
        return names.pin(name, commandSerial);
    }

    void putSegment(SegmentState segment, long commandSerial) {
        segments.put(segment.getId(), segment, commandSerial);
    }

    void removeName(String name, long commandSerial) {
        names.put(name, null, commandSerial);
    }

    boolean hasUnloadedRows() {
        return segments.hasUnloaded() || names.hasUnloaded() || writers.hasUnloaded();
    }

    /** Returns the load of the rows pinned since the previous call. */
    RowLoad planLoad() {
        return new RowLoad(segments.takeUnloaded(), names.takeUnloaded(), writers.takeUnloaded());
    }

    /** Takes the excess from the largest cache first, so that short-lived writers do not displace their segments. */
    void evictRows(long committedCommandSerial) {
        long targetBytes = getSizeBytes() - share.updateSize(getSizeBytes());
        Arrays.sort(caches, LARGEST_FIRST);
        for (RowCache<?, ?> cache : caches) {
            long otherCachesBytes = getSizeBytes() - cache.getSizeBytes();
            cache.evict(Math.max(0, targetBytes - otherCachesBytes), committedCommandSerial);
        }
        share.setSize(getSizeBytes());
    }

    @Override
    public void close() {
        share.close();
    }

    private long getSizeBytes() {
        return segments.getSizeBytes() + names.getSizeBytes() + writers.getSizeBytes();
    }

    private static int estimateRowBytes(String name) {
        return ROW_BYTES + name.length() * Character.BYTES;
    }
}
