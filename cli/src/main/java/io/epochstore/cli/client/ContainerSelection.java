package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.cli.output.ResultPrinter;
import io.epochstore.client.AdminClient;
import io.epochstore.client.EpochstoreClient;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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

    /** What the thread of {@link #runTask} has to do next: report a finished task, or raise its limit. */
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

    private int taskLimit = MAX_CONCURRENT_TASKS;
    private int runningCount;

    /** Runs {@code task} on each selected container, and prints the results in the order in which they end. */
    void runTask(EpochstoreClient client, ResultPrinter printer, String resultVerb, Task task) {
        runTasks(
                containerIds == null
                        ? IntStream.range(0, client.getContainerCount()).iterator()
                        : containerIds.iterator(),
                containerId -> task.start(client.getAdmin(), containerId),
                containerId -> printer.printResult(
                        Map.of("containerId", containerId), resultVerb + " container " + containerId));
    }

    /** Throws the first failure. Blocks. */
    void runTasks(Iterator<Integer> remaining, IntFunction<CompletableFuture<Void>> startTask, IntConsumer onFinished) {
        while (remaining.hasNext() || runningCount > 0) {
            if (!remaining.hasNext() || runningCount >= taskLimit) {
                Uninterruptibles.takeUninterruptibly(events).run();
                continue;
            }
            int containerId = remaining.next();
            runningCount++;
            CompletableFuture<Void> result = startTask.apply(containerId);
            var _ = result.whenComplete((_, _) -> events.add(() -> {
                runningCount--;
                result.join();
                onFinished.accept(containerId);
            }));
        }
    }

    /** Lets further tasks start, because the running ones may be waiting for a bucket. Thread-safe. */
    void admitFurtherTasks() {
        events.add(() -> taskLimit += MAX_CONCURRENT_TASKS);
    }

    void validateSelection() {
        checkArgument(all == (containerIds == null), "specify either container ids or --all");
    }

    /** A maintenance call on one container. */
    interface Task {
        CompletableFuture<Void> start(AdminClient admin, int containerId);
    }
}
