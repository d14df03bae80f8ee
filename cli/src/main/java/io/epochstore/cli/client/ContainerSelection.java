package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.AdminClient;
import io.epochstore.client.EpochstoreClient;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The containers that a maintenance command applies to. */
final class ContainerSelection {
    private static final int MAX_CONCURRENT_TASKS = 16;

    @Parameters(paramLabel = "CONTAINER", arity = "0..*", description = "Container ids.")
    private @Nullable List<Integer> containerIds;

    @Option(names = "--all", description = "Select every container.")
    private boolean all;

    /** Runs {@code task} on each selected container, and prints one result per container as progress. */
    void runTask(EpochstoreClient client, ResultPrinter printer, String resultVerb, Task task) {
        Stream<Integer> selected = containerIds == null
                ? IntStream.range(0, client.getContainerCount()).boxed()
                : containerIds.stream();
        selected.gather(Gatherers.mapConcurrent(MAX_CONCURRENT_TASKS, (Integer containerId) -> {
                    task.start(client.getAdmin(), containerId).join();
                    return containerId;
                }))
                .forEach(containerId -> printer.printResult(
                        Map.of("containerId", containerId), resultVerb + " container " + containerId));
    }

    void validateSelection() {
        checkArgument(all == (containerIds == null), "specify either container ids or --all");
    }

    /** A maintenance call on one container. */
    interface Task {
        CompletableFuture<Void> start(AdminClient admin, int containerId);
    }
}
