package io.epochstore.emulator.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.epochstore.runtime.memory.NativeMemory;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Native memory in equal blocks, identified by index. Released blocks are reused before the pool grows and are never
 * returned to the operating system, because touching new pages costs more than receiving the bytes. Thread-safe.
 */
final class BlockPool {
    static final int BLOCK_BYTES = 16 << 10;
    private static final int BLOCKS_PER_SLAB = 4096;

    private final int capacityBlocks;
    private final List<ByteBuffer> slabs = new CopyOnWriteArrayList<>();
    private int[] freeBlocks = new int[0];
    private int freeBlockCount;
    private int nextUnusedBlock;

    BlockPool(long capacityBytes) {
        capacityBlocks = Ints.saturatedCast(capacityBytes / BLOCK_BYTES);
    }

    /** Fills {@code blocks[fromIndex, toIndex)} with allocated blocks, or allocates none and throws. */
    synchronized void allocateBlocks(int[] blocks, int fromIndex, int toIndex) throws StorageFullException {
        int newBlockCount = Math.max(0, toIndex - fromIndex - freeBlockCount);
        if (newBlockCount > capacityBlocks - nextUnusedBlock) {
            throw new StorageFullException(
                    "the memory limit of " + (long) capacityBlocks * BLOCK_BYTES + " bytes is reached");
        }
        while (slabs.size() < Math.ceilDiv(nextUnusedBlock + newBlockCount, BLOCKS_PER_SLAB)) {
            slabs.add(allocateSlab());
        }
        for (int index = fromIndex; index < toIndex; index++) {
            blocks[index] = freeBlockCount > 0 ? freeBlocks[--freeBlockCount] : nextUnusedBlock++;
        }
    }

    /** Releases {@code blocks[0, blockCount)}, last first, so that they are allocated again in the same order. */
    synchronized void releaseBlocks(int[] blocks, int blockCount) {
        freeBlocks = Ints.ensureCapacity(freeBlocks, freeBlockCount + blockCount, freeBlockCount);
        for (int index = blockCount - 1; index >= 0; index--) {
            freeBlocks[freeBlockCount++] = blocks[index];
        }
    }

    /** Grows the pool until {@code sizeBytes} are free and resident. Allocations wait meanwhile, and do not fail. */
    synchronized void preallocateMemory(long sizeBytes) throws StorageFullException {
        long capacityBytes = (long) capacityBlocks * BLOCK_BYTES;
        checkArgument(
                sizeBytes >= 0 && sizeBytes / BLOCK_BYTES <= capacityBlocks,
                "cannot preallocate %s bytes with a memory limit of %s bytes",
                sizeBytes,
                capacityBytes);
        int[] blocks = new int[(int) (sizeBytes / BLOCK_BYTES)];
        allocateBlocks(blocks, 0, blocks.length);
        byte[] zeros = new byte[BLOCK_BYTES];
        Arrays.stream(blocks)
                .parallel()
                .forEach(block -> sliceBlock(block, 0, BLOCK_BYTES).put(zeros));
        releaseBlocks(blocks, blocks.length);
    }

    /** Returns a view of part of a block that the caller has allocated. */
    ByteBuffer sliceBlock(int block, int offset, int length) {
        return slabs.get(block / BLOCKS_PER_SLAB).slice((block % BLOCKS_PER_SLAB) * BLOCK_BYTES + offset, length);
    }

    /** Returns uninitialized memory that is freed once it is unreachable. */
    private static ByteBuffer allocateSlab() throws StorageFullException {
        long sizeBytes = (long) BLOCKS_PER_SLAB * BLOCK_BYTES;
        return NativeMemory.tryReserveRegion(sizeBytes, Arena.ofAuto())
                .orElseThrow(() -> new StorageFullException(
                        "the operating system refused an allocation of " + sizeBytes + " bytes"))
                .asByteBuffer();
    }
}
