package io.epochstore.core.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.layout.LogKey;
import io.epochstore.core.log.LogOperation.AppendData;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;

/** Collects the operations of one group commit. Not thread-safe. The caller bounds its size. */
public final class LogBatch {
    private record Group(List<LogOperation> operations, List<ByteBuf> payloads) {}

    private final NavigableMap<Long, Group> groupsBySegment = new TreeMap<>();
    private int payloadBytes;

    /** Adds an operation that has no payload. */
    public void add(LogOperation operation) {
        checkArgument(!(operation instanceof AppendData), "%s needs a payload", operation);
        addToGroup(operation);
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
        payloadBytes = Math.addExact(payloadBytes, append.length());
        addToGroup(append).payloads().add(payload);
    }

    public boolean isEmpty() {
        return groupsBySegment.isEmpty();
    }

    public int getPayloadBytes() {
        return payloadBytes;
    }

    /** Copies the header and the payloads into one new buffer. This is the only copy of a payload in a node. */
    LogChunk assembleChunk(
            UUID clusterId, LogKey key, long committedOffset, long commitTimeMillis, ByteBufAllocator allocator) {
        List<List<LogOperation>> groups =
                groupsBySegment.values().stream().map(Group::operations).toList();
        byte[] envelope = LogCodec.encode(clusterId, key, committedOffset, commitTimeMillis, groups);
        LogHeader header = LogCodec.buildHeader(key, committedOffset, commitTimeMillis, groups, envelope.length);
        ByteBuf bytes = allocator.buffer(header.sizeBytes(), header.sizeBytes());
        try {
            bytes.writeBytes(envelope);
            for (Group group : groupsBySegment.values()) {
                for (ByteBuf payload : group.payloads()) {
                    bytes.writeBytes(payload, payload.readerIndex(), payload.readableBytes());
                }
            }
            return new LogChunk(header, bytes.retain());
        } finally {
            bytes.release();
        }
    }

    private Group addToGroup(LogOperation operation) {
        Group group = groupsBySegment.computeIfAbsent(
                operation.segmentId(), _ -> new Group(new ArrayList<>(), new ArrayList<>()));
        group.operations().add(operation);
        return group;
    }
}
