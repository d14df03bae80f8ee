package io.epochstore.core.maintenance.compaction;

import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.read.range.ExtentReader;
import io.netty.buffer.ByteBuf;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/** Reads the inputs of one batch into its buffers, and leaves out those that are damaged or gone. Thread-safe; methods block. */
final class InputReader {
    private final MaintenanceContext context;
    private final InputBuffers buffers;
    private final Consumer<CorruptObjectException> onCorruption;
    private final ChunkReader chunkReader;
    private final ExtentReader extentReader;

    InputReader(MaintenanceContext context, InputBuffers buffers, Consumer<CorruptObjectException> onCorruption) {
        this.context = context;
        this.buffers = buffers;
        this.onCorruption = onCorruption;
        chunkReader = new ChunkReader(context.store(), context.getScheduler());
        extentReader = new ExtentReader(context.store(), context.getScheduler());
    }

    /** Reads {@code request} with one GET. If that fails, reads each extent alone, so that damage excludes no other. */
    void readCoalesced(List<ChunkExtent> request) {
        try {
            Iterator<ByteBuf> contents = chunkReader.readExtents(request).iterator();
            request.forEach(extent -> buffers.putBuffer(extent.segmentId(), extent.startOffset(), contents.next()));
        } catch (CorruptObjectException _) {
            request.forEach(extent -> readExtent(extent.chunk(), extent.segmentId(), extent.startOffset()));
        }
    }

    /** Reads one extent of {@code chunk}, unless it was truncated after planning, so that the chunk may be collected. */
    void readExtent(ChunkKey chunk, long segmentId, long startOffset) {
        try {
            context.host()
                    .readDurable(version -> version.metadata()
                            .findExtent(segmentId, startOffset)
                            .filter(extent -> extent.chunk().equals(chunk))
                            .map(extent -> extentReader.readRange(extent, startOffset, extent.length())))
                    .ifPresent(content -> buffers.putBuffer(segmentId, startOffset, content));
        } catch (CorruptObjectException failure) {
            onCorruption.accept(failure);
        }
    }
}
