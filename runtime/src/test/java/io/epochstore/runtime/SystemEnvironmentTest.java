package io.epochstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SystemEnvironmentTest {
    private final Scheduler scheduler = SystemEnvironment.create().scheduler();

    @Test
    void awaitThrowsTheTaskExceptionUnwrapped() {
        var failure = new IllegalStateException("failure");
        CompletableFuture<Void> task = scheduler.forkAction("task", () -> {
            throw failure;
        });
        assertThatThrownBy(() -> scheduler.await(task)).isSameAs(failure);
    }

    @Test
    void awaitCompletionReportsTimeout() {
        assertThat(scheduler.awaitCompletion(new CompletableFuture<>(), Duration.ofMillis(1)))
                .isFalse();
    }

    @Test
    void serialExecutorKeepsSubmissionOrder() {
        SerialExecutor executor = scheduler.newSerialExecutor();
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 10_000).forEach(index -> executor.execute(() -> order.add(index)));
        assertThat(scheduler.await(executor.submit(() -> List.copyOf(order))))
                .hasSize(10_000)
                .isSorted();
    }

    @Test
    void cancellingScopeWakesTasksOfNestedScopes() {
        var outerScope = new TaskScope(scheduler);
        var innerScope = new TaskScope(outerScope);
        CompletableFuture<Void> task = innerScope.forkAction("task", () -> innerScope.sleep(Duration.ofDays(1)));
        outerScope.cancel();
        assertThatThrownBy(() -> scheduler.await(task)).isInstanceOf(CancellationException.class);
    }
}
