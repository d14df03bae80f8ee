package io.epochstore.core.format.chunk;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.FencedException;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.CreateResult;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Composes one pack or segment chunk from buffers, without copying them, and uploads it. Not thread-safe. */
public final class ChunkBuilder implements AutoCloseable {
    private final ContainerStore store;
    private final ChunkKey key;
    private final ByteBufAllocator allocator;
    private final List<ByteBuf> components = new ArrayList<>();
    private final List<ChunkExtent> extents = new ArrayList<>();
    private final CRC32C contentChecksum = new CRC32C();
    private final CombinedChecksum objectChecksum = new CombinedChecksum();
    private int sizeBytes;
    private boolean finished;

    public ChunkBuilder(ContainerStore store, ChunkKey key, ByteBufAllocator allocator) {
        this.store = store;
        this.key = key;
        this.allocator = allocator;
    }

    /**
     * Adds an extent and returns its location. A segment chunk takes exactly one.
     *
     * @param slices the extent's bytes in order; the builder takes its own references, and their indexes must not change
     */
    public ChunkExtent addExtent(long segmentId, long startOffset, List<ByteBuf> slices) {
        checkState(!finished, "chunk %s already has its footer", key);
        int length = 0;
        for (ByteBuf slice : slices) {
            length = Math.addExact(length, slice.readableBytes());
        }
        var extent = new ChunkExtent(segmentId, startOffset, length, key, sizeBytes);
        int[] blockCrc32cs = addBlocks(extent, slices);
        byte[] table =
                new BlockChecksums(store.clusterId(), extent).encodeTable(blockIndex -> blockCrc32cs[blockIndex]);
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
        if (createObject() == CreateResult.ALREADY_EXISTS) {
            // An earlier attempt whose response was lost may have created the object.
            store.verifyExistingObject(key, ByteRange.ofSuffix(footer.length), stored -> {
                int mismatchIndex = Arrays.mismatch(stored, footer);
                if (mismatchIndex >= footer.length - Integer.BYTES) {
                    // The envelope's checksum does not cover the length that follows it.
                    throw new CorruptObjectException(key, "its footer has a wrong length");
                }
                var _ = Envelope.decode(store.clusterId(), key, stored);
                return mismatchIndex < 0;
            });
        }
        return sizeBytes;
    }

    /** Releases the builder's references. */
    @Override
    public void close() {
        components.forEach(ByteBuf::release);
        components.clear();
    }

    /** Adds the raw bytes of {@code extent}, and returns the CRC32C of each block. This is the only pass over them. */
    private int[] addBlocks(ChunkExtent extent, List<ByteBuf> slices) {
        for (ByteBuf slice : slices) {
            components.add(slice.retain());
        }
        int[] blockCrc32cs = BlockChecksums.computeBlockCrc32cs(slices, extent.getBlockCount());
        for (int index = 0; index < blockCrc32cs.length; index++) {
            objectChecksum.addPart(
                    blockCrc32cs[index], extent.getBlockPosition(index + 1) - extent.getBlockPosition(index));
        }

        sizeBytes += extent.length();
        return blockCrc32cs;
    }

    /** Copies {@code bytes} to the allocator's memory, since a socket cannot send from the heap. */
    private void addMetadata(byte[] bytes) {
        components.add(allocator.buffer(bytes.length).writeBytes(bytes));
        objectChecksum.addPart(Checksums.computeCrc32c(bytes, 0, bytes.length), bytes.length);
        sizeBytes += bytes.length;
    }

    private CreateResult createObject() {
        var content = new ChecksummedBuffer(allocator, components, objectChecksum.getCrc32c());
        components.clear();
        try {
            return store.objects().create(key.format(), content);
        } finally {
            content.release();
        }
    }
}
