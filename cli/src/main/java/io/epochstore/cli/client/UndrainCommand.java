package io.epochstore.cli.client;

import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.EpochstoreClient;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code epochstore node undrain}. */
@Command(name = "undrain", description = "Let drained nodes receive containers again.")
public final class UndrainCommand implements Runnable {
    @Parameters(paramLabel = "NODE", arity = "1..*", description = "The node ids.")
    private List<String> nodeIds;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        try (EpochstoreClient client = connection.connectClient()) {
            for (String nodeId : nodeIds) {
                client.getAdmin().undrainNode(nodeId).join();
                printer.printResult(Map.of("nodeId", nodeId), "Undrained " + nodeId);
            }
        }
    }
}
