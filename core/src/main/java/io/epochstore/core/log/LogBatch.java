package io.epochstore.core.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.epochstore.core.layout.Envelope;
import io.epochstore.core.layout.LogKey;
import io.epochstore.core.log.LogOperation.AppendData;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;

/** Collects the operations of one group commit. Not thread-safe. The caller bounds its size. */
public final class LogBatch {
    private record Entry(long segmentId, LogOperation operation, ByteBuf payload) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return Long.compare(segmentId, other.segmentId);
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    /** Adds an operation that has no payload. */
    public void add(LogOperation operation) {
        checkArgument(!(operation instanceof AppendData), "%s needs a payload", operation);
        entries.add(new Entry(operation.segmentId(), operation, Unpooled.EMPTY_BUFFER));
    }

    /**
     * Adds an append, which must start where the segment's previous append in this batch ends.
     *
     * @param payload borrowed until {@link LogWriter#write} returns; the caller has verified its checksum
     */
    public void addAppend(AppendData append, ByteBuf payload) {
        checkArgument(
                append.length() == payload.readableBytes(),
                "append length %s differs from payload length %s",
                append.length(),
                payload.readableBytes());
        entries.add(new Entry(append.segmentId(), append, payload));
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Copies the header and the payloads into one new buffer.  */
    LogChunk assembleChunk(
            UUID clusterId, LogKey key, long committedOffset, long commitTimeMillis, ByteBufAllocator allocator) {
        // The sort is stable, so each segment's operations stay in commit order.
        Collections.sort(entries);
        byte[] body = LogCodec.encodeBody(
                committedOffset, commitTimeMillis, new ArrayList<>(Lists.transform(entries, Entry::operation)));
        byte[] envelope = Envelope.encode(clusterId, key, body);
        var header = new LogHeader(key, body, envelope.length);
        ByteBuf bytes = allocator.buffer(header.sizeBytes(), header.sizeBytes());
        try {
            bytes.writeBytes(envelope);
            for (Entry entry : entries) {
                bytes.writeBytes(entry.payload, entry.payload.readerIndex(), entry.payload.readableBytes());
            }
            return new LogChunk(header, bytes.retain());
        } finally {
            bytes.release();
        }
    }
}
