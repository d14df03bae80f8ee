package io.epochstore.core.state.segment;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a value for each of the lowest keys that a scan visits, in any order. Repeating the scan after each
 * {@link #advance} covers all keys in bounded memory. Not thread-safe.
 */
public final class KeyPage<K extends Comparable<K>, V> {
    private final int maxSize;
    private final Function<K, V> createValue;
    private final IntConsumer onGrowth;
    private final Map<K, V> values = new HashMap<>();
    // The page covers the keys from firstKey and below endKey. Null is unbounded.
    private @Nullable K firstKey;
    private @Nullable K endKey;

    /** {@code onGrowth} receives the size of the page after each added key. */
    public KeyPage(int maxSize, Function<K, V> createValue, IntConsumer onGrowth) {
        this.createValue = createValue;
        this.onGrowth = onGrowth;
        this.maxSize = maxSize;
    }

    /** Returns the value of {@code key}, or null if another page covers it. */
    public @Nullable V visitKey(K key) {
        if ((firstKey != null && key.compareTo(firstKey) < 0) || (endKey != null && key.compareTo(endKey) >= 0)) {
            return null;
        }
        V value = values.get(key);
        if (value != null) {
            return value;
        }
        values.put(key, createValue.apply(key));
        if (values.size() > maxSize) {
            List<K> upperHalf =
                    values.keySet().stream().sorted().skip(values.size() / 2).toList();
            upperHalf.forEach(values::remove);
            endKey = upperHalf.getFirst();
        }
        onGrowth.accept(values.size());
        return values.get(key);
    }

    public Map<K, V> getValues() {
        return values;
    }

    /** Empties the page and moves it to the following keys. Returns false if the scan visited none of those. */
    public boolean advance() {
        values.clear();
        firstKey = endKey;
        endKey = null;
        return firstKey != null;
    }
}
