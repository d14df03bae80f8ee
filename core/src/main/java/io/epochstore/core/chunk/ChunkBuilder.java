package io.epochstore.core.chunk;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.layout.ChunkKey;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.FencedException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Composes one pack or segment chunk from buffers, without copying them, and uploads it. Not thread-safe. */
public final class ChunkBuilder implements AutoCloseable {
    private final ContainerStore store;
    private final ChunkKey key;
    private final CompositeByteBuf content;
    private final List<ChunkExtent> extents = new ArrayList<>();
    private final CRC32C contentChecksum = new CRC32C();
    private boolean finished;

    public ChunkBuilder(ContainerStore store, ChunkKey key, ByteBufAllocator allocator) {
        this.store = store;
        this.key = key;
        // A composite copies all its components into one when their number exceeds its limit.
        this.content = allocator.compositeBuffer(Integer.MAX_VALUE);
    }

    /**
     * Adds an extent and returns its location. A segment chunk takes exactly one.
     *
     * @param slices the extent's bytes in order; borrowed, since the builder takes its own references
     */
    public ChunkExtent addExtent(long segmentId, long startOffset, List<ByteBuf> slices) {
        checkState(!finished, "chunk %s already has its footer", key);
        int length = Math.toIntExact(
                slices.stream().mapToLong(ByteBuf::readableBytes).sum());
        var extent = new ChunkExtent(segmentId, startOffset, length, key, content.writerIndex());
        slices.forEach(slice -> content.addComponent(true, slice.retainedSlice()));
        ByteBuf blocks = content.slice(extent.position(), length);
        byte[] table = new BlockChecksums(store.clusterId(), extent)
                .encodeTable(blockIndex -> BlockChecksums.computeBlockCrc32c(blocks, blockIndex));
        contentChecksum.update(table);
        addMetadata(table);
        extents.add(extent);
        return extent;
    }

    /**
     * Adds the footer, creates the object and returns its size. Blocks. The key's intent must already be durable.
     *
     * @throws FencedException if a later epoch has collected the object
     */
    public int uploadChunk() {
        checkState(!finished && !extents.isEmpty(), "chunk %s is empty or already has its footer", key);
        finished = true;
        byte[] footer = new ChunkFooter(extents, (int) contentChecksum.getValue()).encode(store.clusterId());
        addMetadata(footer);
        if (store.objects().create(key.format(), content) == CreateResult.ALREADY_EXISTS) {
            // An earlier attempt whose response was lost may have created the object.
            byte[] stored = store.objects()
                    .readBytes(key.format(), ByteRange.ofSuffix(footer.length))
                    .orElseThrow(() -> store.diagnoseMissingObject(key, key.epoch(), "a create found it present"));
            if (!Arrays.equals(stored, footer)) {
                throw new CorruptObjectException(key, "it exists with content that its owner did not write");
            }
        }
        return content.readableBytes();
    }

    /** Releases the builder's references. */
    @Override
    public void close() {
        content.release();
    }

    /** One heap component would make the whole composite non-direct, which a transport then copies. */
    private void addMetadata(byte[] bytes) {
        content.addComponent(true, content.alloc().buffer(bytes.length).writeBytes(bytes));
    }
}
