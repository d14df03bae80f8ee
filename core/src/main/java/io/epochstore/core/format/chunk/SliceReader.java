package io.epochstore.core.format.chunk;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Copies ranges out of the concatenation of borrowed buffers. Immutable. */
final class SliceReader {
    private final List<ByteBuf> slices;

    /** The start of each slice in the concatenation, followed by its length. */
    private final int[] positions;

    SliceReader(List<ByteBuf> slices) {
        this.slices = slices.stream().filter(ByteBuf::isReadable).toList();
        positions = new int[this.slices.size() + 1];
        for (int index = 0; index < this.slices.size(); index++) {
            positions[index + 1] = positions[index] + this.slices.get(index).readableBytes();
        }
    }

    int getLength() {
        return positions[slices.size()];
    }

    /** Appends {@code length} bytes from {@code position} to {@code target}. */
    void copyRange(int position, int length, ByteBuffer target) {
        int searchResult = Arrays.binarySearch(positions, position);
        int limit = target.limit();
        int start = position;
        for (int index = searchResult >= 0 ? searchResult : -searchResult - 2; start < position + length; index++) {
            ByteBuf slice = slices.get(index);
            int end = Math.min(positions[index + 1], position + length);
            slice.getBytes(
                    slice.readerIndex() + start - positions[index], target.limit(target.position() + end - start));
            target.limit(limit);
            start = end;
        }
    }
}
