package io.epochstore.core.format.table;

import io.epochstore.core.format.layout.Checksums;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Envelope;
import io.epochstore.core.format.layout.TableKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;

/**
 * The redundancy of a table chunk, whose layout is {@code block+ index parity index}.
 *
 * <p>The parity is the XOR of all stripes of the blocks, and a stripe is as long as the largest block. The checksums in the index
 * locate the damage, so the parity restores any one block, or up to half a stripe on each side of a boundary.
 */
final class ChunkParity {
    private ChunkParity() {}

    /** Returns the size of a chunk with parity, whose encoded {@code index} has {@code footerBytes}. */
    static int computeChunkSize(BlockIndex index, int footerBytes) {
        return Math.toIntExact((long) index.getDataSizeBytes() + computeStripeSize(index) + 2L * footerBytes);
    }

    /** Fills the part of {@code chunk} that follows its blocks. */
    static void writeTrailer(byte[] chunk, BlockIndex index, byte[] footer) {
        ByteBuffer.wrap(chunk)
                .position(index.getDataSizeBytes())
                .put(footer)
                .put(computeParity(chunk, index))
                .put(footer);
    }

    /**
     * Returns the object that was written as {@code stored}, except that blocks which the parity cannot restore remain damaged.
     *
     * @throws CorruptObjectException if no copy of the index is intact
     */
    static byte[] correctChunk(UUID clusterId, TableKey key, byte[] stored) {
        Footer footer = findFooter(clusterId, key, stored);
        BlockIndex index = footer.index();
        int parityOffset = index.getDataSizeBytes() + footer.bytes().length;
        if (parityOffset == stored.length) {
            // Formats 1 to 10 have no parity.
            return stored;
        }
        byte[] chunk = Arrays.copyOf(stored, computeChunkSize(index, footer.bytes().length));
        byte[] errors = computeParity(chunk, index);
        for (int position = 0; position < errors.length; position++) {
            errors[position] ^= chunk[parityOffset + position];
        }
        for (int number = 0; number < index.getBlockCount(); number++) {
            correctBlock(chunk, index.getEntry(number), errors);
        }
        writeTrailer(chunk, index, footer.bytes());
        return chunk;
    }

    /** Leaves {@code block} unchanged unless the result matches its checksum. */
    private static void correctBlock(byte[] chunk, BlockIndex.Entry block, byte[] errors) {
        int halfBytes = Math.min(block.sizeBytes(), errors.length / 2);
        var _ = isIntact(chunk, block)
                || tryCorrectRange(chunk, block, errors, block.offset(), block.getEndOffset())
                || tryCorrectRange(chunk, block, errors, block.offset(), block.offset() + halfBytes)
                || tryCorrectRange(chunk, block, errors, block.getEndOffset() - halfBytes, block.getEndOffset());
    }

    private static boolean tryCorrectRange(
            byte[] chunk, BlockIndex.Entry block, byte[] errors, int startOffset, int endOffset) {
        flipErrors(chunk, errors, startOffset, endOffset);
        if (isIntact(chunk, block)) {
            return true;
        }
        flipErrors(chunk, errors, startOffset, endOffset);
        return false;
    }

    private static void flipErrors(byte[] chunk, byte[] errors, int startOffset, int endOffset) {
        for (int position = startOffset; position < endOffset; position++) {
            chunk[position] ^= errors[position % errors.length];
        }
    }

    private static boolean isIntact(byte[] chunk, BlockIndex.Entry block) {
        return Checksums.computeCrc32c(chunk, block.offset(), block.sizeBytes()) == block.checksum();
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    record Footer(BlockIndex index, byte[] bytes) {}

    /** Returns the last intact copy of the index. It has no length suffix, so this searches backward for its envelope. */
    static Footer findFooter(UUID clusterId, TableKey key, byte[] stored) {
        ByteBuffer buffer = ByteBuffer.wrap(stored);
        CorruptObjectException firstFailure = null;
        for (int position = stored.length - Envelope.PREFIX_BYTES; position >= 0; position--) {
            int length = buffer.getInt(position) == Envelope.MAGIC ? buffer.getInt(position + Integer.BYTES) : 0;
            if (length > 0 && length <= stored.length - position) {
                byte[] bytes = Arrays.copyOfRange(stored, position, position + length);
                try {
                    return new Footer(
                            BlockIndex.decode(key, position, length, Envelope.decode(clusterId, key, bytes)), bytes);
                } catch (CorruptObjectException failure) {
                    if (firstFailure != null) {
                        // Rows can imitate any number of envelopes, and each would cost a pass over the chunk.
                        break;
                    }
                    firstFailure = failure;
                }
            }
        }
        throw firstFailure != null
                ? firstFailure
                : new CorruptObjectException(key, "its " + stored.length + " bytes contain no footer");
    }

    private static byte[] computeParity(byte[] chunk, BlockIndex index) {
        byte[] parity = new byte[computeStripeSize(index)];
        for (int start = 0; start < index.getDataSizeBytes(); start += parity.length) {
            int length = Math.min(parity.length, index.getDataSizeBytes() - start);
            for (int position = 0; position < length; position++) {
                parity[position] ^= chunk[start + position];
            }
        }
        return parity;
    }

    private static int computeStripeSize(BlockIndex index) {
        int sizeBytes = 0;
        for (int number = 0; number < index.getBlockCount(); number++) {
            sizeBytes = Math.max(sizeBytes, index.getEntry(number).sizeBytes());
        }
        return sizeBytes;
    }
}
