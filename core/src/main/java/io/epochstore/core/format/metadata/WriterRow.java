package io.epochstore.core.format.metadata;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendDigest;
import io.epochstore.core.api.WriterKey;
import java.math.BigInteger;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * The deduplication state of one writer of one segment.
 *
 * @param openToken identifies the request that started {@code generation}, or 0
 * @param lastSequence the sequence of the last append, or 0
 * @param lastActiveTimeMillis the commit time of the writer's last operation
 * @param lastAppendEndOffset the end of the last append, or 0
 * @param recentOffsets the increasing start offsets of the appends that may be retried; the last is that of {@code lastSequence}
 * @param recentFingerprints the {@linkplain #computeFingerprint fingerprints} of the last of those appends. Only the
 *     appends that format 1 recorded in a row have none
 * @param digest covers the appends that end with {@code lastSequence}
 * @param mismatchBits bit {@code n} is set if the latest resend of {@code lastSequence - n} differed from its original or could not be
 *     compared. That blocks the new appends that do not acknowledge it
 * @param isSequenceUnproved whether a repair has kept bytes that this writer may have appended after {@code lastSequence}
 */
public record WriterRow(
        long segmentId,
        UUID writerId,
        long generation,
        long openToken,
        long lastSequence,
        long lastActiveTimeMillis,
        long lastAppendEndOffset,
        ImmutableLongArray recentOffsets,
        ImmutableLongArray recentFingerprints,
        AppendDigest digest,
        BigInteger mismatchBits,
        boolean isSequenceUnproved) {
    /** Returns the value by which a resend is compared with its original. */
    public static long computeFingerprint(int length, int crc32c) {
        return (long) length << Integer.SIZE | Integer.toUnsignedLong(crc32c);
    }

    public WriterKey getKey() {
        return new WriterKey(segmentId, writerId);
    }

    public OptionalLong findOffset(long sequence) {
        return findValue(recentOffsets, sequence);
    }

    public OptionalLong findFingerprint(long sequence) {
        return findValue(recentFingerprints, sequence);
    }

    private OptionalLong findValue(ImmutableLongArray values, long sequence) {
        long index = values.length() - 1 - (lastSequence - sequence);
        return 0 <= index && index < values.length() ? OptionalLong.of(values.get((int) index)) : OptionalLong.empty();
    }

    /** Returns the sequence of the first of {@code recentOffsets}. */
    public long getFirstRetryableSequence() {
        return lastSequence - recentOffsets.length() + 1;
    }
}
