package io.epochstore.repair;

import io.epochstore.core.format.layout.BucketDirectory;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.LogKey;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.tools.inspect.ToolObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.repair.fsck.Fsck;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Parallel;
import io.epochstore.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Makes damaged containers serve again, at the cost of what only the damaged objects held.
 *
 * <p>A repair ends the container's history, so that no node can take it over, and commits by starting the next one. It may be
 * interrupted, and may race with nodes and other repairs. It uses only what the surviving objects prove. It deletes, overwrites
 * and marks none of them, and writes nothing to an intact container.
 */
public final class Repair {
    private static final int MAX_CONCURRENT_CONTAINERS = 4;

    private final ObjectStore objects;
    private final BucketDirectory buckets;
    private final ClusterRecord cluster;
    private final Environment environment;
    private final RepairOptions options;
    private final ToIntFunction<String> containerOfName;
    private final RepairProgress progress = new RepairProgress();
    private final Map<Integer, CompletableFuture<Optional<ObjectStore>>> retiredBuckets = new ConcurrentHashMap<>();

    /** Creates a repair of {@code objects}, which must retry transient failures. */
    public Repair(
            ObjectStore objects,
            BucketDirectory buckets,
            ClusterRecord cluster,
            Environment environment,
            RepairOptions options,
            ToIntFunction<String> containerOfName) {
        this.objects = new ToolObjectStore(objects, buckets, damage -> toRepairFailure(damage, buckets));
        this.buckets = buckets;
        this.cluster = cluster;
        this.environment = environment;
        this.options = options;
        this.containerOfName = containerOfName;
    }

    /**
     * Checks {@code containerIds} and repairs the damaged ones. Blocks. A failure in one container is thrown after the
     * others have finished.
     *
     * @param onReport called by any task, directly after each commit; a container with several kinds of damage may need several
     */
    public void repairContainers(List<Integer> containerIds, Consumer<RepairReport> onReport) {
        Queue<RuntimeException> failures = new ConcurrentLinkedQueue<>();
        Parallel.forEach(
                environment.scheduler(), "repair-container", MAX_CONCURRENT_CONTAINERS, containerIds, containerId -> {
                    try {
                        new ContainerRepair(
                                        dryRun -> createContext(containerId, dryRun),
                                        this::createCheck,
                                        options,
                                        onReport)
                                .repairContainer();
                    } catch (RuntimeException failure) {
                        failures.add(failure);
                    }
                    progress.finishedContainers.incrementAndGet();
                });
        if (!failures.isEmpty()) {
            throw failures.element();
        }
    }

    public RepairProgress getProgress() {
        return progress;
    }

    private RepairContext createContext(int containerId, boolean dryRun) {
        return new RepairContext(
                new ContainerStore(objects, buckets, cluster.clusterId(), containerId, Rereader.NONE),
                this::openRetiredBucket,
                environment,
                dryRun,
                progress,
                name -> containerOfName.applyAsInt(name) == containerId);
    }

    /** All containers share one attempt, which may take the whole timeout of a request. */
    private Optional<ObjectStore> openRetiredBucket(int index) {
        Scheduler scheduler = environment.scheduler();
        return scheduler.await(retiredBuckets.computeIfAbsent(
                index, _ -> scheduler.fork("open-retired-bucket", () -> buckets.openRetiredBucket(index))));
    }

    private Fsck createCheck() {
        var check = new Fsck(objects, buckets, cluster, environment, options.check());
        progress.checks.add(check);
        return check;
    }

    /** The object may be intact, so only the operator can give it up. A quorum may not need a log copy that does not answer. */
    private static RuntimeException toRepairFailure(CorruptObjectException unreadable, BucketDirectory buckets) {
        String message = unreadable.getMessage()
                + ". Its container was not repaired. Restore a copy of the object, or delete its key and repeat the repair";
        boolean mayBeLogCopy = ChunkKey.parse(unreadable.getKey()).orElse(null) instanceof LogKey
                && !buckets.getRecord().listActive(BucketRecord.Role.LOG).isEmpty();
        return mayBeLogCopy
                ? new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, message, unreadable)
                : new IllegalStateException(message, unreadable);
    }
}
