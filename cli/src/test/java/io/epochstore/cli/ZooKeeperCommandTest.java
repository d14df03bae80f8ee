package io.epochstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.cli.output.ExitCodes;
import io.epochstore.runtime.network.LoopbackPorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ZooKeeperCommandTest {
    /** A supervisor restarts a process that exits, but not one that stays alive without its server. */
    @Test
    void exitsWhenServerCannotWriteItsLog(@TempDir Path directory)
            throws IOException, InterruptedException, ExecutionException {
        var output = new StringWriter();
        var error = new StringWriter();
        CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                () -> Main.createCommandLine()
                        .setOut(new PrintWriter(output))
                        .setErr(new PrintWriter(error))
                        .execute("zookeeper", "--port=0", "--data-directory=" + directory),
                Thread.ofPlatform().daemon()::start);
        RunningCluster.waitUntil(() -> output.toString().endsWith("\n") || exitCode.isDone());
        assertThat(exitCode).as(error.toString()).isNotDone();
        String address = output.toString().strip().replace("ready ", "");

        // The first session is the first transaction, whose log file the server then cannot create.
        Files.move(directory.resolve("data"), directory.resolve("moved"));
        try (var _ = new ZooKeeper(address, /* sessionTimeout= */ 10_000, _ -> {})) {
            assertThat(exitCode.get()).isEqualTo(ExitCodes.FAILURE);
        }
        assertThat(error.toString()).hasLineCount(1).contains("the ZooKeeper server on " + address + " stopped");
    }

    @Test
    void exitsWhenElectionPortIsInUse(@TempDir Path directory) throws IOException {
        try (var election = new ServerSocket(0, /* backlog= */ 1, InetAddress.getLoopbackAddress())) {
            String ensemble = IntStream.of(
                            election.getLocalPort(), LoopbackPorts.findFreePort(), LoopbackPorts.findFreePort())
                    .mapToObj(electionPort -> "127.0.0.1:" + LoopbackPorts.findFreePort() + ":" + electionPort)
                    .collect(Collectors.joining(","));
            var error = new StringWriter();

            int exitCode = Main.createCommandLine()
                    .setOut(new PrintWriter(new StringWriter()))
                    .setErr(new PrintWriter(error))
                    .execute(
                            "zookeeper",
                            "--port=" + LoopbackPorts.findFreePort(),
                            "--data-directory=" + directory,
                            "--server-id=1",
                            "--ensemble=" + ensemble);

            assertThat(exitCode).isEqualTo(ExitCodes.FAILURE);
            assertThat(error.toString()).contains("stopped; see its log");
        }
    }
}
