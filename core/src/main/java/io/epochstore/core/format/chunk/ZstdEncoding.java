package io.epochstore.core.format.chunk;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Each block is one zstd frame, or its raw bytes if the frame would be no shorter. An entry of the index is a {@link BlockEntry}.
 *
 * <p>A reader estimates the position of a block by linear interpolation, so it requests blocks without waiting for the index.
 * The index itself would make an extent's row twenty times as large.
 *
 * @param dataBytes the stored size of all blocks
 * @param maxSeekErrorBytes the greatest distance between the start of any block and its estimate
 * @param seekPoints the known positions between the start and the end of the data, in ascending order
 */
public record ZstdEncoding(int blockBytes, int dataBytes, int maxSeekErrorBytes, List<SeekPoint> seekPoints)
        implements ExtentEncoding {
    public static final int MIN_BLOCK_BYTES = 64;

    /** Bounds the output of one decompression. */
    public static final int MAX_BLOCK_BYTES = 256 << 10;

    /** Bounds the size of a row. If the data needs more points, reads fetch more unneeded bytes. */
    static final int MAX_SEEK_POINTS = 32;

    /** The start of a block in the data. */
    public record SeekPoint(int blockIndex, int position) {}

    public ZstdEncoding {
        seekPoints = List.copyOf(seekPoints);
    }

    /**
     * Returns the encoding of an extent, with seek points at the worst estimates until the error is at most half a block.
     *
     * @param positions the start of each block, followed by the end of the data
     */
    static ZstdEncoding fitPositions(int length, int blockBytes, int[] positions) {
        int dataBytes = positions[positions.length - 1];
        List<SeekPoint> points = new ArrayList<>();
        while (true) {
            var candidate = new ZstdEncoding(blockBytes, dataBytes, 0, points);
            int worstIndex = 0;
            int maxErrorBytes = 0;
            for (int index = 0; index < positions.length; index++) {
                int errorBytes = Math.abs(positions[index] - candidate.estimatePosition(length, index));
                if (errorBytes > maxErrorBytes) {
                    maxErrorBytes = errorBytes;
                    worstIndex = index;
                }
            }
            if (maxErrorBytes <= blockBytes / 2 || points.size() == MAX_SEEK_POINTS) {
                return new ZstdEncoding(blockBytes, dataBytes, maxErrorBytes, points);
            }
            points.add(new SeekPoint(worstIndex, positions[worstIndex]));
            points.sort(Comparator.comparingInt(SeekPoint::blockIndex));
        }
    }

    /** Reads an encoding, which {@link #isValidFor} must check before its use. */
    public static ZstdEncoding readFrom(BinaryReader reader) {
        return new ZstdEncoding(
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readList(point -> new SeekPoint(point.readVarInt(), point.readVarInt())));
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeVarInt(blockBytes)
                .writeVarInt(dataBytes)
                .writeVarInt(maxSeekErrorBytes)
                .writeList(
                        seekPoints,
                        (point, list) -> list.writeVarInt(point.blockIndex).writeVarInt(point.position));
    }

    @Override
    public int getEntryBytes() {
        return BlockEntry.BYTES;
    }

    @Override
    public int getDataBytes(int length) {
        return dataBytes;
    }

    @Override
    public int getMinBlockPosition(int length, int blockIndex) {
        return Math.max(estimatePosition(length, blockIndex) - maxSeekErrorBytes, 0);
    }

    @Override
    public int getMaxBlockPosition(int length, int blockIndex) {
        return Math.clamp((long) estimatePosition(length, blockIndex) + maxSeekErrorBytes, 1, dataBytes);
    }

    @Override
    public boolean isValidFor(int length) {
        if (blockBytes < MIN_BLOCK_BYTES || blockBytes > MAX_BLOCK_BYTES) {
            return false;
        }
        var previous = new SeekPoint(0, 0);
        for (SeekPoint point : seekPoints) {
            if (point.blockIndex <= previous.blockIndex || point.position <= previous.position) {
                return false;
            }
            previous = point;
        }
        return previous.blockIndex < Math.ceilDiv(length, blockBytes)
                && previous.position < dataBytes
                && dataBytes <= length
                && 0 <= maxSeekErrorBytes
                && maxSeekErrorBytes <= dataBytes;
    }

    private int estimatePosition(int length, int blockIndex) {
        long offset = Math.min((long) blockIndex * blockBytes, length);
        long lowerOffset = 0;
        long lowerPosition = 0;
        long upperOffset = length;
        long upperPosition = dataBytes;
        for (SeekPoint point : seekPoints) {
            if (point.blockIndex > blockIndex) {
                upperOffset = (long) point.blockIndex * blockBytes;
                upperPosition = point.position;
                break;
            }
            lowerOffset = (long) point.blockIndex * blockBytes;
            lowerPosition = point.position;
        }
        return (int) (lowerPosition
                + (upperPosition - lowerPosition) * (offset - lowerOffset) / (upperOffset - lowerOffset));
    }
}
