package io.epochstore.core.tools.repair;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.recovery.EpochRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Stored keys of one container, whether or not metadata references them. The key of a segment chunk takes about 20 bytes,
 * so millions fit in memory. Not thread-safe.
 */
final class Inventory {
    private final RepairContext context;
    private final long latestEpoch;
    private final Map<ChunkKey, Long> systemChunkSizes = new LinkedHashMap<>();
    private final NavigableMap<Long, BinaryWriter> encodedKeysBySegment = new TreeMap<>();
    private final Set<ChunkKey> abandonedKeys = ConcurrentHashMap.newKeySet();
    private final LongPredicate includesEpoch;
    private boolean complete;

    Inventory(RepairContext context, long latestEpoch, LongPredicate includesEpoch) {
        this.includesEpoch = includesEpoch;
        this.context = context;
        this.latestEpoch = latestEpoch;
    }

    /** Lists the included epochs in parallel, unless that has been done. Blocks. */
    void listStore() {
        if (!complete) {
            context.forEachInParallel(
                    LongStream.rangeClosed(Format.FIRST_EPOCH, latestEpoch)
                            .filter(includesEpoch)
                            .boxed()
                            .toList(),
                    this::listEpoch);
            complete = true;
        }
    }

    /** Returns whether the store was listed. */
    boolean isComplete() {
        return complete;
    }

    /** Returns whether an epoch record marks {@code key}. A fenced owner can create such a chunk after its collection. */
    boolean isAbandoned(ChunkKey key) {
        return abandonedKeys.contains(key);
    }

    /** Thread-safe. */
    synchronized void addKey(ChunkKey key, long sizeBytes) {
        if (key instanceof SegmentChunkKey chunk) {
            chunk.writeTo(encodedKeysBySegment.computeIfAbsent(chunk.segmentId(), _ -> new BinaryWriter()));
        } else {
            systemChunkSizes.put(key, sizeBytes);
        }
    }

    /** Returns whether {@code key}, which is not that of a segment chunk, was listed. */
    boolean isListed(ChunkKey key) {
        return systemChunkSizes.containsKey(key);
    }

    long getSizeBytes(ChunkKey key) {
        return systemChunkSizes.getOrDefault(key, 0L);
    }

    <K extends SystemChunkKey> Stream<K> streamKeys(Class<K> type) {
        return systemChunkSizes.keySet().stream().filter(type::isInstance).map(type::cast);
    }

    Set<Long> getSegmentIds() {
        return encodedKeysBySegment.keySet();
    }

    /** Removes the segment chunks of {@code segmentId}, and returns them. */
    List<SegmentChunkKey> takeSegmentChunks(long segmentId) {
        List<SegmentChunkKey> keys = listSegmentChunks(segmentId);
        encodedKeysBySegment.remove(segmentId);
        return keys;
    }

    List<SegmentChunkKey> listSegmentChunks(long segmentId) {
        List<SegmentChunkKey> keys = new ArrayList<>();
        BinaryWriter encoded = encodedKeysBySegment.get(segmentId);
        var reader = new BinaryReader("listed keys", encoded == null ? new byte[0] : encoded.toByteArray());
        while (reader.hasRemaining()) {
            keys.add(ChunkKey.readFrom(reader, context.getContainerId(), SegmentChunkKey.class));
        }
        return keys;
    }

    private void listEpoch(long epoch) {
        context.listKeys(ChunkKey.formatEpochPrefix(context.getContainerId(), epoch), this::addKey);
        try {
            Optional<EpochRecord> stored = EpochRecord.read(context.getStore(), epoch);
            stored.stream()
                    .flatMap(epochRecord -> epochRecord.snapshot().garbage().stream())
                    .filter(range -> !(range.firstKey() instanceof JournalKey || range.firstKey() instanceof LogKey))
                    .flatMap(GarbageRange::streamKeys)
                    .forEach(abandonedKeys::add);
        } catch (CorruptObjectException reportedByFsck) {
            // Without these marks, an orphan only counts as one more source.
        }
    }
}
