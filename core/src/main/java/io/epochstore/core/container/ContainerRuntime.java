package io.epochstore.core.container;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.api.ClockPeriod;
import io.epochstore.core.api.Container;
import io.epochstore.core.api.ContainerFactory;
import io.epochstore.core.api.EpochClaim;
import io.epochstore.core.api.IngestPacer;
import io.epochstore.core.api.MemoryBudget;
import io.epochstore.core.api.MemoryPool;
import io.epochstore.core.api.MemoryPool.Priority;
import io.epochstore.core.api.PartitionGuard;
import io.epochstore.core.api.TakeoverUsage;
import io.epochstore.core.format.chunk.SegmentChunkEncoder;
import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.history.CopyImport;
import io.epochstore.core.maintenance.compaction.CompactionMemory;
import io.epochstore.core.maintenance.gc.BatchBudget;
import io.epochstore.core.maintenance.job.PassPermits;
import io.epochstore.core.maintenance.retention.WallClockHistory;
import io.epochstore.core.read.range.ReadResources;
import io.epochstore.core.recovery.AttemptIds;
import io.epochstore.core.recovery.EpochListing;
import io.epochstore.core.recovery.EpochRecord;
import io.epochstore.core.recovery.TakeoverBudget;
import io.epochstore.core.tools.inspect.ObjectDecoder;
import io.epochstore.core.witness.ContainerWitness;
import io.epochstore.core.witness.Witness;
import io.epochstore.core.write.checkpoint.CheckpointSlots;
import io.epochstore.core.write.checkpoint.DirectChunkPolicy;
import io.epochstore.core.write.checkpoint.TableWriteBudget;
import io.epochstore.core.write.command.RowCacheBudget;
import io.epochstore.core.write.commit.CommitSchedule;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.scheduler.RequestClass;
import io.epochstore.objectstore.scheduler.RequestTag;
import io.epochstore.objectstore.scheduler.StoreScheduler;
import io.epochstore.objectstore.scheduler.StoreSchedulers;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** The entry point of the module: owns a node's budgets and block cache, and creates its containers. */
public final class ContainerRuntime implements ContainerFactory {
    /** An import holds the headers of a live log and a row for each segment. */
    private static final int MAX_CONCURRENT_IMPORTS = 16;

    private final NodeResources node;
    private final MemoryBudget importPermits = MemoryBudget.createStandalone(MAX_CONCURRENT_IMPORTS);

    private final ClusterRecord cluster;

    /** Creates the runtime of a cluster whose only bucket is {@code store}. */
    public ContainerRuntime(
            Environment environment,
            ObjectStore store,
            ByteBufAllocator allocator,
            ClusterRecord cluster,
            String nodeId,
            ContainerConfig config) {
        this(environment, BucketDirectory.ofSingleBucket(store), allocator, cluster, nodeId, config);
    }

    /** Creates a runtime without a witness. */
    public ContainerRuntime(
            Environment environment,
            BucketDirectory buckets,
            ByteBufAllocator allocator,
            ClusterRecord cluster,
            String nodeId,
            ContainerConfig config) {
        this(environment, buckets, Witness.NONE, allocator, cluster, nodeId, config);
    }

    /**
     * Creates a runtime. Makes no request.
     *
     * @param buckets each makes one attempt per request
     */
    public ContainerRuntime(
            Environment environment,
            BucketDirectory buckets,
            Witness witness,
            ByteBufAllocator allocator,
            ClusterRecord cluster,
            String nodeId,
            ContainerConfig config) {
        MemorySettings memory = config.memory();
        this.cluster = cluster;
        MemoryPool memoryPool = MemoryPool.ofAllocator(memory.poolBytes(), allocator);
        var compactionMemory =
                new CompactionMemory(environment, memoryPool, memory.appendBytes(), memory.compactionBytes());
        var appendMemory = new AppendMemory(compactionMemory.getAppendBudget());
        compactionMemory.trackContainerCount(appendMemory::getServedContainerCount);
        var schedulers = new StoreSchedulers(buckets::getBucket, environment, config.store());
        var takeoverBudget = new TakeoverBudget(memory.takeoverBytes());
        var probeSessions = new BucketSessions(schedulers, RetryPolicy.NONE, takeoverBudget);
        this.node = new NodeResources(
                environment,
                new BucketRouter(buckets, probeSessions::getSession, environment.scheduler()),
                buckets,
                allocator,
                witness,
                cluster.clusterId(),
                nodeId,
                config,
                appendMemory,
                memoryPool.createBudget(memory.recoveryBytes(), Priority.NORMAL),
                new ReadResources(memoryPool.createBudget(memory.readBytes(), Priority.NORMAL), config.read()),
                compactionMemory,
                new DirectChunkPolicy(config.checkpoint().segmentChunkBytes()),
                new CheckpointSlots(
                        environment.clock(), config.checkpoint().maxDelay(), appendMemory::getServedContainerCount),
                new SegmentChunkEncoder(
                        config.segmentChunks(),
                        config.compaction().smallChunkBytes(),
                        allocator,
                        memoryPool,
                        memory.compactionBytes()),
                new BlockCache(memory.blockCacheBytes()),
                new RowCacheBudget(memory.rowCacheBytes()),
                new TableWriteBudget(memory.tableWriteBytes()),
                MemoryBudget.createStandalone(memory.getCheckpointBytes()),
                takeoverBudget,
                schedulers,
                new BatchBudget(config.gc()),
                new PassPermits(),
                new CommitSchedule(config.commit().policy(), environment, takeoverBudget::hasQueuedTakeovers),
                new WallClockHistory(environment.clock()),
                new AtomicReference<>(PartitionGuard.NONE),
                AttemptIds.createRandom(environment.random()));
    }

    @Override
    public IngestPacer getIngestPacer() {
        return node.compactionMemory().getPacer();
    }

    @Override
    public Duration getCommitCycle() {
        return node.commitSchedule().getCycle();
    }

    @Override
    public void setPartitionGuard(PartitionGuard guard) {
        node.partitionGuard().set(guard);
    }

    public BlockCache getBlockCache() {
        return node.blockCache();
    }

    @Override
    public Container createContainer(int containerId, long loadBytesPerSecond) {
        checkArgument(
                0 <= containerId && containerId < cluster.containerCount(),
                "containerId %s is outside 0 to %s",
                containerId,
                cluster.containerCount() - 1);
        return new SegmentContainer(node, containerId, loadBytesPerSecond);
    }

    @Override
    public CompletableFuture<Long> listHighestEpoch(int containerId) {
        return callInScope(
                containerId,
                "list-epochs",
                scope -> new EpochListing(
                                scope.getStore(),
                                scope.getSessions()::getSession,
                                scope.getEnvironment().scheduler())
                        .findHighestEpoch());
    }

    @Override
    public CompletableFuture<?> importIfAccepted(int containerId, Runnable onStart) {
        return callInScope(containerId, "import", scope -> {
            var copyImport =
                    new CopyImport(scope.getStore(), scope.getEnvironment(), scope.getTableStore(), node.nodeId());
            copyImport.findPendingImport().ifPresent(importId -> {
                onStart.run();
                importPermits.acquireBlocking(1, scope.getEnvironment().scheduler());
                try {
                    copyImport.importContainer(importId);
                } finally {
                    importPermits.release(1);
                }
            });
            return true;
        });
    }

    /** Cancelling the result cancels the task and its requests. */
    private <T> CompletableFuture<T> callInScope(int containerId, String name, Function<EpochScope, T> task) {
        EpochScope scope = createScope(containerId);
        CompletableFuture<T> result = scope.getEnvironment()
                .scheduler()
                .fork(name, () -> RequestClass.TAKEOVER.call(() -> task.apply(scope)))
                .copy();
        Futures.addListener(result, scope::cancel);
        return result;
    }

    EpochScope createScope(int containerId) {
        return new EpochScope(node, containerId, /* loadBytesPerSecond= */ 0, ContainerWitness.NONE);
    }

    @Override
    public CompletableFuture<Boolean> hasLaterEpoch(int containerId, long epoch) {
        var store = new ContainerStore(node.store(), node.buckets(), node.clusterId(), containerId, Rereader.NONE);
        return node.environment().scheduler().fork("probe-epoch", () -> {
            long lastOwnEpoch = epoch;
            while (store.isSuperseded(lastOwnEpoch)) {
                if (EpochRecord.readIfIntact(store, ++lastOwnEpoch)
                        .filter(node.attemptIds()::isOwnClaim)
                        .isEmpty()) {
                    return true;
                }
            }
            return false;
        });
    }

    @Override
    public CompletableFuture<Boolean> isObjectIntact(String key) {
        Scheduler tasks = RequestTag.propagateThrough(node.environment().scheduler());
        return tasks.fork(
                "verify-object",
                () -> RequestClass.BULK_READ.call(() -> ChunkKey.parse(key)
                        .filter(chunk -> isChunkIntact(chunk, tasks))
                        .isPresent()));
    }

    private boolean isChunkIntact(ChunkKey key, Scheduler tasks) {
        try {
            return new ObjectDecoder(node.store(), cluster, tasks).verifyObject(key);
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    @Override
    public CompletableFuture<Optional<EpochClaim>> readClaim(int containerId, long epoch) {
        var store = new ContainerStore(node.store(), node.buckets(), node.clusterId(), containerId, Rereader.NONE);
        return node.environment()
                .scheduler()
                .fork("read-claim", () -> EpochRecord.read(store, epoch).map(EpochRecord::getClaim));
    }

    @Override
    public List<StoreScheduler.Load> getStoreLoads() {
        return node.schedulers().getLoads();
    }

    @Override
    public TakeoverUsage getTakeoverUsage() {
        return node.takeoverBudget().getUsage();
    }

    @Override
    public void recordWallClock() {
        var _ = node.wallClockHistory()
                .sampleClocks(node.buckets(), node.config().gc().maxClockSkew());
    }

    @Override
    public void requireClockPeriods() {
        node.wallClockHistory().requireEarlierPeriods();
    }

    @Override
    public List<ClockPeriod> getClockPeriods() {
        return node.wallClockHistory().getPeriods();
    }

    @Override
    public void mergeClockPeriods(List<ClockPeriod> periods) {
        node.wallClockHistory().mergePeriods(periods);
    }

    @Override
    public MemoryBudget getAppendBudget() {
        return node.appendMemory().getBudget();
    }
}
