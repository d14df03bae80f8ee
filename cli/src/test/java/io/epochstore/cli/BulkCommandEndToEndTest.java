package io.epochstore.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.epochstore.cli.CommandEndToEndTest.CommandResult;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.client.SegmentInfo;
import io.epochstore.client.SegmentWriter;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.protocol.Routing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that take a prefix or names from standard input, on real processes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkCommandEndToEndTest {
    @TempDir
    private static Path directory;

    private static RunningCluster cluster;

    @BeforeAll
    @Timeout(120)
    static void startCluster() throws InterruptedException {
        cluster = RunningCluster.start(directory, 1);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void createsNamesAsAnEditorSavesThem() {
        String input = "\uFEFFsaved/a\r\n\r\nsaved/b c\r\nsaved/a\r\n\uFEFFsaved/b c\r\n";
        assertThat(runWithInput(input, "create", "--stdin", "--dry-run").getText())
                .isEqualTo("saved/a\nsaved/b c\n");
        assertThat(listSegments("saved/")).isEmpty();

        CommandResult result = runWithInput(input, "create", "--stdin", "--max-age=24m");

        assertThat(result.getText()).hasLineCount(2);
        assertThat(result.error()).contains("an age of 24 minutes");
        assertThat(listSegments("saved/")).map(SegmentInfo::name).containsExactly("saved/a", "saved/b c");
        CommandEndToEndTest.runMain("x".getBytes(UTF_16), "segment", "create", "--stdin")
                .assertFailure(ExitCodes.INVALID_INPUT, "not UTF-8");
        runWithInput("a\nb\tid=1\n", "create", "--stdin").assertFailure(ExitCodes.INVALID_INPUT, "line 2");
        runWithInput("a\nb \r\n", "create", "--stdin")
                .assertFailure(ExitCodes.INVALID_INPUT, "line 2 of standard input starts or ends with a space");
    }

    @Test
    void continuesAfterARefusal() {
        createSegment("partial/b", "");

        CommandResult result = runWithInput("partial/a\npartial/b\npartial/c\n", "create", "--stdin");

        assertThat(result.exitCode()).isEqualTo(ExitCodes.CONFLICT);
        assertThat(result.error()).contains("'partial/b'", "1 segments failed");
        assertThat(listSegments("partial/")).hasSize(3);

        result = runWithInput("partial/absent\npartial/c\n", "seal", "--stdin", "--yes");

        assertThat(result.exitCode()).isEqualTo(ExitCodes.NOT_FOUND);
        assertThat(listSegments("partial/")).map(SegmentInfo::sealed).containsExactly(false, false, true);
    }

    @Test
    void deletesOnlyTheConfirmedPrefix() {
        int segmentCount = 5000;
        var _ = runWithInput(
                        IntStream.range(1, segmentCount)
                                .mapToObj(index -> "old/" + index + "\n")
                                .collect(Collectors.joining()),
                        "create",
                        "--stdin")
                .getText();
        createSegment("old/0", "0123456789");
        createSegment("older", "");

        runWithInput("", "delete", "--prefix=old/")
                .assertFailure(ExitCodes.INVALID_INPUT, "delete 5000 segments with 10 bytes; add --yes");
        runWithInput("", "delete", "--prefix=", "--yes").assertFailure(ExitCodes.INVALID_INPUT, "--all");
        assertThat(runWithInput("", "delete", "--prefix=old/", "--dry-run", "--yes")
                        .getText())
                .hasLineCount(segmentCount);
        assertThat(listSegments("old/")).hasSize(segmentCount);

        assertThat(runWithInput("", "delete", "--prefix=old/", "--yes").getText())
                .hasLineCount(segmentCount);
        assertThat(listSegments("old")).map(SegmentInfo::name).containsExactly("older");
    }

    @Test
    void confirmsOnlyALowerLimit() {
        createSegment("limited/a", "0123456789");
        createSegment("limited/b", "");

        runWithInput("", "retention", "--prefix=limited/", "--max-size=4")
                .assertFailure(ExitCodes.INVALID_INPUT, "shortens the retention of 2 and removes about 6 bytes");
        var _ = runWithInput("", "retention", "--prefix=limited/", "--max-age=2w", "--yes")
                .getText();
        CommandResult result = runWithInput("", "retention", "--prefix=limited/", "--max-age=2y");

        assertThat(result.getText()).hasLineCount(2);
        assertThat(result.error()).contains("an age of 2 years");
        assertThat(listSegments("limited/")).hasSize(2).allSatisfy(segment -> {
            assertThat(Duration.ofMillis(segment.retention().maxAgeMillis()))
                    .isEqualTo(Duration.ofDays(730).plusHours(12));
            assertThat(segment.retention().maxSizeBytes()).isZero();
        });
    }

    @Test
    void exportsEachNameToAFileOfItsOwn(@TempDir Path parent) throws IOException {
        Path output = parent.resolve("output");
        String longName = "../" + "ü".repeat(100);
        createSegment("..", "dots");
        createSegment("../a", "first");
        createSegment("..%2Fa", "second");
        long longId = createSegment(longName, "long");
        createSegment(".other", "");
        String[] arguments = {
            "export",
            "--prefix=..",
            "--output-directory=" + output,
            "--store=" + cluster.processes().getStoreUri()
        };

        assertThat(CommandEndToEndTest.runMain(new byte[0], arguments).getText())
                .hasLineCount(4);

        assertThat(parent.toFile().list()).containsExactly("output");
        assertThat(output.toFile().list()).hasSize(4).anyMatch(name -> name.endsWith("~" + longId));
        assertThat(output.resolve("%2E.")).hasContent("dots");
        assertThat(output.resolve("%2E.%2Fa")).hasContent("first");
        assertThat(output.resolve("%2E.%252Fa")).hasContent("second");
        assertThat(CommandEndToEndTest.runMain(new byte[0], arguments).exitCode())
                .isZero();
        Files.writeString(output.resolve("%2E."), "same");
        Files.writeString(output.resolve("%2E.%2Fa"), "another length");
        CommandResult repeated = CommandEndToEndTest.runMain(new byte[0], arguments);
        assertThat(repeated.exitCode()).isEqualTo(ExitCodes.FAILURE);
        assertThat(repeated.error()).contains("file exists", "2 segments failed");
        assertThat(output.resolve("%2E.")).hasContent("same");
        assertThat(output.toFile().list()).hasSize(4);
    }

    @Test
    void incompleteExportHasNoFinalFileName(@TempDir Path output) {
        String store = "--store=" + cluster.processes().getStoreUri();
        long segmentId = createSegment("damaged/a", "text");
        loseFirstChunk("damaged/a");

        CommandResult result = CommandEndToEndTest.runMain(
                new byte[0], "export", "--prefix=damaged/", "--output-directory=" + output, store);

        assertThat(result.exitCode()).isNotZero();
        assertThat(output.toFile().list()).containsExactly("." + segmentId + ".partial");
    }

    @Test
    void emptyPrefixNeitherErasesNorLimitsEverySegment() {
        runOnCluster("segment", "erase", "--prefix=", "--dry-run")
                .assertFailure(ExitCodes.INVALID_INPUT, "--prefix is empty");
        runOnCluster("defaults", "set", "", "--max-age=99y").assertFailure(ExitCodes.INVALID_INPUT, "PREFIX is empty");

        assertThat(runOnCluster("defaults", "set", "--all", "--max-age=99y").getText())
                .contains("''", "99 years");
        assertThat(runOnCluster("defaults", "clear", "--all").exitCode()).isZero();
    }

    /** The JVM decodes each non-ASCII byte of an argument to U+FFFD in the C locale. */
    @Test
    void holdNameThatTheLocaleCannotDecodeIsRefused() {
        runOnCluster("hold", "set", "M\uFFFDller", "--prefix=held/").assertFailure(ExitCodes.INVALID_INPUT, "LC_ALL");
        runOnCluster("hold", "set", "case", "--prefix=held/", "--reason=\uFFFD")
                .assertFailure(ExitCodes.INVALID_INPUT, "LC_ALL");
        runOnCluster("hold", "release", "M\uFFFDller").assertFailure(ExitCodes.INVALID_INPUT, "LC_ALL");
    }

    @Test
    void recoveryOfAPrefixContinuesAfterASegmentThatStillExists() {
        cluster.client().truncateSegment(createSegment("undo/a", "text"), 1).join();
        cluster.client().deleteSegment(createSegment("undo/b", "text")).join();

        CommandResult result = runOnCluster("segment", "recover", "--prefix=undo/");

        assertThat(result.exitCode()).isEqualTo(ExitCodes.INVALID_INPUT);
        assertThat(result.error()).contains("'undo/a' still exists", "1 segments failed");
        assertThat(listSegments("undo/")).map(SegmentInfo::name).containsExactly("undo/a", "undo/b");
    }

    @Test
    void recoveryContinuesBehindALostChunk() {
        long segmentId = createSegment("gap/a", "lost");
        loseFirstChunk("gap/a");
        try (SegmentWriter writer = cluster.client().openWriter(segmentId).join()) {
            writer.append(ByteString.copyFromUtf8("intact")).join();
        }
        cluster.client().deleteSegment(segmentId).join();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(runOnCluster("segment", "recover", "gap/a", "--offset=4", "--length=5")
                            .getText())
                    .contains("offsets 4 to 9");
        }

        assertThat(runOnCluster("segment", "read", "gap/a").getText()).isEqualTo("intac");
        runOnCluster("segment", "recover", "gap/a", "--as=gap/b", "--offset=11")
                .assertFailure(ExitCodes.INVALID_INPUT, "offsets 0 to 10");
    }

    private static void loseFirstChunk(String name) {
        String store = "--store=" + cluster.processes().getStoreUri();
        cluster.client()
                .getAdmin()
                .compactContainer(Routing.getContainerOfSegment(
                        cluster.client().getSegmentInfo(name).join().segmentId()))
                .join();
        String key = Pattern.compile("c[0-9]+/\\S+")
                .matcher(CommandEndToEndTest.runMain(new byte[0], "segment", "chunks", name, store)
                        .getText())
                .results()
                .findFirst()
                .orElseThrow()
                .group();
        try (S3Stores stores = cluster.openStores()) {
            var _ = stores.getRetryingStore().delete(List.of(key));
        }
    }

    private static CommandResult runOnCluster(String... arguments) {
        return CommandEndToEndTest.runMain(
                new byte[0],
                ObjectArrays.concat(
                        arguments,
                        "--server=" + String.join(",", cluster.processes().getNodeAddresses())));
    }

    private static long createSegment(String name, String content) {
        long segmentId = cluster.client().createSegment(name).join().segmentId();
        if (!content.isEmpty()) {
            try (SegmentWriter writer = cluster.client().openWriter(segmentId).join()) {
                writer.append(ByteString.copyFromUtf8(content)).join();
            }
        }
        return segmentId;
    }

    private static List<SegmentInfo> listSegments(String prefix) {
        return cluster.client().listSegments(prefix).toList();
    }

    private static CommandResult runWithInput(String input, String... arguments) {
        return CommandEndToEndTest.runMain(
                input.getBytes(UTF_8),
                Stream.of(
                                Stream.of("segment"),
                                Stream.of(arguments),
                                Stream.of("--server="
                                        + cluster.processes().getNodeAddresses().getFirst()))
                        .flatMap(part -> part)
                        .toArray(String[]::new));
    }
}
