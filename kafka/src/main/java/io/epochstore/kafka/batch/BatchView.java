package io.epochstore.kafka.batch;

import io.epochstore.core.api.Limits;
import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** The header fields of the record batch that starts at {@code index} of {@code buffer}, which it borrows. */
public record BatchView(ByteBuf buffer, int index) {
    public static final int HEADER_BYTES = 61;
    public static final long NO_PRODUCER_ID = -1;
    public static final long NO_TIMESTAMP = -1;

    static final byte MAGIC = 2;
    static final int COMPRESSION_MASK = 0x07;
    static final int LOG_APPEND_TIME_FLAG = 0x08;
    static final int TRANSACTIONAL_FLAG = 0x10;

    private static final int LENGTH_POSITION = 8;
    private static final int LEADER_EPOCH_POSITION = 12;
    static final int MAGIC_POSITION = 16;
    private static final int CRC_POSITION = 17;
    private static final int ATTRIBUTES_POSITION = 21;
    private static final int LAST_OFFSET_DELTA_POSITION = 23;
    private static final int BASE_TIMESTAMP_POSITION = 27;
    private static final int MAX_TIMESTAMP_POSITION = 35;
    private static final int PRODUCER_ID_POSITION = 43;
    private static final int PRODUCER_EPOCH_POSITION = 51;
    private static final int BASE_SEQUENCE_POSITION = 53;
    private static final int RECORD_COUNT_POSITION = 57;
    private static final int NO_LEADER_EPOCH = -1;

    /** Returns whether the header has the supported format, and consistent sizes. */
    public boolean isWellFormed() {
        return buffer.getByte(index + MAGIC_POSITION) == MAGIC
                && getSizeBytes() > HEADER_BYTES
                && getSizeBytes() <= Limits.MAX_APPEND_BYTES
                && getRecordCount() > 0
                && buffer.getInt(index + LAST_OFFSET_DELTA_POSITION) == getRecordCount() - 1;
    }

    /** Returns the size with the header. */
    public int getSizeBytes() {
        return LEADER_EPOCH_POSITION + buffer.getInt(index + LENGTH_POSITION);
    }

    public long getBaseOffset() {
        return buffer.getLong(index);
    }

    /** Returns the record offset that follows the batch. */
    public long getEndOffset() {
        return getBaseOffset() + getRecordCount();
    }

    public int getRecordCount() {
        return buffer.getInt(index + RECORD_COUNT_POSITION);
    }

    public long getMaxTimestamp() {
        return buffer.getLong(index + MAX_TIMESTAMP_POSITION);
    }

    public boolean hasLogAppendTime() {
        return (getAttributes() & LOG_APPEND_TIME_FLAG) != 0;
    }

    public long getProducerId() {
        return buffer.getLong(index + PRODUCER_ID_POSITION);
    }

    public short getProducerEpoch() {
        return buffer.getShort(index + PRODUCER_EPOCH_POSITION);
    }

    public int getBaseSequence() {
        return buffer.getInt(index + BASE_SEQUENCE_POSITION);
    }

    /** Sets the fields that the batch's own checksum does not cover. */
    public void assignBaseOffset(long offset) {
        buffer.setLong(index, offset).setInt(index + LEADER_EPOCH_POSITION, NO_LEADER_EPOCH);
    }

    /** The batch's own checksum does not cover this field. */
    public void assignLeaderEpoch(int epoch) {
        buffer.setInt(index + LEADER_EPOCH_POSITION, epoch);
    }

    /** Returns the CRC32C of the whole batch, as an append states it. */
    public int computePayloadChecksum() {
        return computeChecksum(0);
    }

    int getAttributes() {
        return buffer.getUnsignedShort(index + ATTRIBUTES_POSITION);
    }

    boolean isCompressed() {
        return (getAttributes() & COMPRESSION_MASK) != 0;
    }

    long getBaseTimestamp() {
        return buffer.getLong(index + BASE_TIMESTAMP_POSITION);
    }

    ByteBuf sliceRecords() {
        return buffer.slice(index + HEADER_BYTES, getSizeBytes() - HEADER_BYTES);
    }

    boolean hasValidChecksum() {
        return buffer.getInt(index + CRC_POSITION) == computeChecksum(ATTRIBUTES_POSITION);
    }

    void setMaxTimestamp(long timestamp, boolean isLogAppendTime) {
        if (timestamp != getMaxTimestamp() || isLogAppendTime != hasLogAppendTime()) {
            int attributes = (getAttributes() & ~LOG_APPEND_TIME_FLAG) | (isLogAppendTime ? LOG_APPEND_TIME_FLAG : 0);
            buffer.setShort(index + ATTRIBUTES_POSITION, attributes).setLong(index + MAX_TIMESTAMP_POSITION, timestamp);
            buffer.setInt(index + CRC_POSITION, computeChecksum(ATTRIBUTES_POSITION));
        }
    }

    private int computeChecksum(int startPosition) {
        var checksum = new CRC32C();
        checksum.update(buffer.nioBuffer(index + startPosition, getSizeBytes() - startPosition));
        return (int) checksum.getValue();
    }
}
