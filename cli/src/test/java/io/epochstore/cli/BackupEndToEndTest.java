package io.epochstore.cli;

import static io.epochstore.cli.RepairEndToEndTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.AttributeUpdate;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.SegmentInfo;
import io.epochstore.core.format.layout.KeyListing;
import io.epochstore.localcluster.LocalCluster;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of {@code docs/backup.md}, with real processes. */
@Timeout(180)
class BackupEndToEndTest {
    @Test
    void backsUpVerifiesPrunesAndRestores(@TempDir Path directory) throws InterruptedException, IOException {
        byte[] bytes = RunningCluster.createRandomBytes(9_000_000);
        String input = Files.write(directory.resolve("input"), bytes).toString();
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            LocalCluster processes = cluster.processes();
            String server = "--server=" + processes.getNodeAddresses().getFirst();
            StoreUri root = StoreUri.parse(processes.getStoreUri());
            String store = "--store=" + root;
            String repository = "--repository=" + root.appendPrefix("backups/");
            runCommand(0, "bucket", "add", "--log", root.appendPrefix("log/").toString(), store);
            runCommand(0, "bucket", "add", root.appendPrefix("added/").toString(), store);
            runCommand(0, "segment", "create", "taken", server);
            runCommand(0, "segment", "create", "truck", server);
            runCommand(0, "segment", "append", "truck", input, server);

            runCommand(ExitCodes.NOT_FOUND, "backup", "list", repository);
            runCommand(ExitCodes.INVALID_INPUT, "backup", "create", "--repository=" + root, store, server);
            verifyArchivingBucketIsRefused(store, server);
            assertThat(runCommand(0, "backup", "create", repository, store, server))
                    .startsWith("Created backup 1 ");
            runCommand(0, "container", "compact", "--all", server);
            long originalId = cluster.client().getSegmentInfo("truck").join().segmentId();
            for (int namespace = 0; namespace < 20; namespace++) {
                var update = new AttributeUpdate();
                for (int index = 0; index < 128; index++) {
                    update.put(namespace, index, ByteString.copyFromUtf8("value-" + index));
                }
                cluster.client().updateAttributes(originalId, update).join();
            }
            runCommand(0, "segment", "append", "truck", input, server);
            runCommand(0, "segment", "truncate", "truck", "5", server);
            assertThat(runCommand(0, "backup", "create", repository, store, server, "--json"))
                    .contains("\"backupId\":2");
            assertThat(runCommand(0, "pin", "list", server, "--json")).isEqualToIgnoringNewLines("{\"pins\":[]}");
            runCommand(0, "segment", "delete", "truck", server);

            runCommand(ExitCodes.INVALID_INPUT, "backup", "prune", repository);
            assertThat(runCommand(0, "backup", "prune", "--keep-within=1h", repository))
                    .contains("[]");
            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", repository))
                    .contains("[1]");
            runCommand(ExitCodes.NOT_FOUND, "backup", "verify", "--backup=1", repository);
            assertThat(runCommand(0, "backup", "verify", repository, store)).contains("2 segments with 18.0 MB");
            assertThat(runCommand(0, "backup", "list", repository, "--segments=tr"))
                    .isEqualToIgnoringNewLines("truck\t5\t18000000");

            runCommand(ExitCodes.NOT_FOUND, "restore", repository, "--segment=absent", server);
            runCommand(0, "restore", repository, "--segment=truck", "--as=copy", server);
            assertThat(runCommand(0, "restore", repository, "--segment=truck", "--as=copy", server))
                    .startsWith("An earlier run");
            runCommand(ExitCodes.CONFLICT, "restore", repository, "--segment=truck", "--segment=taken", server);
            runCommand(ExitCodes.NOT_FOUND, "segment", "info", "truck", server);
            long copyId = cluster.client().getSegmentInfo("copy").join().segmentId();
            assertThat(cluster.client().read(copyId, 5, 3 * bytes.length).join().toByteArray())
                    .isEqualTo(Bytes.concat(Arrays.copyOfRange(bytes, 5, bytes.length), bytes));
            assertThat(cluster.client().getAttribute(copyId, 19, 0).join())
                    .contains(ByteString.copyFromUtf8("value-0"));

            runCommand(ExitCodes.CONFLICT, "segment", "erase", "truck", "--dry-run", server);

            processes.killNodes();
            StoreUri target = root.appendPrefix("restored/");
            String[] restore = {
                "restore",
                repository,
                "--store=" + target,
                "--added-store=" + root.appendPrefix("restored-added/"),
                "--log-store=" + root.appendPrefix("restored-log/")
            };
            runCommand(ExitCodes.INVALID_INPUT, "restore", repository, "--store=" + target);
            runCommand(ExitCodes.INVALID_INPUT, "restore", repository, store, restore[3]);
            assertThat(runCommand(0, restore)).startsWith("Restored backup 2 ");
            runCommand(ExitCodes.CONFLICT, restore);
            runCommand(0, "fsck", "--store=" + target);
            processes.getZooKeeper().restartEmpty();
            processes.setNodeStoreUri(target.toString());
            processes.startNodes();

            runCommand(0, "segment", "append", "truck", input, server);
            try (EpochstoreClient client = EpochstoreClient.connect(new ClientConfig(processes.getNodeAddresses()))) {
                SegmentInfo segment = client.getSegmentInfo("truck").join();
                assertThat(segment.startOffset()).isEqualTo(5);
                assertThat(client.read(segment.segmentId(), 5, 3 * bytes.length)
                                .join()
                                .toByteArray())
                        .isEqualTo(Bytes.concat(Arrays.copyOfRange(bytes, 5, bytes.length), bytes, bytes));
                assertThat(client.getAdmin().getTopology().join().getRetentionPaused())
                        .isTrue();
            }
            runCommand(ExitCodes.CONFLICT, "backup", "create", repository, "--store=" + target, server);
            assertThat(runCommand(0, "backup", "create", "--take-over", repository, "--store=" + target, server))
                    .startsWith("Created backup 3 ");
            runCommand(0, "backup", "verify", repository);
            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", repository))
                    .contains("Dropped the backups []", "Backup 2 stays without --force");
            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", "--force", repository, "--json"))
                    .contains("\"droppedBackupIds\":[2]");

            CompletableFuture<String> follower = CompletableFuture.supplyAsync(
                    () -> runCommand(
                            ExitCodes.CONFLICT,
                            "backup",
                            "create",
                            "--follow",
                            "--interval=200ms",
                            repository,
                            "--store=" + target,
                            server),
                    Thread::startVirtualThread);
            RunningCluster.waitUntil(() -> follower.isDone()
                    || runCommand(0, "backup", "list", repository, "--json").matches("(?s).*\"backupId\":[4-9].*"));
            RunningCluster.waitUntil(() -> follower.isDone()
                    || runCommand(0, "cluster", "status", server).contains(", replica lag "));
            String promotedStore = runCommand(0, "restore", "--promote", "--backup=3", repository)
                    .replaceFirst("(?s).*the store (\\S+).*", "$1");
            assertThat(follower.join()).startsWith("Created backup 4 ");
            processes.killNodes();
            processes.getZooKeeper().restartEmpty();
            processes.setNodeStoreUri(promotedStore);
            processes.startNodes();
            assertThat(runCommand(0, "segment", "append", "truck", input, server))
                    .contains("at offset 27000000");
            runCommand(0, "pin", "release", "1", server);
            runCommand(0, "container", "audit", "--all", server);
            runCommand(0, "fsck", "--store=" + promotedStore);
        }
    }

    @Test
    void pruneAppliesAHoldThatFollowsTheLatestBackup(@TempDir Path directory) throws InterruptedException, IOException {
        String input = Files.writeString(directory.resolve("input"), "evidence").toString();
        try (RunningCluster cluster = RunningCluster.start(directory, 1)) {
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            StoreUri root = StoreUri.parse(cluster.processes().getStoreUri());
            String repository = "--repository=" + root.appendPrefix("backups/");
            runCommand(0, "segment", "create", "truck", server);
            runCommand(0, "segment", "append", "truck", input, server);
            runCommand(0, "backup", "create", repository, "--store=" + root, server);
            runCommand(0, "segment", "erase", "truck", "--yes", server);
            runCommand(0, "segment", "create", "van", server);
            runCommand(0, "segment", "append", "van", input, server);
            runCommand(0, "segment", "delete", "van", server);
            runCommand(0, "backup", "create", repository, "--store=" + root, server);

            String listed = runCommand(0, "backup", "list", "--segments=van", "--recoverable", repository)
                    .strip();
            assertThat(listed).startsWith("van\t0\t8\t");
            runCommand(ExitCodes.NOT_FOUND, "restore", "--segment=van", repository, server);
            runCommand(
                    0,
                    "restore",
                    "--segment=van",
                    "--recoverable=" + listed.substring(listed.lastIndexOf('\t') + 1),
                    repository,
                    server);
            assertThat(cluster.client().getSegmentInfo("van").join().length()).isEqualTo(8);

            runCommand(0, "hold", "set", "case", "--prefix=tru", server);

            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", repository))
                    .contains("Dropped the backups []", "under a legal hold");
            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", "--offline", "--dry-run", repository))
                    .contains("Would drop the backups [1]");
            runCommand(0, "hold", "release", "case", server);
            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", "--dry-run", repository))
                    .contains("Would drop the backups [1]");

            // The original stays readable, and lacks the hold of the restored cluster.
            StoreUri restored = root.appendPrefix("restored/");
            runCommand(0, "restore", repository, "--store=" + restored);
            cluster.processes().killNodes();
            cluster.processes().getZooKeeper().restartEmpty();
            cluster.processes().setNodeStoreUri(restored.toString());
            cluster.processes().startNodes();
            runCommand(0, "hold", "set", "case", "--prefix=tru", server);
            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", repository))
                    .contains("Dropped the backups []", "under a legal hold");

            cluster.processes().killNodes();
            try (S3Stores stores =
                    S3Stores.open(List.of(restored), SystemEnvironment.create(), ByteBufAllocator.DEFAULT, "test")) {
                ObjectStore bucket = stores.getRetryingBuckets().getFirst();
                KeyListing.streamKeys(bucket, "").toList().forEach(key -> bucket.delete(List.of(key)));
            }
            assertThat(runCommand(0, "backup", "prune", "--keep-last=1", repository))
                    .contains("Dropped the backups [1]");
        }
    }

    /** The bucket has no other request that succeeds, so only the rule explains the exit code. */
    private static void verifyArchivingBucketIsRefused(String store, String server) throws IOException {
        HttpServer bucket = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        bucket.createContext("/", exchange -> {
            try (exchange) {
                boolean readsRules = exchange.getRequestURI().toString().contains("?lifecycle");
                byte[] body = (readsRules
                                ? "<LifecycleConfiguration><Rule><ID>archive</ID><Status>Enabled</Status><Transition><Days>30</Days>"
                                        + "<StorageClass>DEEP_ARCHIVE</StorageClass></Transition></Rule></LifecycleConfiguration>"
                                : "<Error><Code>InternalError</Code></Error>")
                        .getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(readsRules ? 200 : 500, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        bucket.start();
        try {
            String repository = "--repository=s3://archive?region=us-east-1&endpoint=http://127.0.0.1:"
                    + bucket.getAddress().getPort();
            runCommand(ExitCodes.INVALID_INPUT, "backup", "create", repository, store, server);
        } finally {
            bucket.stop(0);
        }
    }
}
