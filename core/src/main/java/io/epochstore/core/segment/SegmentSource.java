package io.epochstore.core.segment;

import io.epochstore.core.chunk.ChunkReader;
import io.epochstore.core.epoch.EpochContext;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.log.LogChunk;
import io.epochstore.core.log.LogReader;
import io.epochstore.core.log.SegmentOperations;
import io.epochstore.core.read.ExtentResolver;
import io.epochstore.core.read.Fragment;
import io.epochstore.core.read.ReadResources;
import io.epochstore.core.read.ReadSource;
import io.epochstore.core.read.SegmentReader;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Locates committed segment bytes in chunks, in memory or in an inherited log, and opens readers. Thread-safe. */
public final class SegmentSource implements ReadSource {

    private final EpochContext context;
    private final CommittedState state;
    private final ReadResources resources;
    private final AtomicLong deliveredBytes;
    private final ExtentResolver extentResolver;
    private final LogReader logReader;

    /** Creates a source that counts the bytes passed to readers and subscribers in {@code deliveredBytes}. */
    public SegmentSource(
            EpochContext context, CommittedState state, ReadResources resources, AtomicLong deliveredBytes) {
        this.context = context;
        this.state = state;
        this.resources = resources;
        this.deliveredBytes = deliveredBytes;
        this.extentResolver = new ExtentResolver(new ChunkReader(context.store(), context.getScheduler()));
        this.logReader = new LogReader(context.store());
    }

    SegmentReader openReader(long segmentId, long startOffset, long endOffset) {
        return new SegmentReader(this, segmentId, startOffset, endOffset, context.getScheduler(), resources);
    }

    void recordDelivery(ByteBuf bytes) {
        deliveredBytes.addAndGet(bytes.readableBytes());
    }

    @Override
    public List<Fragment> resolveFragments(long segmentId, long offset, long endOffset) {
        return state.read(snapshot -> {
            Rejections.checkReadable(snapshot.requireSegment(segmentId), offset);
            List<Fragment> inLog = snapshot.findSections(segmentId).stream()
                    .filter(section -> section.operations().payloadLength() > 0)
                    .map(this::toFragment)
                    .filter(fragment -> fragment.getEndOffset() > offset)
                    .toList();
            long checkpointedEndOffset = inLog.isEmpty()
                    ? endOffset
                    : Math.min(endOffset, inLog.getFirst().startOffset());
            return offset < checkpointedEndOffset
                    ? extentResolver.resolveFragments(snapshot.tables(), segmentId, offset, checkpointedEndOffset)
                    : inLog;
        });
    }

    @Override
    public RuntimeException diagnoseMissingObject(CorruptObjectException failure) {
        context.throwIfSuperseded();
        return failure;
    }

    private Fragment toFragment(Snapshot.Section section) {
        SegmentOperations operations = section.operations();
        return new Fragment(
                operations.startOffset(),
                operations.payloadLength(),
                (offset, length) -> readLog(section.chunk(), operations, offset, length));
    }

    private ByteBuf readLog(LiveChunk chunk, SegmentOperations operations, long offset, int length) {
        try (LogChunk content = chunk.retainContent().orElse(null)) {
            if (content != null) {
                // A slice would let a slow reader keep the whole chunk in memory after its checkpoint, uncharged.
                return context.allocator()
                        .buffer(length)
                        .writeBytes(content.bytes(), operations.getPosition(offset), length);
            }
        }
        return logReader
                .readPayload(chunk.getHeader(), operations, offset, length)
                .orElseThrow(chunk::newMissingException);
    }
}
