package io.epochstore.core.format.table;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of softly referenced values, which evicts the oldest one that has had no hit since its last turn (CLOCK). Thread-safe.
 *
 * <p>A hit only sets a flag, whereas Guava's cache queues each one. Eviction is deterministic, unlike Caffeine's, so a simulation can be
 * replayed.
 */
final class ClockCache<K, V> {
    private static final class Entry<V> extends SoftReference<V> {
        final int sizeBytes;

        /** Written without synchronization, since a lost update only evicts the entry early. */
        boolean hasHit;

        Entry(V value, int sizeBytes) {
            super(value);
            this.sizeBytes = sizeBytes;
        }
    }

    private final ToIntFunction<V> estimateSizeBytes;
    private final Map<K, Entry<V>> entries = new ConcurrentHashMap<>();

    @GuardedBy("this")
    private final SequencedMap<K, Entry<V>> evictionOrder = new LinkedHashMap<>();

    @GuardedBy("this")
    private long capacityBytes;

    @GuardedBy("this")
    private long sizeBytes;

    ClockCache(long capacityBytes, ToIntFunction<V> estimateSizeBytes) {
        this.capacityBytes = capacityBytes;
        this.estimateSizeBytes = estimateSizeBytes;
    }

    @Nullable
    V get(K key) {
        Entry<V> entry = entries.get(key);
        if (entry == null) {
            return null;
        }
        entry.hasHit = true;
        return entry.get();
    }

    /** Adds or replaces the value of {@code key}, unless it exceeds the whole capacity. */
    synchronized void put(K key, V value) {
        remove(key);
        var entry = new Entry<>(value, estimateSizeBytes.applyAsInt(value));
        if (entry.sizeBytes <= capacityBytes) {
            evictDownTo(capacityBytes - entry.sizeBytes);
            entries.put(key, entry);
            evictionOrder.put(key, entry);
            sizeBytes += entry.sizeBytes;
        }
    }

    /** Like {@link #put}, but the value is the next to be evicted, unless it has a hit before. */
    synchronized void putWithLowPriority(K key, V value) {
        put(key, value);
        Entry<V> entry = entries.get(key);
        if (entry != null) {
            evictionOrder.putFirst(key, entry);
        }
    }

    synchronized void remove(K key) {
        Entry<V> entry = entries.remove(key);
        if (entry != null) {
            evictionOrder.remove(key);
            sizeBytes -= entry.sizeBytes;
        }
    }

    synchronized void removeIf(Predicate<K> isSelected) {
        evictionOrder.keySet().stream().filter(isSelected).toList().forEach(this::remove);
    }

    /** Returns the size of the values that the garbage collector has not cleared. */
    synchronized long sumSizeBytes() {
        evictionOrder.entrySet().stream()
                .filter(entry -> entry.getValue().refersTo(null))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::remove);
        return sizeBytes;
    }

    synchronized void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
        evictDownTo(capacityBytes);
    }

    /** Spares at most as many entries as there are, since concurrent hits could otherwise prolong it indefinitely. */
    @GuardedBy("this")
    private void evictDownTo(long maxSizeBytes) {
        int remainingSpareCount = evictionOrder.size();
        while (sizeBytes > maxSizeBytes) {
            Map.Entry<K, Entry<V>> oldest = evictionOrder.firstEntry();
            if (oldest.getValue().hasHit && remainingSpareCount-- > 0) {
                oldest.getValue().hasHit = false;
                evictionOrder.putLast(oldest.getKey(), oldest.getValue());
            } else {
                remove(oldest.getKey());
            }
        }
    }
}
