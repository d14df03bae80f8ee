package io.epochstore.repair.fsck;

import static com.google.common.base.Preconditions.checkState;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.RetentionPauseRecords;
import io.epochstore.core.format.table.BlockCache;
import io.epochstore.core.tools.inspect.ChunkVerifier;
import io.epochstore.core.tools.inspect.ContainerInspector;
import io.epochstore.core.tools.inspect.ToolObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.FsckCheckpoint.Phase;
import io.epochstore.repair.fsck.FsckCheckpoint.Position;
import io.epochstore.repair.fsck.FsckCheckpoint.Total;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Checks a cluster's store: contiguity, checksums, footers against tables, and missing and leaked objects. An instance
 * runs one check.
 *
 * <p>Memory grows with the number of segments and packs, but not with the length of history. {@link ContainerInspector}
 * explains why a live cluster causes no false finding.
 */
public final class Fsck {
    private static final int MAX_CONCURRENT_CONTAINERS = 16;

    /** The footer reads that a check can have in flight. A store with fewer connections lowers its rate in proportion. */
    public static final int MAX_CONCURRENT_REQUESTS = MAX_CONCURRENT_CONTAINERS * CheckContext.MAX_CONCURRENT_PROBES;

    private final ObjectStore objects;
    private final BucketDirectory buckets;
    private final ClusterRecord cluster;
    private final Environment environment;
    private final FsckOptions options;
    private final ChunkVerifier chunks;
    private final BlockCache cache = new BlockCache(ContainerInspector.BLOCK_CACHE_BYTES);
    private volatile List<Findings> containers = List.of();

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
        this.objects = new ToolObjectStore(objects, buckets, damage -> damage);
        this.cluster = cluster;
        this.environment = environment;
        this.options = options;
        this.chunks = new ChunkVerifier(this.objects, cluster.clusterId(), environment.scheduler());
    }

    /** Checks every container. Blocks. Damage in one container does not stop the check of the others. */
    public FsckReport run() {
        addContainers(IntStream.range(0, cluster.containerCount())
                .mapToObj(FsckCheckpoint::createInitial)
                .toList());
        Map<Integer, List<FsckReport.Segment>> segments = new ConcurrentSkipListMap<>();
        return checkContainers(segments::put)
                .buildReport(segments.values().stream().flatMap(List::stream).toList());
    }

    /** Like {@link #run}, but continues the checks of {@code checkpoints}, and only counts their segments. */
    public FsckReport resume(List<FsckCheckpoint> checkpoints) {
        addContainers(checkpoints.stream().map(this::restartIfCursorRejected).toList());
        return checkContainers((_, _) -> {}).buildReport(List.of());
    }

    /**
     * Checks one container without listing it, and reports every problem, however many there are. Blocks.
     *
     * @param requiredKeys chunks that every sample includes
     */
    public FsckReport findDamage(int containerId, Collection<ChunkKey> requiredKeys) {
        addContainers(List.of(FsckCheckpoint.createInitial(containerId)));
        Findings findings = containers.getFirst();
        findings.keepAllProblems();
        List<FsckReport.Segment> segments = new ArrayList<>();
        checkContainer(findings, Set.copyOf(requiredKeys), /* findsLeaks= */ false, segments::addAll);
        return findings.buildReport(segments);
    }

    /** Returns the progress of the check. Thread-safe. */
    public Progress getProgress() {
        return new Progress(
                sumTotal(Total.FINISHED_CONTAINERS),
                sumTotal(Total.CHECKED_OBJECTS),
                sumTotal(Total.VERIFIED_BYTES),
                sumTotal(Total.STORED_OBJECTS));
    }

    /** Returns the latest checkpoint of each container, or none before the check starts. Thread-safe. */
    public List<FsckCheckpoint> getCheckpoints() {
        return containers.stream().map(Findings::getCheckpoint).toList();
    }

    /** The totals of a checkpoint include the listed pages, so the listing alone cannot start again. */
    private FsckCheckpoint restartIfCursorRejected(FsckCheckpoint checkpoint) {
        Position position = checkpoint.position();
        try {
            if (position.listCursor() != null) {
                var _ = objects.list(
                        ListingCheck.formatPrefix(options, checkpoint.containerId(), position.epoch()),
                        position.listCursor());
            }
            return checkpoint;
        } catch (ObjectStoreException failure) {
            if (failure.isRetryable()) {
                throw failure;
            }
            return FsckCheckpoint.createInitial(checkpoint.containerId());
        }
    }

    private long sumTotal(Total total) {
        return containers.stream()
                .mapToLong(findings -> findings.getTotal(total))
                .sum();
    }

    private void addContainers(List<FsckCheckpoint> checkpoints) {
        checkState(containers.isEmpty(), "this instance has already run a check");
        containers = checkpoints.stream().map(Findings::new).toList();
    }

    /** Returns the merged findings. */
    private Findings checkContainers(BiConsumer<Integer, List<FsckReport.Segment>> onSegments) {
        Parallel.forEach(
                environment.scheduler(),
                "fsck-container",
                MAX_CONCURRENT_CONTAINERS,
                containers.stream()
                        .filter(findings -> findings.getPosition().phase() != Phase.FINISHED)
                        .toList(),
                findings -> checkContainer(
                        findings,
                        Set.of(),
                        /* findsLeaks= */ true,
                        segments -> onSegments.accept(findings.getCheckpoint().containerId(), segments)));
        var merged = new Findings(FsckCheckpoint.createInitial(0));
        getCheckpoints().forEach(merged::addAll);
        // Every starting node needs this record. It counts with container 0, so that the counts of split checks add up.
        if (containers.stream().anyMatch(findings -> findings.getCheckpoint().containerId() == 0)) {
            new RetentionPauseRecords(objects, cluster.clusterId())
                    .findDamage(Rereader.withBackoff(environment))
                    .ifPresent(merged::addDamage);
        }
        return merged;
    }

    private void checkContainer(
            Findings findings,
            Set<ChunkKey> requiredKeys,
            boolean findsLeaks,
            Consumer<List<FsckReport.Segment>> onSegments) {
        int containerId = findings.getCheckpoint().containerId();
        var store = new ContainerStore(
                objects, buckets, cluster.clusterId(), containerId, Rereader.withBackoff(environment));
        boolean complete = false;
        try {
            var inspector = new ContainerInspector(store, environment, cache);
            var context = new CheckContext(inspector, chunks, options, requiredKeys, findings, environment);
            complete = new ContainerCheck(context, findsLeaks, onSegments).runPhases();
        } catch (CorruptObjectException exception) {
            findings.addDamage(exception);
        }
        findings.addToTotal(Total.FINISHED_CONTAINERS, 1);
        findings.addToTotal(Total.INCOMPLETE_CONTAINERS, complete ? 0 : 1);
        findings.saveCheckpoint(Position.atStartOf(Phase.FINISHED));
    }
}
