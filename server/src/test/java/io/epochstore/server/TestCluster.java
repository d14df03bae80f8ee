package io.epochstore.server;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.core.container.ContainerConfig;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.GetClusterStatusResponse;
import io.epochstore.protocol.v1.NodeReport;
import io.epochstore.protocol.v1.Route;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.runtime.eventloop.EventLoopPool;
import io.epochstore.server.listener.ListenerLimits;
import io.epochstore.server.security.ListenerSecurity;
import io.epochstore.server.security.ZooKeeperSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Nodes, ZooKeeper and a client in this JVM, on loopback sockets and an in-memory store. */
final class TestCluster implements AutoCloseable {
    static final int CONTAINER_COUNT = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(45);

    private final InMemoryObjectStore logBucket = new InMemoryObjectStore();
    private final Map<String, ObjectStore> logBuckets =
            Map.of("log", logBucket, "log-2", new InMemoryObjectStore(), "log-3", new InMemoryObjectStore());
    private final InMemoryObjectStore store = new InMemoryObjectStore(System::currentTimeMillis);
    private final ClusterRecord clusterRecord;
    private final Map<String, Node> nodes = new TreeMap<>();
    private final Map<String, EventLoopPool> eventLoopsByNode = new ConcurrentHashMap<>();
    private final Set<String> nodesWithoutStore = ConcurrentHashMap.newKeySet();
    private final Set<String> nodesWithoutCreates = ConcurrentHashMap.newKeySet();
    private final Set<String> corruptKeys = ConcurrentHashMap.newKeySet();
    private final Queue<String> rejectedReads = new LinkedBlockingQueue<>();
    private final Map<String, CompletableFuture<Boolean>> eventLoopStalls = new ConcurrentHashMap<>();
    private final int eventLoopCount;
    private final EpochstoreClient client;
    private final TestEnsemble zooKeeper;
    private final ByteBufAllocator allocator;
    private volatile @Nullable ObjectStore chunkBucket;
    private volatile boolean originalEndpointClosed;
    private final ContainerConfig containerConfig;
    private volatile Consumer<String> createInterceptor = _ -> {};

    record Size(int nodeCount, int containerCount, int zooKeeperCount, int eventLoopCount) {}

    TestCluster(Path directory, int nodeCount) throws IOException {
        this(directory, new Size(nodeCount, CONTAINER_COUNT, 1, 2));
    }

    TestCluster(Path directory, Size size) throws IOException {
        this(directory, size, ByteBufAllocator.DEFAULT);
    }

    TestCluster(Path directory, Size size, ByteBufAllocator allocator) throws IOException {
        this(directory, size, allocator, ContainerConfig.DEFAULT);
    }

    TestCluster(Path directory, Size size, ByteBufAllocator allocator, ContainerConfig containerConfig)
            throws IOException {
        this.containerConfig = containerConfig;
        this.allocator = allocator;
        int nodeCount = size.nodeCount();
        this.clusterRecord =
                ClusterRecord.format(List.of(store), List.of(store.getUri()), size.containerCount(), new Random());
        this.eventLoopCount = size.eventLoopCount();
        this.zooKeeper = new TestEnsemble(directory, size.zooKeeperCount());
        IntStream.range(0, nodeCount).forEach(index -> startNode("node-" + index));
        this.client = EpochstoreClient.connect(
                nodes.values().stream().map(Node::getAddress).toArray(String[]::new));
        waitUntil("every container serves and every node has one", () -> {
            List<Route> routes = getTopology().getRoutesList();
            return routes.stream().filter(Route::getServing).count() == size.containerCount()
                    && routes.stream().map(Route::getNodeId).distinct().count() == nodeCount;
        });
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!condition.getAsBoolean()) {
            assertThat(stopwatch.elapsed()).as("time until %s", description).isLessThan(TIMEOUT);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }
    }

    InMemoryObjectStore getStore() {
        return store;
    }

    InMemoryObjectStore getLogBucket() {
        return logBucket;
    }

    EpochstoreClient getClient() {
        return client;
    }

    /** Returns the mutable set of keys whose reads return zeros. */
    Set<String> getCorruptKeys() {
        return corruptKeys;
    }

    Node getNode(String nodeId) {
        return nodes.get(nodeId);
    }

    EventLoopPool getEventLoops(String nodeId) {
        return Objects.requireNonNull(eventLoopsByNode.get(nodeId));
    }

    GetClusterStatusResponse getTopology() {
        return client.getAdmin().getTopology().join();
    }

    NodeReport getNodeReport(String nodeId) {
        return client.getAdmin().getNodeStatus(getNode(nodeId).getAddress()).join();
    }

    /** Creates a segment in {@code containerId} and returns its id. */
    long createSegment(int containerId) {
        String name = Stream.generate(() -> UUID.randomUUID().toString())
                .filter(candidate ->
                        Routing.getContainerOfName(candidate, clusterRecord.containerCount()) == containerId)
                .findFirst()
                .orElseThrow();
        return client.createSegment(name).join().segmentId();
    }

    void startNode(String nodeId) {
        startNode(nodeId, new NodeStore(nodeId), zooKeeper);
    }

    void startNode(String nodeId, ObjectStore bucket, TestEnsemble ensemble) {
        var ephemeralAddress = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
        var config = new NodeConfig(
                nodeId,
                "zone-of-" + nodeId,
                ensemble.getConnectString(),
                ephemeralAddress,
                ephemeralAddress,
                null,
                null,
                ListenerSecurity.NONE,
                ZooKeeperSecurity.NONE,
                ListenerLimits.DEFAULT,
                containerConfig);
        var eventLoops = new EventLoopPool("event-loop", eventLoopCount);
        eventLoopsByNode.put(nodeId, eventLoops);
        nodes.put(
                nodeId,
                Node.start(config, clusterRecord, List.of(bucket), this::openBucket, () -> {}, eventLoops, allocator));
    }

    /** Adds a log bucket, which the epochs of later nodes use. */
    void addLogBucket() {
        addLogBuckets(List.of("log"));
    }

    /** Adds {@link #getLogBucket} and two other log buckets. */
    void addThreeLogBuckets() {
        addLogBuckets(List.of("log", "log-2", "log-3"));
    }

    private void addLogBuckets(List<String> uris) {
        new BucketEditor(clusterRecord, List.of(getStore()), this::openBucket, SystemEnvironment.create())
                .changeBuckets(BucketRecord.Role.LOG, uris, List.of());
    }

    /** Adds {@code bucket} for chunks, journals and logs. */
    void addChunkBucket(ObjectStore bucket) {
        chunkBucket = bucket;
        new BucketEditor(clusterRecord, List.of(getStore()), this::openBucket, SystemEnvironment.create())
                .changeBuckets(BucketRecord.Role.CHUNK, List.of("chunk"), List.of());
    }

    /** Makes the URI of {@link #getStore} unreachable for the nodes that use another endpoint. */
    void closeOriginalEndpoint() {
        originalEndpointClosed = true;
    }

    private ObjectStore openBucket(String uri) {
        if (logBuckets.containsKey(uri)) {
            return logBuckets.get(uri);
        }
        if (uri.equals("chunk")) {
            return requireNonNull(chunkBucket);
        }
        if (originalEndpointClosed || !uri.equals(store.getUri())) {
            throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, "cannot connect to " + uri);
        }
        return store;
    }

    void isolateFromStore(String nodeId) {
        nodesWithoutStore.add(nodeId);
    }

    void failCreates(String nodeId) {
        nodesWithoutCreates.add(nodeId);
    }

    /** Calls {@code interceptor}, which may block, with the key of each create before it executes. */
    void interceptCreates(Consumer<String> interceptor) {
        createInterceptor = interceptor;
    }

    void rejectNextReads(String key, int readCount) {
        rejectedReads.addAll(Collections.nCopies(readCount, key));
    }

    /** Blocks each event loop of a node at its next log write, until the returned future is completed. */
    CompletableFuture<Boolean> stallEventLoops(String nodeId) {
        return eventLoopStalls.computeIfAbsent(nodeId, _ -> new CompletableFuture<>());
    }

    TestEnsemble getZooKeeper() {
        return zooKeeper;
    }

    @Override
    public void close() {
        client.abort();
        eventLoopStalls.values().forEach(stall -> stall.complete(true));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            nodes.values().forEach(node -> threads.execute(node::close));
        }
        zooKeeper.close();
    }

    /** One node's connection to the store. */
    private final class NodeStore implements ObjectStore {
        private final String nodeId;

        NodeStore(String nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public CreateResult create(String key, ByteBuf content) {
            createInterceptor.accept(key);
            if (nodesWithoutCreates.contains(nodeId)) {
                throw new ObjectStoreException(
                        ObjectStoreException.Kind.TRANSIENT, "the create of " + key + " timed out");
            }
            return connectToStore().create(key, content);
        }

        @Override
        public Optional<ObjectContent> read(String key, ByteRange range) {
            if (rejectedReads.remove(key)) {
                throw new ObjectStoreException(ObjectStoreException.Kind.REJECTED, "access to " + key + " is denied");
            }
            return corruptKeys.contains(key)
                    ? Optional.of(new ObjectContent(Unpooled.wrappedBuffer(new byte[64]), 64, 0))
                    : connectToStore().read(key, range);
        }

        @Override
        public DeleteResult delete(List<String> keys) {
            return connectToStore().delete(keys);
        }

        @Override
        public ListPage list(String prefix, String cursor) {
            return connectToStore().list(prefix, cursor);
        }

        @Override
        public OptionalLong estimateTimeMillis() {
            Optional.ofNullable(eventLoopStalls.get(nodeId)).ifPresent(CompletableFuture::join);
            return store.estimateTimeMillis();
        }

        private ObjectStore connectToStore() {
            if (nodesWithoutStore.contains(nodeId)) {
                throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, nodeId + " is isolated");
            }
            return store;
        }
    }
}
