package io.epochstore.core.tools.fsck;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ChunkVerifier;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Checks a cluster's store: contiguity, checksums, footers against tables, and missing and leaked objects.
 *
 * <p>Memory grows with the number of segments and packs, but not with the length of history. {@link ContainerInspector}
 * explains why a live cluster causes no false finding.
 */
public final class Fsck {
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    private final ObjectStore objects;
    private final BucketDirectory buckets;
    private final ClusterRecord cluster;
    private final Environment environment;
    private final FsckOptions options;
    private final ChunkVerifier chunks;
    private final Findings findings = new Findings();

    /** The work that a check has done so far. */
    public record Progress(long finishedContainers, long checkedObjects, long verifiedBytes, long listedObjects) {}

    /** Creates the check of a cluster whose only bucket is {@code objects}. */
    public Fsck(ObjectStore objects, ClusterRecord cluster, Environment environment, FsckOptions options) {
        this(objects, BucketDirectory.ofSingleBucket(objects), cluster, environment, options);
    }

    /** Creates a check of {@code objects}, which must retry transient failures. */
    public Fsck(
            ObjectStore objects,
            BucketDirectory buckets,
            ClusterRecord cluster,
            Environment environment,
            FsckOptions options) {
        this.buckets = buckets;
        this.objects = objects;
        this.cluster = cluster;
        this.environment = environment;
        this.options = options;
        this.chunks = new ChunkVerifier(objects, cluster.clusterId(), environment.scheduler());
    }

    /** Checks every container. Blocks; call it once. Damage in one container does not stop the check of the others. */
    public FsckReport run() {
        var cache = new BlockCache(ContainerInspector.BLOCK_CACHE_BYTES);
        List<Integer> containerIds =
                IntStream.range(0, cluster.containerCount()).boxed().toList();
        List<List<FsckReport.Segment>> segments = Parallel.map(
                environment.scheduler(),
                "fsck-container",
                MAX_CONCURRENT_CONTAINERS,
                containerIds,
                containerId -> checkContainer(containerId, cache, Set.of(), /* findsLeaks= */ true));
        return findings.buildReport(segments.stream().flatMap(List::stream).toList());
    }

    /**
     * Checks one container without listing it, and reports every problem, however many there are. Blocks; call it once,
     * in place of {@link #run}.
     *
     * @param requiredKeys chunks that every sample includes
     */
    public FsckReport findDamage(int containerId, Collection<ChunkKey> requiredKeys) {
        findings.keepAllProblems();
        var cache = new BlockCache(ContainerInspector.BLOCK_CACHE_BYTES);
        return findings.buildReport(
                checkContainer(containerId, cache, Set.copyOf(requiredKeys), /* findsLeaks= */ false));
    }

    /** Returns the progress of {@link #run}. Thread-safe. */
    public Progress getProgress() {
        return new Progress(
                findings.getTotal(Findings.Total.FINISHED_CONTAINERS),
                findings.getTotal(Findings.Total.CHECKED_OBJECTS),
                findings.getTotal(Findings.Total.VERIFIED_BYTES),
                findings.getTotal(Findings.Total.STORED_OBJECTS));
    }

    private List<FsckReport.Segment> checkContainer(
            int containerId, BlockCache cache, Set<ChunkKey> requiredKeys, boolean findsLeaks) {
        var store = new ContainerStore(
                objects, buckets, cluster.clusterId(), containerId, Rereader.withBackoff(environment));
        try {
            var context = new CheckContext(
                    new ContainerInspector(store, environment, cache),
                    chunks,
                    options,
                    requiredKeys,
                    findings,
                    environment);
            var systemCheck = new SystemChunkCheck(context);
            systemCheck.verifyLogPayloads();
            boolean tablesIntact = systemCheck.verifyTables();
            if (tablesIntact && systemCheck.verifyEpochRecords()) {
                new IntentCheck(context).verifyIntents();
                List<FsckReport.Segment> segments = new LogReplayCheck(context).replayLiveLog();
                new ExtentCheck(context).verifySegments(segments);
                new PackCheck(context).verifyPacks();
                new MarkingCheck(context).verifyPendingMarks();
                new RetentionCheck(context).verifyQueue();
                context.inspector()
                        .runQuery(version -> version.metadata()
                                .scanQuarantine()
                                .filter(row -> !row.permanent())
                                .toList())
                        .forEach(findings::addQuarantinedObject);
                var listingCheck = new ListingCheck(context);
                listingCheck.verifyMarks();
                if (findsLeaks) {
                    listingCheck.findLeaks();
                }
                return segments;
            }
        } catch (CorruptObjectException exception) {
            findings.addDamage(exception);
        } finally {
            findings.addToTotal(Findings.Total.FINISHED_CONTAINERS, 1);
        }
        findings.addToTotal(Findings.Total.INCOMPLETE_CONTAINERS, 1);
        return List.of();
    }
}
