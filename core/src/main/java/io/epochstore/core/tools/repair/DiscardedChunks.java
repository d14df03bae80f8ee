package io.epochstore.core.tools.repair;

import com.google.common.collect.Sets;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.recovery.CollectedJournal;
import io.epochstore.core.recovery.EpochRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The chunks that a restored epoch wrote after the backup of its journal, which therefore has no intent for them, and those of
 * its discarded successors. They may hold bytes beyond the restored length of a segment, whose offsets or id a later epoch reuses. Thread-safe.
 */
final class DiscardedChunks {
    private final RepairContext context;
    private final RestorePoints restorePoints;
    private final TableSalvage tables;
    private final SegmentDrafts segments;
    private final Set<ChunkKey> damagedKeys;
    private final boolean hasLoggedOperation;
    private final boolean hasLostRow;
    private final boolean hasOneHistory;

    /** If the takeover after a restore found damage, it has not skipped the successor of this epoch. */
    private final long fencedEpoch;

    private final Map<Long, JournalIntents> intentsByEpoch = new HashMap<>();

    /** Reads the journals of the restored epochs if a row or a log chunk is lost. Otherwise the rows decide. Blocks. */
    DiscardedChunks(
            RepairContext context,
            RestorePoints restorePoints,
            TableSalvage tables,
            SegmentDrafts segments,
            LogSalvage log,
            long fencedEpoch,
            boolean hasOneHistory) {
        this.hasOneHistory = hasOneHistory;
        this.context = context;
        this.restorePoints = restorePoints;
        this.tables = tables;
        this.segments = segments;
        damagedKeys = context.getDamage().keySet();
        hasLoggedOperation = log.getEndOffset() > 0;
        this.fencedEpoch = fencedEpoch;
        hasLostRow = tables.findLossCause(new byte[0]).isPresent() || segments.hasLostLogChunk();
        if (hasLostRow) {
            for (EpochRecord successor : restorePoints.getRecordsThatKeepJournals()) {
                long epoch = successor.snapshot().epoch() - 1;
                intentsByEpoch.put(epoch, new JournalIntents(context, epoch, successor.previousJournalEnd()));
            }
        }
    }

    boolean contains(ChunkKey key) {
        return restorePoints.isSkipped(key.epoch())
                || (CollectedJournal.needsIntent(key)
                        && (key.epoch() > fencedEpoch || restorePoints.isUsedOnlyByRepair(key.epoch())))
                || (lacksIntent(key) && restorePoints.precedesRestore(key));
    }

    /** Returns whether a kept journal excludes {@code key}, which is therefore discarded once a restore is accepted. */
    boolean lacksIntent(ChunkKey key) {
        JournalIntents intents = intentsByEpoch.get(key.epoch());
        return intents != null && intents.excludes(key);
    }

    /** Adds the data chunks of each restored epoch's successor, which may have compacted bytes whose rows are lost. Blocks. */
    void addChunksOfSuccessors(Inventory inventory) {
        for (long epoch : Sets.union(intentsByEpoch.keySet(), Set.of(fencedEpoch))) {
            if (hasLostRow && !restorePoints.mayFollowAnotherRestore(epoch + 1)) {
                context.listKeys(ChunkKey.formatEpochPrefix(context.getContainerId(), epoch + 1), (key, sizeBytes) -> {
                    if (containsDataChunk(key)) {
                        inventory.addKey(key, sizeBytes);
                    }
                });
            }
        }
        if (hasLostRow) {
            addChunksOfLaterEpochs(inventory);
        }
    }

    /** Adds the data chunks of all discarded epochs, as far as they are known to continue the restored history. Blocks. */
    void addChunksOfLaterEpochs(Inventory inventory) {
        if (!hasOneHistory) {
            return;
        }
        BucketDirectory buckets = context.getStore().buckets();
        // A takeover has skipped all epochs of the discarded history.
        long maxEpoch = restorePoints.hasSkippedEpoch() ? fencedEpoch : Long.MAX_VALUE;
        context.listKeys(ChunkKey.formatContainerPrefix(context.getContainerId()), (key, sizeBytes) -> {
            if (key.epoch() <= maxEpoch
                    && containsDataChunk(key)
                    && buckets.locate(key.format()) < buckets.getRecord().formatBucketCount()) {
                inventory.addKey(key, sizeBytes);
            }
        });
    }

    private boolean containsDataChunk(ChunkKey key) {
        return (key instanceof PackKey || key instanceof SegmentChunkKey) && contains(key);
    }

    /** Returns whether every byte from after the restore has a row, so that the discarded {@code key} may supply any other. */
    boolean canFillGaps(ChunkKey key) {
        return damagedKeys.stream().allMatch(damaged -> restorePoints.canReplace(key, damaged));
    }

    /**
     * Returns whether all bytes of the discarded {@code key} must be kept. It may be the output of a checkpoint or compaction whose
     * inputs the backups lack, and nothing states the restored length.
     */
    boolean isRetained(ChunkKey key) {
        boolean mayReplaceRows = key instanceof SegmentChunkKey chunk
                && segments.mayLackLength(chunk.segmentId())
                && tables.mayLackExtentAbove(chunk.segmentId(), chunk.startOffset());
        return (mayReplaceRows || segments.hasLostLogChunk()) && isOfOnlyHistory(key);
    }

    /** Returns whether nothing states the restored length of {@code segmentId}, so that a retained chunk may extend it. */
    boolean mayExtend(long segmentId) {
        return segments.mayLackLength(segmentId);
    }

    /** Returns whether no operation has followed the restore that follows {@code key}. */
    boolean isOfOnlyHistory(ChunkKey key) {
        return (key.epoch() > fencedEpoch || !hasLoggedOperation)
                && !restorePoints.hasEndedLogAfterRestore(key.epoch())
                && canFillGaps(key);
    }
}
