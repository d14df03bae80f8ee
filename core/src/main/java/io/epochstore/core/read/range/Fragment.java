package io.epochstore.core.read.range;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * A contiguous range of a segment that one object holds. It owns no buffer, so it needs no release.
 *
 * @param minBufferBytes about how much memory even a short read holds, since it fetches all that its checksums cover
 * @param object null if the bytes are in memory
 */
record Fragment(
        long startOffset,
        int length,
        int minBufferBytes,
        @Nullable ChunkKey object,
        RangeReader reader) {
    Fragment(long startOffset, int length, int minBufferBytes, RangeReader reader) {
        this(startOffset, length, minBufferBytes, null, reader);
    }

    /** Reads part of a fragment. Thread-safe. */
    @FunctionalInterface
    interface RangeReader {
        /**
         * Returns exactly {@code length} verified bytes from the segment offset {@code offset}. Blocks. The caller releases them.
         *
         * @throws CorruptObjectException if the object is damaged or missing
         */
        ByteBuf readRange(long offset, int length);
    }

    long getEndOffset() {
        return startOffset + length;
    }
}
