package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.format.metadata.ExtentRow;
import java.util.List;

/** A contiguous range of a segment in one object. */
public sealed interface StoredRange {
    ChunkKey getKey();

    /** Returns the keys of all objects that may hold this range. */
    default List<? extends ChunkKey> listCopies() {
        return List.of(getKey());
    }

    long getStartOffset();

    long getEndOffset();

    /** A range in a pack or segment chunk. */
    record Checkpointed(ChunkExtent extent) implements StoredRange {
        @Override
        public ChunkKey getKey() {
            return extent.chunk();
        }

        @Override
        public long getStartOffset() {
            return extent.startOffset();
        }

        @Override
        public long getEndOffset() {
            return extent.getEndOffset();
        }
    }

    /** A range that is lost, or that only a damaged log chunk holds. */
    record Damaged(ExtentRow extent) implements StoredRange {
        @Override
        public ChunkKey getKey() {
            return extent.chunk();
        }

        @Override
        public long getStartOffset() {
            return extent.startOffset();
        }

        @Override
        public long getEndOffset() {
            return extent.getEndOffset();
        }
    }

    /** A range in a log chunk, which any of {@code copies} may hold. */
    record Logged(SegmentOperations operations, List<LogKey> copies) implements StoredRange {
        @Override
        public List<LogKey> listCopies() {
            return copies;
        }

        @Override
        public ChunkKey getKey() {
            return operations.header().key();
        }

        @Override
        public long getStartOffset() {
            return operations.startOffset();
        }

        @Override
        public long getEndOffset() {
            return operations.getEndOffset();
        }
    }
}
