package io.epochstore.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Operations on {@link CompletableFuture} that neither wrap nor swallow exceptions. */
public final class Futures {
    private Futures() {}

    /** Returns the value of the completed {@code future}, or throws its unchecked exception unwrapped. */
    public static <T> T getCompleted(CompletableFuture<T> future) {
        if (!future.isDone()) {
            throw new IllegalStateException("future is not complete");
        }
        try {
            return future.join();
        } catch (CompletionException wrapper) {
            switch (unwrap(wrapper)) {
                case RuntimeException exception -> throw exception;
                case Error error -> throw error;
                default -> throw wrapper;
            }
        }
    }

    /**
     * Calls {@code onSuccess} or {@code onFailure} on the thread that completes {@code future}. An exception from
     * either callback goes to that thread's uncaught exception handler.
     */
    public static <T> void addCallback(
            CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<Throwable> onFailure) {
        var _ = future.whenComplete((value, failure) -> {
            try {
                if (failure == null) {
                    onSuccess.accept(value);
                } else {
                    onFailure.accept(unwrap(failure));
                }
            } catch (RuntimeException | Error defect) {
                reportUncaught(defect);
            }
        });
    }

    /** Runs {@code listener} when {@code future} completes, normally or not. */
    public static void addListener(CompletableFuture<?> future, Runnable listener) {
        addCallback(future, _ -> listener.run(), _ -> listener.run());
    }

    /** Returns the cause of a {@link CompletionException}, or else {@code failure} itself. */
    public static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    /** Runs {@code action}, and passes its exception to the current thread's uncaught exception handler. */
    public static void runReportingFailure(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error defect) {
            reportUncaught(defect);
        }
    }

    static void reportUncaught(Throwable defect) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, defect);
    }
}
