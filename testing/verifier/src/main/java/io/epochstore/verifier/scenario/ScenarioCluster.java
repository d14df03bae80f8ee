package io.epochstore.verifier.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.harness.admin.PermanentSeals;
import io.epochstore.harness.task.Tasks;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import io.epochstore.verifier.recorder.FinalReader;
import io.epochstore.verifier.recorder.Recorder;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** A local cluster with the steps that the recorded scenarios share. */
final class ScenarioCluster implements AutoCloseable {
    static final StoreSpec EMULATOR = new StoreSpec.Emulated("s3-standard", false);
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    final LocalCluster processes;
    private final Path historyPath;
    private final S3Stores stores;
    private final ObjectStore store;

    /** What a scenario does while the workload is recorded. The calls of {@code client} are not recorded. */
    interface Steps {
        void run(EpochstoreClient client, HistoryFile history) throws InterruptedException, ExecutionException;
    }

    /** Starts the store and ZooKeeper, but no node. */
    ScenarioCluster(Path directory, StoreSpec storeSpec, int nodeCount, int containerCount) {
        historyPath = directory.resolve("history.jsonl");
        processes = LocalCluster.startWithoutNodes(
                new ClusterSpec(directory, storeSpec, nodeCount, containerCount, 0, 0, true));
        if (storeSpec instanceof StoreSpec.Emulated) {
            System.setProperty("aws.accessKeyId", LocalCluster.EMULATOR_CREDENTIAL);
            System.setProperty("aws.secretAccessKey", LocalCluster.EMULATOR_CREDENTIAL);
        }
        stores = S3Stores.open(
                StoreUri.parseList(processes.getStoreUri()),
                SystemEnvironment.create(),
                ByteBufAllocator.DEFAULT,
                "verifier");
        store = stores.getRetryingStore();
    }

    static URI parseEndpoint(String storeUri) {
        URI endpoint = StoreUri.parse(storeUri).endpoint();
        if (endpoint == null || !endpoint.getScheme().equals("http") || endpoint.getPort() < 0) {
            throw new IllegalArgumentException("store %s has no endpoint=http://HOST:PORT".formatted(storeUri));
        }
        return endpoint;
    }

    /** Fails the run unless {@code condition} becomes true, so that a scenario cannot pass vacuously. */
    static void awaitStep(String description, BooleanSupplier condition) throws InterruptedException {
        checkState(Tasks.waitUntil(STEP_TIMEOUT, condition), "timeout while waiting for %s", description);
    }

    /** Puts a proxy between the store and the nodes that start from now on. The caller closes it. */
    StoreProxy startStoreProxy() throws IOException {
        URI endpoint = parseEndpoint(processes.getStoreUri());
        var proxy = new StoreProxy(endpoint);
        processes.setNodeStoreUri(processes.getStoreUri().replace(endpoint.toString(), proxy.getEndpoint()));
        return proxy;
    }

    /**
     * Starts the nodes, records a workload during {@code steps}, reads every segment through new processes, and deletes the
     * segments. Returns the path of the history.
     */
    Path recordHistory(long seed, int segmentCount, Steps steps)
            throws IOException, InterruptedException, ExecutionException {
        try (HistoryFile history = HistoryFile.create(historyPath);
                EpochstoreClient client = startNodes()) {
            Recorder.recordDuring(
                    processes.getNodeAddresses(), history, seed, segmentCount, () -> steps.run(client, history));
        }
        restartWithEmptyZooKeeper();
        FinalReader.readSegments(processes.getNodeAddresses(), historyPath);
        deleteSegmentsAndListKeys();
        return historyPath;
    }

    /** Starts the nodes, and returns a client once every container serves. */
    private EpochstoreClient startNodes() {
        // Nodes on a store that is in use would fence its owners, and the scenario ends by deleting all segments.
        checkArgument(
                listKeys().stream().noneMatch(key -> key.contains("/epoch/")),
                "store %s is already in use",
                processes.getStoreUri());
        processes.startNodes();
        EpochstoreClient client = connectClient();
        // The listing waits for every container.
        checkState(client.listSegments("").findAny().isEmpty(), "a new cluster has segments");
        return client;
    }

    List<String> listKeys() {
        List<String> keys = new ArrayList<>();
        String cursor = null;
        do {
            ListPage page = store.list("", cursor);
            page.objects().forEach(object -> keys.add(object.key()));
            cursor = page.nextCursor();
        } while (cursor != null);
        return keys;
    }

    /** Kills all nodes, erases ZooKeeper, and starts new nodes. */
    void restartWithEmptyZooKeeper() {
        processes.killNodes();
        processes.getZooKeeper().restartEmpty();
        processes.startNodes();
    }

    /** Deletes all segments, runs collection and the audit ahead of their schedule, and records the remaining keys. */
    private void deleteSegmentsAndListKeys() throws IOException, InterruptedException, ExecutionException {
        try (EpochstoreClient client = connectClient();
                HistoryFile history = HistoryFile.openForAppend(historyPath)) {
            Tasks.runForEach(
                    client.listSegments("").toList(),
                    32,
                    segment -> client.deleteSegment(segment.segmentId()).get());
            Tasks.runForEach(
                    IntStream.range(0, client.getContainerCount()).boxed().toList(), 32, containerId -> {
                        client.getAdmin().collectContainer(containerId).get();
                        client.getAdmin().auditContainer(containerId, 0).get();
                    });
            List<String> keys = listKeys();
            history.addCall(
                    Call.SCENARIO_CLIENT,
                    history.getTimeMicros(),
                    Call.NO_SEGMENT,
                    new Request.ListObjects(),
                    new Result.Keys(keys, PermanentSeals.readSealKeys(stores, keys)));
        }
    }

    /** Kills all processes, and throws if one had exited by itself. */
    @Override
    public void close() {
        List<String> exits = processes.describeUnexpectedExits();
        stores.close();
        processes.close();
        checkState(exits.isEmpty(), "unexpected process exits: %s", exits);
    }

    private EpochstoreClient connectClient() {
        return EpochstoreClient.connect(
                new ClientConfig(processes.getNodeAddresses()).setMaintenanceTimeout(STEP_TIMEOUT));
    }
}
