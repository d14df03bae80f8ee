package io.epochstore.core.api;

import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a takeover starts to search. Without an attempt id, a wrong hint costs requests, never safety.
 *
 * <p>With one, the hint is a <em>committed position</em>: an owner reported it after the store had confirmed its claim and all
 * slots below the offsets. A takeover fails if the store contradicts it.
 *
 * @param epoch the latest known epoch, or 0 if none is known
 * @param journalOffset the first journal slot of that epoch that was not committed
 * @param logOffset the first log slot of that epoch that was not committed
 * @param attemptId the attempt id in that epoch's record
 * @param listedEpoch the highest epoch of which a listing found a key, or 0. If the store lacks its record, the buckets are
 *     of different ages
 */
public record TakeoverHint(
        long epoch,
        long journalOffset,
        long logOffset,
        @Nullable UUID attemptId,
        long listedEpoch) {
    public static final TakeoverHint NONE = new TakeoverHint(0, 0, 0);

    /** Creates a hint that is no committed position. */
    public TakeoverHint(long epoch, long journalOffset, long logOffset) {
        this(epoch, journalOffset, logOffset, null);
    }

    public TakeoverHint(long epoch, long journalOffset, long logOffset, @Nullable UUID attemptId) {
        this(epoch, journalOffset, logOffset, attemptId, 0);
    }

    public TakeoverHint withListedEpoch(long listed) {
        return new TakeoverHint(epoch, journalOffset, logOffset, attemptId, listed);
    }

    /** Nothing depends on the last journal record, so its loss does not contradict a committed position. */
    public long getRequiredJournalEnd() {
        return journalOffset - 1;
    }

    public boolean isCommitted() {
        return attemptId != null;
    }

    public Optional<CommitReceipt> toReceipt() {
        return Optional.ofNullable(attemptId)
                .map(id -> new CommitReceipt(epoch, CommitReceipt.toClaimId(id), logOffset));
    }

    public boolean hasSameClaim(TakeoverHint other) {
        return attemptId != null && epoch == other.epoch && attemptId.equals(other.attemptId);
    }

    /** Returns the later of this and the committed position {@code other}, with the higher offsets if both have one claim. */
    public TakeoverHint merge(TakeoverHint other) {
        if (hasSameClaim(other)) {
            return new TakeoverHint(
                    epoch,
                    Math.max(journalOffset, other.journalOffset),
                    Math.max(logOffset, other.logOffset),
                    attemptId,
                    listedEpoch);
        }
        return !other.isCommitted() || (isCommitted() && epoch > other.epoch)
                ? this
                : other.withListedEpoch(listedEpoch);
    }

    public TakeoverHint withoutAttemptId() {
        return new TakeoverHint(epoch, journalOffset, logOffset);
    }
}
