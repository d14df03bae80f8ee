package io.epochstore.core.container;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.PartitionGuard;
import io.epochstore.core.format.chunk.SegmentChunkEncoder;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.maintenance.compaction.CompactionMemory;
import io.epochstore.core.maintenance.gc.BatchBudget;
import io.epochstore.core.maintenance.job.PassPermits;
import io.epochstore.core.maintenance.retention.WallClockHistory;
import io.epochstore.core.read.range.ReadResources;
import io.epochstore.core.recovery.AttemptIds;
import io.epochstore.core.recovery.TakeoverBudget;
import io.epochstore.core.witness.Witness;
import io.epochstore.core.write.checkpoint.CheckpointSlots;
import io.epochstore.core.write.checkpoint.DirectChunkPolicy;
import io.epochstore.core.write.checkpoint.TableWriteBudget;
import io.epochstore.core.write.command.RowCacheBudget;
import io.epochstore.core.write.commit.CommitSchedule;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.scheduler.StoreSchedulers;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBufAllocator;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What the containers of one node share. Thread-safe.
 *
 * @param store makes one attempt per request
 */
record NodeResources(
        Environment environment,
        ObjectStore store,
        BucketDirectory buckets,
        ByteBufAllocator allocator,
        Witness witness,
        UUID clusterId,
        String nodeId,
        ContainerConfig config,
        AppendMemory appendMemory,
        MemoryBudget recoveryBudget,
        ReadResources reads,
        CompactionMemory compactionMemory,
        DirectChunkPolicy directChunks,
        CheckpointSlots checkpointSlots,
        SegmentChunkEncoder chunkEncoder,
        BlockCache blockCache,
        RowCacheBudget rowCacheBudget,
        TableWriteBudget tableWriteBudget,
        MemoryBudget checkpointBudget,
        TakeoverBudget takeoverBudget,
        StoreSchedulers schedulers,
        BatchBudget gcBudget,
        PassPermits passPermits,
        CommitSchedule commitSchedule,
        WallClockHistory wallClockHistory,
        AtomicReference<PartitionGuard> partitionGuard,
        AttemptIds attemptIds) {
    PartitionGuard getPartitionGuard() {
        return requireNonNull(partitionGuard.get());
    }
}
