package io.epochstore.client;

import com.google.protobuf.ByteString;
import io.epochstore.client.append.VerifiedReplay;
import io.epochstore.client.frame.PayloadParts;

/**
 * A digest of the sequence, length and CRC32C of each append of a writer id, up to {@code sequence}. Store both components
 * with the position from which your source replays, and pass them to {@link SegmentWriter#verifyReplay} after a restart.
 * It detects accidental differences, not forged ones, nor those between records that end with their own CRC32C.
 */
public record WriterDigest(long sequence, long value) {
    /** The digest of a writer id without appends. */
    public static final WriterDigest EMPTY = new WriterDigest(0, 0);

    /** Returns the digest after {@code payload}, as the append with the next sequence. */
    public WriterDigest add(ByteString payload) {
        return new WriterDigest(
                sequence + 1,
                value + VerifiedReplay.computeTerm(sequence + 1, payload.size(), PayloadParts.computeCrc32c(payload)));
    }
}
