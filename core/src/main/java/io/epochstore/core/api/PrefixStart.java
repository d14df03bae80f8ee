package io.epochstore.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableLongArray;

/**
 * Where a {@link PrefixSession} starts in one container.
 *
 * @param segmentIds the segments that the consumer has discovered and that were not removed, in ascending order
 * @param offsets the next offset of each of them
 * @param discoveryMark the last {@link PrefixBatch#discoveryMark}, or 0 if there has been none
 * @param atEnd without a {@code discoveryMark}, whether the other segments start at their lengths instead of their start offsets
 * @param omitKnown whether the batches leave out the discoveries of {@code segmentIds}, which only supply their names
 */
public record PrefixStart(
        String prefix,
        ImmutableLongArray segmentIds,
        ImmutableLongArray offsets,
        long discoveryMark,
        boolean atEnd,
        boolean omitKnown) {
    public PrefixStart {
        checkArgument(
                segmentIds.length() == offsets.length(),
                "%s segmentIds have %s offsets",
                segmentIds.length(),
                offsets.length());
    }
}
