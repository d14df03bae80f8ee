package io.epochstore.core.read.range;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogReader;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.Snapshot;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Supplier;

/** Locates committed segment bytes in chunks, in memory or in an inherited log. Thread-safe. */
final class SegmentSource implements ReadSource {
    private final EpochContext context;
    private final CommittedState state;
    private final ExtentResolver extentResolver;
    private final LogReader logReader;
    private final PageCache.View pages;

    SegmentSource(EpochContext context, CommittedState state, PageCache.View pages) {
        ContainerStore store = context.store().withObjects(pages);
        this.pages = pages;
        this.context = context;
        this.state = state;
        this.extentResolver = new ExtentResolver(new ExtentReader(store, context.getScheduler()));
        this.logReader = new LogReader(store);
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
    public ByteBuf rereadOnFailure(Supplier<ByteBuf> read) {
        return context.rereadOnFailure(() -> {
            try {
                return read.get();
            } catch (CorruptObjectException failure) {
                pages.invalidate();
                throw failure;
            }
        });
    }

    private Fragment toFragment(Snapshot.Section section) {
        SegmentOperations operations = section.operations();
        return new Fragment(
                operations.startOffset(),
                operations.payloadLength(),
                section.chunk().hasContent() ? 0 : operations.payloadLength(),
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
        try {
            return logReader
                    .readPayload(chunk.getHeader(), operations, offset, length)
                    .orElseThrow(chunk::newMissingException);
        } catch (CorruptObjectException failure) {
            throw UnreadableRangeException.withDefaultRange(
                    failure, operations.segmentId(), operations.startOffset(), operations.getEndOffset());
        }
    }
}
