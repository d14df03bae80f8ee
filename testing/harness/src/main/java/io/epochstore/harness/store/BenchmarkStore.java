package io.epochstore.harness.store;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.epochstore.core.bucket.MonitoredBuckets;
import io.epochstore.core.format.chunk.ChunkExtent;
import io.epochstore.core.format.chunk.ChunkReader;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.harness.history.History;
import io.epochstore.harness.history.HistoryPlan;
import io.epochstore.harness.history.HistoryPreloader;
import io.epochstore.harness.workload.SegmentPlan;
import io.epochstore.harness.workload.Workload;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.repair.fsck.FsckOptions;
import io.epochstore.repair.fsck.FsckReport;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The harness's connection to a cluster's buckets. Thread-safe; all methods block. */
public final class BenchmarkStore implements AutoCloseable {
    private static final String CLIENT_NAME = "bench";
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(5);

    private final Environment environment = SystemEnvironment.create();
    private final String storeUri;
    private final S3Stores connections;

    /** Loaded at the first use, which follows the load and any loss of a log bucket. */
    private final Supplier<MonitoredBuckets> buckets = Suppliers.memoize(this::loadBuckets);

    private final Supplier<ClusterRecord> clusterRecord = Suppliers.memoize(this::loadClusterRecord);

    public BenchmarkStore(String storeUri) {
        this.storeUri = storeUri;
        connections = S3Stores.open(StoreUri.parseList(storeUri), environment, ByteBufAllocator.DEFAULT, CLIENT_NAME);
    }

    /** Returns the lowest epoch that the nodes of a run write, as opposed to the preloader. */
    public static long getFirstRunEpoch(Workload workload) {
        return workload.historyChunksPerContainer() > 0 ? History.EPOCH + 1 : Format.FIRST_EPOCH;
    }

    /** Writes the tables of the workload's history, whose span ends now, to a formatted store that no node has used. */
    public History preloadHistory(Workload workload) {
        ClusterRecord cluster = loadClusterRecord();
        workload.checkContainerCount(cluster.containerCount());
        long endMillis = environment.clock().currentTimeMillis();
        History history = new History(new HistoryPlan(
                workload.seed(),
                cluster.clusterId(),
                workload.containers(),
                workload.historyChunksPerContainer(),
                endMillis - Math.round(workload.historySpanSeconds() * 1000),
                endMillis,
                storeUri,
                new SegmentPlan(workload).getNames()));
        HistoryPreloader.preload(history, connections.getRetryingStore(), environment);
        return history;
    }

    public FsckReport runFsck(FsckOptions options) {
        return new Fsck(getObjects(), buckets.get(), loadClusterRecord(), environment, options).run();
    }

    /** Returns the extent that the footer of {@code key} describes. */
    public ChunkExtent readFooter(SegmentChunkKey key) {
        var store = new ContainerStore(getObjects(), clusterRecord.get().clusterId(), key.containerId());
        return new ChunkReader(store, environment.scheduler()).readFooter(key).getFirst();
    }

    public boolean containsKey(String key) {
        return getObjects().exists(key);
    }

    public List<ListPage.Entry> listObjects(String prefix) {
        List<ListPage.Entry> entries = new ArrayList<>();
        String cursor = null;
        do {
            ListPage page = getObjects().list(prefix, cursor);
            entries.addAll(page.objects());
            cursor = page.nextCursor();
        } while (cursor != null);
        return entries;
    }

    /** Deletes every object under the store URI's prefixes, and returns how many remain. */
    public int deleteAllObjects() {
        List<String> keys = listObjects("").stream().map(ListPage.Entry::key).toList();
        Lists.partition(keys, ObjectStore.MAX_DELETE_KEYS).forEach(getObjects()::delete);
        return listObjects("").size();
    }

    @Override
    public void close() {
        connections.close();
    }

    private ClusterRecord loadClusterRecord() {
        return ClusterRecord.load(connections.getRetryingBuckets());
    }

    private ObjectStore getObjects() {
        return buckets.get().openRetryingStore();
    }

    private MonitoredBuckets loadBuckets() {
        var loaded = new MonitoredBuckets(
                loadClusterRecord(), connections.getBuckets(), connections::openBucket, environment);
        loaded.loadRecord();
        var _ = loaded.findUnusableBuckets(VERIFICATION_TIMEOUT);
        return loaded;
    }
}
