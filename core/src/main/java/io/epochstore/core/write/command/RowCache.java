package io.epochstore.core.write.command;

import io.epochstore.core.api.ContainerException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's copy of one kind of row, including uncommitted changes. Confined to the epoch's executor.
 *
 * <p>An entry is evicted only after the last command that used it has been applied and its changes have committed,
 * so a reload from a later snapshot restores the same value.
 */
final class RowCache<K, V> {
    private final int maxRowCount;
    private final Weigher<K, V> weigher;
    private final Map<K, Entry<K, V>> entries = new LinkedHashMap<>();
    private List<Entry<K, V>> unloaded = new ArrayList<>();
    private long sizeBytes;

    /** Estimates the heap size of an entry with its key and value. */
    interface Weigher<K, V> {
        int estimateHeapBytes(K key, @Nullable V value);
    }

    RowCache(int maxRowCount, Weigher<K, V> weigher) {
        this.weigher = weigher;
        this.maxRowCount = maxRowCount;
    }

    /** Returns the entry of {@code key}, which stays resident until command {@code commandSerial} has committed. */
    Entry<K, V> pin(K key, long commandSerial) {
        Entry<K, V> entry = entries.get(key);
        if (entry == null) {
            entry = new Entry<>(this, key);
            entries.put(key, entry);
            unloaded.add(entry);
        } else {
            entry.reused = true;
            if (entry.awaitsReload && commandSerial > entry.lastCommandSerial) {
                entry.awaitsReload = false;
                unloaded.add(entry);
            }
        }
        entry.lastCommandSerial = Math.max(entry.lastCommandSerial, commandSerial);
        return entry;
    }

    /** Sets and pins the row of {@code key} without loading it. */
    void put(K key, @Nullable V value, long commandSerial) {
        entries.computeIfAbsent(key, _ -> new Entry<>(this, key)).setValue(value);
        pin(key, commandSerial);
    }

    boolean hasUnloaded() {
        return !unloaded.isEmpty();
    }

    /** Returns the load of all entries that were added since the previous call. */
    Load<K, V> takeUnloaded() {
        var load = new Load<>(unloaded);
        unloaded = new ArrayList<>();
        return load;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /**
     * Evicts the oldest entries above {@code maxRowCount} or {@code maxSizeBytes}, up to the first that an uncommitted
     * command has pinned. An entry that was used again moves to the end instead (CLOCK), which spares every hit the cache
     * misses of reordering a list.
     */
    void evict(long maxSizeBytes, long committedCommandSerial) {
        while (entries.size() > maxRowCount || sizeBytes > maxSizeBytes) {
            Entry<K, V> eldest = entries.values().iterator().next();
            if (!eldest.reused && eldest.lastCommandSerial > committedCommandSerial) {
                return;
            }
            entries.remove(eldest.key);
            if (eldest.reused) {
                eldest.reused = false;
                entries.put(eldest.key, eldest);
            } else {
                sizeBytes -= eldest.estimateHeapBytes();
            }
        }
    }

    /** One row, or its known absence. */
    static final class Entry<K, V> {
        private final RowCache<K, V> cache;
        private final K key;
        private @Nullable V value;
        private boolean loaded;
        private boolean reused;
        private boolean awaitsReload;
        private long lastCommandSerial;

        /** Why the latest load failed. Ignored once the entry is loaded. */
        private @Nullable ContainerException loadFailure;

        private Entry(RowCache<K, V> cache, K key) {
            this.cache = cache;
            this.key = key;
        }

        K getKey() {
            return key;
        }

        /** Returns the row, or throws {@link ContainerException} if it is unreadable. */
        @Nullable
        V getValue() {
            if (!loaded) {
                throw loadFailure != null ? loadFailure : new IllegalStateException("row " + key + " is not loaded");
            }
            return value;
        }

        void setValue(@Nullable V newValue) {
            cache.sizeBytes -= estimateHeapBytes();
            value = newValue;
            loaded = true;
            awaitsReload = false;
            cache.sizeBytes += estimateHeapBytes();
        }

        /** Until an entry is loaded, the charge of the command that pins it covers it. */
        private int estimateHeapBytes() {
            return loaded ? cache.weigher.estimateHeapBytes(key, value) : 0;
        }
    }

    /** The entries that one task loads together. */
    record Load<K, V>(List<Entry<K, V>> entries) {
        List<K> getKeys() {
            return entries.stream().map(Entry::getKey).toList();
        }

        List<Load<K, V>> splitByRow() {
            return entries.stream().map(entry -> new Load<>(List.of(entry))).toList();
        }

        /** Fails the commands that have pinned these entries. The next command that pins one loads it again. */
        void installFailure(ContainerException failure) {
            for (Entry<K, V> entry : entries) {
                entry.loadFailure = failure;
                entry.awaitsReload = !entry.loaded;
            }
        }

        /** Installs the loaded rows. An entry that {@link RowCache#put} has set meanwhile keeps its value. */
        void install(Map<K, V> rows) {
            for (Entry<K, V> entry : entries) {
                if (!entry.loaded) {
                    entry.setValue(rows.get(entry.key));
                }
            }
        }
    }
}
