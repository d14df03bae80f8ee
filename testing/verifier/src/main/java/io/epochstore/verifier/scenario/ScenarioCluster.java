package io.epochstore.verifier.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.RemovalClient;
import io.epochstore.client.RuleClient;
import io.epochstore.client.SegmentSelector;
import io.epochstore.harness.admin.PermanentSeals;
import io.epochstore.harness.task.Tasks;
import io.epochstore.localcluster.ClusterSpec;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.StoreSpec;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.HistoryFile;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import io.epochstore.verifier.recorder.Features;
import io.epochstore.verifier.recorder.FinalReader;
import io.epochstore.verifier.recorder.Recorder;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A local cluster with the steps that the recorded scenarios share. */
final class ScenarioCluster implements AutoCloseable {
    static final StoreSpec EMULATOR = new StoreSpec.Emulated("s3-standard", false);
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

    final LocalCluster processes;
    private final Path historyPath;
    private final S3Stores stores;
    /** By bucket index, without the replaced buckets. */
    private final NavigableMap<Integer, ObjectStore> buckets = new ConcurrentSkipListMap<>();

    private final List<Integer> replacedIndexes = new ArrayList<>();

    private Features features = Features.NONE;

    /** What a scenario does while the workload is recorded. The calls of {@code client} are not recorded. */
    interface Steps {
        void run(EpochstoreClient client, HistoryFile history) throws InterruptedException, ExecutionException;
    }

    /** Starts the store and ZooKeeper, but no node. */
    ScenarioCluster(Path directory, StoreSpec storeSpec, int nodeCount, int containerCount) {
        historyPath = directory.resolve("history.jsonl");
        processes = LocalCluster.startWithoutNodes(
                new ClusterSpec(directory, storeSpec, nodeCount, containerCount, 0, 0, true));
        processes.setNodeOptions(LocalCluster.disableGracePeriod(List.of()));
        if (storeSpec instanceof StoreSpec.Emulated) {
            System.setProperty("aws.accessKeyId", LocalCluster.EMULATOR_CREDENTIAL);
            System.setProperty("aws.secretAccessKey", LocalCluster.EMULATOR_CREDENTIAL);
        }
        stores = S3Stores.open(
                StoreUri.parseList(processes.getStoreUri()),
                SystemEnvironment.create(),
                ByteBufAllocator.DEFAULT,
                "verifier");
        stores.getRetryingBuckets().forEach(bucket -> buckets.put(buckets.size(), bucket));
        processes.getLogBucketUris().forEach(uri -> buckets.put(buckets.size(), stores.openBucket(uri)));
    }

    /** With {@link Features#ALL}, the nodes have their default settings. */
    void setFeatures(Features features) {
        this.features = features;
        if (features == Features.ALL) {
            processes.setNodeOptions(List.of());
        }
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
                    processes.getNodeAddresses(),
                    history,
                    seed,
                    segmentCount,
                    features,
                    () -> steps.run(client, history));
        }
        restartWithEmptyZooKeeper();
        FinalReader.readSegments(processes.getNodeAddresses(), historyPath);
        if (features != Features.NONE) {
            searchObjects();
        }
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

    /** Creates an empty bucket on each emulator of {@code endpoints}, and passes their URIs to {@code bucket <arguments>}. */
    void addBuckets(List<URI> endpoints, String... arguments) throws InterruptedException, ExecutionException {
        List<String> command = new ArrayList<>(Lists.asList("bucket", arguments));
        command.addAll(List.of("--store", processes.getStoreUri()));
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (URI endpoint : endpoints) {
                int index = buckets.lastKey() + 1;
                HttpRequest creation = HttpRequest.newBuilder(endpoint.resolve("/added-" + index))
                        .version(HttpClient.Version.HTTP_1_1)
                        .PUT(HttpRequest.BodyPublishers.noBody())
                        .build();
                http.sendAsync(creation, HttpResponse.BodyHandlers.discarding()).get();
                String uri = "s3://added-%s/%s?endpoint=%s".formatted(index, formatKeyPrefix(index), endpoint);
                buckets.put(index, stores.openBucket(uri));
                command.add(uri);
            }
        }
        processes.runCommand(command);
    }

    /** Returns the prefix of all keys in the added bucket {@code index}, by which a fault rule can select it. */
    static String formatKeyPrefix(int index) {
        return "prefix-" + index;
    }

    void replaceLogBucket(int index, URI endpoint) throws InterruptedException, ExecutionException {
        addBuckets(List.of(endpoint), "replace", Integer.toString(index));
        buckets.remove(index);
        replacedIndexes.add(index);
    }

    void deleteAllObjects(int bucketIndex) {
        ObjectStore bucket = requireNonNull(buckets.get(bucketIndex));
        for (List<String> keys = listKeys(bucket); !keys.isEmpty(); keys = listKeys(bucket)) {
            Lists.partition(keys, 1000).forEach(bucket::delete);
        }
    }

    List<String> listKeys() {
        return buckets.values().stream()
                .flatMap(bucket -> listKeys(bucket).stream())
                .toList();
    }

    private static List<String> listKeys(ObjectStore bucket) {
        List<String> keys = new ArrayList<>();
        String cursor = null;
        do {
            ListPage page = bucket.list("", cursor);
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

    /** A paused owner or a delayed request can store erased bytes again, so an audit comes first. */
    private void searchObjects() throws IOException, InterruptedException, ExecutionException {
        List<Call> calls = HistoryFile.readCalls(historyPath);
        Set<Request> holds = calls.stream()
                .map(Call::request)
                .filter(Request.SetHold.class::isInstance)
                .collect(Collectors.toSet());
        var search = new PayloadSearch(calls.stream()
                .filter(call -> holds.contains(new Request.SetHold(call.segmentId())))
                .flatMap(call ->
                        call.request() instanceof Request.Append append ? Stream.of(append.payload()) : Stream.empty())
                .toList());
        try (EpochstoreClient client = connectClient();
                HistoryFile history = HistoryFile.openForAppend(historyPath)) {
            Tasks.runForEach(
                    IntStream.range(0, client.getContainerCount()).boxed().toList(),
                    32,
                    containerId -> client.getAdmin()
                            .auditContainer(containerId, 0)
                            .thenCompose(_ -> client.getAdmin().collectContainer(containerId))
                            .get());
            long startMicros = history.getTimeMicros();
            for (ObjectStore bucket : buckets.values()) {
                Tasks.runForEach(
                        listKeys(bucket),
                        8,
                        key -> bucket.readBytes(key, ByteRange.all()).ifPresent(search::searchObject));
            }
            history.addCall(
                    Call.SCENARIO_CLIENT,
                    startMicros,
                    Call.NO_SEGMENT,
                    new Request.SearchObjects(),
                    new Result.PayloadIds(List.copyOf(search.getFoundIds())));
        }
    }

    /** Deletes all segments, ends their grace periods, runs collection and the audit ahead of their schedule, and records the remaining keys. */
    private void deleteSegmentsAndListKeys() throws IOException, InterruptedException, ExecutionException {
        try (EpochstoreClient client = connectClient();
                HistoryFile history = HistoryFile.openForAppend(historyPath)) {
            if (features != Features.NONE) {
                for (RuleClient.Hold hold : client.getRules().listHolds().get()) {
                    client.getRules()
                            .releaseHold(hold.holdName(), List.of(hold.selector()))
                            .get();
                }
            }
            Tasks.runForEach(
                    client.listSegments("").toList(),
                    32,
                    segment -> client.deleteSegment(segment.segmentId()).get());
            if (features == Features.ALL) {
                RemovalClient removals = client.getRemovals();
                removals.eraseSegments(removals.planErasure(List.of(SegmentSelector.ofPrefix(""))), () -> {});
            }
            List<String> keys = Collections.synchronizedList(new ArrayList<>());
            Tasks.runForEach(
                    IntStream.range(0, client.getContainerCount()).boxed().toList(),
                    32,
                    containerId -> keys.addAll(collectAndListKeys(client, containerId)));
            List<String> seals = PermanentSeals.readSealKeys(stores, keys).stream()
                    .filter(seal -> replacedIndexes.stream().noneMatch(index -> seal.endsWith(".b" + index)))
                    .toList();
            history.addCall(
                    Call.SCENARIO_CLIENT,
                    history.getTimeMicros(),
                    Call.NO_SEGMENT,
                    new Request.ListObjects(),
                    new Result.Keys(keys, seals));
        }
    }

    /** A move, as by balancing, leaves new garbage. So the collection, the audit and the listing must lie in one epoch. */
    private List<String> collectAndListKeys(EpochstoreClient client, int containerId)
            throws InterruptedException, ExecutionException {
        String prefix = "c" + containerId + "/";
        Predicate<String> isEpochRecord = key -> key.startsWith(prefix + "epoch/");
        List<String> leakedKeys = new ArrayList<>();
        for (int attempt = 0; attempt < 3; attempt++) {
            long epochCount = listKeys().stream().filter(isEpochRecord).count();
            client.getAdmin().collectContainer(containerId).get();
            client.getAdmin().auditContainer(containerId, 0).get();
            List<String> keys = listKeys().stream()
                    .filter(key -> key.startsWith(prefix) || key.contains("/" + prefix))
                    .toList();
            if (keys.stream().filter(isEpochRecord).count() == epochCount) {
                return Stream.concat(leakedKeys.stream(), keys.stream()).toList();
            }
            // A move explains no remaining data.
            keys.stream()
                    .filter(key -> key.contains("/pack/") || key.contains("/segment/"))
                    .forEach(leakedKeys::add);
        }
        throw new IllegalStateException("container " + containerId + " moved during each of 3 collections");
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
