package io.epochstore.server;

import static io.epochstore.server.TestCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OutcomeUnknownException;
import io.epochstore.client.RequestRefusedException;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.ContainerStore;
import io.epochstore.core.format.layout.EnsembleRecord;
import io.epochstore.core.format.layout.EnsembleRecords;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.GenerationRecords;
import io.epochstore.core.history.IdRenewal;
import io.epochstore.core.history.NewHistory;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.GetSegmentInfoRequest;
import io.epochstore.protocol.v1.NodeDescription;
import io.epochstore.protocol.v1.Route;
import io.epochstore.protocol.v1.SegmentResponse;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.peer.Assignment;
import io.epochstore.protocol.v1.peer.MemberEntry;
import io.epochstore.runtime.SystemEnvironment;
import io.epochstore.server.identity.IdentityConflictException;
import io.epochstore.server.identity.WrongStoreException;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts nodes on copies of a cluster's bucket, and with a second ZooKeeper. */
@Execution(ExecutionMode.CONCURRENT)
class StoreIdentityTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(45);

    @TempDir
    Path directory;

    private TestCluster cluster;
    private UUID clusterId;
    private long segmentId;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 1);
        segmentId = cluster.createSegment(0);
        appendText("node-0", "A");
        clusterId = UUID.fromString(cluster.getTopology().getClusterId());
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void nodeOnCurrentCopyStopsWithoutJoining() {
        InMemoryObjectStore copy = copyBucket();
        startNode("staging", copy, "unnamed");

        assertThat(cluster.getNode("staging").getFailure())
                .succeedsWithin(TIMEOUT)
                .isInstanceOf(WrongStoreException.class);
        assertThat(cluster.getTopology().getNodesList())
                .extracting(NodeDescription::getNodeId)
                .containsExactly("node-0");
        cluster.startNode("node-1");
        assertThat(cluster.getNode("node-1").awaitAdmission(TIMEOUT)).isTrue();
        waitUntil(
                "no probe object remains",
                () -> Stream.of(copy, cluster.getStore())
                        .allMatch(bucket -> bucket.list(ProbeObjects.KEY_PREFIX, null).objects().stream()
                                .allMatch(object -> object.key().equals(ProbeObjects.HEALTH_KEY))));
    }

    @Test
    void nodeOnCopyDoesNotReplaceCrashedCluster() {
        InMemoryObjectStore copy = copyBucket();
        appendText("node-0", "B");
        cluster.getNode("node-0").close();
        startNode("staging", copy, "copy");
        awaitConflict("staging", "did not stop gracefully");

        cluster.startNode("node-0");

        assertThat(cluster.getNode("staging").getFailure())
                .succeedsWithin(TIMEOUT)
                .isInstanceOf(WrongStoreException.class);
        assertThat(readText("node-0")).isEqualTo("AB");
    }

    @Test
    void acceptedRestoreReusesNoLogKeyOfTheDiscardedHistory() {
        InMemoryObjectStore backup = copyBucket();
        appendInLaterEpochsAndCrash();

        startNode("node-0", backup, "copy");

        assertThat(acceptRestoreAndFindReusedLogKeys(backup)).isEmpty();
    }

    @Test
    void acceptedRestoreWithAnEmptyZooKeeperReusesNoLogKeyOfTheDiscardedHistory() throws IOException {
        InMemoryObjectStore backup = copyBucket();
        appendInLaterEpochsAndCrash();

        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("node-0", backup, ensemble);
            List<String> reusedKeys = acceptRestoreAndFindReusedLogKeys(backup);
            cluster.getNode("node-0").close();

            assertThat(reusedKeys).isEmpty();
        }
    }

    private void appendInLaterEpochsAndCrash() {
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            cluster.getNode("node-0").drainAndClose();
            cluster.startNode("node-0");
            appendText("node-0", "B");
        }
        cluster.getNode("node-0").close();
    }

    /** Returns the keys of a new append's log chunks in {@code backup}, if the original store has their epoch too. */
    private List<String> acceptRestoreAndFindReusedLogKeys(InMemoryObjectStore backup) {
        awaitConflict("node-0", "is a copy");
        acceptRestore("node-0");
        assertThat(readText("node-0")).isEqualTo("A");
        Set<String> earlierKeys = Set.copyOf(backup.getObjects().keySet());
        appendText("node-0", "C");
        List<ChunkKey> newKeys = backup.getObjects().keySet().stream()
                .filter(key -> key.contains("/log/") && !earlierKeys.contains(key))
                .map(key -> ChunkKey.parse(key).orElseThrow())
                .toList();
        assertThat(newKeys).isNotEmpty();
        return newKeys.stream()
                .filter(key -> cluster.getStore().exists(new EpochKey(key.containerId(), key.epoch()).format()))
                .map(ChunkKey::format)
                .toList();
    }

    @Test
    void completeCopyOfStoppedClusterServes() {
        cluster.getNode("node-0").drainAndClose();
        startNode("node-0", copyBucket(), "copy");

        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void restoreOfAnOlderBackupIsNotAMove() {
        InMemoryObjectStore restored = copyBucket();
        appendText("node-0", "B");
        cluster.getNode("node-0").drainAndClose();
        NewHistory history =
                NewHistory.begin(new ContainerStore(restored, clusterId, 0), SystemEnvironment.create(), "restore", 0);
        var _ = history.commit(history.recoverEndedEpoch().orElseThrow(), IdRenewal.ALL, _ -> {});

        startNode("staging", restored, "copy");

        awaitConflict("staging", "container 0 has been restored or repaired");
        cluster.startNode("node-0");
        assertThat(readText("node-0")).isEqualTo("AB");
    }

    @Test
    void completeCopyServesAfterAStopThatCouldNotSealItsEpochs() {
        cluster.failCreates("node-0");
        cluster.getNode("node-0").drainAndClose();
        startNode("node-0", copyBucket(), "copy");

        assertThat(cluster.getNode("node-0").awaitAdmission(TIMEOUT)).isTrue();
        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void coldBackupWaitsForAcceptanceAfterACrashBeforeAnyNewEpochWasReported() {
        cluster.getNode("node-0").drainAndClose();
        InMemoryObjectStore backup = copyBucket();
        startNode(
                "node-0",
                new ForwardingObjectStore(cluster.getStore()) {
                    @Override
                    public CreateResult create(String key, ByteBuf content) {
                        if (key.contains("/epoch/")) {
                            throw new ObjectStoreException(
                                    ObjectStoreException.Kind.TRANSIENT, "injected failure of " + key);
                        }
                        return super.create(key, content);
                    }
                },
                "unnamed");
        assertThat(cluster.getNode("node-0").awaitAdmission(TIMEOUT)).isTrue();
        cluster.getNode("node-0").close();

        startNode("node-0", backup, "copy");

        awaitConflict("node-0", "did not stop gracefully");
    }

    @Test
    void bootstrapNodeOnAnotherEndpointFindsTheLogInAnAddedBucket() {
        cluster.getNode("node-0").drainAndClose();
        cluster.addLogBucket();
        cluster.startNode("node-0");
        appendText("node-0", "B");
        cluster.getNode("node-0").drainAndClose();
        startNode("node-0", exposeAtEndpoint(cluster.getStore(), "http://proxy"), "unnamed");

        assertThat(readText("node-0")).isEqualTo("AB");
    }

    @Test
    void copyFromSameEpochWaitsForAcceptance() {
        InMemoryObjectStore copy = copyBucket();
        appendText("node-0", "B");
        cluster.getNode("node-0").drainAndClose();
        startNode("node-0", copy, "copy");
        awaitConflict("node-0", "the bucket is behind");

        acceptRestore("node-0");

        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void eachRestoreInPlaceNeedsAcceptance() {
        long idInBackups = segmentId;
        for (ObjectStore backup : List.of(replicateBucket(""), replicateBucket(""))) {
            appendText("node-0", "lost");
            cluster.getNode("node-0").drainAndClose();
            startNode("node-0", backup, "unnamed");
            assertThatThrownBy(() -> readText("node-0")).hasMessageContaining("the bucket is behind");
            segmentId = idInBackups;

            acceptRestore("node-0");

            appendText("node-0", "C");
            assertThat(readText("node-0")).isEqualTo("AC");
        }
    }

    @Test
    void copyWithOriginalNameWaitsForAcceptanceAfterCrash() {
        InMemoryObjectStore copy = copyBucket();
        appendText("node-0", "B");
        cluster.getNode("node-0").close();
        startNode("node-0", copy, "unnamed");
        awaitConflict("node-0", "did not stop gracefully");

        acceptRestore("node-0");

        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void oldReplicaAtAnotherEndpointClaimsNoContainer() {
        ObjectStore replica = replicateBucket("http://replica");
        appendText("node-0", "B");
        cluster.getNode("node-0").drainAndClose();
        startNode("staging", replica, "unnamed");
        awaitConflict("staging", "the bucket is behind");

        cluster.startNode("node-0");

        assertThat(readText("node-0")).isEqualTo("AB");
    }

    @Test
    void originalServesAfterCrashThroughNewEndpointAndWithRestoredClusterRecord() {
        cluster.getNode("node-0").close();
        byte[] content = requireNonNull(cluster.getStore().getObjects().remove(ClusterRecord.KEY));
        cluster.getStore().create(ClusterRecord.KEY, Unpooled.wrappedBuffer(content));
        ObjectStore proxy = exposeAtEndpoint(cluster.getStore(), "http://proxy");

        startNode("node-0", proxy, "unnamed");

        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void storeWithoutCreationTimesServesAfterCrash() {
        cluster.getNode("node-0").close();
        var store = new ForwardingObjectStore(cluster.getStore()) {
            @Override
            public Optional<ObjectContent> read(String key, ByteRange range) {
                return super.read(key, range)
                        .map(content ->
                                new ObjectContent(content.bytes(), content.objectSize(), System.currentTimeMillis()));
            }
        };

        cluster.startNode("node-0", store, cluster.getZooKeeper());

        assertThat(awaitAdmissionOrConflict("node-0")).isTrue();
        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void recentSnapshotAtAnotherEndpointWaitsForAcceptanceAfterCrash() {
        cluster.getNode("node-0").close();
        cluster.closeOriginalEndpoint();
        startNode("node-0", replicateBucket("http://replica"), "unnamed");
        awaitConflict("node-0", "did not stop gracefully");

        acceptRestore("node-0");

        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void oldCopyWithEmptyZooKeeperWaitsForAcceptance() throws IOException {
        InMemoryObjectStore copy = copyBucket();
        appendText("node-0", "B");
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", copy, ensemble);
            awaitConflict("other", "has no committed position");

            acceptRestore("other");

            assertThat(readText("other")).isEqualTo("A");
            cluster.getNode("other").close();
        }
    }

    @Test
    void snapshotWithTheAddedBucketOfTheOriginalIsNotAccepted() throws IOException {
        cluster.addLogBucket();
        cluster.closeOriginalEndpoint();
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", replicateBucket("http://replica"), ensemble);
            awaitConflict("other", "may be a snapshot");

            assertThatThrownBy(
                            () -> callNode("other", client -> client.getAdmin().acceptRestore()))
                    .hasMessageContaining("bucket relocate");
            cluster.getNode("other").close();
        }
    }

    @Test
    void oldSnapshotAtTheOriginalEndpointWithEmptyZooKeeperRefusesAClientThatHasReadMore() throws IOException {
        ObjectStore snapshot = replicateBucket("");
        var earlierReceipt = new AtomicReference<Metadata>(new Metadata());
        Receipts.writeHeader(earlierReceipt.get(), List.of());
        assertThat(getSegmentInfo("node-0", earlierReceipt).getSegment().getLength())
                .isEqualTo(1);
        appendText("node-0", "B");
        var laterReceipt = new AtomicReference<>(earlierReceipt.get());
        assertThat(getSegmentInfo("node-0", laterReceipt).getSegment().getLength())
                .isEqualTo(2);
        cluster.getNode("node-0").close();
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", snapshot, ensemble);
            appendText("other", "C");

            assertThat(getSegmentInfo("other", laterReceipt).getError().getReason())
                    .isEqualTo(ErrorReason.COMMIT_LOST);
            assertThat(getSegmentInfo("other", earlierReceipt).hasError()).isFalse();
            cluster.getNode("other").close();
        }
    }

    @Test
    void oldSnapshotAtTheOriginalEndpointDoesNotServeWithEmptyZooKeeper() throws IOException {
        ObjectStore snapshot = replicateBucket("");
        appendText("node-0", "B");
        cluster.getNode("node-0").close();
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", snapshot, ensemble);
            String result = cluster.getNode("other").awaitAdmission(TIMEOUT) ? readText("other") : "refused";

            KnownBug.expectFailure(
                    "bug-snapshot-at-original-endpoint",
                    () -> assertThat(result).isIn("AB", "refused"));
            cluster.getNode("other").close();
        }
    }

    /** Presents the receipts in {@code receiptHeaders}, and replaces them with the headers of the response. */
    private SegmentResponse getSegmentInfo(String nodeId, AtomicReference<Metadata> receiptHeaders) {
        var headers = new Metadata();
        Receipts.copyHeader(receiptHeaders.get(), headers);
        ManagedChannel channel = NettyChannelBuilder.forTarget(
                        cluster.getNode(nodeId).getAddress())
                .intercept(
                        MetadataUtils.newAttachHeadersInterceptor(headers),
                        MetadataUtils.newCaptureMetadataInterceptor(receiptHeaders, new AtomicReference<>()))
                .usePlaintext()
                .build();
        try {
            return SegmentServiceGrpc.newBlockingStub(channel)
                    .getSegmentInfo(GetSegmentInfoRequest.newBuilder()
                            .setSegmentId(segmentId)
                            .build());
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void snapshotAtTheOriginalEndpointDoesNotUseTheAddedBucketBeforeOrAfterTheOriginalStops() throws IOException {
        restartWithLogBucket();
        ObjectStore snapshot = replicateBucket("");
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", snapshot, ensemble);
            assertThat(awaitAdmissionOrConflict("other")).isFalse();
            // The cause depends on whether the original has begun a generation since the snapshot.
            awaitConflict("other", "through its node node-0", "is older than its added bucket 1");

            appendText("node-0", "C");
            assertThat(readText("node-0")).isEqualTo("ABC");
            cluster.getNode("other").close();
            awaitLaterGeneration(snapshot);
            cluster.getNode("node-0").close();
            Set<String> expectedKeys =
                    Set.copyOf(cluster.getLogBucket().getObjects().keySet());
            cluster.startNode("other", snapshot, ensemble);

            awaitConflict("other", "is older than its added bucket 1");
            cluster.getNode("other").close();
            assertThat(cluster.getLogBucket().getObjects().keySet())
                    .filteredOn(key -> key.startsWith("c0/"))
                    .isSubsetOf(expectedKeys);
        }
        cluster.startNode("node-0");
        assertThat(readText("node-0")).isEqualTo("ABC");
    }

    @Test
    void snapshotThatIsOlderThanItsAddedBucketServesAfterAcceptance() throws IOException {
        restartWithLogBucket();
        ObjectStore snapshot = replicateBucket("");
        awaitLaterGeneration(snapshot);
        cluster.getNode("node-0").close();
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", snapshot, ensemble);
            assertThat(awaitAdmissionOrConflict("other")).isFalse();

            waitUntil("other confirms the acceptance", () -> tryAcceptRestore("other"));

            assertThat(cluster.getNode("other").awaitAdmission(TIMEOUT)).isTrue();
            cluster.getNode("other").close();
        }
    }

    @Test
    void originalWithAnAddedBucketServesWithEmptyZooKeeperAndWithoutItsLastGenerationRecord() throws IOException {
        restartWithLogBucket();
        awaitLaterGeneration(replicateBucket(""));
        cluster.getNode("node-0").close();
        cluster.getStore().getObjects().remove(GenerationRecords.KEY_PREFIX + readGeneration(cluster.getStore()));
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", cluster.getStore(), ensemble);

            assertThat(awaitAdmissionOrConflict("other")).isTrue();
            assertThat(readText("other")).isEqualTo("AB");
            cluster.getNode("other").close();
        }
    }

    @Test
    void snapshotWithEmptyZooKeeperIsRefusedAlthoughItsAddedBucketListsSlowly() throws IOException {
        var added = new InMemoryObjectStore();
        var listingDelay = new AtomicReference<>(Duration.ZERO);
        restartWithChunkBucket(new ForwardingObjectStore(added) {
            @Override
            public ListPage list(String prefix, @Nullable String cursor) {
                if (prefix.startsWith("generation")) {
                    Uninterruptibles.sleepUninterruptibly(requireNonNull(listingDelay.get()));
                }
                return super.list(prefix, cursor);
            }
        });
        ObjectStore snapshot = replicateBucket("");
        waitUntil("the added bucket is ahead of the snapshot", () -> readGeneration(added) > readGeneration(snapshot));
        cluster.getNode("node-0").close();
        listingDelay.set(Duration.ofSeconds(6));
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", snapshot, ensemble);

            assertThat(awaitAdmissionOrConflict("other")).isFalse();
            awaitConflict("other", "is older than its added bucket 1");
            cluster.getNode("other").close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoAddedBucketsDecideAStartWithEmptyZooKeeperWhileAnotherAnswersNoListing(boolean isSnapshot)
            throws IOException {
        cluster.getNode("node-0").drainAndClose();
        cluster.addThreeLogBuckets();
        var listingsReleased = new AtomicReference<>(CompletableFuture.completedFuture(true));
        cluster.addChunkBucket(new ForwardingObjectStore(new InMemoryObjectStore()) {
            @Override
            public String getName() {
                return "chunk";
            }

            @Override
            public ListPage list(String prefix, @Nullable String cursor) {
                if (prefix.startsWith("generation")) {
                    requireNonNull(listingsReleased.get()).join();
                }
                return super.list(prefix, cursor);
            }
        });
        cluster.startNode("node-0");
        appendText("node-0", "B");
        ObjectStore snapshot = replicateBucket("");
        awaitLaterGeneration(snapshot);
        cluster.getNode("node-0").close();
        var release = new CompletableFuture<Boolean>();
        listingsReleased.set(release);
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", isSnapshot ? snapshot : cluster.getStore(), ensemble);

            assertThat(awaitAdmissionOrConflict("other")).isEqualTo(!isSnapshot);
            cluster.getNode("other").close();
        } finally {
            release.complete(true);
        }
    }

    @Test
    void nodeReplacesASilentMemberWhileAnAddedBucketIsUnreachable() throws Exception {
        var bucket = new RestorableBucket(new InMemoryObjectStore());
        restartWithChunkBucket(bucket);
        awaitServingContainers();
        // The bucket of each epoch's journal is random.
        for (int restartCount = 0; !bucket.hasJournal(); restartCount++) {
            assertThat(restartCount).isLessThan(10);
            cluster.getNode("node-0").drainAndClose();
            cluster.startNode("node-0");
            awaitServingContainers();
        }
        int peerPort = readPeerPortOfLiveMember();
        cluster.getNode("node-0").close();
        bucket.reachable = false;

        // The socket accepts connections and answers nothing, like a paused process.
        try (var _ = new ServerSocket(peerPort, 50, InetAddress.getLoopbackAddress())) {
            cluster.startNode("node-1");

            assertThat(cluster.getNode("node-1").awaitAdmission(TIMEOUT)).isTrue();
        }
    }

    private void awaitServingContainers() {
        waitUntil(
                "every container serves",
                () -> callNode("node-0", client -> client.getAdmin().getTopology()).getRoutesList().stream()
                                .filter(Route::getServing)
                                .count()
                        == TestCluster.CONTAINER_COUNT);
    }

    private int readPeerPortOfLiveMember() throws Exception {
        try (CuratorFramework curator = connectCurator(cluster.getZooKeeper())) {
            byte[] data = curator.getData().decompressed().forPath("/epochstore/" + clusterId + "/assignment");
            MemberEntry member = Assignment.parseFrom(data).getMembersList().stream()
                    .filter(MemberEntry::getLive)
                    .collect(MoreCollectors.onlyElement());
            return HostAndPort.fromString(member.getMember().getPeerAddress()).getPort();
        }
    }

    private void restartWithChunkBucket(ObjectStore bucket) {
        cluster.getNode("node-0").drainAndClose();
        cluster.addChunkBucket(bucket);
        cluster.startNode("node-0");
        appendText("node-0", "B");
    }

    private void restartWithLogBucket() {
        cluster.getNode("node-0").drainAndClose();
        cluster.addLogBucket();
        cluster.startNode("node-0");
        appendText("node-0", "B");
    }

    private void awaitLaterGeneration(ObjectStore snapshot) {
        waitUntil(
                "the log bucket is ahead of the snapshot",
                () -> readGeneration(cluster.getLogBucket()) > readGeneration(snapshot));
    }

    private int readGeneration(ObjectStore bucket) {
        return GenerationRecords.listRecords(bucket, clusterId).getGeneration();
    }

    @Test
    void sourceOfAMoveWaitsForAcceptanceWithEmptyZooKeeper() throws IOException {
        cluster.getNode("node-0").drainAndClose();
        startNode("node-0", exposeAtEndpoint(copyBucket(), "http://copy"), "copy");
        appendText("node-0", "B");
        cluster.getNode("node-0").close();
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", cluster.getStore(), ensemble);
            assertThat(awaitAdmissionOrConflict("other")).isFalse();
            awaitConflict("other", "has moved to a copy");

            acceptRestore("other");

            assertThat(readText("other")).isEqualTo("A");
            cluster.getNode("other").close();
        }
    }

    /** The second ZooKeeper stands for the original's, and the first for a copy of it with which the move is rehearsed. */
    @Test
    void originalThatHasServedAfterATestOfAMoveServesWithEmptyZooKeeper() throws Exception {
        cluster.getNode("node-0").drainAndClose();
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            try (CuratorFramework source = connectCurator(cluster.getZooKeeper());
                    CuratorFramework target = connectCurator(ensemble)) {
                copyPersistentZnodes(source, target, "/epochstore");
            }
            startNode("node-0", exposeAtEndpoint(copyBucket(), "http://copy"), "copy");
            assertThat(readText("node-0")).isEqualTo("A");
            cluster.getNode("node-0").close();

            cluster.startNode("other", cluster.getStore(), ensemble);
            appendText("other", "B");
            cluster.getNode("other").close();
        }
        try (var ensemble = new TestEnsemble(directory.resolve("third"), 1)) {
            cluster.startNode("other", cluster.getStore(), ensemble);

            assertThat(awaitAdmissionOrConflict("other")).isTrue();
            assertThat(readText("other")).isEqualTo("AB");
            cluster.getNode("other").close();
        }
    }

    @Test
    void copyWithoutOwnerRecordsWaitsForAcceptanceWithEmptyZooKeeper() throws IOException {
        InMemoryObjectStore copy = copyBucket();
        copy.getObjects().keySet().removeIf(key -> key.startsWith("cluster-owner/"));
        appendText("node-0", "B");
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", exposeAtEndpoint(copy, "http://copy"), ensemble);
            assertThat(awaitAdmissionOrConflict("other")).isFalse();

            acceptRestore("other");

            assertThat(readText("other")).isEqualTo("A");
            cluster.getNode("other").close();
        }
    }

    @Test
    void restoredLogBucketWaitsForAcceptanceAfterCrash() {
        cluster.addLogBucket();
        cluster.getNode("node-0").close();
        restoreInPlace(cluster.getLogBucket(), 1);
        cluster.startNode("node-0");
        awaitConflict("node-0", "did not stop gracefully");

        acceptRestore("node-0");

        assertThat(readText("node-0")).isEqualTo("A");
    }

    @Test
    void clusterServesWithoutOneRestoredLogBucketOfThreeAfterCrash() {
        cluster.getNode("node-0").close();
        cluster.addThreeLogBuckets();
        cluster.startNode("node-0");
        appendText("node-0", "B");
        var backup = new InMemoryObjectStore();
        backup.loadSnapshot(cluster.getLogBucket());
        appendText("node-0", "C");
        cluster.getNode("node-0").close();
        restoreInPlace(backup, 1);
        cluster.getLogBucket().loadSnapshot(backup);

        cluster.startNode("node-0");

        assertThat(cluster.getNode("node-0").awaitAdmission(TIMEOUT)).isTrue();
        appendText("node-0", "D");
        assertThat(readText("node-0")).isEqualTo("ABCD");
        awaitConflict("node-0", "bucket 1 was restored");
    }

    @Test
    void restoredBucketThatIsUnreachableAtTheStartWaitsForAcceptance() {
        RestorableBucket bucket = restartWithUnreachableRestoredBucket();

        bucket.reachable = true;
        awaitConflict("node-0", "bucket 1 was restored");
        assertThat(bucket.hasHealthProbe()).isFalse();

        acceptRestore("node-0");
        waitUntil("the node uses the bucket", bucket::hasHealthProbe);
        assertThat(readText("node-0")).isEqualTo("A");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptanceCoversOneRestoreOfAnUnreachableBucket(boolean returnsBeforeCrash) {
        RestorableBucket bucket = restartWithUnreachableRestoredBucket();
        waitUntil("node-0 confirms the acceptance", () -> tryAcceptRestore("node-0"));
        if (returnsBeforeCrash) {
            bucket.reachable = true;
            waitUntil("the node uses the bucket", bucket::hasHealthProbe);
        }
        cluster.getNode("node-0").close();
        bucket.reachable = true;

        cluster.startNode("node-0");
        assertThat(cluster.getNode("node-0").awaitAdmission(TIMEOUT)).isTrue();
        waitUntil("the node uses the bucket", bucket::hasHealthProbe);

        cluster.getNode("node-0").close();
        restoreInPlace(bucket.objects, 2);
        cluster.startNode("node-0");
        awaitConflict("node-0", "did not stop gracefully");
    }

    @ParameterizedTest
    @CsvSource({"c0, lacks the epoch record c0/epoch/", "c0/E1, not where it was formatted"})
    void copyWithAnAssignmentOfFormat1WaitsForAcceptance(String lostPrefix, String expectedText) throws Exception {
        stopWithAssignmentOfFormat1();
        InMemoryObjectStore copy = copyBucket();
        copy.getObjects().keySet().removeIf(key -> key.matches("(" + lostPrefix + "|cluster-owner|ensemble)/.*"));

        startNode("node-0", copy, "copy");

        awaitConflict("node-0", expectedText);
    }

    @Test
    void outdatedCopyWithTheOriginalNameDoesNotServeWithAnAssignmentOfFormat1() throws Exception {
        InMemoryObjectStore copy = copyBucket();
        copy.getObjects().keySet().removeIf(key -> key.matches("(cluster-owner|ensemble)/.*"));
        appendText("node-0", "B");
        stopWithAssignmentOfFormat1();
        cluster.closeOriginalEndpoint();

        cluster.startNode("node-0", exposeAtEndpoint(copy, "http://copy"), cluster.getZooKeeper());

        String result = awaitAdmissionOrConflict("node-0") ? readText("node-0") : "refused";
        assertThat(result).isEqualTo("refused");
    }

    @Test
    void snapshotWithACopyOfZooKeeperDoesNotUseTheAddedBucketOfTheRunningOriginal() throws Exception {
        cluster.getNode("node-0").drainAndClose();
        cluster.addLogBucket();
        ObjectStore snapshot = replicateBucket("");
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            try (CuratorFramework source = connectCurator(cluster.getZooKeeper());
                    CuratorFramework target = connectCurator(ensemble)) {
                copyPersistentZnodes(source, target, "/epochstore");
            }
            cluster.startNode("node-0");
            appendText("node-0", "B");

            cluster.startNode("other", snapshot, ensemble);

            boolean admitted = awaitAdmissionOrConflict("other");
            cluster.getNode("other").close();
            assertThat(admitted).isFalse();
        }
    }

    @Test
    void secondZooKeeperIsReportedAndServesOnlyAfterFirstClusterStops() throws IOException {
        List<Route> routes = cluster.getTopology().getRoutesList();
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", cluster.getStore(), ensemble);
            awaitConflict("other", "through its node node-0");
            awaitConflict("node-0", "through its node other");
            appendText("node-0", "B");
            assertThat(cluster.getTopology().getRoutesList()).isEqualTo(routes);

            cluster.getNode("node-0").close();

            assertThat(cluster.getNode("other").awaitAdmission(TIMEOUT.multipliedBy(2)))
                    .isTrue();
            assertThat(readText("other")).isEqualTo("AB");
            cluster.getNode("other").close();
        }
    }

    @Test
    void firstRequestOfABucketCommandIsRefusedDuringZooKeeperOutage() {
        var records = new EnsembleRecords(
                cluster.getStore(), UUID.fromString(cluster.getTopology().getClusterId()));
        Optional<EnsembleRecord> ownGrant = Optional.of(records.requireRecord(1));
        cluster.getZooKeeper().stopServer(0);

        records.createIfAbsent(2, new EnsembleRecord(7, /* granted= */ false, EnsembleRecord.COMMAND_NODE_ID));

        waitUntil("the request is refused", () -> records.readRecord(3).equals(ownGrant));
    }

    @Test
    void repeatedRequestIsRefusedDuringZooKeeperOutage() {
        var records = new EnsembleRecords(
                cluster.getStore(), UUID.fromString(cluster.getTopology().getClusterId()));
        Optional<EnsembleRecord> ownGrant = Optional.of(records.readRecord(1).orElseThrow());
        var request = new EnsembleRecord(7, /* granted= */ false, "other");
        records.createIfAbsent(2, request);
        waitUntil("the first request is refused", () -> records.readRecord(3).equals(ownGrant));

        cluster.getZooKeeper().stopServer(0);
        records.createIfAbsent(4, request);

        waitUntil("the second request is refused", () -> records.readRecord(5).equals(ownGrant));
    }

    @Test
    void grantToStoppedEnsembleIsReacquired() {
        var records = new EnsembleRecords(
                cluster.getStore(), UUID.fromString(cluster.getTopology().getClusterId()));

        records.createIfAbsent(2, new EnsembleRecord(7, /* granted= */ true, "other"));

        waitUntil("the cluster has the store again", () -> records.readRecord(4).equals(records.readRecord(1)));
        assertThat(cluster.getNode("node-0").getFailure()).isNotDone();
    }

    @Test
    void clusterThatMissedRequestStops() throws IOException {
        var release = new CompletableFuture<Boolean>();
        cluster.interceptCreates(key -> {
            if (key.startsWith(EnsembleRecords.KEY_PREFIX)) {
                release.join();
            }
        });
        try (var ensemble = new TestEnsemble(directory.resolve("second"), 1)) {
            cluster.startNode("other", cluster.getStore(), ensemble);
            appendText("other", "B");

            release.complete(true);

            assertThat(cluster.getNode("node-0").getFailure())
                    .succeedsWithin(TIMEOUT)
                    .isInstanceOf(IdentityConflictException.class);
            assertThat(readText("other")).isEqualTo("AB");
            cluster.getNode("other").close();
        }
    }

    private RestorableBucket restartWithUnreachableRestoredBucket() {
        cluster.getNode("node-0").close();
        var bucket = new RestorableBucket(new InMemoryObjectStore());
        cluster.addChunkBucket(bucket);
        restoreInPlace(bucket.objects, 1);
        bucket.reachable = false;
        cluster.startNode("node-0");
        assertThat(cluster.getNode("node-0").awaitAdmission(TIMEOUT)).isTrue();
        return bucket;
    }

    private static void restoreInPlace(InMemoryObjectStore bucket, long creationTimeMillis) {
        var restored = new InMemoryObjectStore(() -> creationTimeMillis);
        bucket.getObjects().forEach((key, content) -> restored.create(key, Unpooled.wrappedBuffer(content)));
        bucket.loadSnapshot(restored);
    }

    private void stopWithAssignmentOfFormat1() throws Exception {
        String path = "/epochstore/" + cluster.getTopology().getClusterId();
        cluster.getNode("node-0").drainAndClose();
        try (CuratorFramework curator = connectCurator(cluster.getZooKeeper())) {
            Assignment assignment =
                    Assignment.parseFrom(curator.getData().decompressed().forPath(path + "/assignment"));
            Assignment.Builder builder = assignment.toBuilder().clearStoreIdentity();
            builder.getContainersBuilderList()
                    .forEach(entry -> entry.getHintBuilder().clearAttemptId().clearSealed());
            curator.setData()
                    .compressed()
                    .forPath(path + "/assignment", builder.build().toByteArray());
            curator.delete().forPath(path + "/changes");
            curator.delete().deletingChildrenIfNeeded().forPath(path + "/positions");
        }
    }

    private static void copyPersistentZnodes(CuratorFramework source, CuratorFramework target, String path)
            throws Exception {
        var stat = new Stat();
        byte[] data = source.getData().storingStatIn(stat).forPath(path);
        if (stat.getEphemeralOwner() == 0) {
            target.create().forPath(path, data);
            for (String child : source.getChildren().forPath(path)) {
                copyPersistentZnodes(source, target, path + "/" + child);
            }
        }
    }

    private static CuratorFramework connectCurator(TestEnsemble ensemble) {
        CuratorFramework curator =
                CuratorFrameworkFactory.newClient(ensemble.getConnectString(), new RetryForever(100));
        curator.start();
        return curator;
    }

    private InMemoryObjectStore copyBucket() {
        var copy = new InMemoryObjectStore(System::currentTimeMillis);
        cluster.getStore().getObjects().forEach((key, content) -> copy.create(key, Unpooled.wrappedBuffer(content)));
        return copy;
    }

    /** Returns a copy at {@code endpoint} that preserves the creation times, as a disk snapshot does. */
    private ObjectStore replicateBucket(String endpoint) {
        var replica = new InMemoryObjectStore();
        replica.loadSnapshot(cluster.getStore());
        return exposeAtEndpoint(replica, endpoint);
    }

    private static ObjectStore exposeAtEndpoint(ObjectStore bucket, String endpoint) {
        return new ForwardingObjectStore(bucket) {
            @Override
            public String getEndpoint() {
                return endpoint;
            }

            @Override
            public String getUri() {
                return endpoint + super.getUri();
            }
        };
    }

    private void startNode(String nodeId, ObjectStore bucket, String bucketName) {
        ObjectStore namedBucket = new ForwardingObjectStore(bucket) {
            @Override
            public String getName() {
                return bucketName;
            }
        };
        cluster.startNode(nodeId, namedBucket, cluster.getZooKeeper());
    }

    /** Returns whether the node was admitted. */
    private boolean awaitAdmissionOrConflict(String nodeId) {
        Node node = cluster.getNode(nodeId);
        waitUntil(
                nodeId + " is admitted or reports a conflict",
                () -> node.awaitAdmission(Duration.ZERO)
                        || !callNode(nodeId, client -> client.getAdmin().getTopology())
                                .getStoreConflict()
                                .isEmpty());
        return node.awaitAdmission(Duration.ZERO);
    }

    /** Waits for a conflict that contains one of {@code expectedTexts}. */
    private void awaitConflict(String nodeId, String... expectedTexts) {
        waitUntil(nodeId + " reports a conflict", () -> {
            String conflict =
                    callNode(nodeId, client -> client.getAdmin().getTopology()).getStoreConflict();
            return Stream.of(expectedTexts).anyMatch(conflict::contains);
        });
    }

    /** Continues with the segment's new id, which the error for its previous one states. */
    private void acceptRestore(String nodeId) {
        waitUntil(nodeId + " confirms the acceptance", () -> tryAcceptRestore(nodeId));
        findNewSegmentId(nodeId);
    }

    /** Returns false if the outcome is unknown. On a busy machine, the client drops a node whose heartbeat is late. */
    private boolean tryAcceptRestore(String nodeId) {
        try {
            callNode(nodeId, client -> client.getAdmin().acceptRestore());
            return true;
        } catch (CompletionException failure) {
            assertThat(failure).hasCauseInstanceOf(OutcomeUnknownException.class);
            return false;
        }
    }

    private void findNewSegmentId(String nodeId) {
        assertThatThrownBy(() -> readText(nodeId))
                .cause()
                .isInstanceOfSatisfying(RequestRefusedException.class, refusal -> {
                    assertThat(refusal.getReason()).isEqualTo(ErrorReason.HISTORY_DIVERGED);
                    segmentId = refusal.getNewSegmentId().orElseThrow();
                });
    }

    private void appendText(String nodeId, String text) {
        callNode(nodeId, client -> client.openWriter(segmentId).join().append(text.getBytes(StandardCharsets.UTF_8)));
    }

    private String readText(String nodeId) {
        return callNode(nodeId, client -> client.read(segmentId, 0, 100)).toStringUtf8();
    }

    private <T> T callNode(String nodeId, Function<EpochstoreClient, CompletableFuture<T>> call) {
        try (EpochstoreClient client =
                EpochstoreClient.connect(cluster.getNode(nodeId).getAddress())) {
            return call.apply(client).join();
        }
    }

    /** Fails only reads while it is unreachable, since a node reads a bucket's identity before any other request. */
    private static final class RestorableBucket extends ForwardingObjectStore {
        final InMemoryObjectStore objects;
        volatile boolean reachable = true;

        RestorableBucket(InMemoryObjectStore objects) {
            super(objects);
            this.objects = objects;
        }

        boolean hasJournal() {
            return objects.getObjects().keySet().stream().anyMatch(key -> key.contains("/journal/"));
        }

        boolean hasHealthProbe() {
            return objects.exists(ProbeObjects.HEALTH_KEY);
        }

        @Override
        public Optional<ObjectContent> read(String key, ByteRange range) {
            if (!reachable) {
                throw new ObjectStoreException(ObjectStoreException.Kind.TRANSIENT, "injected failure of " + key);
            }
            return super.read(key, range);
        }
    }
}
