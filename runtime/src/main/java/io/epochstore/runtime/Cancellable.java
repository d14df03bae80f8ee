package io.epochstore.runtime;

/** A handle to pending work. */
@FunctionalInterface
public interface Cancellable {
    /** Prevents the work from starting. Idempotent; work that has started is not affected. */
    void cancel();
}
