package io.epochstore.core.container;

import io.epochstore.runtime.Cancellable;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs the asynchronous steps of a container instance on its executor, and drops those that follow its termination. */
final class StepRunner {
    private final SerialExecutor executor;
    private final BooleanSupplier terminationCheck;
    private final Consumer<Throwable> failureHandler;

    StepRunner(SerialExecutor executor, BooleanSupplier terminationCheck, Consumer<Throwable> failureHandler) {
        this.executor = executor;
        this.terminationCheck = terminationCheck;
        this.failureHandler = failureHandler;
    }

    boolean isTerminated() {
        return terminationCheck.getAsBoolean();
    }

    void terminateAfterFailure(Throwable cause) {
        failureHandler.accept(cause);
    }

    Cancellable scheduleStep(Duration delay, Runnable step) {
        return executor.schedule(delay, () -> {
            if (!isTerminated()) {
                step.run();
            }
        });
    }

    /** A failure of {@code step} terminates the instance. */
    <T> void continueAfter(CompletableFuture<T> step, Consumer<T> nextStep) {
        continueAfter(step, nextStep, failureHandler);
    }

    /** Unlike {@code nextStep}, {@code onFailure} also runs after the termination. */
    <T> void continueAfter(CompletableFuture<T> step, Consumer<T> nextStep, Consumer<Throwable> onFailure) {
        Futures.addCallback(
                step,
                result -> executor.execute(() -> {
                    if (!isTerminated()) {
                        nextStep.accept(result);
                    }
                }),
                cause -> executor.execute(() -> onFailure.accept(cause)));
    }
}
