package io.epochstore.core.format.journal;

import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.format.layout.TableKey;
import java.util.List;
import java.util.UUID;

/** One change to a {@link JournalState}. An edit that drops a chunk's last reference also marks it, so none can leak. */
public sealed interface JournalEdit {
    /** Names the one claimant that may serve the epoch, in its first slot. It changes no state. */
    record ConfirmClaim(UUID attemptId, EpochPlacement placement) implements JournalEdit {}

    /** The edits of the previous record, from which a repair restores that record. It changes no state. */
    record RepeatPreviousRecord(List<JournalEdit> edits) implements JournalEdit {
        public RepeatPreviousRecord {
            edits = List.copyOf(edits);
        }
    }

    /** The inherited log of the epoch's first version, from which a repair restores that version. It changes no state. */
    record RepeatInheritedLog(List<LogRange> ranges) implements JournalEdit {
        public RepeatInheritedLog {
            ranges = List.copyOf(ranges);
        }
    }

    /** The live chunks of the record's own version, from which a repair continues after a loss of earlier records. It changes no state. */
    record RepeatLiveChunks(
            List<TableChunkDescriptor> tables, List<LogRange> inheritedLog, long logStart, long committedLogOffset)
            implements JournalEdit {
        public RepeatLiveChunks {
            tables = List.copyOf(tables);
            inheritedLog = List.copyOf(inheritedLog);
        }

        static RepeatLiveChunks of(JournalState version) {
            return new RepeatLiveChunks(
                    version.tables(), version.inheritedLog(), version.logStart(), version.committedLogOffset());
        }

        /** Returns the version at {@code offset} with the intents and marks of {@code earlier}, which is any version of the same epoch. */
        public JournalState restoreVersion(JournalState earlier, long offset) {
            return new JournalState(
                    earlier.containerId(),
                    earlier.epoch(),
                    offset,
                    tables,
                    inheritedLog,
                    logStart,
                    earlier.intents(),
                    earlier.garbage(),
                    earlier.placement(),
                    committedLogOffset,
                    /* reducedWriteSet= */ List.of());
        }
    }

    /** Names a pack, table or segment chunk of the current epoch. Its PUT may start once this edit is durable. */
    record AddIntent(ChunkKey key) implements JournalEdit {}

    /** Resolves the intent of a pack or segment chunk that tables published in the same delta reference or mark. */
    record PublishIntent(ChunkKey key) implements JournalEdit {}

    /** Resolves an intent by marking its chunk. */
    record AbandonIntent(ChunkKey key) implements JournalEdit {}

    /**
     * Marks {@code removed}, appends {@code added} to the live tables and resolves their intents. A chunk in both lists
     * only changes its descriptor.
     */
    record ReplaceTables(List<TableKey> removed, List<TableChunkDescriptor> added) implements JournalEdit {
        public ReplaceTables {
            removed = List.copyOf(removed);
            added = List.copyOf(added);
        }
    }

    /**
     * Marks every live log chunk before slot {@code offset} of {@code epoch}. Only committed chunks may be marked.
     *
     * @param sizeBytes the total size of those chunks, for metrics
     */
    record AdvanceLog(long epoch, long offset, long sizeBytes) implements JournalEdit {}

    /** States that a majority of the log buckets have stored each slot of this epoch below {@code offset}. */
    record CommitLog(long offset) implements JournalEdit {}

    /** Sets {@link JournalState#listWriteSet}. Only earlier versions wrote it. The same record has a {@link CommitLog} for all acknowledged slots. */
    record SetWriteSet(List<Integer> buckets) implements JournalEdit {
        public SetWriteSet {
            buckets = List.copyOf(buckets);
        }
    }

    /** Drops the marks of {@code count} consecutive keys whose deletion the store confirmed, or that an earlier edit of the same record marked although a damaged extent keeps them. Ignores unmarked keys. */
    record RemoveGarbage(ChunkKey firstKey, long count) implements JournalEdit {
        public RemoveGarbage {
            GarbageRange.checkRange(firstKey, count);
        }
    }
}
