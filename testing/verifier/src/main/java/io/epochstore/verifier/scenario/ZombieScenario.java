package io.epochstore.verifier.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.epochstore.verifier.scenario.ScenarioCluster.awaitStep;

import com.google.common.base.Stopwatch;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Payload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Pauses an owner during log, checkpoint and compaction uploads, moves its container twice, and lets it finish the
 * uploads after the successors have collected. A step that does not happen fails the run, so it cannot pass vacuously.
 */
public final class ZombieScenario {
    private static final int CLUSTER_SIZE = 3;
    private static final int CONTAINER_ID = 0;
    private static final int SEGMENT_COUNT = 6;
    private static final Duration MIN_PAUSE = Duration.ofSeconds(30);
    private static final Duration ISOLATION_AFTER_PAUSE = Duration.ofSeconds(10);
    /** A checkpoint puts so few bytes into a pack, so only compaction can write a segment chunk of them. */
    private static final Payload SMALL_PAYLOAD = new Payload(1, 1000 * Payload.WORD_BYTES);
    /** One of three log buckets is down during the failover, so that it accepts the fenced owner's PUTs. */
    private static final String UNSEALED_BUCKET_PATH = ScenarioCluster.formatKeyPrefix(1);

    private final ScenarioCluster cluster;
    private final StoreProxy proxy;
    private final EpochstoreClient client;
    private final HistoryFile history;
    private final Consumer<String> progress;
    private final int logCopyCount;

    private ZombieScenario(
            ScenarioCluster cluster,
            StoreProxy proxy,
            EpochstoreClient client,
            HistoryFile history,
            Consumer<String> progress,
            int logCopyCount) {
        this.cluster = cluster;
        this.proxy = proxy;
        this.client = client;
        this.history = history;
        this.progress = progress;
        this.logCopyCount = logCopyCount;
    }

    /**
     * Runs the scenario with its files in {@code directory}, and returns the path of the history.
     *
     * @param storeUri an empty location with an HTTP endpoint, or null for the emulator
     * @param logBucketCount 0, or with the emulator also 1 or 3
     */
    public static Path recordHistory(
            Path directory, long seed, @Nullable String storeUri, int logBucketCount, Consumer<String> progress)
            throws IOException, InterruptedException, ExecutionException {
        if (storeUri != null) {
            checkArgument(logBucketCount == 0, "log buckets require the emulator, but the store is %s", storeUri);
            ScenarioCluster.parseEndpoint(storeUri);
        }
        StoreSpec store = storeUri == null ? ScenarioCluster.EMULATOR : new StoreSpec.External(storeUri);
        try (var cluster = new ScenarioCluster(directory, store, CLUSTER_SIZE, 1);
                StoreProxy proxy = cluster.startStoreProxy()) {
            int logCopyCount = Math.max(1, logBucketCount);
            if (logBucketCount > 0) {
                cluster.addBuckets(Collections.nCopies(logCopyCount, URI.create(proxy.getEndpoint())), "add", "--log");
            }
            return cluster.recordHistory(
                    seed,
                    SEGMENT_COUNT,
                    (client, history) ->
                            new ZombieScenario(cluster, proxy, client, history, progress, logCopyCount).runSteps());
        }
    }

    private void runSteps() throws InterruptedException, ExecutionException {
        awaitStep("the first appends", () -> getMaxSegmentLength() > 500_000);
        LocalNode zombie = findOwner();
        stallUploads(zombie);
        if (logCopyCount > 1) {
            proxy.blockRequests(StoreProxy.ALL_NODES, UNSEALED_BUCKET_PATH);
        }
        zombie.pause();
        long startMicros = history.getTimeMicros();
        // The owner must be stopped by the seal itself, not by an earlier message that it has a successor.
        zombie.isolateFromPeers();
        proxy.blockRequests(zombie.getId(), "epoch");
        Stopwatch pause = Stopwatch.createStarted();
        try {
            moveContainerTwice(zombie);
            progress.accept("moved twice and collected after " + pause);
            Thread.sleep(MIN_PAUSE.minus(pause.elapsed()));
            history.addFault(FaultKind.ZOMBIE_PAUSE, zombie.getAddress(), startMicros);
        } finally {
            proxy.releaseUploads();
            zombie.resume();
        }
        progress.accept("resumed %s after %s".formatted(zombie.getId(), pause));
        Thread.sleep(ISOLATION_AFTER_PAUSE);
        proxy.unblockRequests("epoch");
        zombie.reconnectToPeers();
        awaitDeletion(awaitCreatedKeys());
    }

    /** The order matters: a compaction needs a checkpoint, and a checkpoint needs the log. */
    @SuppressWarnings("FutureReturnValueIgnored") // These calls only trigger the uploads.
    private void stallUploads(LocalNode owner) throws InterruptedException, ExecutionException {
        long segmentId = client.createSegment("small").get().segmentId();
        proxy.stallUploads(owner.getId(), "segment/" + segmentId);
        client.openWriter(segmentId).get().append(SMALL_PAYLOAD.encodeBytes()).get();
        client.getAdmin().compactContainer(CONTAINER_ID);
        awaitStalledUploads("segment", 1);
        long length = getMaxSegmentLength();
        proxy.stallUploads(owner.getId(), "pack");
        awaitStep("an append for the checkpoint", () -> getMaxSegmentLength() > length);
        client.getAdmin().collectContainer(CONTAINER_ID);
        awaitStalledUploads("pack", 1);
        proxy.stallUploads(owner.getId(), "log");
        // The seal takes the first slot, so the others lie above it.
        awaitStalledUploads("log", 3 * logCopyCount);
    }

    /** Counts keys, since a hedged upload has several attempts. */
    private void awaitStalledUploads(String kind, int count) throws InterruptedException {
        awaitStep(
                count + " stalled " + kind + " uploads",
                () -> proxy.getStalledUploads().stream()
                                .filter(upload -> upload.kind().equals(kind))
                                .map(StoreProxy.Upload::key)
                                .distinct()
                                .count()
                        >= count);
    }

    private void moveContainerTwice(LocalNode zombie) throws InterruptedException, ExecutionException {
        awaitStep("the failover", () -> !findOwner().equals(zombie));
        awaitStep("the successor's first answer", () -> getMaxSegmentLength() > 0);
        proxy.unblockRequests(UNSEALED_BUCKET_PATH);
        client.getAdmin().collectContainer(CONTAINER_ID).get();
        List<LocalNode> targets = new ArrayList<>(cluster.processes.getNodes());
        targets.removeAll(List.of(zombie, findOwner()));
        // A move is refused while the controller suspects its target.
        awaitStep(
                "the second move",
                () -> client.getAdmin()
                        .moveContainer(CONTAINER_ID, targets.getFirst().getId())
                        .handle((_, failure) -> failure == null)
                        .join());
        client.getAdmin().collectContainer(CONTAINER_ID).get();
    }

    private List<String> awaitCreatedKeys() throws InterruptedException {
        List<String> keys = new ArrayList<>();
        Set<String> kinds = new TreeSet<>();
        for (StoreProxy.Upload upload : proxy.getStalledUploads()) {
            awaitStep("the upload of " + upload.key(), upload.status()::isDone);
            progress.accept("PUT %s was in flight and finished with status %s"
                    .formatted(upload.key(), upload.status().join()));
            if (upload.status().join() == StoreProxy.CREATED_STATUS) {
                keys.add(upload.key());
                kinds.add(upload.kind());
            }
        }
        checkState(kinds.equals(Set.of("log", "pack", "segment")), "the fenced owner created only %s chunks", kinds);
        return keys;
    }

    /** Makes no administrative call, so only the scheduled audit can find the keys. */
    private void awaitDeletion(List<String> keys) throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        awaitStep("the deletion of " + keys, () -> Collections.disjoint(cluster.listKeys(), keys));
        progress.accept("%s fenced chunks were deleted after %s".formatted(keys.size(), stopwatch));
    }

    private LocalNode findOwner() {
        String nodeId =
                client.getAdmin().getTopology().join().getRoutes(CONTAINER_ID).getNodeId();
        return cluster.processes.getNodes().stream()
                .filter(node -> node.getId().equals(nodeId))
                .findAny()
                .orElseThrow();
    }

    private long getMaxSegmentLength() {
        return client.listSegments("").mapToLong(SegmentInfo::length).max().orElse(0);
    }
}
