package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Verifies the pack and segment chunks of all containers. Thread-safe; all methods block. */
public final class ChunkVerifier {
    private static final int READ_BYTES = 2 << 20;
    private static final int TARGET_CONCURRENT_READS = 64;
    private static final int MAX_READS_PER_EXTENT = 8;

    private final ObjectStore objects;
    private final UUID clusterId;
    private final Scheduler scheduler;
    private final AtomicInteger activeExtentCount = new AtomicInteger();

    /** A reread of a large extent starts at the part that failed, so that persistent damage costs one request. */
    private final Map<ChunkExtent, Long> failedOffsets = new ConcurrentHashMap<>();

    public ChunkVerifier(ObjectStore objects, UUID clusterId, Scheduler scheduler) {
        this.objects = objects;
        this.clusterId = clusterId;
        this.scheduler = scheduler;
    }

    List<ChunkExtent> readFooter(ChunkKey key) {
        return createReader(key).readFooter(key);
    }

    /** Checks that the footer of {@code key} has each of {@code extents}, and returns the number of payload bytes verified. */
    public long verifyChunk(ChunkKey key, List<ChunkExtent> extents, boolean includePayload) {
        Set<ChunkExtent> described = new HashSet<>(readFooter(key));
        for (ChunkExtent extent : extents) {
            if (!described.contains(extent)) {
                throw new CorruptObjectException(key, "the footer lacks " + extent + ", which the tables reference");
            }
        }
        return includePayload ? verifyPayloads(key, extents) : 0;
    }

    /** Reads adjacent small extents together and a large one in parts, so that requests have a bounded size. */
    long verifyPayloads(ChunkKey key, List<ChunkExtent> extents) {
        ChunkReader chunks = createReader(key);
        Deque<ChunkExtent> remaining = extents.stream()
                .sorted(Comparator.comparingInt(ChunkExtent::position))
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!remaining.isEmpty()) {
            ChunkExtent first = remaining.removeFirst();
            if (first.length() > READ_BYTES) {
                verifyLargeExtent(chunks, first);
            } else {
                List<ChunkExtent> group = new ArrayList<>(List.of(first));
                while (!remaining.isEmpty() && remaining.getFirst().getEndPosition() - first.position() <= READ_BYTES) {
                    group.add(remaining.removeFirst());
                }
                chunks.readExtents(group).forEach(ByteBuf::release);
            }
        }
        return extents.stream().mapToLong(ChunkExtent::length).sum();
    }

    /** Reads the parts in parallel while few extents are in progress, as when one container holds most of the data. */
    private void verifyLargeExtent(ChunkReader chunks, ChunkExtent extent) {
        Long failedOffset = failedOffsets.remove(extent);
        if (failedOffset != null) {
            verifyPart(chunks, extent, failedOffset);
        }
        List<Long> offsets = Stream.iterate(
                        extent.startOffset(), offset -> offset < extent.getEndOffset(), offset -> offset + READ_BYTES)
                .toList();
        int concurrency =
                Math.clamp(TARGET_CONCURRENT_READS / activeExtentCount.incrementAndGet(), 1, MAX_READS_PER_EXTENT);
        try {
            Parallel.forEach(
                    scheduler, "fsck-payload", concurrency, offsets, offset -> verifyPart(chunks, extent, offset));
        } finally {
            activeExtentCount.decrementAndGet();
        }
    }

    private void verifyPart(ChunkReader chunks, ChunkExtent extent, long offset) {
        try {
            chunks.readRange(extent, offset, (int) Math.min(READ_BYTES, extent.getEndOffset() - offset))
                    .release();
        } catch (CorruptObjectException failure) {
            failedOffsets.put(extent, offset);
            throw failure;
        }
    }

    private ChunkReader createReader(ChunkKey key) {
        return new ChunkReader(new ContainerStore(objects, clusterId, key.containerId()), scheduler);
    }
}
