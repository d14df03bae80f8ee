package io.epochstore.core.api;

import com.google.common.primitives.ImmutableLongArray;
import java.util.UUID;

/**
 * What a copy of a segment needs to recognize the resends of one writer.
 *
 * @param digest {@link #UNPROVED_DIGEST} if a repair could not prove that {@code lastSequence} is the last stored one
 * @param recentOffsets the increasing start offsets of the appends that may be retried; the last is that of {@code lastSequence}
 * @param recentFingerprints for each of those appends, its length times 2^32 plus its CRC32C
 */
public record WriterProgress(
        UUID writerId,
        long lastSequence,
        AppendDigest digest,
        ImmutableLongArray recentOffsets,
        ImmutableLongArray recentFingerprints) {
    /** No appends have this digest, so it needs no field of its own, and earlier clients pass it on. It is part of the stored format. */
    public static final AppendDigest UNPROVED_DIGEST = new AppendDigest(0, 1);

    public boolean isSequenceUnproved() {
        return digest.equals(UNPROVED_DIGEST);
    }

    /** Returns the sequence of the first of {@code recentOffsets}. */
    public long getFirstRetryableSequence() {
        return lastSequence - recentOffsets.length() + 1;
    }

    public int getLength(int index) {
        return (int) (recentFingerprints.get(index) >>> Integer.SIZE);
    }

    public long getEndOffset(int index) {
        return recentOffsets.get(index) + getLength(index);
    }
}
