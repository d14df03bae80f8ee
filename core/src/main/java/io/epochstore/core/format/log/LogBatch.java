package io.epochstore.core.format.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.Append;
import io.epochstore.core.api.AppendColumns;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.log.LogOperation.AppendData;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Collects the operations of one group commit. Not thread-safe. The caller bounds its size. */
public final class LogBatch {
    private static final int INITIAL_CAPACITY = 64;

    /** The operations in commit order. Each is encoded when it is added, while its request is in the processor's cache. */
    private final BinaryWriter encodedOperations = new BinaryWriter(0);

    // One element for each operation, in commit order. Only an append has a source.
    private @Nullable AppendColumns[] sources = new AppendColumns[INITIAL_CAPACITY];
    private long[] segmentIds = new long[INITIAL_CAPACITY];
    private int[] encodedEnds = new int[INITIAL_CAPACITY];
    private int[] payloadPositions = new int[INITIAL_CAPACITY];
    private int[] payloadLengths = new int[INITIAL_CAPACITY];
    private int size;

    /** Adds an operation that has no payload. */
    public void add(LogOperation operation) {
        checkArgument(!(operation instanceof AppendData), "%s needs a payload", operation);
        LogCodec.writeControlOperation(operation, encodedOperations);
        addOperation(operation.segmentId());
    }

    /**
     * Adds the append at {@code index}, whose checksum the caller has verified.
     *
     * @param appends borrowed until the chunk is assembled
     * @param payloadPosition the total length of the earlier payloads of {@code appends}
     * @param offset where the segment's previous append in this batch ends, if there is one
     */
    public void addAppend(AppendColumns appends, int index, int payloadPosition, long offset) {
        LogCodec.writeAppend(appends, index, offset, encodedOperations);
        int operationIndex = addOperation(appends.getSegmentId(index));
        sources[operationIndex] = appends;
        payloadLengths[operationIndex] = appends.getLength(index);
        payloadPositions[operationIndex] = payloadPosition;
    }

    /** Adds a single append, with a copy of its bytes at {@code payloadIndex}. */
    public void addAppend(AppendData append, ByteBuf payloads, int payloadIndex) {
        var request = new Append(
                append.getWriterKey(),
                append.generation(),
                append.sequence(),
                append.acknowledgedSequence(),
                Append.ANY_OFFSET,
                append.crc32c(),
                payloads,
                payloadIndex,
                append.length());
        addAppend(AppendColumns.copyOf(List.of(request)), 0, 0, append.offset());
    }

    /** Adds the operation that was encoded last, and returns its index. */
    private int addOperation(long segmentId) {
        if (size == sources.length) {
            growColumns(2 * size);
        }
        encodedEnds[size] = encodedOperations.getSize();
        segmentIds[size] = segmentId;
        return size++;
    }

    private void growColumns(int capacity) {
        sources = Arrays.copyOf(sources, capacity);
        segmentIds = Arrays.copyOf(segmentIds, capacity);
        encodedEnds = Arrays.copyOf(encodedEnds, capacity);
        payloadLengths = Arrays.copyOf(payloadLengths, capacity);
        payloadPositions = Arrays.copyOf(payloadPositions, capacity);
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** Returns a header of the operations so far, for searching them. Its time and its positions in the chunk are not valid. */
    public LogHeader previewHeader(LogKey key) {
        var groups = new SegmentGroups(Arrays.copyOf(segmentIds, size));
        return new LogHeader(key, LogCodec.encodeBody(key.offset(), 0, groups, this::writeOperation), 0);
    }

    /** Copies the header and the payloads into one new buffer. */
    public LogChunk assembleChunk(
            UUID clusterId, LogKey key, long committedOffset, long commitTimeMillis, ByteBufAllocator allocator) {
        var groups = new SegmentGroups(Arrays.copyOf(segmentIds, size));
        byte[] body = LogCodec.encodeBody(committedOffset, commitTimeMillis, groups, this::writeOperation);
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

    private void writeOperation(BinaryWriter body, int index) {
        int startPosition = index == 0 ? 0 : encodedEnds[index - 1];
        body.writeRawBytes(encodedOperations, startPosition, encodedEnds[index] - startPosition);
    }

    /** Copies in commit order, in which the processor can prefetch the sources. */
    private void copyPayloads(SegmentGroups groups, LogHeader header, ByteBuf chunk) {
        int[] nextPositions = header.copyPayloadPositions();
        for (int index = 0; index < size; index++) {
            AppendColumns appends = sources[index];
            if (appends != null) {
                int groupIndex = groups.getGroupIndex(index);
                int length = payloadLengths[index];
                appends.copyPayload(payloadPositions[index], length, chunk, nextPositions[groupIndex]);
                nextPositions[groupIndex] += length;
            }
        }
    }
}
