package io.epochstore.kafka.group;

import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/** The timeouts of one group's state machine. Confined to its executor. A failed write unloads the group, so nothing is retried. */
final class GroupTimer implements CoordinatorTimer<CoordinatorRecord> {
    /** A timeout, with the pending member that it may stand for. */
    private static final int TIMEOUT_HEAP_BYTES = 512;

    private final SerialExecutor executor;
    private final Consumer<TimeoutOperation<CoordinatorRecord>> runOperation;
    private final Map<String, Cancellable> timeouts = new HashMap<>();
    private long heapBytes;

    GroupTimer(SerialExecutor executor, Consumer<TimeoutOperation<CoordinatorRecord>> runOperation) {
        this.executor = executor;
        this.runOperation = runOperation;
    }

    @Override
    public void schedule(
            String key, long delay, TimeUnit unit, boolean retry, TimeoutOperation<CoordinatorRecord> operation) {
        cancel(key);
        heapBytes += estimateHeapBytes(key);
        timeouts.put(key, executor.schedule(Duration.ofMillis(Math.max(0, unit.toMillis(delay))), () -> {
            cancel(key);
            runOperation.accept(operation);
        }));
    }

    @Override
    public void schedule(
            String key,
            long delay,
            TimeUnit unit,
            boolean retry,
            long retryBackoff,
            TimeoutOperation<CoordinatorRecord> operation) {
        schedule(key, delay, unit, retry, operation);
    }

    @Override
    public void scheduleIfAbsent(
            String key, long delay, TimeUnit unit, boolean retry, TimeoutOperation<CoordinatorRecord> operation) {
        if (!isScheduled(key)) {
            schedule(key, delay, unit, retry, operation);
        }
    }

    @Override
    public void cancel(String key) {
        Cancellable timeout = timeouts.remove(key);
        if (timeout != null) {
            timeout.cancel();
            heapBytes -= estimateHeapBytes(key);
        }
    }

    @Override
    public boolean isScheduled(String key) {
        return timeouts.containsKey(key);
    }

    void cancelAll() {
        List.copyOf(timeouts.keySet()).forEach(this::cancel);
    }

    long getHeapBytes() {
        return heapBytes;
    }

    private static long estimateHeapBytes(String key) {
        return TIMEOUT_HEAP_BYTES + 2L * key.length();
    }
}
