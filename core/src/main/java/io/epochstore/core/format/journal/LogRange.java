package io.epochstore.core.format.journal;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.LogKey;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The log slots of {@code epoch} from {@code startOffset} up to, but excluding, {@code endOffset}. Never empty.
 *
 * @param buckets where a copy of each slot may be. If there are several, at least two hold its content
 */
public record LogRange(long epoch, long startOffset, long endOffset, List<Integer> buckets) {
    public LogRange {
        checkArgument(
                startOffset >= 0 && startOffset < endOffset, "invalid log range [%s, %s)", startOffset, endOffset);
        checkArgument(!buckets.isEmpty(), "the log range of epoch %s has no bucket", epoch);
        buckets = List.copyOf(buckets);
    }

    /** Creates a range of hashed keys. */
    public LogRange(long epoch, long startOffset, long endOffset) {
        this(epoch, startOffset, endOffset, EpochPlacement.HASHED.logBuckets());
    }

    /** Returns whether {@code key}, in whichever bucket, is a slot of this range. */
    public boolean contains(LogKey key) {
        return key.epoch() == epoch && key.offset() >= startOffset && key.offset() < endOffset;
    }

    /** Returns the first copy of each slot. */
    public Stream<LogKey> streamKeys(int containerId) {
        return LongStream.range(startOffset, endOffset)
                .mapToObj(offset -> new LogKey(containerId, epoch, offset, buckets.getFirst()));
    }

    LogRange withOffsets(long newStartOffset, long newEndOffset) {
        return new LogRange(epoch, newStartOffset, newEndOffset, buckets);
    }
}
