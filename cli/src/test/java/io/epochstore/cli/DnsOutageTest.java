package io.epochstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a JVM with the launcher's options. Its hosts file stands in for DNS. */
class DnsOutageTest {
    private static final String PROGRAM = """
            void main() throws Exception {
                for (String hosts : List.of("127.0.0.2 store.test", "", "127.0.0.3 store.test")) {
                    Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), hosts);
                    Thread.sleep(1100);
                    IO.println(InetAddress.getByName("store.test").getHostAddress());
                }
            }
            """;

    @ParameterizedTest
    @ValueSource(strings = {"node", "tool"})
    void nameKeepsLastAddressUntilLookupSucceedsAgain(String jvmKind, @TempDir Path directory) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../conf/" + jvmKind + ".jvm-options",
                        "-Dsun.net.inetaddr.ttl=1",
                        "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                        Files.writeString(directory.resolve("Lookup.java"), PROGRAM)
                                .toString())
                .redirectErrorStream(true)
                .start();

        assertThat(process.inputReader().lines().toList()).endsWith("127.0.0.2", "127.0.0.2", "127.0.0.3");
    }
}
