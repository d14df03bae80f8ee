package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.ClusterStatus;
import io.epochstore.client.EpochstoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochstore cluster check}. */
@Command(name = "check", description = "Exit with 0 only if the cluster serves, and the given nodes can stop safely.")
final class CheckCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "The ids of the nodes that are to stop together.")
    private List<String> nodeIds = new ArrayList<>();

    @Option(
            names = "--max-unavailable",
            paramLabel = "N",
            description = "How many nodes may be stopped or impaired at once; by default a third, and at least 1.")
    private @Nullable Integer maxUnavailableCount;

    @Option(
            names = "--max-cpu-percent",
            paramLabel = "N",
            description =
                    "The share of their processors that the other nodes may need, without the given nodes or else any zone.")
    private int maxCpuPercent = 100;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private ResultPrinter printer;

    @Override
    public void run() {
        checkArgument(
                maxUnavailableCount == null || maxUnavailableCount >= 0,
                "--max-unavailable is %s; expected at least 0",
                maxUnavailableCount);
        try (EpochstoreClient client = connection.connectClient()) {
            ClusterStatus status = client.getAdmin().getClusterStatus().join();
            List<String> problems = new ArrayList<>(
                    new StopCheck(status, Set.copyOf(nodeIds)).findProblems(Optional.ofNullable(maxUnavailableCount)));
            problems.addAll(findCpuProblems(new CpuHeadroom(status)));
            String success = nodeIds.isEmpty() ? "The cluster serves" : "Safe to stop: " + String.join(", ", nodeIds);
            printer.printResult(
                    ImmutableMap.of("safe", problems.isEmpty(), "problems", problems),
                    problems.isEmpty() ? success : String.join("\n", problems));
            if (!problems.isEmpty()) {
                throw new CommandFailedException(ExitCodes.UNAVAILABLE, "the check failed: " + problems.getFirst());
            }
        }
    }

    private List<String> findCpuProblems(CpuHeadroom headroom) {
        return nodeIds.isEmpty()
                ? headroom.findZoneProblems(maxCpuPercent)
                : headroom
                        .findProblem(
                                String.join(", ", nodeIds), node -> nodeIds.contains(node.getNodeId()), maxCpuPercent)
                        .stream()
                        .toList();
    }
}
