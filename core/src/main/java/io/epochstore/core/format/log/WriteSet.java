package io.epochstore.core.format.log;

import io.epochstore.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * The log buckets whose copies commit a slot without a journal record. Confined to the log's executor. A set is a bit mask of
 * indexes in the epoch's log buckets.
 *
 * <p>The set has all buckets, except while exactly one of three is late. A set of two leaves the knowledge of a commit to two
 * buckets and the witness, so it is valid only in the session of the witness in which it was proposed. The full set returns
 * as soon as that session ends, a member is late, or the excluded bucket is not.
 */
final class WriteSet {
    /** A copy is late if it is missing this long after the slot's first copy. The last copy of a fast log is late sooner. */
    static final Duration LATE_COPY_DELAY = Duration.ofMillis(250);

    /** How long a late copy counts against its bucket. */
    private static final Duration LATE_COPY_LIFETIME = Duration.ofSeconds(1);

    private final List<Integer> buckets;
    private final Clock clock;
    private final LongSupplier witnessSession;
    private final int fullMask;

    // By index, when the last two late copies stop counting.
    private final long[] lastExpiryNanos;
    private final long[] previousExpiryNanos;

    private int committedMask;

    /** Differs from {@link #committedMask} while its journal record is in flight. */
    private int proposedMask;

    private long proposalSession = FenceLease.NO_SESSION;

    WriteSet(List<Integer> buckets, Clock clock, LongSupplier witnessSession) {
        this.witnessSession = witnessSession;
        this.buckets = buckets;
        this.clock = clock;
        fullMask = (1 << buckets.size()) - 1;
        committedMask = fullMask;
        proposedMask = fullMask;
        lastExpiryNanos = buckets.stream().mapToLong(_ -> clock.nanoTime()).toArray();
        previousExpiryNanos = lastExpiryNanos.clone();
    }

    /** Returns whether {@code storedMask} suffices. A contender may find the record in flight or not, so both sets must agree. */
    boolean isSatisfiedBy(int storedMask) {
        return isComplete(storedMask)
                || (((committedMask | proposedMask) & ~storedMask) == 0
                        && proposalSession == witnessSession.getAsLong());
    }

    /** Returns whether {@code storedMask} has all buckets. */
    boolean isComplete(int storedMask) {
        return storedMask == fullMask;
    }

    boolean isReduced() {
        return !isComplete(committedMask);
    }

    void recordLateCopy(int index) {
        previousExpiryNanos[index] = lastExpiryNanos[index];
        lastExpiryNanos[index] = clock.nanoTime() + LATE_COPY_LIFETIME.toNanos();
    }

    /** Returns whether the set must change. The caller then commits {@link #listProposedBuckets} in the journal. */
    boolean proposeChange() {
        if (proposedMask != committedMask) {
            return false;
        }
        long session = witnessSession.getAsLong();
        boolean mayExclude = session != FenceLease.NO_SESSION && (!isReduced() || session == proposalSession);
        OptionalInt excludedIndex = mayExclude ? findExcludedIndex() : OptionalInt.empty();
        proposedMask = excludedIndex.isPresent() ? fullMask & ~(1 << excludedIndex.getAsInt()) : fullMask;
        proposalSession = session;
        return proposedMask != committedMask;
    }

    List<Integer> listProposedBuckets() {
        List<Integer> members = new ArrayList<>();
        for (int index = 0; index < buckets.size(); index++) {
            if ((proposedMask & (1 << index)) != 0) {
                members.add(buckets.get(index));
            }
        }
        return members;
    }

    void commitChange() {
        committedMask = proposedMask;
    }

    /** One late copy excludes nothing, since the two records of an exclusion would cost a sporadic writer more than they save. */
    private OptionalInt findExcludedIndex() {
        long nowNanos = clock.nanoTime();
        int[] lateIndexes = IntStream.range(0, buckets.size())
                .filter(index -> lastExpiryNanos[index] - nowNanos > 0)
                .toArray();
        return lateIndexes.length == 1
                        && (previousExpiryNanos[lateIndexes[0]] - nowNanos > 0
                                || (committedMask & (1 << lateIndexes[0])) == 0)
                ? OptionalInt.of(lateIndexes[0])
                : OptionalInt.empty();
    }
}
