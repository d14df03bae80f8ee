package io.epochstore.core.read.prefix;

import io.epochstore.core.format.log.LogChunk;
import io.epochstore.core.format.log.SegmentOperations;
import io.epochstore.core.state.segment.LiveChunk;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The commits that one subscription has yet to apply. It delivers a section from memory if the section continues what the
 * consumer has, and otherwise leaves the segment to {@link BacklogReader}. It holds no payload. Not thread-safe.
 */
final class CommitQueue {
    private final Queue<LiveChunk> chunks = new ArrayDeque<>(1);

    /** How many of the first chunks the loaded state includes. Only their bytes are still of use. */
    private int includedCount;

    /** Whether the creations of the first chunk are applied. */
    private boolean isHeadStarted;

    private int sectionIndex;

    /** Starts with {@code includedChunks}, which belong to the snapshot from which the state was loaded. */
    CommitQueue(List<LiveChunk> includedChunks) {
        chunks.addAll(includedChunks);
        includedCount = chunks.size();
    }

    void addChunk(LiveChunk chunk) {
        chunks.add(chunk);
    }

    boolean isEmpty() {
        return chunks.isEmpty();
    }

    /** Returns whether bytes of the loaded state may still be delivered from here, which is cheaper than reading them. */
    boolean hasIncludedChunks() {
        return includedCount > 0;
    }

    /** Applies the first chunks whose bytes have left memory, so that a stalled consumer keeps no checkpointed header. */
    void skipEvicted(PrefixState state) {
        while (!chunks.isEmpty() && !chunks.element().hasContent()) {
            startHead(state);
            var _ = applyHead(state, null, null);
        }
    }

    /** Applies commits until {@code batch} is full. */
    void deliverCommits(PrefixState state, BatchBuilder batch) {
        while (!chunks.isEmpty()) {
            startHead(state);
            if (!state.tryAddDiscoveries(batch)) {
                return;
            }
            try (LogChunk content = chunks.element().retainContent().orElse(null)) {
                if (!applyHead(state, batch, content == null ? null : content.bytes())) {
                    return;
                }
            }
        }
    }

    private void startHead(PrefixState state) {
        if (!isHeadStarted && includedCount == 0) {
            state.applyCreations(chunks.element().getHeader());
        }
        isHeadStarted = true;
    }

    /** Returns false if {@code batch} became full before the end of the first chunk. */
    private boolean applyHead(PrefixState state, @Nullable BatchBuilder batch, @Nullable ByteBuf bytes) {
        List<SegmentOperations> sections = chunks.element().getHeader().segments();
        for (; sectionIndex < sections.size(); sectionIndex++) {
            SegmentOperations section = sections.get(sectionIndex);
            int index = state.cursors.findIndex(section.segmentId());
            if (index < 0) {
                continue;
            }
            if (batch != null
                    && bytes != null
                    && !state.tryAddBytes(
                            batch,
                            index,
                            section.startOffset(),
                            bytes,
                            section.payloadPosition(),
                            section.payloadLength())) {
                return false;
            }
            if (includedCount == 0) {
                state.applySection(index, section);
            }
            state.cursors.updatePending(index);
        }
        chunks.remove();
        includedCount = Math.max(0, includedCount - 1);
        isHeadStarted = false;
        sectionIndex = 0;
        return true;
    }
}
