package io.epochstore.client;

import com.google.protobuf.ByteString;
import io.epochstore.client.frame.PayloadParts;

/**
 * A digest of the sequence, length and CRC32C of each append of a writer id, up to {@code sequence}. Store both components
 * with the position from which your source replays, and pass them to {@link SegmentWriter#verifyReplay} after a restart.
 * It detects accidental differences, not forged ones.
 */
public record WriterDigest(long sequence, long value) {
    /** The digest of a writer id without appends. */
    public static final WriterDigest EMPTY = new WriterDigest(0, 0);

    /** Returns the digest after {@code payload}, as the append with the next sequence. */
    public WriterDigest add(ByteString payload) {
        return new WriterDigest(
                sequence + 1, value + computeTerm(sequence + 1, payload.size(), PayloadParts.computeCrc32c(payload)));
    }

    /** Returns what one append adds to the value. docs/api.md defines the function. */
    static long computeTerm(long sequence, int length, int crc32c) {
        long input = sequence * 0x9e3779b97f4a7c15L + ((long) length << 32) + Integer.toUnsignedLong(crc32c);
        long first = (input ^ (input >>> 30)) * 0xbf58476d1ce4e5b9L;
        long second = (first ^ (first >>> 27)) * 0x94d049bb133111ebL;
        return second ^ (second >>> 31);
    }
}
