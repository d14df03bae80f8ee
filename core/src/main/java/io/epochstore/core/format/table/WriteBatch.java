package io.epochstore.core.format.table;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorted changes that become one level-0 chunk. The last change of a key wins. Not thread-safe. */
public final class WriteBatch {
    /** The heap size of a row and its map entry, besides the bytes of its key and value. */
    private static final int ROW_OVERHEAD_BYTES = 96;

    private final NavigableMap<byte[], Row> rows = new TreeMap<>(Row.KEY_ORDER);
    private long heapBytes;

    /** By the first byte of the key. Empty until the first change, since every view has a batch. */
    private int[] changeCounts = new int[0];

    public void put(Row row) {
        int prefix = row.getKey().length == 0 ? 0 : Byte.toUnsignedInt(row.getKey()[0]);
        if (prefix >= changeCounts.length) {
            changeCounts = Arrays.copyOf(changeCounts, prefix + 1);
        }
        changeCounts[prefix]++;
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

    int getChangeCount(byte prefix) {
        int index = Byte.toUnsignedInt(prefix);
        return index < changeCounts.length ? changeCounts[index] : 0;
    }

    Optional<Row> findRow(byte[] key) {
        return Optional.ofNullable(rows.get(key));
    }

    Collection<Row> getRows() {
        return rows.values();
    }

    /** Returns the changes from {@code start}, which is not before {@code firstKey}, to {@code end}. The batch may be modified meanwhile. */
    Iterator<Row> iterate(byte[] firstKey, KeyBound start, KeyBound end) {
        return new AbstractIterator<>() {
            private byte @Nullable [] lastKey;

            @Override
            protected @Nullable Row computeNext() {
                while (true) {
                    Map.Entry<byte[], Row> entry =
                            lastKey == null ? rows.ceilingEntry(firstKey) : rows.higherEntry(lastKey);
                    if (entry == null || !end.isAfter(entry.getKey())) {
                        return endOfData();
                    }
                    lastKey = entry.getKey();
                    if (!start.isAfter(lastKey)) {
                        return entry.getValue();
                    }
                }
            }
        };
    }
}
