package io.epochstore.kafka.wire;

import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.IdentityHashMap;
import java.util.function.LongConsumer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * The input of Kafka's generated parsers. A byte of a request can become an object, so it limits the number of fields, and
 * reports the heap that they take as it reads them. Not thread-safe.
 */
final class RequestReader extends ByteBufferAccessor {
    /** About 20,000 partitions of a fetch. */
    private static final int MAX_FIELD_COUNT = 1 << 17;

    /** The share of one field in the objects of a request and of its response. */
    private static final int FIELD_BYTES = 96;

    /** A parser allocates a collection if its stated size is at most {@link #remaining}. */
    private static final int MAX_COLLECTION_SIZE = 1 << 16;

    private final ByteBuf frame;
    private final LongConsumer chargeHeap;
    private final IdentityHashMap<BaseRecords, ByteBuf> recordSlices = new IdentityHashMap<>();
    private int fieldCount;
    private String clientId = "";

    /** {@code chargeHeap} throws to refuse a charge. */
    RequestReader(ByteBuf frame, LongConsumer chargeHeap) {
        super(frame.nioBuffer().slice());
        this.frame = frame;
        this.chargeHeap = chargeHeap;
    }

    void readHeader(short headerVersion) {
        clientId = requireNonNullElse(new RequestHeaderData(this, headerVersion).clientId(), "");
    }

    String getClientId() {
        return clientId;
    }

    /** Returns the bytes of a field that this reader has read, as a slice of its frame. */
    ByteBuf getRecordSlice(@Nullable BaseRecords records) {
        return recordSlices.getOrDefault(records, Unpooled.EMPTY_BUFFER);
    }

    @Override
    public @Nullable MemoryRecords readRecords(int length) {
        if (length < 0) {
            return null;
        }
        ByteBuf slice = frame.slice(frame.readerIndex() + buffer().position(), length);
        MemoryRecords records = MemoryRecords.readableRecords(readByteBuffer(length));
        chargeHeap.accept(2 * FIELD_BYTES);
        recordSlices.put(records, slice);
        return records;
    }

    @Override
    public int remaining() {
        return Math.min(super.remaining(), MAX_COLLECTION_SIZE);
    }

    @Override
    public byte[] readArray(int size) {
        chargeHeap.accept(2L * Math.clamp(size, 0, super.remaining()));
        return super.readArray(size);
    }

    @Override
    public short readShort() {
        countField();
        return super.readShort();
    }

    @Override
    public int readInt() {
        countField();
        return super.readInt();
    }

    @Override
    public long readLong() {
        countField();
        return super.readLong();
    }

    @Override
    public int readUnsignedVarint() {
        countField();
        return super.readUnsignedVarint();
    }

    private void countField() {
        if (++fieldCount > MAX_FIELD_COUNT) {
            throw new ProtocolViolationException("the request has more than " + MAX_FIELD_COUNT + " fields");
        }
        chargeHeap.accept(FIELD_BYTES);
    }
}
