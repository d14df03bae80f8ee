package io.epochstore.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** The output of Kafka's generated serializers. It copies no records. Not thread-safe; single use. */
final class ResponseWriter extends ByteBufferAccessor {
    private final ByteBuf fields;
    private final List<ByteBuf> parts = new ArrayList<>();
    private int partStart;

    private ResponseWriter(ByteBuf fields) {
        super(fields.nioBuffer(0, fields.capacity()).slice());
        this.fields = fields;
    }

    /**
     * Returns the frame of a response.
     *
     * @param allocateBuffer returns a direct buffer of the given size. The result borrows it, and the buffers of the records
     */
    static ByteBuf encodeFrame(
            ApiKeys key, short version, int correlationId, ApiMessage body, IntFunction<ByteBuf> allocateBuffer) {
        ResponseHeaderData header = new ResponseHeaderData().setCorrelationId(correlationId);
        short headerVersion = key.responseHeaderVersion(version);
        var cache = new ObjectSerializationCache();
        var size = new MessageSizeAccumulator();
        header.addSize(size, cache, headerVersion);
        body.addSize(size, cache, version);
        var writer = new ResponseWriter(allocateBuffer.apply(Integer.BYTES + size.sizeExcludingZeroCopy()));
        writer.writeInt(size.totalSize());
        header.write(writer, cache, headerVersion);
        body.write(writer, cache, version);
        writer.finishPart();
        return Unpooled.wrappedUnmodifiableBuffer(writer.parts.toArray(ByteBuf[]::new));
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (records.sizeInBytes() > 0) {
            finishPart();
            parts.add(Unpooled.wrappedBuffer(((MemoryRecords) records).buffer()));
        }
    }

    private void finishPart() {
        int end = buffer().position();
        parts.add(Unpooled.wrappedBuffer(fields.nioBuffer(partStart, end - partStart)));
        partStart = end;
    }
}
