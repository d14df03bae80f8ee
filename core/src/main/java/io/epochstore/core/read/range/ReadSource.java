package io.epochstore.core.read.range;

import io.epochstore.core.api.ContainerException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Supplier;

/** Locates segment bytes in the newest committed state of a container. Thread-safe; methods block. */
interface ReadSource {
    /**
     * Returns up to {@code maxCount} consecutive fragments, of which the first contains {@code offset}. They need not reach
     * {@code endOffset}.
     *
     * @throws ContainerException if the segment is deleted or {@code offset} is truncated
     */
    List<Fragment> resolveFragments(long segmentId, long offset, long endOffset, int maxCount);

    /** Repeats {@code read}, which resolves its fragments anew each time, as {@link io.epochstore.core.format.layout.Rereader} describes. */
    ByteBuf rereadOnFailure(Supplier<ByteBuf> read);
}
