package io.epochstore.core.container;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.format.chunk.SegmentChunkSettings;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.table.TableSettings;
import io.epochstore.core.maintenance.compaction.CompactionSettings;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.read.range.ReadSettings;
import io.epochstore.core.write.checkpoint.CheckpointSettings;
import io.epochstore.core.write.commit.CommitSettings;
import io.epochstore.objectstore.scheduler.SchedulerSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Every threshold of a node's containers. An owner reads what any other has written, so owners may differ.
 *
 * @param journalRecordsPerEpoch the journal length at which an owner hands the container to itself
 */
public record ContainerConfig(
        MemorySettings memory,
        CommitSettings commit,
        CheckpointSettings checkpoint,
        TableSettings table,
        ReadSettings read,
        CompactionSettings compaction,
        SegmentChunkSettings segmentChunks,
        GcSettings gc,
        int journalRecordsPerEpoch,
        SchedulerSettings store) {
    /** Leaves room for the records that are written while the handoff is prepared. */
    private static final int MAX_JOURNAL_RECORDS_PER_EPOCH = Format.MAX_JOURNAL_RECORDS - 96;

    public static final ContainerConfig DEFAULT = new ContainerConfig(
            MemorySettings.DEFAULT,
            CommitSettings.DEFAULT,
            CheckpointSettings.DEFAULT,
            TableSettings.DEFAULT,
            ReadSettings.DEFAULT,
            CompactionSettings.DEFAULT,
            SegmentChunkSettings.DEFAULT,
            GcSettings.DEFAULT,
            MAX_JOURNAL_RECORDS_PER_EPOCH,
            SchedulerSettings.DEFAULT);

    public ContainerConfig {
        checkArgument(
                Format.SNAPSHOT_INTERVAL <= journalRecordsPerEpoch
                        && journalRecordsPerEpoch <= MAX_JOURNAL_RECORDS_PER_EPOCH,
                "journalRecordsPerEpoch %s is outside %s to %s",
                journalRecordsPerEpoch,
                Format.SNAPSHOT_INTERVAL,
                MAX_JOURNAL_RECORDS_PER_EPOCH);
    }

    public ContainerConfig withMemory(MemorySettings newMemory) {
        return new ContainerConfig(
                newMemory,
                commit,
                checkpoint,
                table,
                read,
                compaction,
                segmentChunks,
                gc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withCommit(CommitSettings newCommit) {
        return new ContainerConfig(
                memory,
                newCommit,
                checkpoint,
                table,
                read,
                compaction,
                segmentChunks,
                gc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withCheckpoint(CheckpointSettings newCheckpoint) {
        return new ContainerConfig(
                memory,
                commit,
                newCheckpoint,
                table,
                read,
                compaction,
                segmentChunks,
                gc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withTable(TableSettings newTable) {
        return new ContainerConfig(
                memory,
                commit,
                checkpoint,
                newTable,
                read,
                compaction,
                segmentChunks,
                gc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withRead(ReadSettings newRead) {
        return new ContainerConfig(
                memory,
                commit,
                checkpoint,
                table,
                newRead,
                compaction,
                segmentChunks,
                gc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withCompaction(CompactionSettings newCompaction) {
        return new ContainerConfig(
                memory,
                commit,
                checkpoint,
                table,
                read,
                newCompaction,
                segmentChunks,
                gc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withSegmentChunks(SegmentChunkSettings newSegmentChunks) {
        return new ContainerConfig(
                memory,
                commit,
                checkpoint,
                table,
                read,
                compaction,
                newSegmentChunks,
                gc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withGc(GcSettings newGc) {
        return new ContainerConfig(
                memory,
                commit,
                checkpoint,
                table,
                read,
                compaction,
                segmentChunks,
                newGc,
                journalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withJournalRecordsPerEpoch(int newJournalRecordsPerEpoch) {
        return new ContainerConfig(
                memory,
                commit,
                checkpoint,
                table,
                read,
                compaction,
                segmentChunks,
                gc,
                newJournalRecordsPerEpoch,
                store);
    }

    public ContainerConfig withHedgeDelay(@Nullable Duration newHedgeDelay) {
        return new ContainerConfig(
                memory,
                commit,
                checkpoint,
                table,
                read,
                compaction,
                segmentChunks,
                gc,
                journalRecordsPerEpoch,
                new SchedulerSettings(store.maxConnections(), newHedgeDelay));
    }
}
