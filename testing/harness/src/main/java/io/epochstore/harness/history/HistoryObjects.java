package io.epochstore.harness.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.epochstore.core.format.chunk.SegmentChunkFormat;
import io.epochstore.emulator.storage.ObjectInfo;
import io.epochstore.emulator.storage.ObjectReader;
import io.epochstore.emulator.storage.VirtualObjects;
import io.epochstore.objectstore.BucketLayout;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.BinarySearch;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The history chunks that belong to one bucket, as virtual objects. Uses at most one bit per chunk. Thread-safe. */
public final class HistoryObjects implements VirtualObjects {
    private final History history;
    private final String storePrefix;
    private final int bucketIndex;
    private final int bucketCount;
    private final NavigableMap<String, HistorySegment> segmentsByFirstKey = new TreeMap<>(ObjectInfo::compareKeys);
    private final Map<Long, BitSet> deletedChunksBySegmentId = new HashMap<>();
    private long objectCount;

    private HistoryObjects(History history, String storePrefix, int bucketIndex, int bucketCount) {
        this.history = history;
        this.storePrefix = storePrefix;
        this.bucketIndex = bucketIndex;
        this.bucketCount = bucketCount;
        history.getSegments()
                .forEach(segment -> segmentsByFirstKey.put(formatKey(new HistoryChunk(segment, 0)), segment));
        objectCount = history.getSegments().parallelStream()
                .mapToLong(this::countChunksInBucket)
                .sum();
    }

    /** Returns the objects of the bucket {@code bucketName}, or empty if the history's store has no such bucket. */
    static Optional<VirtualObjects> createForBucket(History history, String bucketName) {
        List<StoreUri> buckets = StoreUri.parseList(history.getPlan().storeUri());
        List<String> names = buckets.stream().map(StoreUri::bucket).toList();
        int index = names.indexOf(bucketName);
        // An emulator does not know the endpoint under which clients reach it, so only the name identifies its bucket.
        checkArgument(
                index == names.lastIndexOf(bucketName), "bucket names must be distinct, but storeUri has %s", names);
        return index < 0
                ? Optional.empty()
                : Optional.of(new HistoryObjects(history, buckets.get(index).prefix(), index, buckets.size()));
    }

    @Override
    public boolean containsKey(String key) {
        return findChunk(key).isPresent();
    }

    @Override
    public synchronized long getObjectCount() {
        return objectCount;
    }

    @Override
    public @Nullable ObjectReader openObject(String key) {
        return findChunk(key)
                .map(chunk -> new ComputedReader(chunk, describeChunk(chunk)))
                .orElse(null);
    }

    @Override
    public @Nullable ObjectInfo deleteObject(String key) {
        HistoryChunk chunk = findChunk(key).orElse(null);
        return chunk != null && markDeleted(chunk) ? describeChunk(chunk) : null;
    }

    @Override
    public Iterator<ObjectInfo> listObjects(String prefix, String firstKey) {
        String firstSegmentKey = Objects.requireNonNullElse(segmentsByFirstKey.floorKey(firstKey), firstKey);
        Iterator<HistorySegment> segments = segmentsByFirstKey.tailMap(firstSegmentKey).entrySet().stream()
                .takeWhile(entry ->
                        entry.getKey().equals(firstSegmentKey) || entry.getKey().startsWith(prefix))
                .map(Map.Entry::getValue)
                .iterator();
        return Iterators.concat(Iterators.transform(segments, segment -> listSegment(segment, firstKey)));
    }

    /** Offsets in keys are not padded, so only those of equal digit count are in key order. This merges such runs. */
    private Iterator<ObjectInfo> listSegment(HistorySegment segment, String firstKey) {
        List<Iterator<ObjectInfo>> runs = new ArrayList<>();
        int runStart = findUndeletedIndex(segment, 0);
        for (long offsetLimit = 10; runStart < segment.chunkCount(); offsetLimit *= 10) {
            int runEnd =
                    Math.clamp(Math.ceilDiv(offsetLimit, History.CHUNK_BYTES), runStart, (int) segment.chunkCount());
            int firstIndex = BinarySearch.findPartitionPoint(
                    runStart,
                    runEnd,
                    index -> ObjectInfo.compareKeys(formatKey(new HistoryChunk(segment, index)), firstKey) < 0);
            runs.add(IntStream.iterate(
                            findUndeletedIndex(segment, firstIndex),
                            index -> index < runEnd,
                            index -> findUndeletedIndex(segment, index + 1))
                    .mapToObj(index -> new HistoryChunk(segment, index))
                    .filter(this::isInBucket)
                    .map(this::describeChunk)
                    .iterator());
            runStart = runEnd;
        }
        return Iterators.mergeSorted(runs, Comparator.comparing(ObjectInfo::key));
    }

    /** Skips 64 deleted chunks per step, since a listing may have to pass millions of them. */
    private synchronized int findUndeletedIndex(HistorySegment segment, int fromIndex) {
        BitSet deletedChunks = deletedChunksBySegmentId.get(segment.id());
        return deletedChunks == null ? fromIndex : deletedChunks.nextClearBit(fromIndex);
    }

    private Optional<HistoryChunk> findChunk(String key) {
        return key.startsWith(storePrefix)
                ? history.findChunk(key.substring(storePrefix.length())).filter(this::isPresent)
                : Optional.empty();
    }

    private boolean isPresent(HistoryChunk chunk) {
        return !isDeleted(chunk) && isInBucket(chunk);
    }

    private boolean isInBucket(HistoryChunk chunk) {
        return bucketCount == 1
                || BucketLayout.of(bucketCount).locate(chunk.getKey().format()) == bucketIndex;
    }

    private long countChunksInBucket(HistorySegment segment) {
        return IntStream.range(0, (int) segment.chunkCount())
                .filter(index -> isInBucket(new HistoryChunk(segment, index)))
                .count();
    }

    private synchronized boolean isDeleted(HistoryChunk chunk) {
        BitSet deletedChunks = deletedChunksBySegmentId.get(chunk.segment().id());
        return deletedChunks != null && deletedChunks.get(chunk.index());
    }

    /** Returns false if another request deleted the chunk first. */
    private synchronized boolean markDeleted(HistoryChunk chunk) {
        if (isDeleted(chunk)) {
            return false;
        }
        deletedChunksBySegmentId
                .computeIfAbsent(chunk.segment().id(), _ -> new BitSet())
                .set(chunk.index());
        objectCount--;
        return true;
    }

    private String formatKey(HistoryChunk chunk) {
        return storePrefix + chunk.getKey().format();
    }

    private ObjectInfo describeChunk(HistoryChunk chunk) {
        return new ObjectInfo(
                formatKey(chunk),
                SegmentChunkFormat.computeObjectSize(chunk.getKey(), History.CHUNK_BYTES),
                chunk.getCommitTimeMillis());
    }

    private record ComputedReader(HistoryChunk chunk, ObjectInfo info) implements ObjectReader {
        @Override
        public ObjectInfo getInfo() {
            return info;
        }

        @Override
        public void readBytes(long position, int length, ByteBuf target) {
            int payloadBytes = Math.clamp(History.CHUNK_BYTES - position, 0, length);
            if (payloadBytes > 0) {
                chunk.segment().writeBytes(chunk.getStartOffset() + position, payloadBytes, target);
            }
            if (payloadBytes < length) {
                int trailerPosition = (int) (position + payloadBytes - History.CHUNK_BYTES);
                target.writeBytes(
                        chunk.segment().encodeTrailer(chunk.getKey()), trailerPosition, length - payloadBytes);
            }
        }

        @Override
        public void close() {}
    }
}
