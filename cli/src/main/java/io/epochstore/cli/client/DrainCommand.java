package io.epochstore.cli.client;

import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.EpochstoreClient;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code epochstore node drain}. */
@Command(
        name = "drain",
        description = "Move all containers off the nodes, and assign them none until they restart or are undrained.")
public final class DrainCommand implements Runnable {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "The node ids, which are drained together.")
    private List<String> nodeIds;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        try (EpochstoreClient client = connection.connectClient()) {
            List<String> distinctIds = nodeIds.stream().distinct().toList();
            client.getAdmin().drainNodes(distinctIds).join();
            distinctIds.forEach(nodeId -> printer.printResult(Map.of("nodeId", nodeId), "Drained " + nodeId));
        }
    }
}
