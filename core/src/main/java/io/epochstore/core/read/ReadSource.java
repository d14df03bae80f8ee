package io.epochstore.core.read;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.layout.CorruptObjectException;
import java.util.List;

/** Locates segment bytes in the newest committed state of a container. Thread-safe; methods block. */
interface ReadSource {
    /**
     * Returns a bounded number of consecutive fragments, of which the first contains {@code offset}. They need not reach
     * {@code endOffset}.
     *
     * @throws ContainerException if the segment is deleted or {@code offset} is truncated
     */
    List<Fragment> resolveFragments(long segmentId, long offset, long endOffset);

    /**
     * Returns the error for an object that is missing although the newest state references it: either this owner is
     * fenced and a successor has collected the object, or {@code failure} is real.
     */
    RuntimeException diagnoseMissingObject(CorruptObjectException failure);
}
