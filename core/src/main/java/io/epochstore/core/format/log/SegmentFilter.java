package io.epochstore.core.format.log;

/**
 * A Bloom filter of the segments of one log chunk, with 1.5% false positives. Immutable.
 *
 * <p>Loading a row visits every chunk of the live log, of which few have a slow segment. The filter rejects the others with one
 * memory access.
 */
final class SegmentFilter {
    static final int BYTES_PER_SEGMENT = 2;

    private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

    private final long[] words;

    SegmentFilter(long[] segmentIds) {
        words = new long[segmentIds.length * BYTES_PER_SEGMENT / Long.BYTES + 1];
        for (long segmentId : segmentIds) {
            long hash = computeHash(segmentId);
            words[computeIndex(hash)] |= computeMask(hash);
        }
    }

    boolean mayContain(long segmentId) {
        long hash = computeHash(segmentId);
        long mask = computeMask(hash);
        return (words[computeIndex(hash)] & mask) == mask;
    }

    private static long computeHash(long segmentId) {
        return Math.multiplyHigh(segmentId, GOLDEN_RATIO) ^ (segmentId * GOLDEN_RATIO);
    }

    private int computeIndex(long hash) {
        return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }

    /** A shift uses the low six bits of its distance. */
    private static long computeMask(long hash) {
        return (1L << (hash >>> 20)) | (1L << (hash >>> 26));
    }
}
