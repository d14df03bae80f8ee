package io.epochstore.core.compaction;

import io.epochstore.core.chunk.ChunkExtent;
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
    private final Map<ChunkExtent, ByteBuf> buffers = new LinkedHashMap<>();
    private boolean closed;

    /** Takes ownership of {@code contents}, the bytes of each of {@code extents}. */
    synchronized void putBuffers(List<ChunkExtent> extents, List<ByteBuf> contents) {
        for (int index = 0; index < extents.size(); index++) {
            buffers.put(extents.get(index), contents.get(index));
        }
        if (closed) {
            close();
        }
    }

    synchronized boolean containsInputs(CompactionJob job) {
        return job.inputs().stream().allMatch(input -> buffers.containsKey(input.getLocation()));
    }

    /** Transfers the bytes of each input of {@code job} to the caller, who releases them. */
    synchronized List<ByteBuf> takeInputs(CompactionJob job) {
        if (closed) {
            throw new CancellationException("the compaction batch has ended");
        }
        return job.inputs().stream()
                .map(input -> Objects.requireNonNull(buffers.remove(input.getLocation())))
                .toList();
    }

    @Override
    public synchronized void close() {
        closed = true;
        buffers.values().forEach(ByteBuf::release);
        buffers.clear();
    }
}
