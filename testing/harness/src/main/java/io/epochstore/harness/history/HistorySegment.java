package io.epochstore.harness.history;

import io.epochstore.core.format.chunk.SegmentChunkFormat;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.runtime.BinarySearch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;

/** The preloaded part of one segment: what a reader must get back. Each chunk counts as one append. Immutable. */
public final class HistorySegment {
    private final String name;
    private final long id;
    private final long chunkCount;
    private final HistoryPlan plan;
    private final BlockContent content;

    HistorySegment(String name, long id, long chunkCount, HistoryPlan plan, BlockContent content) {
        this.name = name;
        this.id = id;
        this.chunkCount = chunkCount;
        this.plan = plan;
        this.content = content;
    }

    String name() {
        return name;
    }

    long id() {
        return id;
    }

    public long chunkCount() {
        return chunkCount;
    }

    /** Returns the offset at which the history ends and new appends start. */
    public long length() {
        return chunkCount * History.CHUNK_BYTES;
    }

    /** Returns the expected bytes of a range, which may span chunks. */
    public byte[] readBytes(long offset, int length) {
        byte[] bytes = new byte[length];
        writeBytes(offset, length, Unpooled.wrappedBuffer(bytes).clear());
        return bytes;
    }

    /** Returns the commit time of the byte at {@code offset}. */
    public long getCommitTimeMillis(long offset) {
        long chunkNumber = Objects.checkIndex(offset, length()) / History.CHUNK_BYTES + 1;
        long spanMillis = plan.endTimeMillis() - plan.startTimeMillis();
        // This equals spanMillis * chunkNumber / chunkCount, whose product can overflow.
        return plan.startTimeMillis()
                + (spanMillis / chunkCount) * chunkNumber
                + (spanMillis % chunkCount) * chunkNumber / chunkCount;
    }

    /** Returns the first offset that committed at or after {@code timeMillis}, or {@link #length} if there is none. */
    public long findOffset(long timeMillis) {
        long chunkIndex = BinarySearch.findPartitionPoint(
                (int) chunkCount, index -> new HistoryChunk(this, index).getCommitTimeMillis() < timeMillis);
        return chunkIndex * History.CHUNK_BYTES;
    }

    /** Returns the key of a chunk, without the store's prefix. */
    public String getChunkKey(long chunkIndex) {
        return new HistoryChunk(this, (int) Objects.checkIndex(chunkIndex, chunkCount))
                .getKey()
                .format();
    }

    void writeBytes(long offset, int length, ByteBuf target) {
        content.writeBytes(id, Objects.checkFromIndexSize(offset, length, length()), length, target);
    }

    /** Returns the checksum table and the footer of one of this segment's chunks. */
    byte[] encodeTrailer(SegmentChunkKey key) {
        return SegmentChunkFormat.encodeTrailer(
                plan.clusterId(), key, History.CHUNK_BYTES, blockIndex -> content.getBlockChecksum(key, blockIndex));
    }
}
