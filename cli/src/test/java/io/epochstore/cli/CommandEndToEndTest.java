package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.SegmentInfo;
import io.epochstore.core.format.layout.ClusterRecord;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.protocol.ProtocolLimits;
import io.epochstore.protocol.Routing;
import io.epochstore.protocol.v1.ErrorReason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.SequenceInputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client commands, run in this JVM against real processes. */
@Timeout(90)
class CommandEndToEndTest {
    private static RunningCluster cluster;

    private final String name = "@camión/" + UUID.randomUUID();

    @BeforeAll
    @Timeout(90)
    static void startCluster(@TempDir Path directory) throws InterruptedException {
        cluster = RunningCluster.start(directory, 2);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createSegment() {
        assertThat(runCommand("segment", "create", name, "--max-age", "2D").getText())
                .contains(name, "maxAgeMillis=172800000");
        assertThat(runWithInput("0123456789".getBytes(UTF_8), "segment", "append", name)
                        .getText())
                .contains("10 bytes at offset 0");
    }

    @Test
    void resumedAppendVerifiesTheStoredPrefix(@TempDir Path directory) throws IOException {
        String file = Files.writeString(directory.resolve("input"), "456789abc").toString();

        assertThat(runCommand("segment", "append", name, file, "--resume").exitCode())
                .isEqualTo(4);
        assertThat(runCommand("segment", "append", name, file, "--resume", "--expected-offset=11")
                        .exitCode())
                .isEqualTo(4);
        assertThat(runCommand("segment", "append", name, file, "--resume", "--expected-offset=4")
                        .getText())
                .contains("3 bytes at offset 10");
        assertThat(runCommand("segment", "append", name, file, "--resume", "--expected-offset=4")
                        .getText())
                .contains("Appended 0 bytes");
        Files.writeString(Path.of(file), "456");
        assertThat(runCommand("segment", "append", name, file, "--resume", "--expected-offset=4")
                        .exitCode())
                .isEqualTo(4);
        assertThat(runCommand("segment", "read", name).getText()).isEqualTo("0123456789abc");
    }

    @Test
    void appendsAndReadsBinaryFile(@TempDir Path directory) throws IOException {
        byte[] content = RunningCluster.createRandomBytes(20 << 20);
        Path file = Files.write(directory.resolve("input"), content);

        JsonNode summary = runCommand("segment", "append", name, file.toString(), "--expected-offset", "10", "--json")
                .getJson();

        assertThat(summary.get("offset").longValue()).isEqualTo(10);
        assertThat(summary.get("appendedBytes").longValue()).isEqualTo(content.length);
        assertThat(Arrays.mismatch(
                        runCommand("segment", "read", name, "--offset", "10")
                                .output()
                                .toByteArray(),
                        content))
                .isEqualTo(-1);
        for (String time : List.of(
                "2020-01-01T00:00:00Z", "2020-01-01T00:00Z", "2020-01-01T24:00:00Z", "2020-01-01T00:00:00,5+01:00")) {
            assertThat(runCommand("segment", "read", name, "--since", time, "--length", "3")
                            .getText())
                    .isEqualTo("012");
        }
        assertThat(runCommand("segment", "append", name).getText()).contains("Appended 0 bytes");
    }

    @Test
    void readsAnIntervalOfEventTimes() throws Exception {
        for (String year : List.of("2019", "2020", "2021")) {
            runMain(
                    year.getBytes(UTF_8),
                    "segment",
                    "append",
                    name,
                    "--event-time",
                    year + "-06-01T00:00Z",
                    "--server",
                    getOwnerAddress());
        }

        assertThat(runCommand("segment", "read", name, "--since", "2020-06-01T00:00Z", "--until", "2021-06-01T00:00Z")
                        .getText())
                .isEqualTo("2020");
        assertThat(runCommand("segment", "read", name, "--since", "2020-01-01T00:00Z", "--event-time")
                        .getText())
                .isEqualTo("20202021");
        assertThat(runCommand("segment", "read", name, "--until", "2020-01-01T00:00Z")
                        .getText())
                .isEqualTo("01234567892019");
        assertThat(runCommand("segment", "read", name, "--offset", "12", "--until", "2019-01-01T00:00Z")
                        .getText())
                .isEmpty();
    }

    @Test
    void readWithoutAnOffsetSkipsBytesThatAreTruncatedAfterItsLookup() throws Exception {
        long segmentId = cluster.client().getSegmentInfo(name).join().segmentId();
        try (var interceptor = new InterceptingNode(
                getOwnerAddress(),
                () -> cluster.client().truncateSegment(segmentId, 4).join())) {
            assertThat(runMain(new byte[0], "segment", "read", name, "--server", interceptor.getAddress())
                            .getText())
                    .isEqualTo("456789");
        }
    }

    @Test
    void tailSinceATimeSkipsBytesThatAreTruncatedAfterItsLookup() throws Exception {
        long segmentId = cluster.client().getSegmentInfo(name).join().segmentId();
        cluster.client().sealSegment(segmentId).join();
        var startOffset = new AtomicLong();
        try (var interceptor = new InterceptingNode(
                getOwnerAddress(),
                () -> cluster.client()
                        .truncateSegment(segmentId, startOffset.incrementAndGet())
                        .join())) {
            String output = runMain(
                            new byte[0],
                            "segment",
                            "tail",
                            name,
                            "--since=2000-01-01T00:00:00Z",
                            "--server",
                            interceptor.getAddress())
                    .getText();

            assertThat(output).isEqualTo("0123456789".substring(startOffset.intValue()));
        }
    }

    /** An unwritable position file ends the first run, and undelivered bytes of a deleted segment the second. */
    @Test
    void subscribePrintsJsonLinesAndResumesFromItsPositionFile(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("position");
        long segmentId = cluster.client().getSegmentInfo(name).join().segmentId();
        int containerCount = cluster.client().getContainerCount();
        String[] arguments = {"segment", "subscribe", "--prefix", name, "--position-file", file.toString()};
        Files.write(file, PrefixPosition.atStart(name, containerCount).toByteArray());

        CompletableFuture<CommandResult> first = CompletableFuture.supplyAsync(() -> runCommand(arguments));
        RunningCluster.waitUntil(() -> readOffsets(file).equals(Map.of(segmentId, 10L)));
        byte[] stored = Files.readAllBytes(file);
        cluster.client().deleteSegment(segmentId).join();
        RunningCluster.waitUntil(() -> readOffsets(file).isEmpty());
        Files.createDirectory(directory.resolve("position.tmp"));
        cluster.client().createSegment(name + "/next").join();

        String fields = "\"name\":\"%s\",\"segmentId\":%d".formatted(name, segmentId);
        assertThat(first.join().exitCode()).isNotZero();
        assertThat(first.join().output().toStringUtf8().lines())
                .startsWith(
                        "{\"type\":\"discovered\"," + fields + ",\"offset\":0}",
                        "{\"type\":\"data\"," + fields + ",\"offset\":0,\"data\":\"MDEyMzQ1Njc4OQ==\"}",
                        "{\"type\":\"removed\"," + fields + "}");
        Files.delete(directory.resolve("position.tmp"));
        Files.write(
                file,
                PrefixPosition.fromByteArray(stored).withOffset(segmentId, 4).toByteArray());
        cluster.moveSegment(segmentId);
        CommandResult second = runCommand(arguments);
        assertThat(second.exitCode()).as(second.error()).isEqualTo(ExitCodes.NOT_FOUND);
        assertThat(second.error()).contains("was deleted", "from offset 4");
        runCommand("segment", "subscribe", "--prefix", "other", "--position-file", file.toString())
                .assertFailure(ExitCodes.INVALID_INPUT, "does not match --prefix 'other'");
    }

    /** Otherwise a run after SIGKILL could start at the lengths of that time, and skip bytes. */
    @Test
    void subscribeStoresItsPositionBeforeTheFirstDataLine(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("position");
        long segmentId = cluster.client().getSegmentInfo(name).join().segmentId();
        var writer = cluster.client().openWriter(segmentId).join();
        String share = Routing.getContainerOfSegment(segmentId) + "/"
                + cluster.client().getContainerCount();
        CompletableFuture<CommandResult> run = CompletableFuture.supplyAsync(() -> runCommand(
                "segment", "subscribe", "--prefix", name, "--share", share, "--position-file", file.toString()));
        RunningCluster.waitUntil(() -> Files.exists(file) && readOffsets(file).equals(Map.of(segmentId, 10L)));

        Files.createDirectory(directory.resolve("position.tmp"));
        writer.append(new byte[] {'!'}).join();

        assertThat(run.join().exitCode()).isNotZero();
        assertThat(run.join().output().toStringUtf8())
                .contains("\"discovered\"")
                .doesNotContain("\"data\"");
    }

    @Test
    void bulkCommandSelectsInternalSegmentsOnlyByAnInternalPrefix() {
        String internalName = "kafka-internal/groups/" + UUID.randomUUID();
        cluster.client().createSegment(internalName).join();

        assertThat(runCommand("segment", "delete", "--all", "--dry-run").getText())
                .contains(name)
                .doesNotContain(internalName);
        assertThat(runCommand("segment", "delete", "--prefix=kafka", "--dry-run")
                        .getText())
                .doesNotContain(internalName);
        assertThat(runCommand("segment", "delete", "--prefix=kafka-internal/", "--yes")
                        .getText())
                .contains(internalName);
    }

    private static Map<Long, Long> readOffsets(Path positionFile) {
        try {
            return PrefixPosition.fromByteArray(Files.readAllBytes(positionFile))
                    .getOffsets();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Test
    void delayedAppendOfFailedUploadDoesNotFollowItsContinuation() throws Exception {
        byte[] input = "abc".getBytes(UTF_8);
        try (var interceptor = new InterceptingNode(getOwnerAddress(), () -> {})) {
            runMain(input, "segment", "append", name, "--server", interceptor.getAddress())
                    .assertFailure(ExitCodes.OUTCOME_UNKNOWN, "0 bytes of the input");
            assertThat(runWithInput(input, "segment", "append", name, "--expected-offset=10")
                            .getText())
                    .contains("3 bytes at offset 10");

            assertThat(interceptor.deliverWithheldAppend().getError().getReason())
                    .isEqualTo(ErrorReason.OFFSET_MISMATCH);
        }
        assertThat(runCommand("segment", "read", name).getText()).isEqualTo("0123456789abc");
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 3", "true, 0"})
    void appendContinuesAfterAnotherWritersAppend(boolean atomic, int precedingBytes) {
        long segmentId = cluster.client().getSegmentInfo(name).join().segmentId();
        byte[] content = RunningCluster.createRandomBytes(5 << 20);
        var input = new ByteArrayInputStream(content) {
            @Override
            public synchronized int read(byte[] buffer, int index, int length) {
                if (pos < precedingBytes) {
                    return super.read(buffer, index, precedingBytes);
                }
                if (pos == precedingBytes) {
                    waitForLength(10L + precedingBytes);
                    cluster.client()
                            .openWriter(segmentId)
                            .join()
                            .append(new byte[] {'!'})
                            .join();
                } else if (pos == count && !atomic) {
                    waitForLength(11L + count);
                }
                return super.read(buffer, index, length);
            }
        };

        assertThat(runMain(
                                input,
                                new StringWriter(),
                                "segment",
                                "append",
                                name,
                                "--atomic=" + atomic,
                                getServerOption())
                        .getText())
                .contains("%s bytes at offset %s".formatted(content.length, precedingBytes == 0 ? 11 : 10));

        ByteString expected = ByteString.copyFrom(content, 0, precedingBytes)
                .concat(ByteString.copyFromUtf8("!"))
                .concat(ByteString.copyFrom(content).substring(precedingBytes));
        assertThat(runCommand("segment", "read", name, "--offset=10").output()).isEqualTo(expected);
    }

    @Test
    void appendReportsFailureWhileItsInputIsIdle() throws IOException {
        try (var pipe = new PipedOutputStream()) {
            var input = new PipedInputStream(pipe);
            pipe.write(1);

            runMain(input, new StringWriter(), "segment", "append", name, "--expected-offset=3", getServerOption())
                    .assertFailure(ExitCodes.CONFLICT, "0 bytes of the input were acknowledged");
        }
    }

    @Test
    void appendCountsAcknowledgedBytesWhileItsInputIsIdle() {
        var error = new StringWriter();
        @SuppressWarnings("InputStreamSlowMultibyteRead") // It has no bytes.
        var idleInput = new InputStream() {
            @Override
            public int read() {
                while (!error.toString().contains("3 bytes acknowledged")) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                }
                return -1;
            }
        };
        var input = new SequenceInputStream(new ByteArrayInputStream(new byte[3]), idleInput);

        assertThat(runMain(input, error, "segment", "append", name, getServerOption())
                        .getText())
                .contains("3 bytes at offset 10");
    }

    @ParameterizedTest
    @CsvSource({"append, <&-, 2, standard input is closed", "read, >&-, 1, cannot write to standard output"})
    void launcherReportsClosedStandardDescriptor(
            String command, String redirection, int expectedExitCode, String expectedMessage, @TempDir Path home)
            throws Exception {
        // Without a pom.xml in its home, the launcher builds nothing.
        for (String directory : List.of("bin", "conf")) {
            Files.createSymbolicLink(
                    home.resolve(directory), Path.of("..", directory).toRealPath());
        }
        var builder = new ProcessBuilder(
                "bash",
                "-c",
                "exec \"$0\" \"$@\" " + redirection,
                home.resolve("bin/epochstore").toString(),
                "segment",
                command,
                command,
                getServerOption());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("EPOCHSTORE_JAVA_OPTIONS", "-cp " + System.getProperty("java.class.path"));
        assertThat(runCommand("segment", "create", command).exitCode()).isZero();
        assertThat(runWithInput(new byte[1], "segment", "append", command).exitCode())
                .isZero();

        Process process = builder.start();

        assertThat(process.getErrorStream()).asString(UTF_8).contains(expectedMessage);
        assertThat(process.waitFor()).isEqualTo(expectedExitCode);
        assertThat(runCommand("segment", "info", command).getText()).contains("length=1 ");
    }

    @Test
    void truncatesSealsTailsAndDeletes() throws IOException {
        assertThat(runWithInput(new byte[] {'!'}, "segment", "append", name, "--atomic")
                        .getText())
                .contains("offset 10");
        assertThat(runCommand("segment", "truncate", name, "4").getText()).contains("startOffset=4");
        assertThat(runCommand("segment", "seal", name).getText()).contains("sealed=true");

        assertThat(runCommand("segment", "read", name).getText()).isEqualTo("456789!");
        assertThat(runCommand("segment", "tail", name, "--offset", "8").getText())
                .isEqualTo("89!");
        assertThat(runCommand("segment", "tail", name).getText()).isEmpty();
        assertThat(runCommand("segment", "list", "--prefix", name, "--json").getJson())
                .isEqualTo(runCommand("segment", "info", name, "--json").getJson());
        runCommand("segment", "read", name, "--offset", "3").assertFailure(ExitCodes.CONFLICT, "3");
        runWithInput(new byte[1], "segment", "append", name).assertFailure(ExitCodes.CONFLICT, "sealed");

        assertThat(runCommand("segment", "delete", name).getText()).contains("Deleted");
        runCommand("segment", "info", name).assertFailure(ExitCodes.NOT_FOUND, name);
    }

    @Test
    void changesOnlyTheGivenRetentionLimit() {
        assertThat(runCommand("segment", "retention", name, "--max-size", "5GiB")
                        .getText())
                .contains("maxAgeMillis=172800000", "maxSizeBytes=5368709120");
        assertThat(runCommand("segment", "retention", name).getText()).contains("maxAgeMillis", "maxSizeBytes");
        assertThat(runCommand("segment", "retention", name, "--keep-all").getText())
                .doesNotContain("max");
    }

    @ParameterizedTest
    @CsvSource({
        "segment create NAME, 4, exists",
        "segment create a\tb, 2, U+0009",
        "segment create a\uFFFDb, 2, locale",
        "segment list --prefix a\uFFFD, 2, locale",
        "segment append absent, 3, absent",
        "segment append NAME absent.bin, 1, no such file: absent.bin",
        "segment append NAME ., 2, directory",
        "segment append NAME --atomic, 2, 16777216",
        "segment append NAME --expected-offset 3, 4, 0 bytes of the input",
        "segment read NAME --offset 11, 4, 11",
        "segment read NAME --offset -1, 2, -1",
        "segment read NAME --since yesterday, 2, yesterday",
        "segment read NAME --since 2026-02-31T02:00:00Z, 2, 2026-02-31",
        "segment read NAME --since 2026-02-29T02:00+01:00, 2, 2026-02-29",
        "segment truncate NAME 11, 4, 11",
        "segment retention NAME --max-age 30, 2, units",
        "segment retention NAME --max-age 6M, 2, months",
        "segment retention NAME --max-size 0, 2, not a positive integer",
        "segment retention NAME --max-size 99999999999TB, 2, maximum of 9223372TB",
        "segment retention NAME --max-size 1 --keep-all, 2, --keep-all",
        "container move 0 absent, 3, absent",
        "node drain absent, 3, absent",
        "node undrain absent, 3, absent",
        "cluster check absent, 3, absent",
        "container compact 4, 2, container 4",
        "container collect, 2, --all",
        "cluster status --server 127.0.0.1, 2, host:port",
    })
    void invalidCommandPrintsOneLineAndChangesNothing(String command, int expectedExitCode, String expectedMessage) {
        SegmentInfo before = cluster.client().getSegmentInfo(name).join();
        String[] arguments =
                Splitter.on(' ').splitToStream(command.replace("NAME", name)).toArray(String[]::new);

        runWithInput(new byte[ProtocolLimits.MAX_APPEND_BYTES + 1], arguments)
                .assertFailure(expectedExitCode, expectedMessage);

        assertThat(cluster.client().getSegmentInfo(name).join()).isEqualTo(before);
    }

    @Test
    void movesMaintainsAndReportsContainers() throws IOException {
        long segmentId = cluster.client().getSegmentInfo(name).join().segmentId();
        String containerId = Integer.toString(Routing.getContainerOfSegment(segmentId));
        String targetId = cluster.getNonOwner(segmentId).getId();

        assertThat(runCommand("container", "move", containerId, targetId, "--json")
                        .getJson()
                        .get("nodeId")
                        .textValue())
                .isEqualTo(targetId);
        assertThat(runCommand("container", "compact", "--all").getText()).hasLineCount(RunningCluster.CONTAINER_COUNT);
        assertThat(runCommand("container", "audit", containerId, "--minimum-epoch", "1")
                        .getText())
                .contains("Audited");
        assertThat(runCommand("container", "collect", containerId).getText()).contains("Collected");
        assertThat(runCommand("cluster", "pause-retention").getText()).contains("Paused");
        assertThat(runCommand("cluster", "resume-retention").getText()).contains("Resumed");
        assertThat(runOnStore("inspect", "retention-pause/V1").getText()).contains("paused: true");

        assertThat(runCommand("segment", "read", name).getText()).isEqualTo("0123456789");
        assertThat(runCommand("gc", "status", "--json")
                        .getJson()
                        .get("containers")
                        .size())
                .isEqualTo(RunningCluster.CONTAINER_COUNT);
        assertThat(runCommand("cluster", "status").getText()).contains("2 nodes", "node-0", "node-1", "serving");
        assertThat(runCommand("cluster", "status", "--json").getJson().findValuesAsText("listRequestCount"))
                .containsOnly("0");
    }

    @Test
    void exportsWithoutOverwritingAFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("output");

        assertThat(runOnStore("export", name, "--offset=2", "--length=3").getText())
                .isEqualTo("234");
        assertThat(runOnStore("export", name, "--output=" + file, "--json").getText())
                .contains("\"exportedBytes\":10");
        runOnStore("export", name, "--offset=1", "--output=" + file).assertFailure(ExitCodes.FAILURE, "file exists");
        assertThat(file).hasContent("0123456789");
        runOnStore("export", name, "--offset=11").assertFailure(ExitCodes.CONFLICT, "offset 11");
        runOnStore("export", name, "--json").assertFailure(ExitCodes.INVALID_INPUT, "--output");
        runOnStore("export", "absent").assertFailure(ExitCodes.NOT_FOUND, "absent");
    }

    @Test
    void listsAndInspectsChunks() throws IOException {
        assertThat(runCommand("container", "compact", "--all").exitCode()).isZero();
        String key = runOnStore("segment", "chunks", name, "--json")
                .getJson()
                .get("key")
                .textValue();

        assertThat(runOnStore("inspect", key, "--json")
                        .getJson()
                        .at("/extents/0/length")
                        .intValue())
                .isEqualTo(10);
        assertThat(runOnStore("inspect", "c0/epoch/E1").getText()).contains("type: EpochRecord", "ownerId: node-");
        assertThat(runOnStore("inspect", "cluster").getText())
                .contains("containerCount: 4")
                .isEqualTo(runOnStore("inspect", "cluster-intent").getText());
        runOnStore("inspect", "c0/E999/pack/O0").assertFailure(ExitCodes.NOT_FOUND, "c0/E999/pack/O0");
        runOnStore("inspect", "prod/c0/epoch/E1").assertFailure(ExitCodes.INVALID_INPUT, "prefix");
    }

    @Test
    void namesUnresponsiveServer() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            String address = "127.0.0.1:" + socket.getLocalPort();
            CommandResult result = runMain(new byte[0], "cluster", "status", "--server", address, "--timeout", "200ms");
            result.assertFailure(ExitCodes.UNAVAILABLE, address);
            assertThat(result.error()).contains("--tls-ca");
        }
    }

    @Test
    void refusesUnformattedOrMissingBucket() {
        String storeUri = cluster.processes().getStoreUri();

        runNode(storeUri.replace("?", "/unformatted?")).assertFailure(ExitCodes.FAILURE, "not formatted");
        runMain(new byte[0], "format", "--containers=1", "--store", storeUri.replace("s3://", "s3://absent-"))
                .assertFailure(ExitCodes.FAILURE, "does not exist");
    }

    @Test
    void formatRefusesMoreContainersThanZooKeeperHolds() {
        runMain(
                        new byte[0],
                        "format",
                        "--containers=16385",
                        "--store",
                        cluster.processes().getStoreUri())
                .assertFailure(ExitCodes.INVALID_INPUT, "between 1 and 16384");
    }

    @ParameterizedTest
    @CsvSource({"1MB, 12", "400MB, 67", "1TB, 16384"})
    void formatDerivesTheContainerCountFromTheThroughput(String throughput, int expectedCount) {
        String storeUri = cluster.processes().getStoreUri().replace("?", "/" + throughput + "?");

        assertThat(runMain(new byte[0], "format", "--throughput", throughput, "--store", storeUri)
                        .getText())
                .contains(" with " + expectedCount + " containers");
    }

    @ParameterizedTest
    @CsvSource({
        "--if-absent, exactly one of",
        "--throughput=1MB --containers=1, exactly one of",
        "--throughput=0MB, not a positive integer"
    })
    void formatRefusesAnAmbiguousContainerCount(String options, String expectedMessage) {
        String command = "format --store " + cluster.processes().getStoreUri() + " " + options;

        runMain(new byte[0], command.split(" ", -1)).assertFailure(ExitCodes.INVALID_INPUT, expectedMessage);
    }

    @Test
    void nodeRefusesBucketOfAnotherCluster() {
        List<String> buckets = Stream.of("/a0?", "/a1?", "/b0?", "/b1?")
                .map(prefix -> cluster.processes().getStoreUri().replace("?", prefix))
                .toList();
        for (List<String> store : Lists.partition(buckets, 2)) {
            assertThat(runMain(new byte[0], "format", "--containers=1", "--store", String.join(",", store))
                            .exitCode())
                    .isZero();
        }

        runNode(buckets.getFirst() + "," + buckets.getLast())
                .assertFailure(ExitCodes.FAILURE, "bucket 2 of 2 belongs to cluster");
    }

    @Test
    void commandFailsIfItsOutputCannotBeWritten() {
        var output = new PrintWriter(Writer.nullWriter());
        output.close();
        var error = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setOut(output)
                .setErr(new PrintWriter(error))
                .execute(
                        "format",
                        "--if-absent",
                        "--containers=1",
                        "--store",
                        cluster.processes().getStoreUri());

        assertThat(error.toString()).hasLineCount(1).contains("cannot write to standard output");
        assertThat(exitCode).isEqualTo(ExitCodes.FAILURE);
    }

    @Test
    void nodeRefusesStoreThatAcceptsEveryPut() throws IOException {
        runNodeOnStubStore(200).assertFailure(ExitCodes.FAILURE, "does not enforce create-if-absent");
    }

    @Test
    void nodeRefusesBucketWhoseSettingsCannotBeRead() throws IOException {
        runNodeOnStubStore(412).assertFailure(ExitCodes.INVALID_INPUT, "cannot check its settings: GET ?lifecycle");
    }

    private String getOwnerAddress() {
        return cluster.getOwner(cluster.client().getSegmentInfo(name).join().segmentId())
                .getAddress();
    }

    private void waitForLength(long length) {
        while (cluster.client().getSegmentInfo(name).join().length() < length) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }
    }

    /** The stub returns the cluster record for every key but those of a restore, and denies access to the bucket's settings. */
    private static CommandResult runNodeOnStubStore(int putStatusCode) throws IOException {
        byte[] clusterRecord;
        try (S3Stores stores = cluster.openStores()) {
            clusterRecord = stores.getStore()
                    .readBytes(ClusterRecord.KEY, ByteRange.all())
                    .orElseThrow();
        }
        HttpServer store =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        if (exchange.getRequestMethod().equals("PUT")) {
                            exchange.sendResponseHeaders(putStatusCode, -1);
                        } else if (exchange.getRequestURI().getQuery() != null) {
                            exchange.sendResponseHeaders(403, -1);
                        } else if (exchange.getRequestURI().getPath().contains("/restore-")) {
                            byte[] error = "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8);
                            exchange.sendResponseHeaders(404, error.length);
                            exchange.getResponseBody().write(error);
                        } else {
                            exchange.sendResponseHeaders(200, clusterRecord.length);
                            exchange.getResponseBody().write(clusterRecord);
                        }
                    }
                });
        store.start();
        try {
            return runNode("s3://bucket?endpoint=http://127.0.0.1:"
                    + store.getAddress().getPort());
        } finally {
            store.stop(0);
        }
    }

    private static CommandResult runNode(String storeUri) {
        String zooKeeper = cluster.processes().getZooKeeper().getAddress();
        return runMain(new byte[0], "node", "--id=extra", "--port=0", "--zookeeper", zooKeeper, "--store", storeUri);
    }

    private static CommandResult runOnStore(String... arguments) {
        String store = "--store=" + cluster.processes().getStoreUri();
        return runMain(
                new byte[0],
                Stream.concat(Stream.of(arguments), Stream.of(store)).toArray(String[]::new));
    }

    private static CommandResult runCommand(String... arguments) {
        return runWithInput(new byte[0], arguments);
    }

    private static CommandResult runWithInput(byte[] input, String... arguments) {
        return runMain(
                input,
                Stream.concat(Stream.of(arguments), Stream.of(getServerOption()))
                        .toArray(String[]::new));
    }

    private static String getServerOption() {
        return "--server=" + cluster.processes().getNodeAddresses().getFirst();
    }

    static CommandResult runMain(byte[] input, String... arguments) {
        return runMain(new ByteArrayInputStream(input), new StringWriter(), arguments);
    }

    private static CommandResult runMain(InputStream input, StringWriter error, String... arguments) {
        InputStream originalInput = System.in;
        PrintStream originalOutput = System.out;
        ByteString.Output output = ByteString.newOutput();
        System.setIn(input);
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            int exitCode =
                    Main.createCommandLine().setErr(new PrintWriter(error)).execute(arguments);
            return new CommandResult(exitCode, output.toByteString(), error.toString());
        } finally {
            System.setIn(originalInput);
            System.setOut(originalOutput);
        }
    }

    record CommandResult(int exitCode, ByteString output, String error) {
        String getText() {
            assertThat(exitCode).as(error).isZero();
            return output.toStringUtf8();
        }

        JsonNode getJson() throws IOException {
            return new ObjectMapper().readTree(getText());
        }

        void assertFailure(int expectedExitCode, String expectedMessage) {
            assertThat(error).hasLineCount(1).contains(expectedMessage).doesNotContain("Exception");
            assertThat(exitCode).as(error).isEqualTo(expectedExitCode);
            assertThat(output.size()).isZero();
        }
    }
}
