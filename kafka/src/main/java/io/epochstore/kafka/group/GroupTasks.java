package io.epochstore.kafka.group;

import io.epochstore.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/** Runs the long computations of one group's state machine, such as an assignment, outside its executor. Confined to that executor. */
final class GroupTasks implements CoordinatorExecutor<CoordinatorRecord> {
    private final Scheduler scheduler;
    private final Executor executor;
    private final Consumer<CoordinatorTimer.TimeoutOperation<CoordinatorRecord>> runOperation;
    private final Map<String, CompletableFuture<?>> runningTasks = new HashMap<>();

    GroupTasks(
            Scheduler scheduler,
            Executor executor,
            Consumer<CoordinatorTimer.TimeoutOperation<CoordinatorRecord>> runOperation) {
        this.scheduler = scheduler;
        this.executor = executor;
        this.runOperation = runOperation;
    }

    @Override
    public <R> boolean schedule(String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
        if (isScheduled(key)) {
            return false;
        }
        var result = new CompletableFuture<R>();
        runningTasks.put(key, result);
        var _ = result.whenCompleteAsync(
                (value, failure) -> {
                    if (runningTasks.remove(key, result)) {
                        runOperation.accept(() -> operation.onComplete(value, failure));
                    }
                },
                executor);
        scheduler.start("kafka-group-task", () -> {
            try {
                result.complete(task.run());
            } catch (Throwable failure) {
                result.completeExceptionally(failure);
            }
        });
        return true;
    }

    @Override
    public boolean isScheduled(String key) {
        return runningTasks.containsKey(key);
    }

    @Override
    public void cancel(String key) {
        runningTasks.remove(key);
    }
}
