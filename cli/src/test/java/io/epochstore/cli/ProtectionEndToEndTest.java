package io.epochstore.cli;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstore.cli.RepairEndToEndTest.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.AttributeUpdate;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.OffsetRange;
import io.epochstore.client.RecoverableSegment;
import io.epochstore.client.RemovalClient;
import io.epochstore.client.RetentionPolicy;
import io.epochstore.client.SegmentImport;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentSelector;
import io.epochstore.client.SegmentWriter;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.localcluster.LocalNode;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ChangeRulesRequest;
import io.epochstore.protocol.v1.ImportMetadataRequest;
import io.epochstore.protocol.v1.ProtectionServiceGrpc;
import io.epochstore.protocol.v1.RuleKey;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of {@code docs/data-protection.md}, with real processes. */
@Timeout(180)
class ProtectionEndToEndTest {
    @Test
    void holdIsSetDuringAKillAndSurvivesARestore(@TempDir Path directory) throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 2)) {
            LocalCluster processes = cluster.processes();
            String server = "--server=" + String.join(",", processes.getNodeAddresses());
            StoreUri root = StoreUri.parse(processes.getStoreUri());
            String repository = "--repository=" + root.appendPrefix("backups/");
            runCommand(0, "defaults", "set", "trucks/", "--max-size=1000", server);
            runCommand(0, "segment", "create", "trucks/0", server);
            SegmentInfo first = cluster.client().getSegmentInfo("trucks/0").join();
            assertThat(first.retention()).isEqualTo(RetentionPolicy.ofMaxSize(1000));

            try (SegmentWriter writer = cluster.client()
                    .openWriter(
                            cluster.client().createSegment("trucks/old").join().segmentId())
                    .join()) {
                writer.append("old bytes".getBytes(UTF_8)).join();
            }
            runCommand(0, "segment", "delete", "trucks/old", server);

            cluster.getOwner(first.segmentId()).kill();
            assertThat(runCommand(0, "hold", "set", "case-1", "--prefix=trucks/", "--segment=misspelled", server))
                    .contains("'trucks/'. Existing segments: 1", "'misspelled'. Existing segments: 0");
            for (int index = 1; index <= 8; index++) {
                cluster.client().createSegment("trucks/" + index).join();
                runCommand(ExitCodes.CONFLICT, "segment", "delete", "trucks/" + index, server);
            }
            runCommand(0, "backup", "create", repository, "--store=" + root, server);

            processes.killNodes();
            runCommand(0, "restore", repository, "--store=" + root.appendPrefix("restored/"));
            processes.getZooKeeper().restartEmpty();
            processes.setNodeStoreUri(root.appendPrefix("restored/").toString());
            processes.startNodes();
            runCommand(ExitCodes.CONFLICT, "segment", "delete", "trucks/0", server);
            assertThat(runCommand(0, "hold", "list", server)).contains("prefix 'trucks/'", "in force");

            assertThat(runCommand(0, "segment", "recoverable", server)).contains("held");
            assertThat(runCommand(0, "segment", "recover", "trucks/old", server))
                    .contains("offsets 0 to 9");

            releaseInOneContainer(processes);
            runCommand(ExitCodes.CONFLICT, "hold", "list", server);
            runCommand(ExitCodes.NOT_FOUND, "hold", "release", "case-1", "--prefix=trucks", server);
            runCommand(0, "hold", "release", "case-1", server);
            assertThat(runCommand(0, "hold", "list", "--json", server)).isEqualToIgnoringNewLines("{\"holds\":[]}");
            runCommand(0, "segment", "delete", "trucks/0", server);
            runCommand(0, "defaults", "clear", "trucks/", server);
            runCommand(ExitCodes.NOT_FOUND, "defaults", "clear", "trucks/", server);
        }
    }

    @Test
    void removalsAreUndoneAndErasedDuringKills(@TempDir Path directory) throws InterruptedException, IOException {
        byte[] bytes = RunningCluster.createRandomBytes(20_000_000);
        String input = Files.write(directory.resolve("input"), bytes).toString();
        try (RunningCluster cluster = RunningCluster.start(directory, 3)) {
            EpochstoreClient client = cluster.client();
            String server = "--server=" + String.join(",", cluster.processes().getNodeAddresses());
            StoreUri root = StoreUri.parse(cluster.processes().getStoreUri());
            String repository = "--repository=" + root.appendPrefix("backups/");
            long deletedId = client.createSegment("acme/deleted").join().segmentId();
            long truncatedId = client.createSegment("acme/truncated").join().segmentId();
            runCommand(0, "segment", "append", "acme/deleted", input, server);
            runCommand(0, "segment", "append", "acme/truncated", input, "--event-time=2027-01-01T00:00:00Z", server);
            client.updateAttributes(deletedId, new AttributeUpdate().put(1, 2, ByteString.copyFromUtf8("value")))
                    .join();
            runCommand(0, "segment", "delete", "acme/deleted", server);
            runCommand(0, "segment", "truncate", "acme/truncated", "1000", server);

            assertThat(runCommand(0, "segment", "recoverable", server)).contains("deletion", "truncation");
            assertThat(runCommand(0, "gc", "status", "--json", server)).contains("\"recoverableBytes\":20001000");
            assertThat(runCommand(0, "segment", "usage", "--json", server))
                    .contains(
                            "\"prefix\":\"acme/\",\"segmentCount\":1,\"retainedBytes\":19999000,\"recoverableBytes\":20001000");

            RecoverableSegment deleted = client.getRemovals()
                    .listRecoverable(SegmentSelector.ofName("acme/deleted"))
                    .getFirst();
            var copiedBytes = new AtomicLong();
            assertThatThrownBy(() -> client.getRemovals()
                            .recoverSegment(
                                    deleted,
                                    "acme/deleted",
                                    false,
                                    byteCount ->
                                            checkState(copiedBytes.addAndGet(byteCount) < 10_000_000, "interrupted")))
                    .hasMessage("interrupted");
            cluster.getOwner(deletedId).kill();
            runCommand(0, "segment", "recover", "acme/deleted", server);
            runCommand(0, "segment", "recover", "acme/deleted", server);
            long copyId = client.getSegmentInfo("acme/deleted").join().segmentId();
            assertThat(client.read(copyId, 0, 2 * bytes.length).join().toByteArray())
                    .isEqualTo(bytes);
            assertThat(client.getAttribute(copyId, 1, 2).join()).contains(ByteString.copyFromUtf8("value"));

            runCommand(ExitCodes.NOT_FOUND, "segment", "recover", "acme/other", server);
            runCommand(ExitCodes.INVALID_INPUT, "segment", "recover", "acme/truncated", server);
            runCommand(ExitCodes.CONFLICT, "segment", "recover", "acme/truncated", "--as=acme/deleted", server);
            runCommand(0, "segment", "recover", "--prefix=acme/t", "--suffix=.head", "--removed-only", server);
            long headId = client.getSegmentInfo("acme/truncated.head").join().segmentId();
            assertThat(client.read(headId, 0, 2000).join().toByteArray()).isEqualTo(Arrays.copyOf(bytes, 1000));
            assertThat(client.findEventTimeRange(headId, Instant.EPOCH, Instant.parse("2028-01-01T00:00:00Z"))
                            .join())
                    .isEqualTo(new OffsetRange(0, 1000));

            runCommand(0, "backup", "create", repository, "--store=" + root, server);
            runCommand(0, "hold", "set", "case", "--segment=acme/truncated", server);
            runCommand(ExitCodes.CONFLICT, "segment", "erase", "--prefix=acme/", "--yes", server);
            runCommand(0, "hold", "release", "case", server);
            runCommand(ExitCodes.INVALID_INPUT, "segment", "erase", "--prefix=acme/", server);
            assertThat(runCommand(0, "segment", "erase", "--prefix=acme/", "--dry-run", server))
                    .contains("Would erase 4 segments");
            assertThat(findKeysWith(cluster, "acme/")).isNotEmpty();

            RemovalClient.ErasurePlan plan =
                    client.getRemovals().planErasure(List.of(SegmentSelector.ofPrefix("acme/")));
            LocalNode owner = cluster.getOwner(truncatedId);
            CompletableFuture<Void> erasure = CompletableFuture.runAsync(
                    () -> client.getRemovals().eraseSegments(plan, () -> {}), Thread::startVirtualThread);
            RunningCluster.waitUntil(
                    () -> client.listSegments("acme/").findAny().isEmpty());
            owner.kill();
            erasure.join();

            assertThat(findKeysWith(cluster, "acme/")).isEmpty();
            assertThat(findKeysWith(cluster, new String(bytes, 500, 32, StandardCharsets.ISO_8859_1)))
                    .isEmpty();
            assertThat(runCommand(0, "segment", "erase", "acme/deleted", repository, server))
                    .contains("backups [1] hold the segments, and backups [] may hold remnants");

            StoreUri repositoryUri = StoreUri.parse(repository.substring(repository.indexOf('=') + 1));
            Environment environment = SystemEnvironment.create();
            try (S3Stores stores =
                    S3Stores.open(List.of(repositoryUri), environment, ByteBufAllocator.DEFAULT, "test")) {
                var _ = Repository.open(stores.getRetryingBuckets().getFirst(), environment)
                        .orElseThrow()
                        .updateCatalog(catalog -> Optional.of(catalog.addAttempt()));
            }
            assertThat(runCommand(0, "segment", "erase", "acme/deleted", repository, server))
                    .contains("backups [2] may hold remnants", "Backup 2 is running or was interrupted");
        }
    }

    @Test
    void recoveryChoosesTheSegmentWithTheHistoryAndKeepsItsWriters(@TempDir Path directory)
            throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            EpochstoreClient client = cluster.client();
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            var writerId = new UUID(1, 2);
            long historyId = createAndDelete(client, writerId, "history");
            client.deleteSegment(client.createSegment("trucks/17").join().segmentId())
                    .join();
            var abandonedId = new UUID(3, 4);
            long abandonedSegmentId = new SegmentImport(client, abandonedId)
                    .begin("trucks/17", 0)
                    .join()
                    .segmentId();
            try (SegmentWriter writer =
                    client.openWriter(abandonedSegmentId, abandonedId).join()) {
                writer.append("hist".getBytes(UTF_8)).join();
            }
            runCommand(ExitCodes.CONFLICT, "segment", "retention", "trucks/17", "--keep-all", server);
            client.deleteSegment(abandonedSegmentId).join();

            // The second round finds the first copy too, which supersedes its source.
            for (int round = 0; round < 2; round++) {
                assertThat(runCommand(0, "segment", "recover", "--prefix=trucks/", server))
                        .contains("offsets 0 to 7");
                long copyId = client.getSegmentInfo("trucks/17").join().segmentId();
                try (SegmentWriter writer = client.openWriter(copyId, writerId).join()) {
                    assertThat(writer.getLastSequenceAtOpen()).isEqualTo(1);
                    if (round == 1) {
                        writer.append("more".getBytes(UTF_8)).join();
                    }
                }
                assertThat(runCommand(0, "segment", "recover", "trucks/17", server))
                        .contains("offsets 0 to 7");
                client.deleteSegment(copyId).join();
            }

            createAndDelete(client, writerId, "new");
            runCommand(ExitCodes.CONFLICT, "segment", "recover", "--prefix=trucks/", server);
            runCommand(ExitCodes.CONFLICT, "segment", "recover", "trucks/17", server);
            runCommand(
                    ExitCodes.NOT_FOUND,
                    "segment",
                    "recover",
                    "--prefix=trucks/",
                    "--id=" + historyId,
                    "--id=1",
                    server);
            assertThat(client.listSegments("trucks/")).isEmpty();
            assertThat(runCommand(0, "segment", "recover", "--prefix=trucks/", "--id=" + historyId, server))
                    .contains("offsets 0 to 7");
        }
    }

    @Test
    void shortenedCopyThatHasGrownIsNoCompleteRecovery(@TempDir Path directory) throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            EpochstoreClient client = cluster.client();
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            createAndDelete(client, new UUID(1, 2), "history");
            runCommand(0, "segment", "recover", "trucks/17", "--length=2", server);
            long copyId = client.getSegmentInfo("trucks/17").join().segmentId();
            try (SegmentWriter writer = client.openWriter(copyId).join()) {
                writer.append("other bytes".getBytes(UTF_8)).join();
            }

            runCommand(0, "segment", "recover", "trucks/17", "--length=2", server);
            runCommand(ExitCodes.CONFLICT, "segment", "recover", "trucks/17", server);
            client.deleteSegment(copyId).join();
            runCommand(ExitCodes.CONFLICT, "segment", "recover", "trucks/17", server);
        }
    }

    @Test
    void copyWhoseOwnAppendsEndLikeItsGrownSourceIsNoCompleteRecovery(@TempDir Path directory)
            throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            EpochstoreClient client = cluster.client();
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            BiConsumer<String, String> appendText = (name, text) -> {
                long segmentId = client.getSegmentInfo(name).join().segmentId();
                try (SegmentWriter writer = client.openWriter(segmentId).join()) {
                    writer.append(text.getBytes(UTF_8)).join();
                }
            };
            long sourceId = client.createSegment("source").join().segmentId();
            appendText.accept("source", "history");
            client.truncateSegment(sourceId, 1).join();
            String[] recover = {"segment", "recover", "source", "--as=copy", server};
            runCommand(0, recover);
            String padding = " ".repeat(3 << 20);
            appendText.accept("source", padding);
            appendText.accept("copy", padding);
            runCommand(0, recover);

            appendText.accept("source", "a" + padding);
            appendText.accept("copy", "b" + padding);

            runCommand(ExitCodes.CONFLICT, recover);
        }
    }

    @Test
    void unfinishedCopyIsContinuedWithoutStaleAttributesAndRestoredOnlyOnRequest(@TempDir Path directory)
            throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            EpochstoreClient client = cluster.client();
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            long sourceId = client.createSegment("source").join().segmentId();
            try (SegmentWriter writer = client.openWriter(sourceId).join()) {
                writer.append("history".getBytes(UTF_8)).join();
            }
            ByteString value = ByteString.copyFromUtf8("value");
            client.updateAttributes(
                            sourceId, new AttributeUpdate().put(1, -1, value).put(1, 1, value))
                    .join();
            client.truncateSegment(sourceId, 1).join();
            // What a first run leaves, if the source had further attributes at that time.
            var firstRun = new SegmentImport(
                    client,
                    UUID.nameUUIDFromBytes(
                            "[%s, 0, 0, false]".formatted(sourceId).getBytes(UTF_8)));
            long copyId = firstRun.begin("copy", 0).join().segmentId();
            try (SegmentWriter writer =
                    client.openWriter(copyId, firstRun.importId()).join()) {
                writer.append("hist".getBytes(UTF_8)).join();
            }
            ImportMetadataRequest.Builder request =
                    ImportMetadataRequest.newBuilder().setSegmentId(copyId);
            for (int index = -2; index <= 2; index++) {
                request.addAttributesBuilder()
                        .setNamespaceId(1)
                        .setIndex(index)
                        .setValue(value)
                        .setExpiryOffset(Long.MAX_VALUE);
            }
            firstRun.importMetadata(request).join();
            StoreUri root = StoreUri.parse(cluster.processes().getStoreUri());
            String repository = "--repository=" + root.appendPrefix("backups/");
            runCommand(0, "backup", "create", repository, "--store=" + root, server);

            runCommand(0, "segment", "recover", "source", "--as=copy", server);

            for (int index = -2; index <= 2; index++) {
                assertThat(client.getAttribute(copyId, 1, index).join())
                        .isEqualTo(client.getAttribute(sourceId, 1, index).join());
            }
            for (String option : List.of("--json", "--keep-all")) {
                runCommand(
                        ExitCodes.CONFLICT, "restore", repository, "--segment=copy", "--as=restored", option, server);
            }
            assertThat(runCommand(0, "restore", repository, "--segment=copy", "--as=restored", "--reopen", server))
                    .contains("offsets 0 to 4");

            for (long segmentId : List.of(sourceId, copyId)) {
                runCommand(0, "segment", "recover", "source", "--as=copy", server);
                try (SegmentWriter writer = client.openWriter(segmentId).join()) {
                    writer.append((segmentId == copyId ? "a" : "b").getBytes(UTF_8))
                            .join();
                }
            }
            runCommand(ExitCodes.CONFLICT, "segment", "recover", "source", "--as=copy", server);
        }
    }

    private static long createAndDelete(EpochstoreClient client, UUID writerId, String text) {
        long segmentId = client.createSegment("trucks/17").join().segmentId();
        try (SegmentWriter writer = client.openWriter(segmentId, writerId).join()) {
            writer.append(text.getBytes(UTF_8)).join();
        }
        client.deleteSegment(segmentId).join();
        return segmentId;
    }

    @Test
    void gcStatusPrintsAllContainersWhileTheTablesOfOneAreUnreadable(@TempDir Path directory)
            throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                var emulator = new EmulatorClient(
                        cluster.processes().getEmulatorEndpoint().orElseThrow())) {
            long segmentId = cluster.client().createSegment("trucks/1").join().segmentId();
            int containerId = Routing.getContainerOfSegment(segmentId);
            cluster.client().getAdmin().compactContainer(containerId).join();
            cluster.processes().killNodes();
            emulator.addFault(FaultRule.of(new FaultAction.Hold()).withKeyPattern("c" + containerId + "/E1/table/"));
            cluster.processes().startNodes();
            cluster.waitUntilHealthy();

            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            String output = runCommand(ExitCodes.UNAVAILABLE, "gc", "status", "--json", "--timeout=5s", server);

            assertThat(output).contains("\"unmeasuredContainerIds\":[" + containerId + "]");
            for (int id = 0; id < RunningCluster.CONTAINER_COUNT; id++) {
                assertThat(output).contains("\"containerId\":" + id);
            }

            var error = new StringWriter();
            CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                    () -> Main.createCommandLine()
                            .setOut(new PrintWriter(new StringWriter()))
                            .setErr(new PrintWriter(error))
                            .execute("gc", "status", "--timeout=10m", server),
                    Thread::startVirtualThread);
            RunningCluster.waitUntil(() -> error.toString().startsWith("Retention is paused in 0 of "));
            assertThat(exitCode).isNotDone();
            emulator.clearFaults();
            assertThat(exitCode.join()).isZero();
        }
    }

    /** Searches the raw objects of all containers. The test's payload is incompressible. */
    private static List<String> findKeysWith(RunningCluster cluster, String text) {
        try (S3Stores stores = cluster.openStores()) {
            ObjectStore store = stores.getRetryingStore();
            return KeyListing.streamKeys(store, "c")
                    .filter(key -> store.readBytes(key, ByteRange.all())
                            .filter(object -> new String(object, StandardCharsets.ISO_8859_1).contains(text))
                            .isPresent())
                    .toList();
        }
    }

    /** Leaves what an interrupted release leaves. */
    private static void releaseInOneContainer(LocalCluster processes) {
        ChangeRulesRequest request = ChangeRulesRequest.newBuilder()
                .addRemovedKeys(RuleKey.newBuilder()
                        .setHoldName("case-1")
                        .setName("trucks/")
                        .setIsPrefix(true))
                .build();
        for (String address : processes.getNodeAddresses()) {
            ManagedChannel channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
                    .build();
            var _ = ProtectionServiceGrpc.newBlockingStub(channel)
                    .withWaitForReady()
                    .changeRules(request);
            channel.shutdownNow();
        }
    }
}
