package io.epochstore.core.format.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.format.table.TableChunkBuilder.EncodedChunk;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the table chunks of one container. Thread-safe.
 *
 * <p>It does not know which chunks are live. The caller passes the journal's list, in publication order, records an
 * intent for each key before a write, and publishes the returned descriptors. Writes block.
 */
public final class TableStore {
    private static final int MAX_CONCURRENT_UPLOADS = 2;

    /** The read-ahead of all runs of one merge together. */
    private static final int MERGE_READ_AHEAD_BLOCKS = 192;

    private final ContainerStore store;
    private final Scheduler scheduler;
    private final BlockCache cache;
    private final TableSettings settings;
    private final BlockLoader loader;
    private final Level1Capacity level1;

    public TableStore(ContainerStore store, Scheduler scheduler, BlockCache cache, TableSettings settings) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
        this.settings = settings;
        loader = new BlockLoader(store, scheduler, cache, settings);
        level1 = new Level1Capacity(settings);
    }

    public TableSettings getSettings() {
        return settings;
    }

    /** Returns a view of {@code chunks}. Makes no request. */
    public TableView openView(List<TableChunkDescriptor> chunks) {
        return new TableView(
                loader,
                scheduler,
                SortedRun.groupChunks(chunks),
                new WriteBatch(),
                RunIterator.DEFAULT_READ_AHEAD_BLOCKS);
    }

    /** Reads all of {@code chunk}, and fails for any damage, even if its parity corrects it. */
    public void verifyChunk(TableChunkDescriptor chunk) {
        loader.verifyChunk(chunk);
    }

    /** Writes the non-empty {@code batch} as the level-0 chunk {@code key}. */
    public TableChunkDescriptor flush(WriteBatch batch, TableKey key) {
        checkArgument(batch.getRowCount() > 0, "batch for %s is empty", key);
        return uploadChunk(
                encodeChunk(Iterators.peekingIterator(batch.getRows().iterator()), Integer.MAX_VALUE, key, 0));
    }

    /** Starts a level-0 chunk of rows that arrive in key order, and so need no batch. */
    public TableChunkBuilder startChunk(Row firstRow) {
        return new TableChunkBuilder(settings.blockSizeBytes(), firstRow);
    }

    /** Writes the rows of {@code builder} as the level-0 chunk {@code key}. */
    public TableChunkDescriptor flush(TableChunkBuilder builder, TableKey key) {
        return uploadChunk(builder.build(store.clusterId(), key, 0));
    }

    /** Returns the most urgent merge of {@code chunks}, or empty if every level is within its capacity. */
    public Optional<MergePlan> planMerge(List<TableChunkDescriptor> chunks) {
        return planMerge(chunks, _ -> false);
    }

    /** Returns the most urgent merge that has no damaged input. The last ones replace the chunks that reads had to correct. */
    public Optional<MergePlan> planMerge(List<TableChunkDescriptor> chunks, Predicate<TableKey> isDamaged) {
        var policy = new MergePolicy(settings, level1.getFactor(chunks), chunks);
        Stream<MergePlan> replacements = chunks.stream()
                .filter(chunk -> loader.getCorrectedChunks().contains(chunk.key()))
                .map(policy::planReplacement);
        return Stream.concat(policy.planMerges(), replacements)
                .filter(plan -> plan.getInputKeys().stream().noneMatch(isDamaged))
                .findFirst();
    }

    /** Returns whether flushes must wait for a merge, to bound the journal's size and the cost of a lookup. */
    public boolean isLevel0Full(List<TableChunkDescriptor> chunks) {
        return new MergePolicy(settings, chunks).isLevel0Full();
    }

    /** Returns whether a merge of {@code chunks} can be far larger than usual, because it cannot split the attributes of a segment. */
    public boolean hasOversizedUnit(List<TableChunkDescriptor> chunks) {
        return SortedRun.groupChunks(chunks).stream()
                .flatMap(run -> run.listMergeUnits().stream())
                .anyMatch(unit ->
                        MergePolicy.sumSizeBytes(unit) > (long) settings.levelSizeRatio() * settings.chunkSizeBytes());
    }

    /** Returns the heap that {@link #merge} needs: its read-ahead, the uploads, and the chunk being encoded. */
    public long estimateMergeHeapBytes(MergePlan plan) {
        long inputBytes = MergePolicy.sumSizeBytes(plan.inputs());
        return Math.min(inputBytes, (long) MERGE_READ_AHEAD_BLOCKS * settings.blockSizeBytes())
                + Math.min(2 * inputBytes, (MAX_CONCURRENT_UPLOADS + 1L) * settings.chunkSizeBytes());
    }

    /**
     * Executes {@code plan} and returns its outputs, which use a prefix of {@code outputKeys}, possibly an empty one.
     * The caller abandons the intents of the other keys.
     */
    public List<TableChunkDescriptor> merge(MergePlan plan, List<TableKey> outputKeys) {
        checkArgument(
                outputKeys.size() == plan.maxOutputCount(),
                "expected %s outputKeys, found %s",
                plan.maxOutputCount(),
                outputKeys.size());
        level1.recordMerge(plan);
        List<SortedRun> deeperRuns = SortedRun.groupChunks(plan.deeperChunks());
        Iterator<Row> rows = Iterators.filter(
                new MergingIterator(openRuns(plan.inputs()), /* includesTombstones= */ true),
                row -> !row.isTombstone() || mayContain(deeperRuns, row.getKey()));
        if (!plan.splitKeys().isEmpty()) {
            return writeParts(Iterators.peekingIterator(rows), plan, new ArrayDeque<>(outputKeys));
        }
        // Equal shares avoid a small last output, which would take a journal entry for few rows.
        int targetSizeBytes = Math.toIntExact(Math.ceilDiv(MergePolicy.sumSizeBytes(plan.inputs()), outputKeys.size()));
        return writeRun(rows, targetSizeBytes, outputKeys.iterator(), plan.outputLevel());
    }

    /**
     * Writes {@code sortedRows} as the initial content of an empty tree, in the first level that has room for them.
     *
     * @param keys an unbounded supply of unused keys, one of which is taken for each chunk
     */
    public List<TableChunkDescriptor> bulkLoad(Iterator<Row> sortedRows, Supplier<TableKey> keys) {
        var run =
                new SortedRun(writeRun(sortedRows, settings.chunkSizeBytes(), new KeySupply(keys), Integer.MAX_VALUE));
        long sizeBytes = MergePolicy.sumSizeBytes(run.chunks());
        int level = IntStream.iterate(1, candidate -> candidate + 1)
                .filter(candidate -> sizeBytes < settings.getLevelCapacityBytes(candidate))
                .findFirst()
                .orElseThrow();
        return run.chunks().stream()
                .map(chunk -> new TableChunkDescriptor(
                        chunk.key(),
                        level,
                        chunk.sizeBytes(),
                        chunk.indexSizeBytes(),
                        chunk.firstKey(),
                        chunk.lastKey()))
                .toList();
    }

    /** Returns the next merge of {@code rewrite}, or empty when it is complete. */
    public Optional<MergePlan> planRewrite(TableRewrite rewrite, List<TableChunkDescriptor> chunks) {
        return rewrite.planMerge(settings, chunks);
    }

    /** Frees the cache entries of {@code chunks}, after a published merge has replaced them. */
    public void evictChunks(List<TableKey> chunks) {
        chunks.forEach(loader::forgetChunk);
    }

    /** A merge consumes its runs at rates in proportion to their sizes, and so divides its read-ahead. */
    private List<Iterator<Row>> openRuns(List<TableChunkDescriptor> chunks) {
        long totalBytes = MergePolicy.sumSizeBytes(chunks);
        List<PrefetchingRunIterator> iterators = SortedRun.groupChunks(chunks).stream()
                .map(run -> new PrefetchingRunIterator(
                        loader,
                        scheduler,
                        run,
                        Math.toIntExact(MERGE_READ_AHEAD_BLOCKS * MergePolicy.sumSizeBytes(run.chunks()) / totalBytes)))
                .toList();
        iterators.forEach(PrefetchingRunIterator::requestWindows);
        return List.copyOf(iterators);
    }

    private static boolean mayContain(List<SortedRun> runs, byte[] key) {
        return runs.stream()
                .anyMatch(run -> !run.findOverlappingChunks(key, key).isEmpty());
    }

    /** Splits {@code rows} into chunks, and overlaps encoding with uploads. The last of {@code keys} takes all remaining rows. */
    private List<TableChunkDescriptor> writeRun(
            Iterator<Row> sortedRows, int targetSizeBytes, Iterator<TableKey> keys, int level) {
        PeekingIterator<Row> rows = Iterators.peekingIterator(sortedRows);
        List<CompletableFuture<TableChunkDescriptor>> uploads = new ArrayList<>();
        while (rows.hasNext()) {
            TableKey key = keys.next();
            TableChunkBuilder builder = TableChunkBuilder.fillFrom(
                    rows, settings.blockSizeBytes(), keys.hasNext() ? targetSizeBytes : Integer.MAX_VALUE);
            if (uploads.size() >= MAX_CONCURRENT_UPLOADS) {
                scheduler.await(uploads.get(uploads.size() - MAX_CONCURRENT_UPLOADS));
            }
            // The copy that this makes takes the memory of the finished upload.
            EncodedChunk chunk = builder.build(store.clusterId(), key, level);
            uploads.add(scheduler.fork("table-upload", () -> uploadChunk(chunk)));
        }
        return uploads.stream().map(scheduler::await).toList();
    }

    /** Writes separate chunks for each range between the split keys of {@code plan} that has a row. */
    private List<TableChunkDescriptor> writeParts(PeekingIterator<Row> rows, MergePlan plan, Queue<TableKey> keys) {
        Queue<KeyBound> ends = new ArrayDeque<>(Lists.transform(plan.splitKeys(), KeyBound::before));
        ends.add(_ -> true);
        List<TableChunkDescriptor> parts = new ArrayList<>();
        while (!ends.isEmpty()) {
            KeyBound end = ends.remove();
            PeekingIterator<Row> partRows = Iterators.peekingIterator(new AbstractIterator<Row>() {
                @Override
                protected @Nullable Row computeNext() {
                    return rows.hasNext()
                                    && end.isAfter(requireNonNull(rows.peek()).getKey())
                            ? rows.next()
                            : endOfData();
                }
            });
            while (partRows.hasNext()) {
                TableKey key = keys.remove();
                // Each later range needs a key.
                int targetSizeBytes = keys.size() > ends.size() ? settings.chunkSizeBytes() : Integer.MAX_VALUE;
                parts.add(uploadChunk(encodeChunk(partRows, targetSizeBytes, key, plan.outputLevel())));
            }
        }
        return parts;
    }

    private EncodedChunk encodeChunk(PeekingIterator<Row> rows, int targetSizeBytes, TableKey key, int level) {
        return TableChunkBuilder.fillFrom(rows, settings.blockSizeBytes(), targetSizeBytes)
                .build(store.clusterId(), key, level);
    }

    private TableChunkDescriptor uploadChunk(EncodedChunk chunk) {
        TableKey key = chunk.descriptor().key();
        if (store.createChunk(key, chunk.bytes(), scheduler) == CreateResult.ALREADY_EXISTS) {
            store.verifyExistingObject(key, ByteRange.all(), stored -> {
                boolean matches = Arrays.equals(stored, chunk.bytes());
                if (!matches) {
                    TableChunkDecoder.decodeRows(store.clusterId(), key, stored);
                }
                return matches;
            });
        }
        BlockIndex index = chunk.index();
        cache.putIndex(key, index);
        // The top two levels hold the recently changed rows, which are the most likely to be read.
        if (chunk.descriptor().level() <= 1) {
            cache.putWrittenBlocks(key, index, index.extractBlocks(0, index.getBlockCount(), chunk.bytes()));
        }
        return chunk.descriptor();
    }

    /** An endless iterator that, unlike a stream's, takes no key in advance: taking a key may record an intent. */
    private record KeySupply(Supplier<TableKey> keys) implements Iterator<TableKey> {
        @Override
        public boolean hasNext() {
            return true;
        }

        @Override
        public TableKey next() {
            return keys.get();
        }
    }
}
