package io.epochstore.core.format.journal;

import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.SystemChunkKey;
import java.util.List;

/**
 * Where an epoch's log ends, and what lies beyond the ends of its journal and log.
 *
 * @param logEnd the first slot that is not part of the log
 * @param journalLimit neither the owner nor the claimant has written a journal slot from this one on
 * @param logLimit the same for the log
 * @param seals the seals that fence the owner, and therefore are permanent
 * @param extraCopies the copies of log slots that the claimant has created in a chunk bucket
 */
public record EpochEnd(
        long logEnd, long journalLimit, long logLimit, List<SystemChunkKey> seals, List<LogKey> extraCopies) {
    public EpochEnd {
        seals = List.copyOf(seals);
        extraCopies = List.copyOf(extraCopies);
    }

    /** Returns the end of an epoch whose owner has stopped for good, and has committed every slot that it issued. */
    public static EpochEnd ofStoppedOwner(JournalState lastVersion, long logEnd) {
        return new EpochEnd(logEnd, lastVersion.offset() + 1, logEnd, List.of(), List.of());
    }
}
