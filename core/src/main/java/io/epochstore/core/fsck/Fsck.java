package io.epochstore.core.fsck;

import io.epochstore.core.layout.ClusterRecord;
import io.epochstore.core.layout.ContainerStore;
import io.epochstore.core.layout.CorruptObjectException;
import io.epochstore.core.layout.Parallel;
import io.epochstore.core.table.BlockCache;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.runtime.Environment;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks a cluster's store: contiguity, checksums, footers against tables, and missing and leaked objects.
 *
 * <p>Memory grows with the number of segments and packs, but not with the length of history. {@link ContainerInspector}
 * explains why a live cluster causes no false finding.
 */
public final class Fsck {
    private static final int MAX_CONCURRENT_CONTAINERS = 16;
    private static final long BLOCK_CACHE_BYTES = 64 << 20;

    private final ObjectStore objects;
    private final ClusterRecord cluster;
    private final Environment environment;
    private final FsckOptions options;

    /** Creates a check of {@code objects}, which must retry transient failures. */
    public Fsck(ObjectStore objects, ClusterRecord cluster, Environment environment, FsckOptions options) {
        this.objects = objects;
        this.cluster = cluster;
        this.environment = environment;
        this.options = options;
    }

    /** Checks every container. Blocks. Damage in one container does not stop the check of the others. */
    public FsckReport run() {
        var findings = new Findings();
        var cache = new BlockCache(BLOCK_CACHE_BYTES);
        List<Integer> containerIds =
                IntStream.range(0, cluster.containerCount()).boxed().toList();
        List<List<FsckReport.Segment>> segments = Parallel.map(
                environment.scheduler(),
                "fsck-container",
                MAX_CONCURRENT_CONTAINERS,
                containerIds,
                containerId ->
                        checkContainer(new ContainerStore(objects, cluster.clusterId(), containerId), cache, findings));
        return findings.buildReport(segments.stream().flatMap(List::stream).toList());
    }

    private List<FsckReport.Segment> checkContainer(ContainerStore store, BlockCache cache, Findings findings) {
        try {
            var inspector = new ContainerInspector(store, environment, cache, findings);
            var systemCheck = new SystemChunkCheck(inspector, options, findings);
            systemCheck.verifyLogPayloads();
            boolean tablesIntact = systemCheck.verifyTables();
            if (systemCheck.verifyEpochRecords() && tablesIntact) {
                List<FsckReport.Segment> segments = new LogReplayCheck(inspector, findings).replayLiveLog();
                new ExtentCheck(inspector, options, findings).verifySegments(segments);
                new PackCheck(inspector, options).verifyPacks();
                new ListingCheck(inspector, options, findings).compareWithMetadata();
                return segments;
            }
        } catch (CorruptObjectException exception) {
            findings.addDamage(exception);
        }
        findings.addToTotal(Findings.Total.INCOMPLETE_CONTAINERS, 1);
        return List.of();
    }
}
