package io.epochstore.core.format.layout;

import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Repeats a read that found an object corrupt or absent. One such response proves nothing: a proxy can change bytes, and
 * some stores answer 404 for existing keys around a restart. Thread-safe.
 */
public interface Rereader {
    /** How long an object that must exist is read again, unless the caller states another timeout. */
    Duration MISSING_TIMEOUT = Duration.ofSeconds(4);

    /** Makes one attempt. For stores in memory, whose responses are always right. */
    Rereader NONE = new Rereader() {
        @Override
        public <T> T rereadOnFailure(Duration missingTimeout, Supplier<T> read) {
            return read.get();
        }
    };

    /** Returns a rereader that sleeps on the scheduler of {@code environment} between attempts. */
    static Rereader withBackoff(Environment environment) {
        return new BackoffRereader(environment, _ -> false, _ -> {});
    }

    /**
     * Calls {@code read} until it throws no {@link CorruptObjectException}, or has failed on one object for too long.
     * Blocks. The second attempt is immediate, so {@code read} may resolve a reference again whose object was collected.
     * Calls may nest: a failure that an inner call has confirmed passes through the outer one.
     *
     * @param missingTimeout how long an object may be absent or refused; it may be corrupt for a quarter of that
     * @param read fetches and verifies any number of objects, and holds no resource after a failure. Where absence is an
     *     ordinary result, it returns that result and does not throw
     */
    <T> T rereadOnFailure(Duration missingTimeout, Supplier<T> read);

    /** Like {@link #rereadOnFailure(Duration, Supplier)}, with {@link #MISSING_TIMEOUT}. */
    default <T> T rereadOnFailure(Supplier<T> read) {
        return rereadOnFailure(MISSING_TIMEOUT, read);
    }
}
