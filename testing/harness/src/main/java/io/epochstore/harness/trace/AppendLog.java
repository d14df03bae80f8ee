package io.epochstore.harness.trace;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkElementIndex;

import io.epochstore.runtime.BinarySearch;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/** Contiguous acknowledged appends of one segment in offset order, packed into 32 bytes each. Not thread-safe. */
final class AppendLog {
    private static final int END_OFFSET = 0;
    private static final int WRITER_AND_SEQUENCE = 1;
    private static final int SCHEDULED_MICROS = 2;
    private static final int ACKNOWLEDGED_MICROS = 3;
    private static final int FIELD_COUNT = 4;
    private static final int RECENT_COUNT = 2;

    private final long baseOffset;
    private long[] fields = new long[0];
    private int count;

    AppendLog(long baseOffset) {
        this.baseOffset = baseOffset;
    }

    long getEndOffset() {
        return getOffset(fields, count);
    }

    void add(AcknowledgedAppend entry) {
        checkArgument(entry.offset() == getEndOffset(), "offset %s is not the end, %s", entry.offset(), getEndOffset());
        int base = count * FIELD_COUNT;
        if (base == fields.length) {
            fields = Arrays.copyOf(fields, (count + count / 2 + 8) * FIELD_COUNT);
        }
        Append append = entry.append();
        fields[base + END_OFFSET] = entry.getEndOffset();
        fields[base + WRITER_AND_SEQUENCE] = ((long) append.writer() << Integer.SIZE) | append.sequence();
        fields[base + SCHEDULED_MICROS] = append.scheduledMicros();
        fields[base + ACKNOWLEDGED_MICROS] = entry.acknowledgedMicros();
        count++;
    }

    /**
     * Returns the appends that overlap {@code [startOffset, endOffset)}. Entries are never modified, so the view is
     * immutable and may be read without the lock that guards this log.
     */
    List<AcknowledgedAppend> findAppends(long startOffset, long endOffset) {
        if (endOffset <= Math.max(startOffset, baseOffset)) {
            return List.of();
        }
        int firstIndex = findIndex(startOffset);
        return new View(fields, firstIndex, Math.min(count, findIndex(endOffset - 1) + 1) - firstIndex);
    }

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(count);
        for (int index = 0; index < count * FIELD_COUNT; index++) {
            output.writeLong(fields[index]);
        }
    }

    void readFrom(DataInput input) throws IOException {
        count = input.readInt();
        fields = new long[count * FIELD_COUNT];
        for (int index = 0; index < fields.length; index++) {
            fields[index] = input.readLong();
        }
    }

    /** Returns the index of the first append that ends above {@code offset}, or the count if there is none. */
    private int findIndex(long offset) {
        // A subscription asks for the last appends, and each step of a search from the middle misses the processor's
        // cache.
        int firstIndex =
                count > RECENT_COUNT && getOffset(fields, count - RECENT_COUNT) <= offset ? count - RECENT_COUNT : 0;
        return firstIndex
                + BinarySearch.findPartitionPoint(
                        count - firstIndex, index -> getOffset(fields, firstIndex + index + 1) <= offset);
    }

    private long getOffset(long[] source, int index) {
        return index == 0 ? baseOffset : source[(index - 1) * FIELD_COUNT + END_OFFSET];
    }

    private final class View extends AbstractList<AcknowledgedAppend> implements RandomAccess {
        private final long[] source;
        private final int firstIndex;
        private final int size;

        View(long[] source, int firstIndex, int size) {
            this.source = source;
            this.firstIndex = firstIndex;
            this.size = size;
        }

        @Override
        public AcknowledgedAppend get(int viewIndex) {
            int index = firstIndex + checkElementIndex(viewIndex, size);
            int base = index * FIELD_COUNT;
            long offset = getOffset(source, index);
            long writerAndSequence = source[base + WRITER_AND_SEQUENCE];
            Append append = new Append(
                    (int) (writerAndSequence >>> Integer.SIZE),
                    (int) writerAndSequence,
                    (int) (source[base + END_OFFSET] - offset),
                    source[base + SCHEDULED_MICROS]);
            return new AcknowledgedAppend(append, offset, source[base + ACKNOWLEDGED_MICROS]);
        }

        @Override
        public int size() {
            return size;
        }
    }
}
