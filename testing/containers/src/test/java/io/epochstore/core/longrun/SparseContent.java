package io.epochstore.core.longrun;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The bytes of an object without its runs of zeros, so that terabytes of zero payloads fit in the heap. */
final class SparseContent {
    private static final int PAGE_BYTES = 1024;
    private static final byte[] ZERO_BYTES = new byte[1 << 16];

    private final int sizeBytes;
    private final NavigableMap<Integer, byte[]> pagesByOffset = new TreeMap<>();

    /** Copies {@code content}. If it is {@code dense}, it is not searched for zeros. */
    SparseContent(ByteBuf content, boolean dense) {
        sizeBytes = content.readableBytes();
        if (dense) {
            pagesByOffset.put(0, ByteBufUtil.getBytes(content));
            return;
        }
        byte[] window = new byte[Math.min(sizeBytes, ZERO_BYTES.length)];
        for (int offset = 0; offset < sizeBytes; offset += window.length) {
            int length = Math.min(window.length, sizeBytes - offset);
            content.getBytes(content.readerIndex() + offset, window, 0, length);
            addPages(offset, window, length);
        }
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    ByteBuf readRange(int startOffset, int endOffset, ByteBufAllocator allocator) {
        ByteBuf bytes = allocator.buffer(endOffset - startOffset);
        int firstPageOffset = Objects.requireNonNullElse(pagesByOffset.floorKey(startOffset), 0);
        pagesByOffset.subMap(firstPageOffset, endOffset).forEach((pageOffset, page) -> {
            int fromOffset = Math.max(startOffset, pageOffset);
            int toOffset = Math.min(endOffset, pageOffset + page.length);
            if (fromOffset < toOffset) {
                padWithZeros(bytes, fromOffset - startOffset);
                bytes.writeBytes(page, fromOffset - pageOffset, toOffset - fromOffset);
            }
        });
        padWithZeros(bytes, endOffset - startOffset);
        return bytes;
    }

    private void addPages(int windowOffset, byte[] window, int length) {
        int index = 0;
        while (index < length) {
            int zeroCount = Arrays.mismatch(window, index, length, ZERO_BYTES, index, length);
            if (zeroCount < 0) {
                return;
            }
            int startIndex = index + zeroCount;
            index = Math.min(length, startIndex + PAGE_BYTES);
            pagesByOffset.put(windowOffset + startIndex, Arrays.copyOfRange(window, startIndex, index));
        }
    }

    private static void padWithZeros(ByteBuf bytes, int length) {
        while (bytes.writerIndex() < length) {
            bytes.writeBytes(ZERO_BYTES, 0, Math.min(ZERO_BYTES.length, length - bytes.writerIndex()));
        }
    }
}
