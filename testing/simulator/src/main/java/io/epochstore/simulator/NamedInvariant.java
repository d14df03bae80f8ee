package io.epochstore.simulator;

import com.google.errorprone.annotations.FormatMethod;

/** A check of a run's history {@code H}. Its failures start with its class name, which {@code mutants/check} reports. */
public interface NamedInvariant<H> {
    /** Throws an {@link AssertionError} if {@code history} violates this invariant. */
    void checkHistory(H history);

    @FormatMethod
    default void require(boolean condition, String template, Object... arguments) {
        if (!condition) {
            throw new AssertionError(getClass().getSimpleName() + ": " + template.formatted(arguments));
        }
    }
}
