package io.epochstore.core.read.range;

import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.UnreadableRangeException;
import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.LogQuorum;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.state.epoch.EpochContext;
import io.epochstore.core.state.segment.CommittedState;
import io.epochstore.core.state.segment.LiveChunk;
import io.epochstore.core.state.segment.Rejections;
import io.epochstore.core.state.segment.Snapshot;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Locates committed segment bytes in chunks, in memory or in an inherited log. Thread-safe. */
final class SegmentSource implements ReadSource {
    private static final int MAX_RUN_BYTES = 256 << 10;

    /** If a checkpoint evicts a run before it is copied, its sections are fetched one at a time. */
    private static final int MAX_RUN_SECTIONS = 16;

    private final EpochContext context;
    private final CommittedState state;
    private final ExtentResolver extentResolver;
    private final LogQuorum logReader;
    private final PageCache.View pages;

    SegmentSource(EpochContext context, CommittedState state, PageCache.View pages) {
        ContainerStore store = context.store().withObjects(pages);
        this.pages = pages;
        this.context = context;
        this.state = state;
        this.extentResolver = new ExtentResolver(new ExtentReader(store, context.getScheduler()));
        this.logReader = new LogQuorum(store, context.getScheduler());
    }

    @Override
    public List<Fragment> resolveFragments(long segmentId, long offset, long endOffset, int maxCount) {
        return state.read(snapshot -> {
            Rejections.checkReadable(snapshot.requireSegment(segmentId), offset);
            List<Fragment> inLog = resolveLogFragments(snapshot.findSections(segmentId), offset, maxCount);
            long checkpointedEndOffset = inLog.isEmpty()
                    ? endOffset
                    : Math.min(endOffset, inLog.getFirst().startOffset());
            return offset < checkpointedEndOffset
                    ? extentResolver.resolveFragments(
                            snapshot.tables(), segmentId, offset, checkpointedEndOffset, maxCount)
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

    /** Consecutive small sections in memory form one fragment, since each fragment costs a task and an event. */
    private List<Fragment> resolveLogFragments(List<Snapshot.Section> sections, long offset, int maxCount) {
        sections.removeIf(section -> section.operations().payloadLength() == 0
                || section.operations().getEndOffset() <= offset);
        List<Fragment> fragments = new ArrayList<>();
        for (int startIndex = 0, endIndex;
                startIndex < sections.size() && fragments.size() < maxCount;
                startIndex = endIndex) {
            Snapshot.Section first = sections.get(startIndex);
            boolean inMemory = first.chunk().hasContent();
            int runBytes = first.operations().payloadLength();
            for (endIndex = startIndex + 1;
                    inMemory
                            && endIndex < sections.size()
                            && endIndex - startIndex < MAX_RUN_SECTIONS
                            && runBytes < MAX_RUN_BYTES
                            && sections.get(endIndex).chunk().hasContent();
                    endIndex++) {
                runBytes += sections.get(endIndex).operations().payloadLength();
            }
            List<Snapshot.Section> run = List.copyOf(sections.subList(startIndex, endIndex));
            long startOffset = first.operations().startOffset();
            fragments.add(
                    inMemory
                            ? new Fragment(
                                    startOffset, runBytes, 0, (start, length) -> copySections(run, start, length))
                            : new Fragment(
                                    startOffset,
                                    runBytes,
                                    runBytes,
                                    first.chunk().getHeader().key(),
                                    (start, length) -> readLog(first.chunk(), first.operations(), start, length)));
        }
        return fragments;
    }

    /** A slice would let a slow reader keep a whole chunk in memory after its checkpoint, uncharged. */
    private ByteBuf copySections(List<Snapshot.Section> sections, long offset, int length) {
        ByteBuf bytes = context.allocator().buffer(length);
        try {
            for (Snapshot.Section section : sections) {
                long startOffset = offset + bytes.readableBytes();
                long endOffset = Math.min(section.operations().getEndOffset(), offset + length);
                if (startOffset < endOffset) {
                    copySection(section, startOffset, (int) (endOffset - startOffset), bytes);
                }
            }
            return bytes.retain();
        } finally {
            bytes.release();
        }
    }

    private void copySection(Snapshot.Section section, long offset, int length, ByteBuf target) {
        try (LogChunk content = section.chunk().retainContent().orElse(null)) {
            if (content != null) {
                target.writeBytes(content.bytes(), section.operations().getPosition(offset), length);
                return;
            }
        }
        ByteBuf stored = readLog(section.chunk(), section.operations(), offset, length);
        target.writeBytes(stored);
        stored.release();
    }

    private ByteBuf readLog(LiveChunk chunk, SegmentOperations operations, long offset, int length) {
        try {
            return logReader
                    .readPayload(
                            operations,
                            context.listLogCopies(chunk.getHeader().key()),
                            offset,
                            length,
                            _ -> throwIfCollected(chunk))
                    .orElseThrow(() -> chunk.newMissingException(
                            context.listLogCopies(chunk.getHeader().key())));
        } catch (CorruptObjectException failure) {
            throw UnreadableRangeException.withDefaultRange(
                    failure, operations.segmentId(), operations.startOffset(), operations.getEndOffset());
        }
    }

    /** Ends the wait for a log bucket that is down, if a checkpoint or a successor explains why the others lack the chunk. */
    private void throwIfCollected(LiveChunk chunk) {
        if (!context.journal().getState().isLiveLog(chunk.getHeader().key())) {
            throw chunk.newMissingException(
                    context.listLogCopies(chunk.getHeader().key()));
        }
        context.throwIfSuperseded();
    }
}
