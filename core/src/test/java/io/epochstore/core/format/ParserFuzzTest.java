package io.epochstore.core.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fuzzes with a fixed seed. Jazzer gets its own JVM, because it instruments classes and ends the process. */
class ParserFuzzTest {
    private static final long RUN_COUNT = Long.getLong("fuzz.runCount", 100_000);
    private static final long SEED = Long.getLong("fuzz.seed", 1);

    @Test
    void everySeedIsValidInput() {
        assertThat(ParserFuzzTarget.createSeeds()).isNotEmpty().allSatisfy(ParserFuzzTarget::parseInput);
    }

    @Test
    void malformedInputFailsOnlyAsCorruption(@TempDir Path corpusDirectory) throws IOException, InterruptedException {
        List<byte[]> seeds = ParserFuzzTarget.createSeeds();
        for (int index = 0; index < seeds.size(); index++) {
            Files.write(corpusDirectory.resolve("seed-" + index), seeds.get(index));
        }
        Path logFile = Path.of("target", "fuzz.log");

        Process jazzer = new ProcessBuilder(
                        // A direct child inherits the peak RSS of this JVM, which libFuzzer would count against its
                        // limit.
                        "sh",
                        "-c",
                        "\"$@\"; exit $?",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+UseSerialGC",
                        "-XX:+EnableDynamicAgentLoading",
                        "-Djdk.attach.allowAttachSelf=true",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "com.code_intelligence.jazzer.Jazzer",
                        "--target_class=" + ParserFuzzTarget.class.getName(),
                        "--instrumentation_includes=io.epochstore.core.**",
                        "--custom_hook_includes=io.epochstore.core.**",
                        "--reproducer_path=target",
                        "-artifact_prefix=target/",
                        "-seed=" + SEED,
                        "-runs=" + RUN_COUNT,
                        "-max_len=2048",
                        "-timeout=120",
                        corpusDirectory.toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        int exitCode = jazzer.waitFor();

        String output = Files.readString(logFile, ISO_8859_1);
        assertThat(exitCode)
                .as(output.substring(Math.max(0, output.length() - 8000)))
                .isZero();
        assertThat(output).contains("Done " + RUN_COUNT + " runs");
    }
}
