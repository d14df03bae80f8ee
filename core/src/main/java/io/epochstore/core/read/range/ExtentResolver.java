package io.epochstore.core.read.range;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.format.metadata.MetadataView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Maps checkpointed ranges of a segment to fragments of chunks. Thread-safe. */
final class ExtentResolver {

    private final ExtentReader reader;

    ExtentResolver(ExtentReader reader) {
        this.reader = reader;
    }

    /**
     * Returns the first fragments of a non-empty range that is retained and checkpointed in {@code metadata}. Blocks.
     *
     * @throws IllegalStateException if the extents leave a gap in the range
     */
    List<Fragment> resolveFragments(MetadataView metadata, long segmentId, long offset, long endOffset, int maxCount) {
        Iterator<ExtentRow> extents = metadata.scanExtents(segmentId, offset).iterator();
        List<Fragment> fragments = new ArrayList<>();
        long nextOffset = offset;
        while (nextOffset < endOffset && fragments.size() < maxCount) {
            checkState(extents.hasNext(), "segment %s has no extent at or after offset %s", segmentId, nextOffset);
            ExtentRow extent = extents.next();
            checkState(
                    extent.startOffset() <= nextOffset, "there is a gap between offset %s and %s", nextOffset, extent);
            fragments.add(new Fragment(
                    extent.startOffset(),
                    extent.length(),
                    extent.isDamaged() ? extent.length() : ChunkReader.estimateMinFetchBytes(extent.getLocation()),
                    extent.chunk(),
                    (start, length) -> reader.readRange(extent, start, length)));
            nextOffset = extent.getEndOffset();
        }
        return fragments;
    }
}
