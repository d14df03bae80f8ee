package io.epochstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.cli.config.SettingsLoader;
import io.epochstore.cli.output.ExitCodes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The sources of a node's settings, and the refusal of invalid ones. No test opens a socket. */
class NodeConfigurationTest {
    private static final String REQUIRED =
            "id: a\nstore: s3://bucket?endpoint=http://127.0.0.1:1\nzookeeper: 127.0.0.1:1\n";

    @TempDir
    private Path directory;

    @Test
    void flagOverridesEnvironmentWhichOverridesFile() throws IOException {
        List<String> settings = loadSettings(
                "\uFEFFID: 010\r\n\r\nport: 1 # comment\r\nevent-loops: 1\r\ninsecure: true\r\nzookeeper-plaintext: true\r\ngrant:\r\n- a read x y\r\n- b WRITE\r\n",
                Map.of("NODE_PORT", "2", "NODE_EVENT_LOOPS", "2", "NODE_INSECURE", "false", "OTHER", "x"),
                "--port=3",
                "--hedge-delay=2s",
                "--storage-class=glacier-ir");

        assertThat(settings)
                .contains(
                        "id = 010",
                        "event-loops = 2",
                        "port = 3",
                        "insecure = false",
                        "zookeeper-plaintext = true",
                        "bind = 127.0.0.1",
                        "hedge-delay = 2000ms",
                        "storage-class = GLACIER_IR",
                        "compression-level = 1",
                        "grant = [a read x y, b write]");
    }

    @Test
    void skipsBlankLinesOfAVariable() throws IOException {
        assertThat(loadSettings("insecure: true", Map.of("NODE_GRANT", "a read\r\n \r\n\nb write\n")))
                .contains("grant = [a read, b write]");
    }

    @Test
    void namesInvalidVariable() {
        assertThatThrownBy(() -> loadSettings("", Map.of("NODE_PROT", "1")))
                .hasMessageStartingWith("NODE_PROT: unknown setting 'prot'");
        assertThatThrownBy(() -> loadSettings("", Map.of("NODE_PORT", "x")))
                .hasMessageContainingAll("NODE_PORT: ", "'x'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            prot: 1                  | node.yaml:4: unknown setting 'prot'
            id: b                    | node.yaml:4: duplicate key 'id'
            storage-class: GLACIER   | needs a restore before each read
            storage-class: onezone_ia | has too little redundancy
            compression-level: 10    | compression-level 10 is outside 0 to 9
            port:                    | node.yaml:4: 'port' has no value
            port: [1, 2]             | node.yaml:4: 'port' takes one value
            port: 70000              | port 70000 is outside
            tls: {ca: x}             | node.yaml:4: a value of 'tls' cannot be nested
            port: a: b               | node.yaml:4: invalid YAML
            commit-interval: 100     | node.yaml:4: Invalid value for option '--commit-interval': '100'
            max-connections: 0       | node.yaml:4: Invalid value for option '--max-connections': '0'
            append-memory: 512       | append-memory is 512 bytes; the minimum
            read-memory: 1TiB        | -XX:MaxDirectMemorySize
            grant: a owner           | 'owner' is not one of the roles
            grant: a read trucks/*   | omit the '*'
            grant: "a admin\\nb read" | several lines
            grant: a admin b read x/ | several grants
            grant: a read            | no effect without tls-identity
            token-digest: a hunter2  | SHA-256
            tls-ca: ca.pem           | must be set together
            bind: 0.0.0.0            | requires TLS and authentication
            """)
    void namesInvalidSetting(String line, String expectedMessage) throws IOException {
        var errors = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute(
                        "node",
                        "--check",
                        "--config",
                        writeFile(REQUIRED + line).toString());

        assertThat(errors.toString())
                .contains(expectedMessage)
                .doesNotContain("hunter2")
                .hasLineCount(1);
        assertThat(exitCode).isEqualTo(ExitCodes.INVALID_INPUT);
    }

    @Test
    void insecurePermitsNonLoopbackAddress() throws IOException {
        Path file = writeFile(REQUIRED + "bind: 0.0.0.0\nadvertise: 127.0.0.1:1");

        assertThat(Main.createCommandLine().execute("node", "--check", "--insecure", "--config", file.toString()))
                .isZero();
    }

    private List<String> loadSettings(String content, Map<String, String> environment, String... flags)
            throws IOException {
        var parser = new CommandLine(new NodeCommand());
        parser.parseArgs(flags);
        var loader = new SettingsLoader(parser.getCommandSpec());
        loader.applySettings(writeFile(content), environment, "NODE_");
        return loader.formatSettings();
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("node.yaml"), content);
    }
}
