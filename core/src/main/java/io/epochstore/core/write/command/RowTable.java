package io.epochstore.core.write.command;

import com.google.common.collect.Iterables;
import io.epochstore.core.api.ContainerException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's copy of one kind of row, including uncommitted changes and known absences. Confined to the
 * epoch's executor.
 *
 * <p>It is a hash table with linear probing in one array. A row is 64 bytes (three key words, a control word and four
 * value words), so a lookup follows no pointer. Its index is valid until the next insertion or eviction.
 *
 * <p>A row is evicted only after the last command that pinned it has been applied and its changes have committed, so a
 * reload from a later snapshot restores the same value.
 *
 * <p>Once the table is full, most new rows are <em>transient</em>: they are evicted first, unless they are used again meanwhile.
 * Segments that take turns would otherwise each evict the row that is needed next, and none would ever hit (bimodal insertion).
 */
abstract sealed class RowTable<K, V> permits SegmentRows, WriterRows, NameRows, AttributeCache, RuleCache {
    /** The heap size of a row with its share of the empty ones. */
    static final int ROW_BYTES = 208;

    private static final int ROW_WORDS = 8;
    private static final int CONTROL = 3;
    private static final int FIRST_VALUE = 4;
    private static final int MIN_CAPACITY = 16;

    /** One in this many new rows of a full table displaces an older one, so that the table follows a changing working set. */
    private static final int ADMISSION_INTERVAL = 16;

    // The control word has these flags, and above them the serial of the last command that pinned the row.
    private static final long OCCUPIED = 1;
    private static final long LOADED = 2;
    private static final long EXISTS = 4;
    private static final long REUSED = 8;
    private static final long NEEDS_LOAD = 16;
    private static final int SERIAL_SHIFT = 5;
    private static final long FLAGS_MASK = (1 << SERIAL_SHIFT) - 1;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private final int maxRowCount;

    /** Secret, because clients choose the keys. */
    private final long hashSeed;

    private long[] words = new long[MIN_CAPACITY * ROW_WORDS];

    /** For a loaded row, what its subclass attaches. For another, the failure of its latest load. */
    private @Nullable Object[] attachments = new Object[MIN_CAPACITY];

    // The key of every row is in one of these, in the order of eviction. A lookup does not touch them.
    private final Queue<Key> residentKeys = new ArrayDeque<>();
    private final Queue<Key> transientKeys = new ArrayDeque<>();
    private boolean isFull;
    private boolean hasGrown;
    private int insertionCount;

    private List<K> unloadedKeys = new ArrayList<>();
    private long sizeBytes;

    record Key(long first, long second, long third) {}

    RowTable(int maxRowCount, long hashSeed) {
        this.maxRowCount = maxRowCount;
        this.hashSeed = hashSeed;
    }

    abstract Key encodeKey(K key);

    /** Sets the value words of {@code row}, and returns its attachment. */
    abstract @Nullable Object encodeValue(int row, V value);

    /** Returns the heap size of what {@link #encodeValue} has returned. */
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return 0;
    }

    /** Keeps the row of {@code key} resident until command {@code commandSerial} has committed. */
    final void pin(K key, long commandSerial) {
        if (pinRow(findOrInsertRow(key), commandSerial)) {
            requestLoad(key);
        }
    }

    /** Like {@link #pin}, but returns true if the caller must call {@link #requestLoad}. */
    final boolean pinRow(int row, long commandSerial) {
        long control = words[row * ROW_WORDS + CONTROL];
        long lastSerial = control >>> SERIAL_SHIFT;
        if (commandSerial <= lastSerial) {
            return false;
        }
        words[row * ROW_WORDS + CONTROL] =
                (commandSerial << SERIAL_SHIFT) | (control & FLAGS_MASK & ~NEEDS_LOAD) | (lastSerial == 0 ? 0 : REUSED);
        return (control & NEEDS_LOAD) != 0;
    }

    final void requestLoad(K key) {
        unloadedKeys.add(key);
    }

    /** Sets and pins the row of {@code key} without loading it. Null records its absence. */
    final void put(K key, @Nullable V value, long commandSerial) {
        int row = findOrInsertRow(key);
        setRow(row, value);
        pinRow(row, commandSerial);
    }

    /** Records the absence of every row whose key is selected, loaded or not. It scans the whole table, and pins nothing. */
    final void clearRows(Predicate<Key> isSelected) {
        for (Key key : Iterables.concat(residentKeys, transientKeys)) {
            if (isSelected.test(key)) {
                setRow(probeRow(key.first, key.second, key.third), null);
            }
        }
    }

    final boolean isLoaded(int row) {
        return hasFlag(row, LOADED);
    }

    /** Returns whether the pinned {@code row} exists, or throws {@link ContainerException} if it is unreadable. */
    final boolean exists(int row) {
        if (!hasFlag(row, LOADED)) {
            throw attachments[row] instanceof ContainerException loadFailure
                    ? loadFailure
                    : new IllegalStateException(
                            "row " + row + " of " + getClass().getSimpleName() + " is not loaded");
        }
        return hasFlag(row, EXISTS);
    }

    /** Returns 0 for an absent row. */
    final long getValue(int row, int column) {
        return words[row * ROW_WORDS + FIRST_VALUE + column];
    }

    final void setValue(int row, int column, long value) {
        words[row * ROW_WORDS + FIRST_VALUE + column] = value;
    }

    final @Nullable Object getAttachment(int row) {
        return attachments[row];
    }

    final int findOrInsertRow(K key) {
        Key encoded = encodeKey(key);
        return findOrInsertRow(encoded.first, encoded.second, encoded.third);
    }

    final int findOrInsertRow(long first, long second, long third) {
        int row = probeRow(first, second, third);
        return hasFlag(row, OCCUPIED) ? row : insertRow(first, second, third);
    }

    final boolean hasUnloaded() {
        return !unloadedKeys.isEmpty();
    }

    /** Returns the load of all rows that were requested since the previous call. */
    final Load<K, V> takeUnloaded() {
        var load = new Load<>(this, unloadedKeys);
        unloadedKeys = new ArrayList<>();
        return load;
    }

    /** Until a row is loaded, the charge of the command that pins it covers it. */
    final long getSizeBytes() {
        return sizeBytes;
    }

    /**
     * Evicts the oldest rows above {@code maxRowCount} or {@code maxSizeBytes}, up to the first that an uncommitted command
     * has pinned. A row that was used again moves to the end instead (CLOCK).
     */
    final void evict(long maxSizeBytes, long committedCommandSerial) {
        // Only an insertion shows whether there is room, since the previous call has left the table within its limits.
        isFull = exceedsLimits(getRowCount(), maxSizeBytes) || (isFull && !hasGrown);
        hasGrown = false;
        boolean isEvictable = true;
        while (isEvictable && !transientKeys.isEmpty() && exceedsLimits(getRowCount(), maxSizeBytes)) {
            isEvictable = tryEvictOldest(transientKeys, committedCommandSerial);
        }
        // The remaining transient rows leave once their commands have committed.
        isEvictable = true;
        while (isEvictable && exceedsLimits(residentKeys.size(), maxSizeBytes)) {
            isEvictable = tryEvictOldest(residentKeys, committedCommandSerial);
        }
        if (4 * getRowCount() < attachments.length && attachments.length > MIN_CAPACITY) {
            resizeTable(Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(getRowCount())));
        }
    }

    private int getRowCount() {
        return residentKeys.size() + transientKeys.size();
    }

    /** Returns whether {@code rowCount} rows of the mean size exceed either limit. */
    private boolean exceedsLimits(int rowCount, long maxSizeBytes) {
        return rowCount > maxRowCount || (rowCount > 0 && sizeBytes * rowCount / getRowCount() > maxSizeBytes);
    }

    /** Returns false if an uncommitted command has pinned the oldest of {@code keys}. */
    private boolean tryEvictOldest(Queue<Key> keys, long committedCommandSerial) {
        Key oldest = keys.element();
        int row = probeRow(oldest.first, oldest.second, oldest.third);
        if (hasFlag(row, REUSED)) {
            words[row * ROW_WORDS + CONTROL] &= ~REUSED;
            residentKeys.add(oldest);
        } else if (words[row * ROW_WORDS + CONTROL] >>> SERIAL_SHIFT <= committedCommandSerial) {
            removeRow(row);
        } else {
            return false;
        }
        keys.remove();
        return true;
    }

    private boolean hasFlag(int row, long flag) {
        return (words[row * ROW_WORDS + CONTROL] & flag) != 0;
    }

    private int getMask() {
        return attachments.length - 1;
    }

    private int hashKey(long first, long second, long third) {
        return (int) mixBits(mixBits(mixBits(hashSeed ^ first) ^ second) ^ third) & getMask();
    }

    private static long mixBits(long value) {
        return Math.multiplyHigh(value, GOLDEN_RATIO) ^ (value * GOLDEN_RATIO);
    }

    /** Returns the row that has this key, or else the empty row at which it belongs. */
    private int probeRow(long first, long second, long third) {
        for (int row = hashKey(first, second, third); ; row = (row + 1) & getMask()) {
            int index = row * ROW_WORDS;
            if (words[index + CONTROL] == 0
                    || (words[index] == first && words[index + 1] == second && words[index + 2] == third)) {
                return row;
            }
        }
    }

    private int insertRow(long first, long second, long third) {
        hasGrown = true;
        boolean isTransient = isFull && ++insertionCount % ADMISSION_INTERVAL != 0;
        (isTransient ? transientKeys : residentKeys).add(new Key(first, second, third));
        if (getRowCount() > attachments.length / 8 * 5) {
            resizeTable(2 * attachments.length);
        }
        int row = probeRow(first, second, third);
        words[row * ROW_WORDS] = first;
        words[row * ROW_WORDS + 1] = second;
        words[row * ROW_WORDS + 2] = third;
        words[row * ROW_WORDS + CONTROL] = OCCUPIED | NEEDS_LOAD;
        return row;
    }

    private void setRow(int row, @Nullable V value) {
        sizeBytes -= estimateRowBytes(row);
        int index = row * ROW_WORDS;
        words[index + CONTROL] =
                (words[index + CONTROL] & ~(EXISTS | NEEDS_LOAD)) | LOADED | (value == null ? 0 : EXISTS);
        Arrays.fill(words, index + FIRST_VALUE, index + ROW_WORDS, 0);
        attachments[row] = value == null ? null : encodeValue(row, value);
        sizeBytes += estimateRowBytes(row);
    }

    private int estimateRowBytes(int row) {
        return hasFlag(row, LOADED) ? ROW_BYTES + estimateAttachmentBytes(attachments[row]) : 0;
    }

    /** Moves each later row of the probe sequence into the gap if its hash permits, so that no tombstone is needed. */
    private void removeRow(int removedRow) {
        sizeBytes -= estimateRowBytes(removedRow);
        int gap = removedRow;
        for (int row = (gap + 1) & getMask(); hasFlag(row, OCCUPIED); row = (row + 1) & getMask()) {
            int index = row * ROW_WORDS;
            int displacement = (row - hashKey(words[index], words[index + 1], words[index + 2])) & getMask();
            if (displacement >= ((row - gap) & getMask())) {
                System.arraycopy(words, index, words, gap * ROW_WORDS, ROW_WORDS);
                attachments[gap] = attachments[row];
                gap = row;
            }
        }
        words[gap * ROW_WORDS + CONTROL] = 0;
        attachments[gap] = null;
    }

    private void resizeTable(int capacity) {
        long[] oldWords = words;
        @Nullable Object[] oldAttachments = attachments;
        words = new long[capacity * ROW_WORDS];
        attachments = new Object[capacity];
        for (int oldRow = 0; oldRow < oldAttachments.length; oldRow++) {
            int index = oldRow * ROW_WORDS;
            if (oldWords[index + CONTROL] != 0) {
                int row = probeRow(oldWords[index], oldWords[index + 1], oldWords[index + 2]);
                System.arraycopy(oldWords, index, words, row * ROW_WORDS, ROW_WORDS);
                attachments[row] = oldAttachments[oldRow];
            }
        }
    }

    /** The rows that one task loads together. The commands that wait for them keep them pinned. */
    record Load<K, V>(RowTable<K, V> table, List<K> keys) {
        List<Load<K, V>> splitByRow() {
            return keys.stream().map(key -> new Load<>(table, List.of(key))).toList();
        }

        /** Fails the commands that have pinned these rows. The next command that pins one loads it again. */
        void installFailure(ContainerException failure) {
            for (K key : keys) {
                int row = table.findOrInsertRow(key);
                if (!table.hasFlag(row, LOADED)) {
                    table.attachments[row] = failure;
                    table.words[row * ROW_WORDS + CONTROL] |= NEEDS_LOAD;
                }
            }
        }

        /** Installs the loaded rows. A row that {@link RowTable#put} has set meanwhile keeps its value. */
        void install(Map<K, V> values) {
            for (K key : keys) {
                int row = table.findOrInsertRow(key);
                if (!table.hasFlag(row, LOADED)) {
                    table.setRow(row, values.get(key));
                }
            }
        }
    }
}
