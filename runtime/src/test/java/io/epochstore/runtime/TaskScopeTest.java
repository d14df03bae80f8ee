package io.epochstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskScopeTest {
    private final TaskScope scope = new TaskScope(SystemEnvironment.create().scheduler());
    private final CompletableFuture<Void> future = new CompletableFuture<>();
    private final CompletableFuture<Void> started = new CompletableFuture<>();

    @Test
    void futureDoesNotRetainWaitsThatHaveTimedOut() {
        for (int count = 0; count < 100; count++) {
            assertThat(scope.awaitCompletion(future, Duration.ZERO)).isFalse();
        }

        assertThat(future.getNumberOfDependents()).isZero();
    }

    @Test
    void delayedTaskStartsAfterItsTimeout() {
        scope.startAfter("task", future, Duration.ofMillis(1), () -> started.complete(null));

        started.join();
        assertThat(future).isNotDone();
    }

    @Test
    void delayedTaskStartsWhenItsFutureCompletes() {
        scope.startAfter("task", future, Duration.ofDays(1), () -> started.complete(null));
        assertThat(started).isNotDone();

        future.complete(null);
        started.join();
    }

    @Test
    void cancellationStartsDelayedTask() {
        scope.startAfter("task", future, Duration.ofDays(1), () -> started.complete(null));

        scope.cancel();
        started.join();
        assertThat(future).isNotDone();
    }
}
