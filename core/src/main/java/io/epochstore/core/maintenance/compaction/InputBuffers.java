package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.metadata.ExtentRow;
import io.epochstore.core.write.checkpoint.SegmentOffset;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;

/**
 * Owns the bytes that the tasks of one batch have read. Thread-safe.
 *
 * <p>A cancelled batch closes it without waiting for its tasks, so bytes that arrive later are released at once.
 */
final class InputBuffers implements AutoCloseable {
    private final Map<SegmentOffset, ByteBuf> buffers = new LinkedHashMap<>();
    private boolean closed;

    /** Takes ownership of {@code content}, the bytes of the extent at {@code startOffset} of a segment. */
    synchronized void putBuffer(long segmentId, long startOffset, ByteBuf content) {
        buffers.put(new SegmentOffset(segmentId, startOffset), content);
        if (closed) {
            close();
        }
    }

    synchronized boolean containsInputs(CompactionJob job) {
        return job.inputs().stream().allMatch(input -> buffers.containsKey(getStart(input)));
    }

    /** Transfers the bytes of each input of {@code job} to the caller, who releases them. */
    synchronized List<ByteBuf> takeInputs(CompactionJob job) {
        if (closed) {
            throw new CancellationException("the compaction batch has ended");
        }
        return job.inputs().stream()
                .map(input -> Objects.requireNonNull(buffers.remove(getStart(input))))
                .toList();
    }

    @Override
    public synchronized void close() {
        closed = true;
        buffers.values().forEach(ByteBuf::release);
        buffers.clear();
    }

    private static SegmentOffset getStart(ExtentRow extent) {
        return new SegmentOffset(extent.segmentId(), extent.startOffset());
    }
}
