package io.epochstore.emulator.storage;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * An object's bytes in pooled native memory. It grows as bytes arrive, so a stalled upload holds only what it has sent.
 * One thread appends; once that has finished, any number of threads may read.
 */
public final class ContentBuffer extends AbstractReferenceCounted {
    private final BlockPool pool;
    private int[] blocks = new int[0];
    private int blockCount;
    private long sizeBytes;

    ContentBuffer(BlockPool pool) {
        this.pool = pool;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Appends and consumes the readable bytes of {@code source}. */
    public void appendBytes(ByteBuf source) throws StorageFullException {
        int length = source.readableBytes();
        int requiredBlockCount = Math.toIntExact(Math.ceilDiv(sizeBytes + length, BlockPool.BLOCK_BYTES));
        if (requiredBlockCount > blockCount) {
            blocks = Ints.ensureCapacity(blocks, requiredBlockCount, blockCount / 2);
            pool.allocateBlocks(blocks, blockCount, requiredBlockCount);
            blockCount = requiredBlockCount;
        }
        sizeBytes += length;
        visitRange(sizeBytes - length, length, source::readBytes);
    }

    /** Appends a copy of {@code source}. */
    public void appendContent(ContentBuffer source) throws StorageFullException {
        for (long position = 0; position < source.sizeBytes; position += BlockPool.BLOCK_BYTES) {
            int length = (int) Math.min(BlockPool.BLOCK_BYTES, source.sizeBytes - position);
            int block = source.blocks[(int) (position / BlockPool.BLOCK_BYTES)];
            appendBytes(Unpooled.wrappedBuffer(source.pool.sliceBlock(block, 0, length)));
        }
    }

    /** Passes consecutive views of a range to {@code visitor}. They are valid until this buffer is released. */
    public void visitRange(long position, long length, Consumer<ByteBuffer> visitor) {
        Objects.checkFromIndexSize(position, length, sizeBytes);
        long end = position + length;
        long next = position;
        while (next < end) {
            int offset = (int) (next % BlockPool.BLOCK_BYTES);
            int sliceLength = (int) Math.min(BlockPool.BLOCK_BYTES - offset, end - next);
            visitor.accept(pool.sliceBlock(blocks[(int) (next / BlockPool.BLOCK_BYTES)], offset, sliceLength));
            next += sliceLength;
        }
    }

    @Override
    protected void deallocate() {
        pool.releaseBlocks(blocks, blockCount);
    }

    @Override
    public ReferenceCounted touch(Object hint) {
        return this;
    }
}
