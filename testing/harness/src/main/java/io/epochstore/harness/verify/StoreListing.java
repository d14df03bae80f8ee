package io.epochstore.harness.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.PackFormat;
import io.epochstore.core.format.chunk.SegmentChunkFormat;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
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
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The data objects of a settled run, compared with the trace by key and size, and by the footer of a compressed chunk. It reads no table, so it also
 * detects what {@code fsck} cannot: tables that are consistent with the objects, but wrong.
 */
final class StoreListing {
    private record Chunk(SegmentChunkKey key, ListPage.Entry entry) {}

    private final ListMultimap<Long, Chunk> chunksBySegmentId = ArrayListMultimap.create();
    private final List<PackKey> packs = new ArrayList<>();
    private final Function<SegmentChunkKey, ChunkExtent> readFooter;

    /** {@code readFooter} blocks, and throws {@link CorruptObjectException} if the chunk has no valid footer. */
    StoreListing(Collection<ListPage.Entry> entries, Function<SegmentChunkKey, ChunkExtent> readFooter) {
        this.readFooter = readFooter;
        for (ListPage.Entry entry : entries) {
            ChunkKey key = ChunkKey.parse(entry.key()).orElse(null);
            if (key instanceof SegmentChunkKey chunkKey) {
                chunksBySegmentId.put(chunkKey.segmentId(), new Chunk(chunkKey, entry));
            } else if (key instanceof PackKey packKey) {
                packs.add(packKey);
            }
        }
    }

    void checkNoPacksRemain(Violations violations) {
        packs.forEach(key -> violations.add(ViolationKind.LEAKED_OBJECT, "%s remains after compaction", key));
    }

    Stream<ListPage.Entry> streamChunks(TracedSegment segment) {
        return chunksBySegmentId.get(segment.id()).stream().map(Chunk::entry);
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
            checkChunkLength(chunk, length, violations);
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

    private void checkChunkLength(Chunk chunk, long length, Violations violations) {
        long sizeBytes = chunk.entry().sizeBytes();
        long expectedSize =
                length > sizeBytes ? length : SegmentChunkFormat.computeObjectSize(chunk.key(), (int) length);
        if (sizeBytes == expectedSize) {
            return;
        }
        try {
            ChunkExtent extent = readFooter.apply(chunk.key());
            if (extent.length() != length || PackFormat.computeObjectSize(List.of(extent)) != sizeBytes) {
                violations.add(
                        extent.length() < length ? ViolationKind.MISSING_OBJECT : ViolationKind.LEAKED_OBJECT,
                        "%s of %d bytes ends at offset %d, expected %d",
                        chunk.key(),
                        sizeBytes,
                        extent.getEndOffset(),
                        extent.startOffset() + length);
            }
        } catch (CorruptObjectException failure) {
            violations.add(ViolationKind.MISSING_OBJECT, "%s", failure);
        }
    }
}
