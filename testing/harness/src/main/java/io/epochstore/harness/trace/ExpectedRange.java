package io.epochstore.harness.trace;

import io.epochstore.runtime.BinarySearch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;

/**
 * The bytes that a correct segment has in {@code [startOffset, endOffset)}, and when they were written. A write time is a
 * lower bound on the commit time. Immutable.
 *
 * @param appends the verifiable appends that overlap the range
 */
record ExpectedRange(
        TracedSegment segment,
        PreloadedBytes preloadedBytes,
        long startOffset,
        long endOffset,
        List<AcknowledgedAppend> appends) {
    private static final int COMPARISON_BLOCK_BYTES = 64 * 1024;

    /** Returns the write time of the newest byte, or 0 if none is known. */
    long findLatestWriteMicros() {
        long latestMicros = startOffset < getPreloadedEnd()
                ? preloadedBytes.getCommitTimeMillis(segment.name(), getPreloadedEnd() - 1) * 1000
                : 0;
        for (AcknowledgedAppend entry : appends) {
            latestMicros = Math.max(latestMicros, entry.append().scheduledMicros());
        }
        return latestMicros;
    }

    /** Estimates the first offset written after {@code timeMicros}. Resent appends are out of time order. */
    long findFirstOffsetAfter(long timeMicros) {
        if (startOffset < getPreloadedEnd()) {
            long offset = preloadedBytes.findOffset(segment.name(), Math.floorDiv(timeMicros, 1000) + 1);
            if (offset < getPreloadedEnd()) {
                return Math.max(startOffset, offset);
            }
        }
        int index = BinarySearch.findPartitionPoint(
                appends.size(), each -> appends.get(each).append().scheduledMicros() <= timeMicros);
        return Math.max(startOffset, index < appends.size() ? appends.get(index).offset() : endOffset);
    }

    /** Returns the first offset at which the remaining bytes of {@code data} differ from this range, which is as long. */
    OptionalLong findMismatch(ByteBuffer data) {
        byte[] block = new byte[Math.min(data.remaining(), COMPARISON_BLOCK_BYTES)];
        long offset = startOffset;
        int appendIndex = 0;
        while (offset < endOffset) {
            ByteBuffer expected;
            if (offset < getPreloadedEnd()) {
                int length = (int) Math.min(block.length, getPreloadedEnd() - offset);
                expected = ByteBuffer.wrap(preloadedBytes.readBytes(segment.name(), offset, length));
            } else {
                AcknowledgedAppend entry = appends.get(appendIndex);
                int length = (int) Math.min(block.length, Math.min(endOffset, entry.getEndOffset()) - offset);
                segment.fillPayload(entry.append(), (int) (offset - entry.offset()), block, length);
                expected = ByteBuffer.wrap(block, 0, length);
                if (offset + length == entry.getEndOffset()) {
                    appendIndex++;
                }
            }
            int mismatchIndex = data.slice(data.position() + (int) (offset - startOffset), expected.remaining())
                    .mismatch(expected);
            if (mismatchIndex >= 0) {
                return OptionalLong.of(offset + mismatchIndex);
            }
            offset += expected.remaining();
        }
        return OptionalLong.empty();
    }

    private long getPreloadedEnd() {
        return Math.min(endOffset, segment.preloadedLength());
    }
}
