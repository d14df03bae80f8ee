package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the indexes and blocks of one container through the cache. Thread-safe.
 *
 * <p>No load method blocks: a cache hit returns a completed future, and a miss starts a task. Loads are shared within
 * one owner only, so that stopping an owner cannot fail a read of its successor on the same node.
 */
final class BlockLoader {
    private static final Logger LOG = LoggerFactory.getLogger(BlockLoader.class);

    /** A chunk of up to this many blocks, one of them parity, is read whole: the transfer costs less than a second round trip. */
    private static final int SMALL_CHUNK_BLOCKS = 9;

    private final ContainerStore store;
    private final Scheduler scheduler;
    private final BlockCache cache;
    private final long smallChunkBytes;
    private final LongScanQueue longScans;
    private final Set<TableKey> correctedChunks = ConcurrentHashMap.newKeySet();
    private final SingleFlight<TableKey, BlockIndex> indexLoads;
    private final SingleFlight<BlockCache.BlockId, List<Block>> blockLoads;

    /** Consecutive blocks of the chunk that {@code index} describes; never empty. */
    record Window(BlockIndex index, int firstNumber, List<Block> blocks) {
        int getEndNumber() {
            return firstNumber + blocks.size();
        }
    }

    /** Whether blocks that were read from the store enter the cache. */
    enum CacheMode {
        FILL,
        NO_FILL
    }

    BlockLoader(ContainerStore store, Scheduler scheduler, BlockCache cache, TableSettings settings) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
        smallChunkBytes = (long) SMALL_CHUNK_BLOCKS * settings.blockSizeBytes();
        longScans = new LongScanQueue(cache.getLongScanPermits(), scheduler);
        indexLoads = new SingleFlight<>(scheduler, "table-index-load");
        blockLoads = new SingleFlight<>(scheduler, "table-block-load");
    }

    /**
     * Returns the index at which a read from {@code start} begins in the result of {@link SortedRun#findChunks}. It loads
     * indexes only if the bounds of several {@code chunks} contain {@code start}.
     */
    CompletableFuture<Integer> findChunkIndex(List<TableChunkDescriptor> chunks, KeyBound start) {
        if (startsInFirstChunk(chunks, start)) {
            return CompletableFuture.completedFuture(0);
        }
        int middleIndex = chunks.size() / 2;
        if (!start.isAfter(chunks.get(middleIndex).firstKey())) {
            return findChunkIndex(chunks.subList(0, middleIndex), start);
        }
        return loadIndex(chunks.get(middleIndex - 1))
                .thenCompose(index -> start.isAfter(index.getLastKey())
                        ? findChunkIndex(chunks.subList(middleIndex, chunks.size()), start)
                                .thenApply(found -> middleIndex + found)
                        : findChunkIndex(chunks.subList(0, middleIndex), start));
    }

    /** Returns the block at which a read from {@code start} begins in the non-empty {@code chunks}, or null if that needs a load or a search. */
    @Nullable
    Window findCachedBlock(List<TableChunkDescriptor> chunks, KeyBound start) {
        TableKey chunk = chunks.getFirst().key();
        BlockIndex index = startsInFirstChunk(chunks, start) ? cache.getIndex(chunk) : null;
        if (index == null) {
            return null;
        }
        int number = index.findBlock(start);
        Block block = cache.getBlock(new BlockCache.BlockId(chunk, number));
        return block == null ? null : new Window(index, number, List.of(block));
    }

    private static boolean startsInFirstChunk(List<TableChunkDescriptor> chunks, KeyBound start) {
        return chunks.size() < 2 || !start.isAfter(chunks.get(1).firstKey());
    }

    /** Loads the block of {@code chunk} that holds the first key after {@code start}. */
    CompletableFuture<Window> loadBlockAt(TableChunkDescriptor chunk, KeyBound start, CacheMode mode) {
        return loadIndex(chunk).thenCompose(index -> loadWindow(chunk, index, index.findBlock(start), 1, mode));
    }

    /** Loads between 1 and {@code maxBlockCount} blocks from {@code firstNumber}, with at most one GET. */
    CompletableFuture<Window> loadWindow(
            TableChunkDescriptor chunk, BlockIndex index, int firstNumber, int maxBlockCount, CacheMode mode) {
        var id = new BlockCache.BlockId(chunk.key(), firstNumber);
        Block cached = cache.getBlock(id);
        if (cached != null) {
            return CompletableFuture.completedFuture(new Window(index, firstNumber, List.of(cached)));
        }
        return blockLoads
                .load(id, () -> readBlocks(chunk, index, firstNumber, maxBlockCount, mode))
                .thenApply(blocks -> new Window(index, firstNumber, blocks));
    }

    /** Loads exactly {@code blockCount} blocks from {@code firstNumber}, with at most one GET. */
    CompletableFuture<List<Block>> loadBlocks(
            TableChunkDescriptor chunk, BlockIndex index, int firstNumber, int blockCount, CacheMode mode) {
        List<Block> blocks = new ArrayList<>(blockCount);
        while (blocks.size() < blockCount) {
            int number = firstNumber + blocks.size();
            Block cached = cache.getBlock(new BlockCache.BlockId(chunk.key(), number));
            if (cached == null) {
                return scheduler.fork("table-block-load", () -> {
                    blocks.addAll(readBlocks(chunk, index, number, blockCount - blocks.size(), mode));
                    return blocks;
                });
            }
            blocks.add(cached);
        }
        return CompletableFuture.completedFuture(blocks);
    }

    boolean isCached(TableChunkDescriptor chunk, int blockNumber) {
        return cache.getBlock(new BlockCache.BlockId(chunk.key(), blockNumber)) != null;
    }

    LongScanQueue getLongScans() {
        return longScans;
    }

    CompletableFuture<BlockIndex> loadIndex(TableChunkDescriptor chunk) {
        BlockIndex cached = cache.getIndex(chunk.key());
        return cached != null
                ? CompletableFuture.completedFuture(cached)
                : indexLoads.load(chunk.key(), () -> readIndex(chunk));
    }

    private List<Block> readBlocks(
            TableChunkDescriptor chunk, BlockIndex index, int firstNumber, int blockCount, CacheMode mode) {
        int startOffset = index.getEntry(firstNumber).offset();
        int endOffset = index.getEntry(firstNumber + blockCount - 1).getEndOffset();
        List<Block> blocks =
                readRange(chunk, startOffset, endOffset, bytes -> index.extractBlocks(firstNumber, blockCount, bytes));
        if (mode == CacheMode.FILL) {
            cache.putBlocks(chunk.key(), firstNumber, blocks);
        }
        return blocks;
    }

    private BlockIndex readIndex(TableChunkDescriptor chunk) {
        boolean readWhole = chunk.sizeBytes() <= smallChunkBytes;
        int startOffset = readWhole ? 0 : chunk.sizeBytes() - chunk.indexSizeBytes();
        return readRange(chunk, startOffset, chunk.sizeBytes(), bytes -> cacheIndex(chunk, bytes, readWhole));
    }

    private BlockIndex cacheIndex(TableChunkDescriptor chunk, byte[] bytes, boolean readWhole) {
        byte[] footer = Arrays.copyOfRange(bytes, bytes.length - chunk.indexSizeBytes(), bytes.length);
        BlockIndex index = BlockIndex.decode(chunk, Envelope.decode(store.clusterId(), chunk.key(), footer));
        if (readWhole) {
            try {
                cache.putBlocks(chunk.key(), 0, index.extractBlocks(0, index.getBlockCount(), bytes));
            } catch (CorruptObjectException _) {
                // Only the readers of the damaged block may fail, so each block is loaded on demand.
            }
        }
        cache.putIndex(chunk.key(), index);
        return index;
    }

    /** Returns the chunks whose parity a read has needed, and that have not been {@linkplain #forgetChunk replaced}. */
    Set<TableKey> getCorrectedChunks() {
        return Collections.unmodifiableSet(correctedChunks);
    }

    void forgetChunk(TableKey key) {
        correctedChunks.remove(key);
        cache.evictChunk(key);
    }

    /** Throws {@link CorruptObjectException} if any byte of {@code chunk} is damaged, even a correctable one. Blocks. */
    void verifyChunk(TableChunkDescriptor chunk) {
        var _ = readExisting(
                chunk,
                () -> readWithinBudget(chunk, ByteRange.all(), chunk.sizeBytes(), bytes -> {
                    TableChunkDecoder.verifyChunk(
                                    store.clusterId(), chunk.key(), checkLength(chunk, 0, chunk.sizeBytes(), bytes))
                            .forEach(block -> block.iterateRows().forEachRemaining(_ -> {}));
                    return cacheIndex(chunk, bytes, /* readWhole= */ true);
                }));
    }

    private <T> T readRange(TableChunkDescriptor chunk, int startOffset, int endOffset, Function<byte[], T> decode) {
        int length = endOffset - startOffset;
        return readExisting(chunk, () -> {
            try {
                return readWithinBudget(
                        chunk,
                        ByteRange.of(startOffset, length),
                        length,
                        bytes -> decode.apply(checkLength(chunk, startOffset, length, bytes)));
            } catch (CorruptObjectException failure) {
                if (failure.isRefused()) {
                    throw failure;
                }
                return readCorrectedRange(chunk, startOffset, endOffset, decode, failure);
            }
        });
    }

    /** Reads all of {@code chunk}, and throws {@code failure} unless its parity restores the range. */
    private <T> Optional<T> readCorrectedRange(
            TableChunkDescriptor chunk,
            int startOffset,
            int endOffset,
            Function<byte[], T> decode,
            CorruptObjectException failure) {
        return readWithinBudget(chunk, ByteRange.all(), 2L * chunk.sizeBytes(), stored -> {
            try {
                byte[] corrected = ChunkParity.correctChunk(store.clusterId(), chunk.key(), stored);
                T result = decode.apply(Arrays.copyOfRange(
                        checkLength(chunk, 0, chunk.sizeBytes(), corrected), startOffset, endOffset));
                if (!Arrays.equals(stored, corrected) && correctedChunks.add(chunk.key())) {
                    LOG.warn("Corrected a table chunk with its parity: {}", failure.getMessage());
                }
                return result;
            } catch (CorruptObjectException _) {
                throw failure;
            }
        });
    }

    /** Only the caller can tell a collected chunk from a lost one, so an absent chunk is not read again here. */
    private <T> T readExisting(TableChunkDescriptor chunk, Supplier<Optional<T>> read) {
        return store.rereadOnFailure(read)
                .orElseThrow(() ->
                        CorruptObjectException.forMissingObject(chunk.key(), "the journal lists this table chunk"));
    }

    private static byte[] checkLength(TableChunkDescriptor chunk, int startOffset, int length, byte[] bytes) {
        if (bytes.length != length) {
            throw new CorruptObjectException(
                    chunk.key(),
                    "expected %d bytes at offset %d, found %d".formatted(length, startOffset, bytes.length));
        }
        return bytes;
    }

    private <T> Optional<T> readWithinBudget(
            TableChunkDescriptor chunk, ByteRange range, long heapBytes, Function<byte[], T> decode) {
        cache.getLoadBudget().acquireBlocking(heapBytes, scheduler);
        try {
            return store.objects().readBytes(chunk.key().format(), range).map(decode);
        } finally {
            cache.getLoadBudget().release(heapBytes);
        }
    }
}
