package io.epochstore.core.write.checkpoint;

import io.epochstore.core.format.journal.GarbageRange;
import io.epochstore.core.format.journal.JournalState;
import java.util.Comparator;
import java.util.List;

/**
 * Moves marks from the journal to the garbage table. Every takeover reads and rewrites the journal's marks, so they must
 * not accumulate while the store refuses deletions.
 */
final class GarbageSpill {
    /** Well below the limit, because a spill writes a table chunk, whose merge adds marks to the journal. */
    private static final int TARGET_RANGE_COUNT = JournalState.GARBAGE_RANGE_LIMIT / 2;

    private static final int MAX_ROWS_PER_PUBLICATION = 4096;

    private GarbageSpill() {}

    static boolean isDue(JournalState journal) {
        return journal.garbage().size() > JournalState.GARBAGE_RANGE_LIMIT;
    }

    /** Moves the shortest ranges of the durable version {@code journal}, since the table needs a row for each key. */
    static void moveMarks(JournalState journal, Transaction transaction) {
        List<GarbageRange> ranges = journal.garbage().stream()
                .sorted(Comparator.comparingLong(GarbageRange::count))
                .limit(journal.garbage().size() - (long) TARGET_RANGE_COUNT)
                .toList();
        long remainingRows = MAX_ROWS_PER_PUBLICATION;
        for (GarbageRange range : ranges) {
            long count = Math.min(range.count(), remainingRows);
            range.streamKeys()
                    .limit(count)
                    .forEach(key -> transaction
                            .rows()
                            .addGarbage(key, range.sizeBytes() / range.count(), range.markTimeMillis()));
            transaction.removeGarbage(range.firstKey(), count);
            remainingRows -= count;
            if (remainingRows == 0) {
                return;
            }
        }
    }
}
