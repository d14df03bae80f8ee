package io.epochstore.repair;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import io.epochstore.core.recovery.CollectedJournal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The stored keys of one container, whether or not metadata references them. The key of a segment chunk takes about 20 bytes,
 * so millions fit in memory. Not thread-safe.
 */
final class Inventory {
    private final int containerId;
    private final Map<ChunkKey, Long> systemChunkSizes = new LinkedHashMap<>();
    private final NavigableMap<Long, BinaryWriter> encodedKeysBySegment = new TreeMap<>();

    /** The epochs whose owner has written a log chunk, or a chunk with an intent. */
    private final NavigableSet<Long> usedEpochs = new TreeSet<>();

    /** Lists the keys for which {@code isIncluded} holds, except the seals. Blocks. */
    Inventory(RepairContext context, Predicate<ChunkKey> isIncluded) {
        containerId = context.getContainerId();
        context.listKeys(ChunkKey.formatContainerPrefix(containerId), (key, sizeBytes) -> {
            if (isIncluded.test(key) && !context.isSeal(key, sizeBytes)) {
                addKey(key, sizeBytes);
            }
        });
    }

    boolean hasOwnerChunk(long epoch) {
        return usedEpochs.contains(epoch);
    }

    /** Returns whether {@code key}, which is not that of a segment chunk, was listed. */
    boolean isListed(ChunkKey key) {
        return systemChunkSizes.containsKey(key);
    }

    long getSizeBytes(ChunkKey key) {
        return systemChunkSizes.getOrDefault(key, 0L);
    }

    /** Returns the epochs that have a record, a journal record or a chunk of their owner. */
    Stream<Long> streamClaimedEpochs() {
        return Stream.concat(
                usedEpochs.stream(),
                systemChunkSizes.keySet().stream()
                        .filter(key -> key instanceof EpochKey || key instanceof JournalKey)
                        .map(ChunkKey::epoch));
    }

    <K extends SystemChunkKey> Stream<K> streamKeys(Class<K> type) {
        return systemChunkSizes.keySet().stream().filter(type::isInstance).map(type::cast);
    }

    Set<Long> getSegmentIds() {
        return encodedKeysBySegment.keySet();
    }

    List<SegmentChunkKey> listSegmentChunks(long segmentId) {
        List<SegmentChunkKey> keys = new ArrayList<>();
        BinaryWriter encoded = encodedKeysBySegment.get(segmentId);
        var reader = new BinaryReader("listed keys", encoded == null ? new byte[0] : encoded.toByteArray());
        while (reader.hasRemaining()) {
            keys.add(ChunkKey.readFrom(reader, containerId, SegmentChunkKey.class));
        }
        return keys;
    }

    private void addKey(ChunkKey key, long sizeBytes) {
        if (key instanceof SegmentChunkKey chunk) {
            chunk.writeTo(encodedKeysBySegment.computeIfAbsent(chunk.segmentId(), _ -> new BinaryWriter()));
        } else {
            systemChunkSizes.put(key, sizeBytes);
        }
        if (key instanceof LogKey || CollectedJournal.needsIntent(key)) {
            usedEpochs.add(key.epoch());
        }
    }
}
