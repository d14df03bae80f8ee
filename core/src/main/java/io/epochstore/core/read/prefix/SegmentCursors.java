package io.epochstore.core.read.prefix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far one consumer has received each matching segment, in arrays that are sorted by stored id. An index is valid until the
 * next {@link #insert} or {@link #compact}. Not thread-safe.
 */
final class SegmentCursors {
    static final int SEALED = 1;
    static final int DELETED = 1 << 1;
    static final int SEAL_REPORTED = 1 << 2;
    static final int FAILURE_REPORTED = 1 << 3;

    /** A read is running, or has failed and awaits its retry. */
    static final int READING = 1 << 4;

    /** The consumer's position has an offset of the segment. */
    static final int KNOWN = 1 << 5;

    /** The segment needs a read or an event. */
    private static final int PENDING = 1 << 6;

    private static final int REMOVED = 1 << 7;

    private static final int ARRAY_COUNT = 5;
    private static final int CURSOR_BYTES = 3 * Long.BYTES + 1 + Integer.BYTES;
    private static final int ARRAY_HEADER_BYTES = 16;

    // Most subscriptions match no segment of most containers.
    private static final long[] NO_LONGS = {};
    private static final byte[] NO_FLAGS = {};
    private static final byte[] @Nullable [] NO_NAMES = {};

    private long[] ids = NO_LONGS;
    private long[] nextOffsets = NO_LONGS;
    private long[] lengths = NO_LONGS;
    private byte[] flags = NO_FLAGS;

    /** The names that the consumer has yet to receive, in UTF-8. */
    private byte[] @Nullable [] names = NO_NAMES;

    private int count;
    private int removedCount;
    private int pendingCount;
    private int nextPendingIndex;

    /** No lower index has a name. */
    private int firstNameIndex;

    private long nameBytes;

    int getCount() {
        return count;
    }

    long estimateHeapBytes() {
        return ids.length == 0 ? 0 : ARRAY_COUNT * ARRAY_HEADER_BYTES + (long) ids.length * CURSOR_BYTES + nameBytes;
    }

    /** Returns the index of {@code segmentId}, or a negative value. */
    int findIndex(long segmentId) {
        int index = Arrays.binarySearch(ids, 0, count, segmentId);
        return index >= 0 && hasFlag(index, REMOVED) ? -1 : index;
    }

    /** Adds a segment that has no cursor, and returns its index. Ids increase with creation, so this rarely moves others. */
    int insert(long segmentId, String name, long nextOffset, long length) {
        int index = Arrays.binarySearch(ids, 0, count, segmentId);
        if (index >= 0) {
            removedCount--;
        } else {
            index = -index - 1;
            if (count == ids.length) {
                resize(count + count / 2 + 1);
            }
            move(index, index + 1, count++ - index);
        }
        byte[] encodedName = name.getBytes(UTF_8);
        ids[index] = segmentId;
        nextOffsets[index] = nextOffset;
        lengths[index] = length;
        flags[index] = 0;
        names[index] = encodedName;
        nameBytes += ARRAY_HEADER_BYTES + encodedName.length;
        firstNameIndex = Math.min(firstNameIndex, index);
        return index;
    }

    void remove(int index) {
        dropName(index);
        clearPending(index);
        flags[index] = (byte) REMOVED;
        removedCount++;
    }

    /** Frees the removed cursors if they are a third of all. */
    void compact() {
        if (removedCount * 3L <= count) {
            return;
        }
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (!hasFlag(index, REMOVED)) {
                move(index, keptCount++, 1);
            }
        }
        Arrays.fill(names, keptCount, count, null);
        count = keptCount;
        removedCount = 0;
        nextPendingIndex = 0;
        firstNameIndex = 0;
        resize(count);
    }

    long getId(int index) {
        return ids[index];
    }

    long getNextOffset(int index) {
        return nextOffsets[index];
    }

    void setNextOffset(int index, long offset) {
        nextOffsets[index] = offset;
    }

    long getLength(int index) {
        return lengths[index];
    }

    void raiseLength(int index, long length) {
        lengths[index] = Math.max(lengths[index], length);
    }

    boolean hasFlag(int index, int flag) {
        return (flags[index] & flag) != 0;
    }

    void setFlag(int index, int flag) {
        flags[index] = (byte) (flags[index] | flag);
    }

    void clearFlag(int index, int flag) {
        flags[index] = (byte) (flags[index] & ~flag);
    }

    /** Returns the lowest index that has a name, or -1. */
    int findFirstName() {
        while (firstNameIndex < count && names[firstNameIndex] == null) {
            firstNameIndex++;
        }
        return firstNameIndex < count ? firstNameIndex : -1;
    }

    String getName(int index) {
        return new String(requireNonNull(names[index]), UTF_8);
    }

    void dropName(int index) {
        byte[] name = names[index];
        if (name != null) {
            nameBytes -= ARRAY_HEADER_BYTES + name.length;
            names[index] = null;
        }
    }

    /** Recomputes whether the segment needs a read or an event. */
    void updatePending(int index) {
        boolean hasWork = nextOffsets[index] < lengths[index]
                || hasFlag(index, DELETED)
                || (hasFlag(index, SEALED) && !hasFlag(index, SEAL_REPORTED));
        if (!hasWork || hasFlag(index, READING | REMOVED)) {
            clearPending(index);
        } else if (!hasFlag(index, PENDING)) {
            setFlag(index, PENDING);
            pendingCount++;
        }
    }

    /** Returns the next pending index in cyclic order, or -1. It stays the next one until {@link #passPending}. */
    int findPending() {
        if (pendingCount == 0) {
            return -1;
        }
        while (nextPendingIndex >= count || !hasFlag(nextPendingIndex, PENDING)) {
            nextPendingIndex = nextPendingIndex >= count ? 0 : nextPendingIndex + 1;
        }
        return nextPendingIndex;
    }

    void passPending() {
        nextPendingIndex++;
    }

    private void clearPending(int index) {
        if (hasFlag(index, PENDING)) {
            clearFlag(index, PENDING);
            pendingCount--;
        }
    }

    private void move(int sourceIndex, int targetIndex, int length) {
        System.arraycopy(ids, sourceIndex, ids, targetIndex, length);
        System.arraycopy(nextOffsets, sourceIndex, nextOffsets, targetIndex, length);
        System.arraycopy(lengths, sourceIndex, lengths, targetIndex, length);
        System.arraycopy(flags, sourceIndex, flags, targetIndex, length);
        System.arraycopy(names, sourceIndex, names, targetIndex, length);
    }

    private void resize(int capacity) {
        ids = Arrays.copyOf(ids, capacity);
        nextOffsets = Arrays.copyOf(nextOffsets, capacity);
        lengths = Arrays.copyOf(lengths, capacity);
        flags = Arrays.copyOf(flags, capacity);
        names = Arrays.copyOf(names, capacity);
    }
}
