package io.epochstore.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.client.loop.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Turns the end of a wait into the exceptions of the public API. */
final class BlockingCalls {
    private BlockingCalls() {}

    /** Waits for {@code future} and throws its failure unwrapped. An interrupt stays set and aborts the wait. */
    @CanIgnoreReturnValue
    static <T> T awaitResult(EventLoop loop, CompletableFuture<T> future) {
        try {
            loop.awaitCompletion(future);
            return future.join();
        } catch (InterruptedException interrupt) {
            throw restoreInterrupt();
        } catch (CompletionException failure) {
            Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
            throw failure;
        }
    }

    /** Sets the caller's interrupt status again, and returns the exception that ends its wait. */
    static UnavailableException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return new UnavailableException("interrupted while waiting for a response");
    }
}
