package io.epochstore.core.write.command;

import io.epochstore.core.api.ContainerException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's copy of one kind of row, including uncommitted changes and known absences. Confined to the
 * epoch's executor.
 *
 * <p>The rows are dense in one array of words: a control word, one or three key words, and the value words. A hash table of row
 * indexes with linear probing finds them, so a row costs no object. Its index is valid until the next eviction.
 *
 * <p>A row is evicted only after the last command that pinned it has been applied and its changes have committed, so a
 * reload from a later snapshot restores the same value.
 *
 * <p>Once the table is full, most new rows are <em>transient</em>: they are evicted first, unless they are used again meanwhile.
 * Segments that take turns would otherwise each evict the row that is needed next, and none would ever hit (bimodal insertion).
 */
abstract sealed class RowTable<K, V> permits SegmentRows, WriterRows, NameRows, AttributeCache, EventTimeRows {
    private static final int CONTROL = 0;
    private static final int FIRST_KEY = 1;
    private static final int MIN_CAPACITY = 16;

    /** The arrays of rows grow by this fraction, so on average half as much is unused. */
    private static final int GROWTH_DIVISOR = 4;

    /** The heap that a row takes besides its words: a reference to its attachment, and on average two slots. */
    private static final int ROW_OVERHEAD_BYTES = 3 * Integer.BYTES;

    /** One in this many new rows of a full table displaces an older one, so that the table follows a changing working set. */
    private static final int ADMISSION_INTERVAL = 16;

    // The control word has these flags, and above them the serial of the last command that pinned the row.
    private static final long TRANSIENT = 1;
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

    private final int keyWords;
    private final int rowWords;
    private long[] words;

    /** For a loaded row, what its subclass attaches. For another, the failure of its latest load. */
    private @Nullable Object[] attachments = new Object[MIN_CAPACITY];

    /**
     * An occupied slot has its row's index plus one in the bits of {@link #getMask}, and the other bits of its hash above them, so a
     * probe rarely reads another row.
     */
    private int[] slots = new int[MIN_CAPACITY];

    private int rowCount;

    /** The next row that the eviction of resident rows visits. */
    private int clockRow;

    /** The committed serial at which the last eviction of resident rows has found all of them pinned. */
    private long allPinnedSerial = -1;

    /** The keys of the transient rows, oldest first. */
    private final Queue<Key> transientKeys = new ArrayDeque<>();

    private boolean isFull;
    private boolean hasGrown;
    private int insertionCount;

    private List<K> unloadedKeys = new ArrayList<>();
    private long sizeBytes;

    record Key(long first, long second, long third) {}

    /** With a {@code keyWords} of 1, the other words of every {@link Key} must be 0. */
    RowTable(int keyWords, int valueWords, int maxRowCount, long hashSeed) {
        this.keyWords = keyWords;
        this.rowWords = FIRST_KEY + keyWords + valueWords;
        this.maxRowCount = maxRowCount;
        this.hashSeed = hashSeed;
        words = new long[MIN_CAPACITY * rowWords];
    }

    abstract Key encodeKey(K key);

    /** Sets the value words of {@code row}, and returns its attachment. */
    abstract @Nullable Object encodeValue(int row, V value);

    /** Returns the heap size of what {@link #encodeValue} has returned. */
    int estimateAttachmentBytes(@Nullable Object attachment) {
        return 0;
    }

    /** Runs before {@code row} leaves the table. */
    void onEviction(int row) {}

    /** Keeps the row of {@code key} resident until command {@code commandSerial} has committed. */
    final void pin(K key, long commandSerial) {
        if (pinRow(findOrInsertRow(key), commandSerial)) {
            requestLoad(key);
        }
    }

    /** Like {@link #pin}, but returns true if the caller must call {@link #requestLoad}. */
    final boolean pinRow(int row, long commandSerial) {
        long control = words[row * rowWords + CONTROL];
        long lastSerial = control >>> SERIAL_SHIFT;
        if (commandSerial <= lastSerial) {
            return false;
        }
        words[row * rowWords + CONTROL] =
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

    /** Records the absence of the row of {@code key}, loaded or not, and does not pin it. */
    final void clearRow(K key) {
        setRow(findOrInsertRow(key), null);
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
        return words[row * rowWords + FIRST_KEY + keyWords + column];
    }

    final void setValue(int row, int column, long value) {
        words[row * rowWords + FIRST_KEY + keyWords + column] = value;
    }

    final @Nullable Object getAttachment(int row) {
        return attachments[row];
    }

    final void setAttachment(int row, @Nullable Object attachment) {
        sizeBytes += estimateAttachmentBytes(attachment) - estimateAttachmentBytes(attachments[row]);
        attachments[row] = attachment;
    }

    final int findOrInsertRow(K key) {
        Key encoded = encodeKey(key);
        return findOrInsertRow(encoded.first, encoded.second, encoded.third);
    }

    final int findOrInsertRow(long first, long second, long third) {
        int hash = hashKey(first, second, third);
        int mask = getMask();
        for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            int row = (slots[slot] & mask) - 1;
            if (((slots[slot] ^ hash) & ~mask) == 0 && hasKey(row, first, second, third)) {
                return row;
            }
        }
        return insertRow(first, second, third);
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

    /** Returns the heap size of a loaded row without its attachment. */
    final int getRowBytes() {
        int wordBytes = rowWords * Long.BYTES;
        return wordBytes + wordBytes / (2 * GROWTH_DIVISOR) + ROW_OVERHEAD_BYTES;
    }

    /** Evicts rows above {@code maxRowCount} or {@code maxSizeBytes}, except those that an uncommitted command has pinned. */
    final void evict(long maxSizeBytes, long committedCommandSerial) {
        // Only an insertion shows whether there is room, since the previous call has left the table within its limits.
        isFull = exceedsLimits(rowCount, maxSizeBytes) || (isFull && !hasGrown);
        hasGrown = false;
        evictTransientRows(maxSizeBytes, committedCommandSerial);
        evictResidentRows(maxSizeBytes, committedCommandSerial);
        if (2 * rowCount < attachments.length && attachments.length > MIN_CAPACITY) {
            resizeRows();
        }
        if (8 * rowCount < slots.length && slots.length > MIN_CAPACITY) {
            resizeSlots(Math.max(MIN_CAPACITY, 4 * Integer.highestOneBit(rowCount)));
        }
    }

    /** Stops at the first pinned row, since the later ones are newer. A row that was used again becomes resident. */
    private void evictTransientRows(long maxSizeBytes, long committedCommandSerial) {
        while (!transientKeys.isEmpty() && exceedsLimits(rowCount, maxSizeBytes)) {
            Key oldest = transientKeys.element();
            int row = findOrInsertRow(oldest.first, oldest.second, oldest.third);
            if (hasFlag(row, REUSED)) {
                words[row * rowWords + CONTROL] &= ~(REUSED | TRANSIENT);
            } else if (isPinned(row, committedCommandSerial)) {
                return;
            } else {
                removeRow(row);
            }
            transientKeys.remove();
        }
    }

    /** Visits the rows cyclically, and spares once a row that was used again (CLOCK). */
    private void evictResidentRows(long maxSizeBytes, long committedCommandSerial) {
        if (committedCommandSerial == allPinnedSerial) {
            return;
        }
        // The remaining transient rows leave once their commands have committed.
        for (int skipCount = 0; exceedsLimits(rowCount - transientKeys.size(), maxSizeBytes); clockRow++) {
            clockRow = clockRow < rowCount ? clockRow : 0;
            if (hasFlag(clockRow, TRANSIENT) || isPinned(clockRow, committedCommandSerial)) {
                if (++skipCount > rowCount) {
                    allPinnedSerial = committedCommandSerial;
                    return;
                }
                continue;
            }
            skipCount = 0;
            if (hasFlag(clockRow, REUSED)) {
                words[clockRow * rowWords + CONTROL] &= ~REUSED;
            } else {
                removeRow(clockRow);
            }
        }
    }

    /** Returns whether {@code count} rows of the mean size exceed either limit. */
    private boolean exceedsLimits(int count, long maxSizeBytes) {
        return count > maxRowCount || (count > 0 && (double) sizeBytes * count / rowCount > maxSizeBytes);
    }

    private boolean isPinned(int row, long committedCommandSerial) {
        return words[row * rowWords + CONTROL] >>> SERIAL_SHIFT > committedCommandSerial;
    }

    private boolean hasFlag(int row, long flag) {
        return (words[row * rowWords + CONTROL] & flag) != 0;
    }

    final long getKeyWord(int row, int index) {
        return index < keyWords ? words[row * rowWords + FIRST_KEY + index] : 0;
    }

    private boolean hasKey(int row, long first, long second, long third) {
        int index = row * rowWords + FIRST_KEY;
        return words[index] == first && (keyWords == 1 || (words[index + 1] == second && words[index + 2] == third));
    }

    private int getMask() {
        return slots.length - 1;
    }

    private int hashRow(int row) {
        return hashKey(getKeyWord(row, 0), getKeyWord(row, 1), getKeyWord(row, 2));
    }

    private int hashKey(long first, long second, long third) {
        return (int) mixBits(mixBits(mixBits(hashSeed ^ first) ^ second) ^ third);
    }

    private static long mixBits(long value) {
        return Math.multiplyHigh(value, GOLDEN_RATIO) ^ (value * GOLDEN_RATIO);
    }

    private int insertRow(long first, long second, long third) {
        hasGrown = true;
        boolean isTransient = isFull && ++insertionCount % ADMISSION_INTERVAL != 0;
        if (isTransient) {
            transientKeys.add(new Key(first, second, third));
        }
        if (rowCount == attachments.length) {
            resizeRows();
        }
        if (rowCount == slots.length / 4 * 3) {
            resizeSlots(2 * slots.length);
        }
        int row = rowCount++;
        int index = row * rowWords;
        Arrays.fill(words, index, index + rowWords, 0);
        words[index + CONTROL] = NEEDS_LOAD | (isTransient ? TRANSIENT : 0);
        words[index + FIRST_KEY] = first;
        if (keyWords > 1) {
            words[index + FIRST_KEY + 1] = second;
            words[index + FIRST_KEY + 2] = third;
        }
        addSlot(row);
        return row;
    }

    private void setRow(int row, @Nullable V value) {
        sizeBytes -= estimateRowBytes(row);
        int index = row * rowWords;
        words[index + CONTROL] =
                (words[index + CONTROL] & ~(EXISTS | NEEDS_LOAD)) | LOADED | (value == null ? 0 : EXISTS);
        Arrays.fill(words, index + FIRST_KEY + keyWords, index + rowWords, 0);
        attachments[row] = value == null ? null : encodeValue(row, value);
        sizeBytes += estimateRowBytes(row);
    }

    private int estimateRowBytes(int row) {
        return hasFlag(row, LOADED) ? getRowBytes() + estimateAttachmentBytes(attachments[row]) : 0;
    }

    /** Moves the last row to the index {@code row}. */
    private void removeRow(int row) {
        onEviction(row);
        sizeBytes -= estimateRowBytes(row);
        removeSlot(findSlot(row));
        int lastRow = --rowCount;
        if (row != lastRow) {
            slots[findSlot(lastRow)] += row - lastRow;
            System.arraycopy(words, lastRow * rowWords, words, row * rowWords, rowWords);
            attachments[row] = attachments[lastRow];
        }
        attachments[lastRow] = null;
    }

    private int findSlot(int row) {
        int slot = hashRow(row) & getMask();
        while ((slots[slot] & getMask()) != row + 1) {
            slot = (slot + 1) & getMask();
        }
        return slot;
    }

    private void addSlot(int row) {
        int hash = hashRow(row);
        int slot = hash & getMask();
        while (slots[slot] != 0) {
            slot = (slot + 1) & getMask();
        }
        slots[slot] = (hash & ~getMask()) | (row + 1);
    }

    /** Moves each later slot of the probe sequence into the gap if its hash permits, so that no tombstone is needed. */
    private void removeSlot(int removedSlot) {
        int mask = getMask();
        int gap = removedSlot;
        for (int slot = (gap + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            int displacement = (slot - hashRow((slots[slot] & mask) - 1)) & mask;
            if (displacement >= ((slot - gap) & mask)) {
                slots[gap] = slots[slot];
                gap = slot;
            }
        }
        slots[gap] = 0;
    }

    private void resizeRows() {
        int capacity = Math.max(MIN_CAPACITY, rowCount + rowCount / GROWTH_DIVISOR);
        words = Arrays.copyOf(words, Math.multiplyExact(capacity, rowWords));
        attachments = Arrays.copyOf(attachments, capacity);
    }

    private void resizeSlots(int capacity) {
        slots = new int[capacity];
        for (int row = 0; row < rowCount; row++) {
            addSlot(row);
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
                    table.words[row * table.rowWords + CONTROL] |= NEEDS_LOAD;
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
