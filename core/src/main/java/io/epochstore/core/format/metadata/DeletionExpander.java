package io.epochstore.core.format.metadata;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.epochstore.core.api.AttributeRange;
import io.epochstore.core.format.metadata.AttributeTables.KeyRange;
import io.epochstore.core.format.table.Row;
import io.epochstore.core.format.table.TableView;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns the range deletions of one checkpoint into tombstones, within a budget for the rows and tombstones that it reads. It defers
 * the remainder. Blocks; not thread-safe; single use.
 */
final class DeletionExpander {
    /** A larger range deletion reads ahead by itself. */
    private static final int PREFETCHED_BLOCKS = 16;

    /** One range takes at most the initial budget divided by this, so that it does not defer those of other segments. */
    private static final int RANGE_DIVISOR = 4;

    /** Each completed range adds the initial budget divided by this, so that small ranges never exhaust it. */
    private static final int CREDIT_DIVISOR = 4096;

    private final RowCodec codec;
    private final TableView rows;
    private final long initialBytes;
    private final Consumer<KeyRange> onDeferred;
    private long freeBytes;

    DeletionExpander(RowCodec codec, TableView rows, long budgetBytes, Consumer<KeyRange> onDeferred) {
        this.codec = codec;
        this.rows = rows.withScanListener(row -> freeBytes -= row.getSizeBytes());
        this.onDeferred = onDeferred;
        initialBytes = budgetBytes;
        freeBytes = budgetBytes;
    }

    Iterator<Row> iterateTombstones(Iterator<KeyRange> ranges) {
        Iterator<KeyRange> prefetched = rows.prefetchScans(
                ranges,
                keys -> keys.hasOneKey() || freeBytes <= 0 ? Optional.empty() : Optional.of(toScanRange(keys)),
                PREFETCHED_BLOCKS);
        return Iterators.transform(
                Iterators.concat(Iterators.transform(prefetched, this::iterateDeletedKeys)), key -> new Row(key, null));
    }

    private Iterator<byte[]> iterateDeletedKeys(KeyRange keys) {
        TableView.ScanRange scanRange = toScanRange(keys);
        if (keys.hasOneKey()) {
            return Iterators.singletonIterator(scanRange.firstKey());
        }
        if (freeBytes <= 0) {
            onDeferred.accept(keys);
            return Collections.emptyIterator();
        }
        long minFreeBytes = Math.max(0, freeBytes - initialBytes / RANGE_DIVISOR);
        Iterator<Row> remaining =
                rows.scanWithTombstones(scanRange.firstKey(), scanRange.end()).iterator();
        return new AbstractIterator<>() {
            @Override
            protected byte @Nullable [] computeNext() {
                while (remaining.hasNext()) {
                    Row row = remaining.next();
                    if (freeBytes < minFreeBytes) {
                        AttributeRange remainder = AttributeTables.getRemainder(codec, keys.range(), row);
                        onDeferred.accept(new KeyRange(keys.segmentId(), remainder));
                        return endOfData();
                    }
                    if (!row.isTombstone()) {
                        return row.getKey();
                    }
                }
                freeBytes += Math.min(initialBytes - freeBytes, initialBytes / CREDIT_DIVISOR);
                return endOfData();
            }
        };
    }

    private static TableView.ScanRange toScanRange(KeyRange keys) {
        return AttributeTables.toScanRange(keys.segmentId(), keys.range());
    }
}
