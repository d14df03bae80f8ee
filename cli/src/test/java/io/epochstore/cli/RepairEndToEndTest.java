package io.epochstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.knownbug.KnownBug;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.protocol.Routing;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The procedure of {@code docs/fsck.md}, beside a running node. */
@Timeout(120)
class RepairEndToEndTest {
    @Test
    void repairsAMissingChunk(@TempDir Path directory) throws InterruptedException, IOException {
        String input =
                Files.writeString(directory.resolve("input"), "0123456789").toString();
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                S3Stores stores = cluster.openStores()) {
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            String store = "--store=" + cluster.processes().getStoreUri();
            runCommand(0, "segment", "create", "truck", server);
            runCommand(0, "segment", "append", "truck", input, server);
            runCommand(0, "container", "collect", "--all", server);
            String key = parseJson(runCommand(0, "segment", "chunks", "truck", "--json", store))
                    .get("key")
                    .textValue();
            stores.getRetryingStore().delete(List.of(key));

            String loss = "'truck': offsets 0 to 10, with " + key;
            assertThat(runCommand(0, "repair", "--dry-run", store)).contains(loss, "Would repair 1 of 4 containers");
            assertThat(runCommand(ExitCodes.DATA_CORRUPTED, "fsck", store)).contains("MISSING " + key);
            verifyCheckByContainer(store, key, directory.resolve("state.json"));
            JsonNode summary = parseJson(runCommand(0, "repair", "--object", key, "--json", store));

            assertThat(summary.get("lostBytes").longValue()).isEqualTo(10);
            assertThat(summary.at("/repairs/0/lostRanges/0/key").textValue()).isEqualTo(key);
            assertThat(runCommand(0, "segment", "append", "truck", input, server))
                    .contains("at offset 10");
            assertThat(runCommand(0, "fsck", store)).contains(loss);
            assertThat(runCommand(0, "repair", "status", store)).startsWith("PINNED container");
            assertThat(runCommand(0, "repair", store)).startsWith("Repaired 0 of 4 containers");
            runCommand(ExitCodes.INVALID_INPUT, "repair", "--container=4", store);
            runCommand(ExitCodes.INVALID_INPUT, "repair", "--object=truck", store);
        }
    }

    @Test
    void auditLogHasARepair(@TempDir Path directory) throws InterruptedException, IOException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                S3Stores stores = cluster.openStores()) {
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            String store = "--store=" + cluster.processes().getStoreUri();
            runCommand(0, "segment", "create", "truck", server);
            String key = new EpochKey(Routing.getContainerOfName("truck", 4), Format.FIRST_EPOCH).format();
            stores.getRetryingStore().delete(List.of(key));

            assertThat(runCommand(0, "repair", store)).contains("Repaired 1 of 4 containers");
            runCommand(0, "segment", "seal", "truck", server);

            List<String> auditLines = new ArrayList<>();
            try (Stream<Path> logs = Files.list(cluster.processes().getLogDirectory())) {
                for (Path log : logs.toList()) {
                    auditLines.addAll(Files.readAllLines(log));
                }
            }
            auditLines.removeIf(line -> !line.contains(" AuditLog - "));
            assertThat(auditLines).anyMatch(line -> line.contains("method=SealSegment"));
            KnownBug.expectFailure(
                    "bug-audit-log-omits-store-commands",
                    () -> assertThat(auditLines)
                            .anySatisfy(line -> assertThat(line).containsIgnoringCase("repair")));
        }
    }

    @Test
    void recoversASegmentWhoseTablesAreLost(@TempDir Path directory) throws InterruptedException, IOException {
        String input =
                Files.writeString(directory.resolve("input"), "0123456789").toString();
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                S3Stores stores = cluster.openStores()) {
            String server = "--server=" + cluster.processes().getNodeAddresses().getFirst();
            String store = "--store=" + cluster.processes().getStoreUri();
            long segmentId = parseJson(runCommand(0, "segment", "create", "truck", "--json", server))
                    .get("segmentId")
                    .longValue();
            runCommand(0, "segment", "append", "truck", input, server);
            runCommand(0, "container", "collect", "--all", server);
            String prefix = ChunkKey.formatContainerPrefix(Routing.getContainerOfName("truck", 4));
            stores.getRetryingStore()
                    .delete(stores.getRetryingStore().list(prefix, null).objects().stream()
                            .map(ListPage.Entry::key)
                            .filter(key -> key.contains("/table/"))
                            .toList());

            assertThat(runCommand(0, "repair", store))
                    .contains(
                            "LOST+FOUND NO_SEGMENT stored id " + segmentId,
                            "10 bytes in lost+found; 1 containers may lack whole segments");
            runCommand(ExitCodes.FAILURE, "repair", "release", store);
            String file = runCommand(0, "repair", "export", "--output-directory=" + directory.resolve("found"), store)
                    .strip();
            assertThat(Path.of(file)).hasContent("0123456789");
            runCommand(ExitCodes.NOT_FOUND, "repair", "adopt", Long.toString(segmentId + Format.MAX_CONTAINERS), store);
            runCommand(ExitCodes.INVALID_INPUT, "repair", "--dry-run", "adopt", "--all", store);
            assertThat(runCommand(0, "repair", store, "adopt", Long.toString(segmentId)))
                    .contains("Adopted 1 segments");

            String name = parseJson(runCommand(0, "repair", "status", "--json", store))
                    .at("/suspendedSegments/0/name")
                    .textValue();
            assertThat(runCommand(0, "segment", "info", name, server)).contains("id=" + segmentId, "suspended=true");
            runCommand(ExitCodes.CONFLICT, "segment", "append", name, input, server);
            verifyRestoreRequiresReopen(name, cluster.processes().getStoreUri(), server);
            runCommand(ExitCodes.NOT_FOUND, "repair", "resolve", "--reopen", "truck", store);
            runCommand(ExitCodes.INVALID_INPUT, "repair", "resolve", name, store);
            assertThat(runCommand(0, "repair", "resolve", "--reopen", name, store))
                    .contains("RENEWED segment " + segmentId);

            assertThat(runCommand(0, "segment", "append", name, input, server)).contains("at offset 10");
            assertThat(runCommand(0, "repair", "release", store)).contains("Released 1 containers");
            assertThat(runCommand(0, "repair", "status", store)).startsWith("Nothing is suspended");
        }
    }

    @Test
    void replacesACorruptRetentionPauseWithAPause(@TempDir Path directory) throws InterruptedException, IOException {
        try (RunningCluster cluster = RunningCluster.start(directory, 1);
                S3Stores stores = cluster.openStores()) {
            String store = "--store=" + cluster.processes().getStoreUri();
            String key = "retention-pause/V1";
            stores.getRetryingStore().create(key, Unpooled.wrappedBuffer(new byte[64]));

            assertThat(runCommand(0, "repair", "--dry-run", store)).contains("CORRUPT " + key);
            assertThat(runCommand(ExitCodes.DATA_CORRUPTED, "fsck", store)).contains("CORRUPT " + key);
            assertThat(runCommand(0, "repair", "--object", key, store)).contains("UNCERTAIN retention");

            runCommand(0, "fsck", store);
            assertThat(runCommand(0, "inspect", "retention-pause/V2", store)).contains("paused: true");
        }
    }

    private static void verifyRestoreRequiresReopen(String suspendedName, String storeUri, String server) {
        String repository = "--repository=" + StoreUri.parse(storeUri).appendPrefix("backups/");
        runCommand(0, "backup", "create", repository, "--store=" + storeUri, server);
        String segment = "--segment=" + suspendedName;

        runCommand(ExitCodes.CONFLICT, "restore", repository, segment, "--as=copy", server);
        runCommand(ExitCodes.NOT_FOUND, "segment", "info", "copy", server);

        runCommand(0, "restore", repository, segment, "--as=copy", "--reopen", server);
        assertThat(runCommand(0, "segment", "info", "copy", server))
                .contains("length=10")
                .doesNotContain("suspended");
    }

    private static void verifyCheckByContainer(String store, String missingKey, Path stateFile) throws IOException {
        int damagedId = ChunkKey.parse(missingKey).orElseThrow().containerId();
        for (int firstId : List.of(0, 2)) {
            int exitCode = damagedId / 2 == firstId / 2 ? ExitCodes.DATA_CORRUPTED : 0;
            runCommand(
                    exitCode,
                    "fsck",
                    "--container=" + firstId + "-" + (firstId + 1),
                    "--state-file=" + stateFile,
                    "--max-connections=1",
                    store);
            assertThat(stateFile).doesNotExist();
        }
        runCommand(ExitCodes.INVALID_INPUT, "fsck", "--container=2-4", store);
        runCommand(ExitCodes.INVALID_INPUT, "fsck", "--max-connections=0", store);
        Files.writeString(stateFile, "notes");
        runCommand(ExitCodes.INVALID_INPUT, "fsck", "--state-file=" + stateFile, store);
        assertThat(stateFile).hasContent("notes");
    }

    private static JsonNode parseJson(String text) throws IOException {
        return new ObjectMapper().readTree(text);
    }

    static String runCommand(int expectedExitCode, String... arguments) {
        var output = new StringWriter();
        var error = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(error))
                .execute(arguments);
        assertThat(exitCode).as("%s%s", output, error).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
