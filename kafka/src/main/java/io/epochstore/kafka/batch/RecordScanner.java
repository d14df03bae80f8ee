package io.epochstore.kafka.batch;

import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;

/**
 * Walks the records of one batch without materializing them. Its methods throw {@link InvalidRecordException} for malformed
 * records. Not thread-safe.
 */
public final class RecordScanner implements AutoCloseable {
    /** Bounds the processor time of one batch. */
    public static final int MAX_DECOMPRESSED_BYTES = 64 << 20;

    private static final int BUFFER_BYTES = 8 << 10;

    /** Holds the fields between two values, so that large uncompressed values are not copied. */
    private static final int SKIPPING_BUFFER_BYTES = 64;

    /** The densest records take about a millisecond for this size. */
    private static final int YIELD_INTERVAL_BYTES = 256 << 10;

    private static final int MAX_VARINT_BYTES = 5;
    private static final int MAX_VARLONG_BYTES = 10;

    private final BatchView batch;
    private final Decompressor decompressor;
    private final Runnable yieldThread;
    private final byte[] buffer;
    private int bytesSinceYield;
    private int bufferIndex;
    private int bufferLength;

    /** The decompressed bytes that precede the buffer. */
    private long bufferPosition;

    private int recordIndex;

    /** {@code yieldThread} lets other tasks run during a long scan. */
    public RecordScanner(BatchView batch, ChargedMemory memory, Runnable yieldThread) {
        this.yieldThread = yieldThread;
        this.batch = batch;
        this.decompressor = new Decompressor(batch, memory);
        boolean skipsValues =
                !batch.isCompressed() && batch.getSizeBytes() / batch.getRecordCount() >= 4 * SKIPPING_BUFFER_BYTES;
        this.buffer = new byte[skipsValues ? SKIPPING_BUFFER_BYTES : BUFFER_BYTES];
    }

    /** Reads the next record, and returns the timestamp that its producer gave it. */
    public long readNextTimestamp() {
        long endPosition = readVarInt() + getPosition();
        var _ = readByte(); // The attributes, which are unused.
        long timestampDelta = readZigZag(MAX_VARLONG_BYTES);
        check(readVarInt() == recordIndex, "its offset delta is not its index");
        skipField(/* nullable= */ true);
        skipField(/* nullable= */ true);
        int headerCount = readVarInt();
        check(headerCount >= 0, "its header count is negative");
        for (int index = 0; index < headerCount; index++) {
            skipField(/* nullable= */ false);
            skipField(/* nullable= */ true);
        }
        check(getPosition() == endPosition, "its fields do not have its stated size");
        recordIndex++;
        return batch.getBaseTimestamp() + timestampDelta;
    }

    void expectEnd() {
        check(bufferIndex == bufferLength && !fillBuffer(), "it follows the last record of the batch");
    }

    @Override
    public void close() {
        decompressor.close();
    }

    private long getPosition() {
        return bufferPosition + bufferIndex;
    }

    private void skipField(boolean nullable) {
        int remainingBytes = readVarInt();
        check(remainingBytes >= (nullable ? -1 : 0), "a field has a negative length");
        while (remainingBytes > bufferLength - bufferIndex) {
            remainingBytes -= bufferLength - bufferIndex;
            int skippedBytes = decompressor.skipUncompressedBytes(remainingBytes - 1);
            bufferPosition += skippedBytes;
            remainingBytes -= skippedBytes;
            check(fillBuffer(), "it is truncated");
        }
        bufferIndex += Math.max(0, remainingBytes);
    }

    private int readVarInt() {
        long value = readZigZag(MAX_VARINT_BYTES);
        check(value == (int) value, "a varint exceeds 32 bits");
        return (int) value;
    }

    private long readZigZag(int maxBytes) {
        long value = 0;
        for (int index = 0; ; index++) {
            check(index < maxBytes, "a varint is too long");
            byte next = readByte();
            value |= (next & 0x7FL) << (7 * index);
            if (next >= 0) {
                return (value >>> 1) ^ -(value & 1);
            }
        }
    }

    private byte readByte() {
        check(bufferIndex < bufferLength || fillBuffer(), "it is truncated");
        return buffer[bufferIndex++];
    }

    /** Replaces the content of the buffer, and returns false at the end of the records. */
    private boolean fillBuffer() {
        bufferPosition += bufferLength;
        bufferIndex = 0;
        bufferLength = decompressor.readBytes(buffer);
        if (bufferPosition + bufferLength > MAX_DECOMPRESSED_BYTES) {
            throw newTooLarge();
        }
        bytesSinceYield += bufferLength;
        if (bytesSinceYield >= YIELD_INTERVAL_BYTES) {
            bytesSinceYield = 0;
            yieldThread.run();
        }
        return bufferLength > 0;
    }

    static RecordTooLargeException newTooLarge() {
        return new RecordTooLargeException("the batch decompresses to more than " + MAX_DECOMPRESSED_BYTES + " bytes");
    }

    private void check(boolean condition, String defect) {
        if (!condition) {
            throw new InvalidRecordException("record " + recordIndex + " is invalid: " + defect);
        }
    }
}
