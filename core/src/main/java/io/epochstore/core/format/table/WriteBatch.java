package io.epochstore.core.format.table;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sorted changes that become one level-0 chunk. The last change of a key wins. Not thread-safe. */
public final class WriteBatch {
    /** The heap size of a row and its map entry, besides the bytes of its key and value. */
    private static final int ROW_OVERHEAD_BYTES = 96;

    private final NavigableMap<byte[], Row> rows = new TreeMap<>(Row.KEY_ORDER);
    private long heapBytes;

    public void put(Row row) {
        Row replaced = rows.put(row.getKey(), row);
        heapBytes += row.getSizeBytes() + (replaced == null ? ROW_OVERHEAD_BYTES : -replaced.getSizeBytes());
    }

    public void delete(byte[] key) {
        put(new Row(key, null));
    }

    public int getRowCount() {
        return rows.size();
    }

    public long estimateHeapBytes() {
        return heapBytes;
    }

    Optional<Row> findRow(byte[] key) {
        return Optional.ofNullable(rows.get(key));
    }

    Collection<Row> getRows() {
        return rows.values();
    }

    /** Returns the changes from {@code firstKey} on. The batch may be modified while the stream is consumed. */
    Stream<Row> streamFrom(byte[] firstKey) {
        return Stream.iterate(rows.ceilingEntry(firstKey), Objects::nonNull, entry -> rows.higherEntry(entry.getKey()))
                .map(Map.Entry::getValue);
    }
}
