package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.runtime.Scheduler;
import io.epochstore.runtime.TaskScope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads verified logical bytes from pack and segment chunks. Thread-safe.
 *
 * <p>Every method blocks, and throws {@link CorruptObjectException} for a damaged or absent chunk. An absent chunk may
 * have been compacted or truncated and then collected: the caller resolves the extent again before it reports a loss.
 */
public final class ChunkReader {
    /** Up to this many unneeded bytes between a range and its index entries cost less than a second request. */
    public static final int MAX_SKIPPED_BYTES = 256 << 10;

    private static final int FOOTER_PREFETCH_BYTES = 16 << 10;
    private static final int SINGLE_EXTENT_FOOTER_BYTES = 512;

    private final ContainerStore store;
    private final Scheduler scheduler;

    public ChunkReader(ContainerStore store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
    }

    /**
     * Returns {@code length} bytes from the segment offset {@code offset} in one round trip: one GET, or two parallel
     * GETs if the range ends far from the extent's index. The caller releases the result.
     */
    public ByteBuf readRange(ChunkExtent extent, long offset, int length) {
        checkArgument(
                length > 0 && offset >= extent.startOffset() && offset <= extent.getEndOffset() - length,
                "offset %s and length %s are outside %s",
                offset,
                length,
                extent);
        int start = (int) (offset - extent.startOffset());
        int firstBlockIndex = start / extent.getBlockBytes();
        int endBlockIndex = Math.ceilDiv(start + length, extent.getBlockBytes());
        var blocks = new Span(extent.getMinBlockPosition(firstBlockIndex), extent.getMaxBlockPosition(endBlockIndex));
        var entries = new Span(extent.getEntryPosition(firstBlockIndex), extent.getEntryPosition(endBlockIndex));

        CompletableFuture<byte[]> separateEntries = entries.start() - blocks.end() > MAX_SKIPPED_BYTES
                ? scheduler.fork(
                        "read-checksums", TaskScope.inheritBinding(() -> readSpanBytes(extent.chunk(), entries)))
                : null;
        Span request = separateEntries == null ? new Span(blocks.start(), entries.end()) : blocks;
        try (ObjectContent content = readSpan(extent.chunk(), request)) {
            ByteBuf entryBytes = separateEntries == null
                    ? entries.sliceFrom(content, request)
                    : Unpooled.wrappedBuffer(scheduler.await(separateEntries));
            return new ExtentDecoder(store.clusterId(), extent)
                    .decodeRange(start, length, blocks.sliceFrom(content, request), entryBytes);
        }
    }

    /**
     * Returns the bytes of each of {@code extents}, read with one GET that includes any gaps between them. The caller
     * releases each buffer.
     *
     * @param extents of one chunk, in ascending order of position
     */
    public List<ByteBuf> readExtents(List<ChunkExtent> extents) {
        ChunkKey key = extents.getFirst().chunk();
        var request = new Span(extents.getFirst().position(), extents.getLast().getEndPosition());
        List<ByteBuf> contents = new ArrayList<>(extents.size());
        try (ObjectContent content = readSpan(key, request)) {
            for (ChunkExtent extent : extents) {
                checkArgument(extent.chunk().equals(key), "%s is not in chunk %s", extent, key);
                ByteBuf stored = new Span(extent.position(), extent.getEndPosition()).sliceFrom(content, request);
                contents.add(new ExtentDecoder(store.clusterId(), extent).decodeExtent(stored));
            }
            contents.forEach(ByteBuf::retain);
            return contents;
        } finally {
            contents.forEach(ByteBuf::release);
        }
    }

    /** Returns the extents that the footer of the chunk {@code key} describes, in order of position. */
    public List<ChunkExtent> readFooter(ChunkKey key) {
        int prefetchBytes = key instanceof SegmentChunkKey ? SINGLE_EXTENT_FOOTER_BYTES : FOOTER_PREFETCH_BYTES;
        try (ObjectContent content = readContent(key, ByteRange.ofSuffix(prefetchBytes))) {
            byte[] suffix = content.toByteArray();
            var reader = new BinaryReader(key.format(), suffix);
            int envelopeEnd = Math.max(0, suffix.length - Integer.BYTES);
            reader.skipBytes(envelopeEnd);
            int length = reader.readInt();
            long position = content.objectSize() - Integer.BYTES - length;
            reader.check(
                    length > 0 && position >= 0 && content.objectSize() <= Integer.MAX_VALUE,
                    "footer length %s is invalid in an object of %s bytes",
                    length,
                    content.objectSize());
            byte[] envelope = length <= envelopeEnd
                    ? Arrays.copyOfRange(suffix, envelopeEnd - length, envelopeEnd)
                    : readSpanBytes(key, new Span((int) position, (int) position + length));
            return ChunkFooter.decode(store.clusterId(), key, envelope, position)
                    .extents();
        }
    }

    /** Returns about how many bytes a short {@link #readRange} of {@code extent} fetches at most. */
    public static int estimateMinFetchBytes(ChunkExtent extent) {
        long seekBytes = extent.encoding() instanceof ZstdEncoding encoding ? 2L * encoding.maxSeekErrorBytes() : 0;
        return (int) Math.min(extent.getDataBytes(), MAX_SKIPPED_BYTES + seekBytes);
    }

    private byte[] readSpanBytes(ChunkKey key, Span span) {
        try (ObjectContent content = readSpan(key, span)) {
            return content.toByteArray();
        }
    }

    private ObjectContent readSpan(ChunkKey key, Span span) {
        ObjectContent content = readContent(key, ByteRange.of(span.start(), span.getLength()));
        int length = content.bytes().readableBytes();
        if (length != span.getLength()) {
            content.close();
            throw new CorruptObjectException(
                    key,
                    "expected %d bytes at position %d, found %d".formatted(span.getLength(), span.start(), length));
        }
        return content;
    }

    private ObjectContent readContent(ChunkKey key, ByteRange range) {
        return store.objects()
                .read(key.format(), range)
                .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "an extent references it"));
    }

    /** A half-open range of positions in a chunk. */
    private record Span(int start, int end) {
        int getLength() {
            return end - start;
        }

        /** Returns this part of {@code content}, the response to {@code request}, without retaining it. */
        ByteBuf sliceFrom(ObjectContent content, Span request) {
            return content.bytes().slice(content.bytes().readerIndex() + start - request.start, getLength());
        }
    }
}
