package io.epochstore.core.format.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.table.BlockLoader.CacheMode;
import io.epochstore.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one version of the tree. Immutable and thread-safe, unless it was made by {@link #withBatch}.
 *
 * <p>Methods and streams block, so only a task may use them. All runs are probed in parallel: a cold lookup takes two
 * serial GETs, for an index and a block. A damaged chunk throws {@link CorruptObjectException}. So does a chunk that a
 * later version has merged and collected; the exception then reports a missing object, and the caller retries on the
 * newest version.
 */
public final class TableView {
    /** Less than one block, of which every scan reads one for each run. */
    public static final int UNCHARGED_SCAN_BYTES = 16 << 10;

    private static final int MAX_PREFETCHED_SCANS = LookupPipeline.MAX_PENDING_LOOKUPS;

    private final BlockLoader loader;
    private final Scheduler scheduler;
    private final List<SortedRun> runs;
    private final WriteBatch batch;
    private final int readAheadBlocks;
    private final BooleanSupplier mayReadAhead;
    /** Receives each row and tombstone that a scan reads from a run, or is null. */
    private final @Nullable Consumer<Row> scanListener;

    TableView(BlockLoader loader, Scheduler scheduler, List<SortedRun> runs, WriteBatch batch, int readAheadBlocks) {
        this(loader, scheduler, runs, batch, readAheadBlocks, () -> true, null);
    }

    private TableView(
            BlockLoader loader,
            Scheduler scheduler,
            List<SortedRun> runs,
            WriteBatch batch,
            int readAheadBlocks,
            BooleanSupplier mayReadAhead,
            @Nullable Consumer<Row> scanListener) {
        this.mayReadAhead = mayReadAhead;
        this.scanListener = scanListener;
        this.loader = loader;
        this.scheduler = scheduler;
        this.runs = runs;
        this.batch = batch;
        this.readAheadBlocks = readAheadBlocks;
    }

    /** Returns a view of the same chunks in which the current and future changes of {@code overlay} take precedence. */
    public TableView withBatch(WriteBatch overlay) {
        checkState(batch.getRowCount() == 0, "view already has a batch of %s rows", batch.getRowCount());
        return new TableView(loader, scheduler, runs, overlay, readAheadBlocks);
    }

    /** Returns a view for scans that are known to be long: their second GET reads up to {@code blockCount} blocks. */
    public TableView withReadAhead(int blockCount) {
        return new TableView(loader, scheduler, runs, batch, blockCount);
    }

    /** Returns a view whose scans read one block with each GET while {@code condition} is false. */
    public TableView withReadAheadCondition(BooleanSupplier condition) {
        return new TableView(loader, scheduler, runs, batch, readAheadBlocks, condition, scanListener);
    }

    /** Returns a view whose scans pass each row and tombstone that they read from a run to {@code listener}, replaced ones too. */
    public TableView withScanListener(Consumer<Row> listener) {
        return new TableView(loader, scheduler, runs, batch, readAheadBlocks, mayReadAhead, listener);
    }

    /**
     * Returns the result of {@code query}, which must have no effect, and whose caller has charged memory for scans of {@code
     * expectedBytes}. A scan's read-ahead grows with the rows that it crosses, deleted ones too. A query that crosses more therefore
     * drops its blocks, and starts again in the {@link LongScanQueue} of its container.
     */
    public <T> T runBoundedQuery(long expectedBytes, Function<TableView, T> query) {
        var freeBytes = new AtomicLong(expectedBytes + UNCHARGED_SCAN_BYTES);
        try {
            return query.apply(withScanListener(row -> {
                if (freeBytes.addAndGet(-row.getSizeBytes()) < 0) {
                    throw new LongScanException();
                }
            }));
        } catch (LongScanException _) {
            return loader.getLongScans().runScan(condition -> query.apply(withReadAheadCondition(condition)));
        }
    }

    public Optional<Row> get(byte[] key) {
        List<Optional<Row>> results = new ArrayList<>(1);
        forEach(List.of(key), results::add);
        return results.getFirst();
    }

    /** Looks up {@code keys} in parallel, with one load for each block, and returns the results in the same order. */
    public List<Optional<Row>> getAll(List<byte[]> keys) {
        List<Integer> sortedIndexes = IntStream.range(0, keys.size())
                .boxed()
                .sorted(Comparator.comparing(keys::get, Row.KEY_ORDER))
                .toList();
        List<Optional<Row>> results = new ArrayList<>(Collections.nCopies(keys.size(), Optional.empty()));
        Iterator<Integer> nextIndexes = sortedIndexes.iterator();
        forEach(Lists.transform(sortedIndexes, keys::get), row -> results.set(nextIndexes.next(), row));
        return results;
    }

    /** Like {@link #getAll}, but passes each result to {@code action} instead of retaining it. Ascending keys are fastest. */
    public void forEach(List<byte[]> keys, Consumer<Optional<Row>> action) {
        List<RunCursor> cursors = List.copyOf(Lists.transform(runs, run -> new RunCursor(loader, run)));
        var pipeline = new LookupPipeline(scheduler, cursors, batch, action);
        keys.forEach(pipeline::submitKey);
        pipeline.finishLookups();
    }

    /** Returns the rows from {@code firstKey} to {@code end} as a lazy stream, which needs no closing. */
    public Stream<Row> scan(byte[] firstKey, KeyBound end) {
        return scanFrom(firstKey, KeyBound.before(firstKey), end, /* includesTombstones= */ false);
    }

    /** Like {@link #scan(byte[], KeyBound)}, but also returns the tombstones that it crosses. */
    public Stream<Row> scanWithTombstones(byte[] firstKey, KeyBound end) {
        return scanFrom(firstKey, KeyBound.before(firstKey), end, /* includesTombstones= */ true);
    }

    /** Like {@link #scan(byte[], KeyBound)}, but starts at the later of {@code firstKey} and {@code seekTarget}. */
    public Stream<Row> scan(byte[] firstKey, KeyBound seekTarget, KeyBound end) {
        return scanFrom(
                firstKey,
                key -> Row.compareKeys(key, firstKey) < 0 || seekTarget.isAfter(key),
                end,
                /* includesTombstones= */ false);
    }

    /** The arguments of a {@linkplain #scan(byte[], KeyBound) scan}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    public record ScanRange(byte[] firstKey, KeyBound end) {}

    /**
     * Returns {@code items} in their order. Before it returns one, it caches up to {@code maxBlocksPerRun} blocks from the start of
     * its range, if it has one, and in the same round trip those of the following items.
     */
    public <T> Iterator<T> prefetchScans(
            Iterator<T> items, Function<T, Optional<ScanRange>> findRange, int maxBlocksPerRun) {
        return Iterators.concat(new AbstractIterator<Iterator<T>>() {
            @Override
            protected @Nullable Iterator<T> computeNext() {
                var prefetch = new ScanPrefetch(loader, scheduler, runs);
                List<T> page = new ArrayList<>();
                while (items.hasNext() && !prefetch.isFull() && page.size() < MAX_PREFETCHED_SCANS) {
                    page.add(items.next());
                    findRange.apply(page.getLast()).ifPresent(range -> prefetch.addRange(range, maxBlocksPerRun));
                }
                prefetch.loadBlocks();
                return page.isEmpty() ? endOfData() : page.iterator();
            }
        });
    }

    /** Caches up to {@code maxBlocksPerRun} blocks from the start of each of the first {@code ranges}, as many as one round trip can. */
    public void prefetchFirstScans(Iterator<ScanRange> ranges, int maxBlocksPerRun) {
        var _ = prefetchScans(ranges, Optional::of, maxBlocksPerRun).hasNext();
    }

    /** Returns a number that changes whenever a row whose key starts with {@code prefix} does. */
    public int getChangeCount(byte prefix) {
        return batch.getChangeCount(prefix);
    }

    private Stream<Row> scanFrom(byte[] firstKey, KeyBound start, KeyBound end, boolean includesTombstones) {
        List<Iterator<Row>> sources = new ArrayList<>(runs.size() + 1);
        if (batch.getRowCount() > 0) {
            sources.add(batch.iterate(firstKey, start, end));
        }
        runs.forEach(run -> sources.add(addScanListener(openRun(run, start, end))));
        return Streams.stream(new MergingIterator(sources, includesTombstones));
    }

    private RunIterator openRun(SortedRun run, KeyBound start, KeyBound end) {
        var iterator =
                new RunIterator(loader, scheduler, run, start, end, CacheMode.FILL, runs.size(), readAheadBlocks);
        iterator.setReadAheadCondition(mayReadAhead);
        return iterator;
    }

    private Iterator<Row> addScanListener(Iterator<Row> rows) {
        Consumer<Row> listener = scanListener;
        return listener == null
                ? rows
                : Iterators.transform(rows, row -> {
                    listener.accept(row);
                    return row;
                });
    }

    /** Ends the first attempt of {@link #runBoundedQuery}. */
    private static final class LongScanException extends RuntimeException {
        private static final long serialVersionUID = 1;

        LongScanException() {
            super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        }
    }
}
