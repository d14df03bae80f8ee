package io.epochstore.harness.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstore.core.format.chunk.SegmentChunkFormat;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.harness.trace.SegmentState;
import io.epochstore.harness.trace.SegmentTrace;
import io.epochstore.harness.trace.TracedSegment;
import io.epochstore.harness.trace.ViolationKind;
import io.epochstore.harness.trace.Violations;
import io.epochstore.objectstore.ListPage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The data objects of a settled run, compared with the trace by key and size alone. It reads no metadata, so it also
 * detects what {@code fsck} cannot: tables that are consistent with the objects, but wrong.
 */
final class StoreListing {
    private record Chunk(SegmentChunkKey key, long sizeBytes) {}

    private final ListMultimap<Long, Chunk> chunksBySegmentId = ArrayListMultimap.create();
    private final List<PackKey> packs = new ArrayList<>();

    StoreListing(Collection<ListPage.Entry> entries) {
        for (ListPage.Entry entry : entries) {
            ChunkKey key = ChunkKey.parse(entry.key()).orElse(null);
            if (key instanceof SegmentChunkKey chunkKey) {
                chunksBySegmentId.put(chunkKey.segmentId(), new Chunk(chunkKey, entry.sizeBytes()));
            } else if (key instanceof PackKey packKey) {
                packs.add(packKey);
            }
        }
    }

    void checkNoPacksRemain(Violations violations) {
        packs.forEach(key -> violations.add(ViolationKind.LEAKED_OBJECT, "%s remains after compaction", key));
    }

    long sumChunkBytes(TracedSegment segment) {
        return chunksBySegmentId.get(segment.id()).stream()
                .mapToLong(Chunk::sizeBytes)
                .sum();
    }

    /** Checks that the segment's chunks hold each retained byte of the run exactly once, and that each holds one. */
    void checkSegment(SegmentTrace trace, Violations violations) {
        TracedSegment segment = trace.getSegment();
        SegmentState state = trace.getProvenState();
        long retainedStart =
                trace.isDeletionRequested() ? state.length() : Math.max(state.startOffset(), segment.preloadedLength());
        List<Chunk> chunks = chunksBySegmentId.get(segment.id()).stream()
                .sorted(Comparator.comparingLong(chunk -> chunk.key().startOffset()))
                .toList();
        long coveredStart = state.length();
        for (Chunk chunk : chunks.reversed()) {
            long length = coveredStart - chunk.key().startOffset();
            if (coveredStart <= retainedStart || length <= 0) {
                violations.add(
                        ViolationKind.LEAKED_OBJECT, "%s is not needed for %s in %s", chunk.key(), segment, state);
                continue;
            }
            long expectedSize = length > chunk.sizeBytes()
                    ? length
                    : SegmentChunkFormat.computeObjectSize(chunk.key(), (int) length);
            if (chunk.sizeBytes() != expectedSize) {
                violations.add(
                        chunk.sizeBytes() < expectedSize ? ViolationKind.MISSING_OBJECT : ViolationKind.LEAKED_OBJECT,
                        "%s has %d bytes, but needs %d to end at offset %d",
                        chunk.key(),
                        chunk.sizeBytes(),
                        expectedSize,
                        coveredStart);
            }
            coveredStart = chunk.key().startOffset();
        }
        if (coveredStart > retainedStart) {
            violations.add(
                    ViolationKind.MISSING_OBJECT,
                    "no chunk holds [%d, %d) of %s",
                    retainedStart,
                    coveredStart,
                    segment);
        }
    }
}
