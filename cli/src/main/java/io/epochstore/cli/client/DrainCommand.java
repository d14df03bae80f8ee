package io.epochstore.cli.client;

import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.EpochstoreClient;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code epochstore node drain}. */
@Command(name = "drain", description = "Move all containers off a node, and assign it none until it restarts.")
public final class DrainCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "The node id.")
    private String nodeId;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        try (EpochstoreClient client = connection.connectClient()) {
            client.getAdmin().drainNode(nodeId).join();
            printer.printResult(Map.of("nodeId", nodeId), "Drained " + nodeId);
        }
    }
}
