package io.epochstore.core.format.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogOperation.AppendData;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Collects the operations of one group commit. Not thread-safe. The caller bounds its size. */
public final class LogBatch {
    private record Entry(LogOperation operation, ByteBuf payloads, int payloadIndex, int payloadLength) {}

    private final List<Entry> entries = new ArrayList<>();

    /** Adds an operation that has no payload. */
    public void add(LogOperation operation) {
        checkArgument(!(operation instanceof AppendData), "%s needs a payload", operation);
        entries.add(new Entry(operation, Unpooled.EMPTY_BUFFER, 0, 0));
    }

    /**
     * Adds an append, which must start where the segment's previous append in this batch ends.
     *
     * @param payloads borrowed until {@link #assembleChunk} returns
     * @param payloadIndex the index in {@code payloads} of the append's bytes, whose checksum the caller has verified
     */
    public void addAppend(AppendData append, ByteBuf payloads, int payloadIndex) {
        entries.add(new Entry(append, payloads, payloadIndex, append.length()));
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Copies the header and the payloads into one new buffer. */
    public LogChunk assembleChunk(
            UUID clusterId, LogKey key, long committedOffset, long commitTimeMillis, ByteBufAllocator allocator) {
        long[] segmentIds = new long[entries.size()];
        for (int index = 0; index < segmentIds.length; index++) {
            segmentIds[index] = entries.get(index).operation.segmentId();
        }
        var groups = new SegmentGroups(segmentIds);
        byte[] body =
                LogCodec.encodeBody(committedOffset, commitTimeMillis, groups, index -> entries.get(index).operation);
        byte[] envelope = Envelope.encode(clusterId, key, body);
        var header = new LogHeader(key, body, envelope.length);
        ByteBuf bytes = allocator.buffer(header.sizeBytes(), header.sizeBytes());
        try {
            copyPayloads(groups, header, bytes.writeBytes(envelope).writerIndex(header.sizeBytes()));
            return new LogChunk(header, bytes.retain());
        } finally {
            bytes.release();
        }
    }

    /** Copies in commit order, in which the processor can prefetch the sources. */
    private void copyPayloads(SegmentGroups groups, LogHeader header, ByteBuf chunk) {
        int[] nextPositions = header.copyPayloadPositions();
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            int groupIndex = groups.getGroupIndex(index);
            chunk.setBytes(nextPositions[groupIndex], entry.payloads, entry.payloadIndex, entry.payloadLength);
            nextPositions[groupIndex] += entry.payloadLength;
        }
    }
}
