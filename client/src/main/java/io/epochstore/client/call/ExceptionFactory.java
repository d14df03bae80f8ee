package io.epochstore.client.call;

import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Creates and classifies the exceptions of the public API, whose constructors the internal packages cannot access.
 * Thread-safe.
 */
public interface ExceptionFactory {
    /** Returns the exception of a request that has had no effect, and never will. */
    RuntimeException createRefusal(ErrorDetail error);

    default RuntimeException createRefusal(ErrorReason reason, String message) {
        return createRefusal(Errors.createError(reason, message));
    }

    /** Returns the exception of a request that has had no effect, and is safe to repeat. */
    RuntimeException createUnavailable(String message, @Nullable Throwable cause);

    default RuntimeException createUnavailable(String message) {
        return createUnavailable(message, null);
    }

    /** Returns the exception of a mutation that may have taken effect. {@code cause} comes from this factory. */
    RuntimeException createOutcomeUnknown(Throwable cause);

    /** Returns {@code failure}, which comes from this factory, with the caller's stack trace. */
    RuntimeException createCopy(RuntimeException failure);

    boolean isRefusal(Throwable failure);

    boolean isUnavailable(Throwable failure);

    default RuntimeException createClosedClient() {
        return createUnavailable("client is closed");
    }

    default RuntimeException createTimeout(String operation, Duration timeout, @Nullable ErrorDetail lastError) {
        String detail = lastError == null ? "no response" : lastError.getMessage();
        return createUnavailable("%s timed out after %s ms: %s".formatted(operation, timeout.toMillis(), detail));
    }

    /** Sets the caller's interrupt status again, and returns the exception that ends its wait. */
    default RuntimeException restoreInterrupt() {
        Thread.currentThread().interrupt();
        return createUnavailable("interrupted while waiting for a response");
    }
}
