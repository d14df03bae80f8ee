package io.epochstore.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A batch of appends to one container: a table of fixed-width columns, and the payloads in the same order. There is no
 * object for an append, and the payloads stay in the buffer that received them. Not thread-safe.
 *
 * <p>An encoded record has these little-endian fields, whose meanings are those of {@link Append}:
 *
 * <pre>
 *  0 segmentId   8 writerIdHigh  16 writerIdLow     24 generation  32 sequence
 * 40 acknowledgedSequence        48 expectedOffset  56 length      60 crc32c
 * </pre>
 */
public final class AppendColumns implements AutoCloseable {
    public static final int RECORD_BYTES = 64;

    private static final int COLUMN_COUNT = RECORD_BYTES / Long.BYTES;
    private static final int SEGMENT_ID = 0;
    private static final int WRITER_ID_HIGH = 1;
    private static final int WRITER_ID_LOW = 2;
    private static final int GENERATION = 3;
    private static final int SEQUENCE = 4;
    private static final int ACKNOWLEDGED_SEQUENCE = 5;
    private static final int EXPECTED_OFFSET = 6;
    private static final int LENGTH_AND_CRC32C = 7;

    private final long[] values;
    private final int payloadBytes;
    private ByteBuf payloads;
    private int payloadIndex;
    private boolean detached;
    private long reservedBytes;
    private @Nullable VerificationBudget verificationBudget;

    /** Indexed like the appends, and null until one has metadata. */
    private @Nullable AppendMetadata @Nullable [] metadata;

    /**
     * Reads {@code count} records at {@code recordIndex}, and retains {@code buffer} until {@link #close}.
     *
     * @throws IllegalArgumentException if the records or their payloads end beyond the buffer's writer index
     */
    public AppendColumns(ByteBuf buffer, int recordIndex, int count, int payloadIndex) {
        this(buffer, recordIndex, count, buffer, payloadIndex);
    }

    /** Like the other constructor, for records in a buffer of their own, which is not retained. */
    public AppendColumns(ByteBuf records, int recordIndex, int count, ByteBuf payloads, int payloadIndex) {
        checkRange("records", recordIndex, (long) count * RECORD_BYTES, records);
        values = new long[count * COLUMN_COUNT];
        records.nioBuffer(recordIndex, count * RECORD_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(values);
        long totalLength = 0;
        for (int index = 0; index < count; index++) {
            totalLength += Integer.toUnsignedLong(getLength(index));
        }
        checkRange("payloads", payloadIndex, totalLength, payloads);
        this.payloadBytes = (int) totalLength;
        this.payloadIndex = payloadIndex;
        this.payloads = payloads.retain();
    }

    private static void checkRange(String content, int index, long length, ByteBuf buffer) {
        checkArgument(
                index >= 0 && length >= 0 && index + length <= buffer.writerIndex(),
                "%s of %s bytes exceed their buffer",
                content,
                length);
    }

    /** Returns a batch with a heap copy of the payloads of {@code appends}. */
    public static AppendColumns copyOf(List<Append> appends) {
        ByteBuf records =
                Unpooled.wrappedBuffer(new byte[appends.size() * RECORD_BYTES]).clear();
        long totalLength = appends.stream().mapToLong(Append::payloadLength).sum();
        ByteBuf payloads =
                Unpooled.wrappedBuffer(new byte[Math.toIntExact(totalLength)]).clear();
        for (Append append : appends) {
            WriterKey writer = append.writer();
            writeRecord(
                    records,
                    writer.segmentId(),
                    writer.writerIdHigh(),
                    writer.writerIdLow(),
                    append.generation(),
                    append.sequence(),
                    append.acknowledgedSequence(),
                    append.expectedOffset(),
                    append.payloadLength(),
                    append.crc32c());
            payloads.writeBytes(append.buffer(), append.payloadIndex(), append.payloadLength());
        }
        return new AppendColumns(records, 0, appends.size(), payloads, 0);
    }

    /** Encodes one record at the writer index of {@code target}. */
    public static void writeRecord(
            ByteBuf target,
            long segmentId,
            long writerIdHigh,
            long writerIdLow,
            long generation,
            long sequence,
            long acknowledgedSequence,
            long expectedOffset,
            int length,
            int crc32c) {
        target.writeLongLE(segmentId)
                .writeLongLE(writerIdHigh)
                .writeLongLE(writerIdLow)
                .writeLongLE(generation)
                .writeLongLE(sequence)
                .writeLongLE(acknowledgedSequence)
                .writeLongLE(expectedOffset)
                .writeIntLE(length)
                .writeIntLE(crc32c);
    }

    public int getCount() {
        return values.length / COLUMN_COUNT;
    }

    /**
     * States that the caller holds {@code bytes} of the append budget for this batch, and releases them when {@link SegmentStore#append}
     * has returned. The container then does not refuse the batch because other budgets have meanwhile filled the memory pool.
     */
    public void setReservedBytes(long bytes) {
        reservedBytes = bytes;
    }

    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Makes this batch share {@code budget} with the others of its stream. */
    public void setVerificationBudget(VerificationBudget budget) {
        verificationBudget = budget;
    }

    /** Returns a full budget for a batch that has no stream. */
    public VerificationBudget getVerificationBudget() {
        return verificationBudget == null ? new VerificationBudget() : verificationBudget;
    }

    /** Returns the sum of the lengths. */
    public int getPayloadBytes() {
        return payloadBytes;
    }

    public long getSegmentId(int index) {
        return values[index * COLUMN_COUNT + SEGMENT_ID];
    }

    public void replaceSegmentIds(LongUnaryOperator replace) {
        for (int position = SEGMENT_ID; position < values.length; position += COLUMN_COUNT) {
            values[position] = replace.applyAsLong(values[position]);
        }
    }

    public long getWriterIdHigh(int index) {
        return values[index * COLUMN_COUNT + WRITER_ID_HIGH];
    }

    public long getWriterIdLow(int index) {
        return values[index * COLUMN_COUNT + WRITER_ID_LOW];
    }

    /** Allocates a key, so it is not for the path of a successful append. */
    public WriterKey getWriterKey(int index) {
        return new WriterKey(getSegmentId(index), getWriterIdHigh(index), getWriterIdLow(index));
    }

    public long getGeneration(int index) {
        return values[index * COLUMN_COUNT + GENERATION];
    }

    public long getSequence(int index) {
        return values[index * COLUMN_COUNT + SEQUENCE];
    }

    public long getAcknowledgedSequence(int index) {
        return values[index * COLUMN_COUNT + ACKNOWLEDGED_SEQUENCE];
    }

    public long getExpectedOffset(int index) {
        return values[index * COLUMN_COUNT + EXPECTED_OFFSET];
    }

    public int getLength(int index) {
        return (int) values[index * COLUMN_COUNT + LENGTH_AND_CRC32C];
    }

    public int getCrc32c(int index) {
        return (int) (values[index * COLUMN_COUNT + LENGTH_AND_CRC32C] >>> Integer.SIZE);
    }

    public boolean hasMetadata() {
        return metadata != null;
    }

    public @Nullable AppendMetadata getMetadata(int index) {
        return metadata == null ? null : metadata[index];
    }

    /** Call it before the batch is submitted. */
    public void setMetadata(int index, AppendMetadata appendMetadata) {
        if (metadata == null) {
            metadata = new AppendMetadata[getCount()];
        }
        metadata[index] = appendMetadata;
    }

    public void removeMetadata(int index) {
        if (metadata != null) {
            metadata[index] = null;
        }
    }

    /** Returns a view of all payloads, in which the first is at the view's position. */
    public ByteBuffer viewPayloads() {
        return payloads.nioBuffer(payloadIndex, payloadBytes);
    }

    /** Returns a view of {@code length} bytes, which start {@code position} bytes after the start of the first payload. */
    public ByteBuffer viewPayload(int position, int length) {
        return payloads.nioBuffer(payloadIndex + position, length);
    }

    /** Copies {@code length} bytes, which start {@code position} bytes after the start of the first payload. */
    public void copyPayload(int position, int length, ByteBuf target, int targetIndex) {
        target.setBytes(targetIndex, payloads, payloadIndex + position, length);
    }

    /**
     * Moves the payloads to a buffer of their own, unless they have one. A batch that waits for long would otherwise
     * keep other containers' payloads allocated, for which it is not charged.
     */
    public void detachPayloads(ByteBufAllocator allocator) {
        ByteBuf allocation = payloads;
        while (allocation.unwrap() != null) {
            allocation = allocation.unwrap();
        }
        if (!detached && allocation.capacity() > payloadBytes) {
            ByteBuf copy =
                    allocator.buffer(payloadBytes, payloadBytes).writeBytes(payloads, payloadIndex, payloadBytes);
            payloads.release();
            payloads = copy;
            payloadIndex = 0;
        }
        detached = true;
    }

    /** Releases the payloads. The columns remain readable. Idempotent. */
    @Override
    public void close() {
        payloads.release();
        payloads = Unpooled.EMPTY_BUFFER;
    }
}
