package io.epochstore.cli;

import static io.epochstore.cli.RepairEndToEndTest.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.cli.output.ExitCodes;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.core.format.layout.GenerationRecords;
import io.epochstore.emulator.control.EmulatorClient;
import io.epochstore.emulator.control.FaultAction;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of {@code docs/buckets.md}, beside a running node. */
@Timeout(180)
class BucketEndToEndTest {
    @Test
    void addsAndReplacesALogBucket(@TempDir Path directory) throws InterruptedException, IOException {
        String input =
                Files.writeString(directory.resolve("input"), "0123456789").toString();
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                S3Stores stores = cluster.openStores()) {
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            StoreUri root = StoreUri.parse(cluster.processes().getStoreUri());
            String store = "--store=" + root;
            String first = root.appendPrefix("first/").toString();
            String second = root.appendPrefix("second/").toString();
            runCommand(0, "segment", "create", "truck", server);
            runCommand(0, "segment", "append", "truck", input, server);

            runCommand(ExitCodes.INVALID_INPUT, "bucket", "add", "--log", first, second, store);
            runCommand(0, "bucket", "add", "--log", first, store);
            assertThat(runCommand(0, "bucket", "replace", "1", second, store))
                    .containsPattern("1 +log +retired")
                    .containsPattern("2 +log +active");
            runCommand(ExitCodes.INVALID_INPUT, "bucket", "replace", "2", first, store);
            runCommand(0, "segment", "append", "truck", input, server);
            cluster.processes().killNodes();

            assertThat(stores.getRetryingStore().list("second/", null).objects())
                    .anyMatch(object -> object.key().matches(".*/log/O0\\.b2"));
            Path output = directory.resolve("output");
            runCommand(0, "export", "truck", "--output", output.toString(), store);
            assertThat(output).hasContent("0123456789".repeat(2));
            assertThat(runCommand(0, "inspect", "buckets/V3", store)).contains("RETIRED");
            assertThat(runCommand(0, "inspect", "buckets/copy/V3", store)).contains("RETIRED");
            GenerationRecords.listRecords(
                            stores.getRetryingStore(),
                            ClusterRecord.load(stores.getRetryingBuckets()).clusterId())
                    .raiseGeneration(1000);
            assertThat(runCommand(0, "inspect", "generation/V1000", store)).containsPattern("number\\W+1000");
            assertThat(runCommand(0, "bucket", "list", "--json", store)).contains("\"record\":3");
            runCommand(0, "fsck", store);
        }
    }

    @Test
    void exportNamesTheUnusableMajorityOfTheLogBuckets(@TempDir Path directory) throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                S3Stores stores = cluster.openStores()) {
            StoreUri root = StoreUri.parse(cluster.processes().getStoreUri());
            String store = "--store=" + root;
            cluster.processes().killNodes();
            runCommand(
                    0,
                    "bucket",
                    "add",
                    "--log",
                    root.appendPrefix("a/").toString(),
                    root.appendPrefix("b/").toString(),
                    root.appendPrefix("c/").toString(),
                    store);
            cluster.processes().startNodes();
            runCommand(
                    0,
                    "segment",
                    "create",
                    "truck",
                    "--server=" + cluster.processes().getNodeAddresses().getFirst());
            cluster.processes().killNodes();
            stores.getRetryingStore().delete(List.of("a/cluster", "b/cluster"));

            var error = new StringWriter();
            int exitCode = Main.createCommandLine()
                    .setErr(new PrintWriter(error, /* autoFlush= */ true))
                    .execute("export", "truck", store);

            assertThat(exitCode).isEqualTo(ExitCodes.FAILURE);
            assertThat(error.toString()).contains("needs a majority of the buckets", "[1, 2] are unreachable");
        }
    }

    @Test
    void collectionNamesTheUnreachableBucketForWhichItWaits(@TempDir Path directory) throws InterruptedException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                var emulator = new EmulatorClient(
                        cluster.processes().getEmulatorEndpoint().orElseThrow())) {
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            runCommand(0, "segment", "create", "truck", server);
            emulator.addFault(FaultRule.of(new FaultAction.Fail(500)));

            var error = new StringWriter();
            CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                    () -> Main.createCommandLine()
                            .setOut(new PrintWriter(new StringWriter()))
                            .setErr(new PrintWriter(error, /* autoFlush= */ true))
                            .execute("container", "collect", "--all", server),
                    Thread::startVirtualThread);
            RunningCluster.waitUntil(
                    () -> exitCode.isDone() || !error.toString().isEmpty());
            assertThat(error.toString()).contains("Waiting for bucket 0, which is unreachable from node-");

            emulator.clearFaults();
            assertThat(exitCode.join()).isZero();
        }
    }
}
