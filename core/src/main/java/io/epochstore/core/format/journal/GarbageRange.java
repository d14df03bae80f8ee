package io.epochstore.core.format.journal;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Marked chunks at consecutive offsets of one system segment and epoch, or one abandoned segment chunk. A key in the
 * range need not exist.
 *
 * @param sizeBytes an estimate for metrics, or 0 if unknown
 * @param markTimeMillis when the oldest of the chunks was marked; for metrics only
 */
public record GarbageRange(ChunkKey firstKey, long count, long sizeBytes, long markTimeMillis) {
    public GarbageRange {
        checkRange(firstKey, count);
    }

    static void checkRange(ChunkKey firstKey, long count) {
        long maxCount = switch (firstKey) {
            case EpochKey _ -> 0;
            case SegmentChunkKey _ -> 1;
            case SystemChunkKey first -> Long.MAX_VALUE - first.offset();
        };
        checkArgument(count >= 1 && count <= maxCount, "invalid garbage range of %s keys from %s", count, firstKey);
    }

    /** Returns the key at {@code index}, counted from 0. */
    public ChunkKey getKey(long index) {
        Objects.checkIndex(index, count);
        return firstKey instanceof SystemChunkKey first ? first.withOffset(first.offset() + index) : firstKey;
    }

    public Stream<ChunkKey> streamKeys() {
        return LongStream.range(0, count).mapToObj(this::getKey);
    }

    public boolean contains(ChunkKey key) {
        long index = findDistance(key).orElse(-1);
        return index >= 0 && index < count;
    }

    /** Returns this range extended by {@code next}, if {@code next} starts where this range ends. */
    Optional<GarbageRange> tryConcatenate(GarbageRange next) {
        if (findDistance(next.firstKey).orElse(-1) != count) {
            return Optional.empty();
        }
        return Optional.of(new GarbageRange(firstKey, count + next.count, sizeBytes + next.sizeBytes, markTimeMillis));
    }

    /** Returns the zero to two ranges that remain without the {@code removedCount} keys from {@code firstRemoved}. */
    List<GarbageRange> subtract(ChunkKey firstRemoved, long removedCount) {
        long startIndex = findDistance(firstRemoved).orElse(count);
        if (startIndex >= count || startIndex + removedCount <= 0) {
            return List.of(this);
        }
        List<GarbageRange> remainder = new ArrayList<>(2);
        if (startIndex > 0) {
            remainder.add(slice(0, startIndex));
        }
        if (startIndex + removedCount < count) {
            remainder.add(slice(startIndex + removedCount, count));
        }
        return remainder;
    }

    private GarbageRange slice(long startIndex, long endIndex) {
        long sliceCount = endIndex - startIndex;
        return new GarbageRange(getKey(startIndex), sliceCount, sizeBytes / count * sliceCount, markTimeMillis);
    }

    /** Returns the signed offset of {@code key} from {@code firstKey}, or empty if they are in different sequences. */
    private OptionalLong findDistance(ChunkKey key) {
        if (firstKey instanceof SystemChunkKey first
                && key instanceof SystemChunkKey other
                && first.withOffset(other.offset()).equals(other)) {
            return OptionalLong.of(other.offset() - first.offset());
        }
        return firstKey.equals(key) ? OptionalLong.of(0) : OptionalLong.empty();
    }
}
